package almanac.engine.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Charge;
import almanac.engine.core.Limits;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.Portions;
import almanac.format.cells.Key;
import almanac.format.cells.Keys;
import almanac.format.cells.Row;
import almanac.format.cells.Schema;
import almanac.format.keyed.Entry;
import almanac.format.keyed.EntryTags;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of changes. A page holds whole commits, and a small commit may patch many wide rows, so the last commit
 * may be read in several parts. Only the rows of an upload, if they are listed, may go on in the next page.
 */
final class ChangeReader {
    /** Comparing an upload with the version before may take long, so a page that has taken this long ends. */
    private static final long PAGE_MILLIS = 1000;

    /** @param firstRow how many rows of the first commit an earlier page has listed */
    record Uploads(History history, UploadedRows rows, int firstRow) {}

    private final TableName name;
    private final Node node;
    private final Charge charge;
    private final Portions portions;
    private final long oldestVersion;
    private final @Nullable String onlyKey;

    /** Null unless the rows of uploads are listed. */
    private final @Nullable Uploads uploads;

    /** How many rows have been listed of an upload that has more. */
    private int listedRows;

    private @Nullable Table table;
    /** What is left of the commit that is being read. */
    private List<Map.Entry<Key, Value>> entries = List.of();

    private long rowBytes;
    private long nameBytes;
    private long escapeBytes;

    ChangeReader(
            TableName name,
            Node node,
            Charge charge,
            long oldestVersion,
            @Nullable String onlyKey,
            @Nullable Uploads uploads) {
        this.uploads = uploads;
        this.listedRows = uploads == null ? 0 : uploads.firstRow();
        this.onlyKey = onlyKey;
        this.name = name;
        this.node = node;
        this.charge = charge;
        this.portions = new Portions(node.layers(), charge);
        this.oldestVersion = oldestVersion;
    }

    /** Null if no row of the table can have it. */
    static @Nullable Key keyIn(Table table, String key) {
        byte[] stored = table.schema().storedKey(key);
        return stored == null ? null : Key.of(table.hash(), stored);
    }

    Reads.Changes page(LaterCommits later, long latest, int limit) {
        Deque<Snapshot> commits = later.snapshots();
        List<Reads.Change> changes = new ArrayList<>();
        long endMillis = uploads == null ? Long.MAX_VALUE : node.nowMillis() + PAGE_MILLIS;

        while (!commits.isEmpty() && entries.isEmpty() && hasRoom(changes, limit) && node.nowMillis() <= endMillis) {
            Snapshot snapshot = commits.remove();
            Keys uploaded = uploads == null ? null : uploads.rows().keysOf(name, snapshot, charge);

            if (snapshot.commit().kind().isOfEdits()) {
                begin(snapshot);
                addRows(changes);
            } else if (uploaded != null) {
                if (!addUploadedRows(snapshot, uploaded, changes, limit)) {
                    commits.addFirst(snapshot);
                }
            } else {
                listedRows = 0;
                changes.add(new Reads.Change(snapshot.version(), snapshot.commit(), null, null, false, false, null));
            }
        }
        // They take no memory yet, but the charge tells whether the reply is a light one.
        charge.force(Math.min(nameBytes, Limits.LIGHT_BYTES));
        long through = commits.isEmpty() ? later.through() : commits.element().version() - 1;
        return part(changes, through, through < latest);
    }

    private boolean hasRoom(List<Reads.Change> changes, int limit) {
        return changes.size() < limit && rowBytes + nameBytes + escapeBytes < PageCost.PAGE_BYTES;
    }

    /** Returns whether it has got to the last. */
    private boolean addUploadedRows(Snapshot snapshot, Keys all, List<Reads.Change> changes, int limit) {
        Table stored = node.snapshots().withBase(snapshot);
        Keys keys = onlyKey == null ? all : only(keyIn(stored, onlyKey), all);
        while (listedRows < keys.count() && hasRoom(changes, limit)) {
            int count = Math.min(keys.count() - listedRows, limit - changes.size());
            List<Key> next = IntStream.range(listedRows, listedRows + count)
                    .mapToObj(index -> Key.of(stored.hash(), bytesOf(keys, index)))
                    .toList();
            Portions.Portion<Map<Key, byte[]>> read = requireNonNull(uploads)
                    .history()
                    .reading(
                            name,
                            stored.version(),
                            at -> new KeyedRows(node, name, at, charge).ofFirst(next, portions));
            long before = rowBytes;
            for (int index = 0; index < read.count() && hasRoom(changes, limit); index++, listedRows++) {
                Key key = next.get(index);
                nameBytes += PageCost.namesBytes(stored.schema());
                Map<String, String> row = counted(stored, key, read.rows().get(key));
                changes.add(new Reads.Change(stored.version(), snapshot.commit(), key.text(), row, false, false, null));
            }
            charge.force(rowBytes - before);
        }
        boolean isComplete = listedRows >= keys.count();
        listedRows = isComplete ? 0 : listedRows;
        return isComplete;
    }

    private static Keys only(@Nullable Key key, Keys all) {
        return all.at(IntStream.range(0, all.count())
                .filter(index -> key != null && Arrays.equals(key.bytes(), bytesOf(all, index)))
                .toArray());
    }

    private static byte[] bytesOf(Keys keys, int index) {
        return Arrays.copyOfRange(keys.bytes(), keys.start(index), keys.ends()[index]);
    }

    /** Counts a row toward the page's size. */
    private @Nullable Map<String, String> counted(Table of, Key key, byte @Nullable [] cells) {
        rowBytes += cells == null ? 0 : cells.length;
        escapeBytes += PageCost.escapeBytes(key, Row.decode(cells, of.schema().cellCount()));
        return cells == null ? null : new StoredRow(of.schema(), key.text(), cells);
    }

    private Reads.Changes part(List<Reads.Change> changes, long through, boolean more) {
        return new Reads.Changes(
                changes,
                through,
                listedRows,
                more,
                entries.isEmpty()
                        ? null
                        : () -> History.unlessExpired(node, name, () -> {
                            charge.giveBack(rowBytes);
                            rowBytes = 0;
                            List<Reads.Change> rest = new ArrayList<>();
                            addRows(rest);
                            return part(rest, through, more);
                        }));
    }

    private void begin(Snapshot snapshot) {
        Run change = snapshot.commit().change();
        table = node.snapshots().withBase(snapshot);
        if (onlyKey != null) {
            List<Key> keys = Stream.ofNullable(keyIn(table, onlyKey)).toList();
            entries = List.copyOf(node.layers()
                    .find(Run.layers(List.of(change)), keys, Lane.PROMPT)
                    .entrySet());
            nameBytes += PageCost.namesBytes(table.schema()) * entries.size();
            return;
        }
        long rows = change.inserts().rows() + change.deletes().rows();
        charge.awaitInTurn(2 * change.bytes() + PageCost.ROW_BYTES * rows);
        nameBytes += PageCost.namesBytes(table.schema()) * rows;
        MergeCursor at = node.layers().open(Run.layers(List.of(change)), table.hash(), Slice.ALL, Lane.PROMPT);
        entries = new ArrayList<>();
        while (at.next()) {
            entries.add(Map.entry(at.key(), at.value()));
        }
    }

    private void addRows(List<Reads.Change> changes) {
        Table of = requireNonNull(table);
        boolean hasFile = of.version() >= oldestVersion;
        do {
            Portions.Portion<Map<Key, byte[]>> fileRows = portions.next(entries.size(), (reader, count) -> {
                List<Key> overFile = entries.subList(0, count).stream()
                        .filter(entry -> hasFile && entry.getValue().needsFile())
                        .map(Map.Entry::getKey)
                        .toList();
                return node.fileRows().find(reader, FileRows.Source.of(name, of), overFile, Lane.PROMPT);
            });
            long before = rowBytes;
            for (Map.Entry<Key, Value> entry : entries.subList(0, fileRows.count())) {
                String key = entry.getKey().text();
                boolean partial = !hasFile && entry.getValue().needsFile();
                byte[] cells = of.projection()
                        .shownIfAny(entry.getValue().cellsOver(fileRows.rows().get(entry.getKey())));
                Map<String, String> row = counted(of, entry.getKey(), cells);
                changes.add(
                        partial
                                ? partial(of, key, entry.getValue())
                                : new Reads.Change(
                                        of.version(),
                                        of.snapshot().commit(),
                                        key,
                                        row,
                                        false,
                                        false,
                                        EntryTags.of(entry.getValue()).author()));
            }
            charge.force(rowBytes - before);
            entries = entries.subList(fileRows.count(), entries.size());
        } while (!entries.isEmpty() && rowBytes < PageCost.PAGE_BYTES);
    }

    /** With only the cells that an entry's last version wrote, or no row if that only cleared the key. */
    private static Reads.Change partial(Table of, String key, Value value) {
        Schema schema = of.schema();
        Entry entry = value.entry(of.columns().storedCells(), null).shown(of.columns());
        List<String> names = schema.cellNames();
        Map<String, String> cells = new LinkedHashMap<>();
        for (int cell = 0; cell < names.size(); cell++) {
            if (entry.cellVersions()[cell] == entry.version()) {
                cells.put(names.get(cell), new String(entry.cell(cell), UTF_8));
            }
        }
        boolean clears = entry.rowVersion() == entry.version();
        return new Reads.Change(
                of.version(),
                of.snapshot().commit(),
                key,
                clears && cells.isEmpty() ? null : cells,
                true,
                clears && !cells.isEmpty(),
                EntryTags.of(value).author());
    }
}
