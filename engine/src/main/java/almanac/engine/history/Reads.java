package almanac.engine.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import almanac.engine.ErrorCode;
import almanac.engine.Node;
import almanac.engine.Page;
import almanac.engine.TableName;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.LocalTables;
import almanac.engine.storage.TableScan;
import almanac.format.Cells;
import almanac.format.Commit;
import almanac.format.Entry;
import almanac.format.Key;
import almanac.format.MergeCursor;
import almanac.format.Records;
import almanac.format.Run;
import almanac.format.Schema;
import almanac.format.Slice;
import almanac.format.Snapshot;
import almanac.format.Table;
import almanac.format.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The reads that come from the store and not from a copy: commits, changes, pages of rows and exports. */
public final class Reads {
    private static final int MAX_COMMITS_PER_PAGE = 256;
    private static final int PAGE_BYTES = 8 << 20;
    private static final int SLICES_AHEAD = 4;

    public record Committed(long version, Commit commit) {}

    /**
     * An edit of a row, or a whole commit of another kind.
     *
     * @param key null unless {@code commit} is an edit
     * @param row null for a deletion
     * @param partial whether the file beneath it has expired, so that a patch has only its cells, and a clear no row
     */
    public record Change(
            long version,
            Commit commit,
            @Nullable String key,
            @Nullable Map<String, String> row,
            boolean partial) {}

    /**
     * @param row the table's, or null if it has none
     * @param fileRow the last file's
     * @param columns those that edits hold
     */
    public record HeldEdit(
            String key,
            @Nullable Map<String, String> row,
            @Nullable Map<String, String> fileRow,
            List<String> columns,
            boolean clash,
            long version) {}

    /** {@code through} is the last version that the page covers; a page holds whole commits. */
    public record Changes(List<Change> changes, long through, boolean more) {}

    public record RowPage(long version, Schema schema, Page<Map<String, String>> rows) {}

    /** Where an export goes. */
    public interface Output {
        /** Called once, before any rows. */
        void begin(long version, Schema schema);

        /** Formats some rows, whose cells are in stored form. It runs on other threads, several at a time. */
        byte[] format(Schema schema, List<byte[]> keys, List<byte[]> cells);

        /** Completes when there is room for more, and fails if the reader is gone. */
        CompletableFuture<?> write(byte[] formatted);
    }

    private final Node node;
    private final History history;
    private final LocalTables local;

    public Reads(Node node, History history, LocalTables local) {
        this.local = local;
        this.node = node;
        this.history = history;
    }

    /** Newest first. */
    public Page<Committed> commits(TableName name, @Nullable String cursor, int limit) {
        Snapshot latest = history.latest(name).snapshot();
        long from = cursor == null ? latest.version() : Page.numbers(cursor, 1)[0];
        return History.unlessExpired(() -> {
            List<Committed> commits = new ArrayList<>();
            Snapshot snapshot = history.find(latest, from);
            while (snapshot != null && commits.size() < limit) {
                commits.add(new Committed(snapshot.version(), snapshot.commit()));
                snapshot = history.find(snapshot, snapshot.version() - 1);
            }
            return new Page<>(commits, snapshot == null ? null : Page.cursor(snapshot.version()));
        });
    }

    /** The changes after a version, in order. If there are none yet, waits for some. */
    public Changes changes(TableName name, long after, int limit, long waitMillis) {
        Snapshot known = history.latest(name).snapshot();
        if (after < 0 || after > known.version()) {
            throw ErrorCode.VERSION_NOT_FOUND.because("The table's versions go up to " + known.version() + ".");
        }
        node.catalog().awaitUntil(() -> node.pointer(name).get().version() > after, waitMillis);
        Table current = node.table(name);
        Snapshot latest = current.snapshot();
        long last = Math.min(latest.version(), after + Math.min(limit, MAX_COMMITS_PER_PAGE));
        return History.unlessExpired(() -> {
            Deque<Snapshot> snapshots = new ArrayDeque<>();
            Snapshot snapshot = latest;
            for (long version = last; version > after; version--) {
                snapshot = history.find(snapshot, version);
                if (snapshot == null || !history.keepsChangeOf(snapshot.commit())) {
                    throw History.expired();
                }
                snapshots.addFirst(snapshot);
            }
            List<Change> changes = new ArrayList<>();
            long through = after;
            for (long bytes = 0; !snapshots.isEmpty() && changes.size() < limit && bytes < PAGE_BYTES; through++) {
                bytes += snapshots.element().commit().change().bytes();
                addChanges(name, snapshots.remove(), current.base().oldestVersion(), changes);
            }
            return new Changes(changes, through, through < latest.version());
        });
    }

    /** All the pages that follow from a first one are of its version. */
    public RowPage rows(TableName name, @Nullable String cursor, int limit) {
        long[] place = placeOf(cursor, 3);
        Table table = paged(name, cursor, place[0]);
        return History.unlessExpired(() -> new RowPage(
                table.version(), table.schema(), new RowPages(node, table, limit).from(place[1], place[2])));
    }

    /** The edits that a table holds against its file. All the pages that follow from a first one are of its version. */
    public Page<HeldEdit> heldEdits(TableName name, boolean onlyClashes, @Nullable String cursor, int limit) {
        long[] place = placeOf(cursor, 2);
        Table table = paged(name, cursor, place[0]);
        return History.unlessExpired(() -> new HeldEdits(node, name, table, onlyClashes).page(place[1], limit));
    }

    /** Which places of a row are held, without their values. */
    public record EditMark(String key, List<String> columns, boolean clash, long version) {}

    /** For those of the keys that have edits, in the latest version. */
    public List<EditMark> editMarks(TableName name, List<String> keys) {
        Table table = history.existing(name);
        return History.unlessExpired(() -> new HeldEdits(node, name, table, false).marks(keys));
    }

    /** The version of a page, and then where in it the page starts. */
    private static long[] placeOf(@Nullable String cursor, int numbers) {
        return cursor == null ? new long[numbers] : Page.numbers(cursor, numbers);
    }

    private Table paged(TableName name, @Nullable String cursor, long version) {
        Table latest = cursor == null ? history.existing(name) : history.latest(name);
        Table table = cursor == null ? latest : history.at(name, version);
        if (!table.exists()) {
            throw Page.badCursor();
        }
        return table;
    }

    /** Writes all rows of a version, or of the latest. An exception after {@code begin} means that they are incomplete. */
    public void export(TableName name, @Nullable Long version, Output output) {
        Table latest = version == null ? history.existing(name) : history.latest(name);
        try (History.Pinned pinned = history.pin(name, version == null ? latest.version() : version)) {
            Table table = pinned.table();
            History.unlessExpired(() -> {
                try (TableScan scan = TableScan.of(node, local, table)) {
                    output.begin(table.version(), table.schema());
                    scan.forEach(
                            SLICES_AHEAD,
                            rows -> format(table.schema(), rows, output),
                            formatted -> node.await(output.write(formatted)));
                }
                return true;
            });
        }
    }

    private static byte[] format(Schema schema, Records rows, Output output) {
        List<byte[]> keys = new ArrayList<>();
        List<byte[]> cells = new ArrayList<>();
        while (rows.next()) {
            keys.add(rows.key());
            cells.add(rows.value());
        }
        return output.format(schema, keys, cells);
    }

    private void addChanges(TableName name, Snapshot snapshot, long oldestVersion, List<Change> changes) {
        Commit commit = snapshot.commit();
        if (commit.kind() != Commit.Kind.EDIT) {
            changes.add(new Change(snapshot.version(), commit, null, null, false));
            return;
        }
        Table table = node.snapshots().withBase(snapshot);
        MergeCursor at = node.layers()
                .open(Run.layers(List.of(commit.change())), table.hash(), Slice.ALL, ObjectStore.Lane.PROMPT);
        Map<Key, Value> entries = new LinkedHashMap<>();
        while (at.next()) {
            entries.put(at.key(), at.value());
        }
        boolean hasFile = snapshot.version() >= oldestVersion;
        List<Key> overFile = entries.keySet().stream()
                .filter(key -> hasFile && requireNonNull(entries.get(key)).needsFile())
                .toList();
        Map<Key, byte[]> fileRows =
                node.fileRows().find(FileRows.Source.of(name, table), overFile, ObjectStore.Lane.PROMPT);
        entries.forEach((key, value) -> {
            boolean partial = !hasFile && value.needsFile();
            byte[] cells = value.cellsOver(fileRows.get(key));
            Map<String, String> row = cells == null ? null : table.schema().named(key.text(), Cells.decode(cells));
            changes.add(new Change(
                    snapshot.version(), commit, key.text(), partial ? patched(table.schema(), value) : row, partial));
        });
    }

    /** The cells that an entry's last version wrote, or null if that only cleared the key. */
    private static @Nullable Map<String, String> patched(Schema schema, Value value) {
        Entry entry = value.entry(schema.cellCount(), null);
        List<String> names = schema.cellNames();
        Map<String, String> cells = new LinkedHashMap<>();
        for (int cell = 0; cell < names.size(); cell++) {
            if (entry.cellVersions()[cell] == entry.version()) {
                cells.put(names.get(cell), new String(entry.cell(cell), UTF_8));
            }
        }
        return cells.isEmpty() && entry.rowVersion() == entry.version() ? null : cells;
    }
}
