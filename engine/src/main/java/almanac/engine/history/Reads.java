package almanac.engine.history;

import almanac.engine.admit.Charge;
import almanac.engine.catalog.Exports;
import almanac.engine.catalog.Level;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Page;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.RowBytes;
import almanac.engine.storage.LocalTables;
import almanac.engine.task.Permits;
import almanac.format.cells.Schema;
import almanac.format.keyed.EntryTags;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reads that come from the store and not from a copy: commits, changes, pages of rows and exports. What
 * they hold goes on the charge that they are given.
 */
public final class Reads {
    static final int COMMIT_BYTES = 1000;

    public record Committed(long version, Commit commit) {}

    /**
     * A change of a row, or a whole commit.
     *
     * @param key null for the latter
     * @param row null for a deletion
     * @param partial whether the file beneath it has expired, so that a patch has only its cells, and a clear no row
     * @param followsClear whether it is such a patch, and its commit first ended the key's edits
     * @param author null unless the entry tells
     */
    public record Change(
            long version,
            Commit commit,
            @Nullable String key,
            @Nullable Map<String, String> row,
            boolean partial,
            boolean followsClear,
            EntryTags.@Nullable Author author) {}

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
            boolean put,
            boolean clash,
            boolean agrees,
            long version,
            EntryTags tags) {}

    /**
     * A page holds whole commits, but for the rows of an upload.
     *
     * @param through the last version that the page covers
     * @param listedRows how many rows of the next commit have been listed
     * @param rest if the page is too large to hold at once, reads its next part in a task. This part is then no longer charged
     */
    public record Changes(
            List<Change> changes,
            long through,
            int listedRows,
            boolean more,
            @Nullable Supplier<Changes> rest) {}

    /** @param progress about what share of the table the listing has passed, from 0 to 1 */
    public record RowPage(long version, Schema schema, Page<Map<String, String>> rows, double progress) {}

    /** Where an export goes. */
    public interface Output {
        /** Asked first. If it doesn't want this version's rows, nothing else is called. */
        default boolean wants(long version, Schema schema) {
            return true;
        }

        /** Called once, before any rows. */
        void begin(long version, Schema schema);

        /** Formats some rows, whose cells are in stored form. It runs on other threads, several at a time. */
        byte[] format(Schema schema, List<byte[]> keys, List<byte[]> cells);

        /** Completes when there is room for more, and fails if the reader is gone. */
        CompletableFuture<?> write(byte[] formatted);
    }

    private final Node node;
    /** One table's exports take turns, since their swaps would refuse each other. */
    private final List<Permits> exportNotes;

    private final History history;
    private final LocalTables local;
    private final Consumer<TableName> onRead;
    private final UploadedRows uploadedRows;

    /** {@code onRead} hears of each table whose rows are listed or exported. */
    public Reads(Node node, History history, LocalTables local, Consumer<TableName> onRead) {
        this.onRead = onRead;
        this.local = local;
        this.node = node;
        this.exportNotes = Stream.generate(() -> new Permits(node.scheduler(), 1))
                .limit(64)
                .toList();
        this.history = history;
        this.uploadedRows = new UploadedRows(node, history, local);
    }

    /** Newest first. */
    public Page<Committed> commits(TableName name, @Nullable String cursor, int limit, Charge charge) {
        Snapshot latest = history.latest(name).snapshot();
        if (isOfFormerTenant(latest)) {
            throw node.notFound(name, latest.version());
        }
        long from = cursor == null ? latest.version() : Page.numbers(cursor, 1)[0];
        charge.awaitInTurn(COMMIT_BYTES * Math.min(limit, latest.version()));
        return History.unlessExpired(node, name, () -> {
            List<Committed> commits = new ArrayList<>();
            Snapshot snapshot = history.find(latest, from);
            while (snapshot != null && !isOfFormerTenant(snapshot)) {
                if (commits.size() == limit) {
                    return new Page<>(commits, Page.cursor(snapshot.version()));
                }
                commits.add(new Committed(snapshot.version(), snapshot.commit()));
                snapshot = history.before(snapshot);
            }
            return new Page<>(commits, null);
        });
    }

    /** All that a tenant's deletion leaves of a table is a purged drop that has no settings to bring back. */
    private boolean isOfFormerTenant(Snapshot snapshot) {
        return snapshot.commit().kind() == Commit.Kind.DROP
                && snapshot.commit().revision() < 0
                && node.snapshots().withBase(snapshot).base().content() instanceof Base.Dropped(byte[] settings)
                && settings.length == 0;
    }

    /** The changes after a version, in order. If there are none yet, waits for some. */
    public Changes changes(TableName name, long after, int limit, long waitMillis, Charge charge) {
        return changes(name, after, null, limit, waitMillis, charge);
    }

    /** @param key unless it is null, edits of other keys are left out. Whole commits, which may have changed it too, are not */
    public Changes changes(
            TableName name, long after, @Nullable String key, int limit, long waitMillis, Charge charge) {
        return changes(name, after, key, null, limit, waitMillis, charge);
    }

    /** The same with the rows that uploads changed, where those can be listed. So many of the first commit's are left out. */
    public Changes changedRows(
            TableName name, long after, int firstRow, @Nullable String key, int limit, long waitMillis, Charge charge) {
        ChangeReader.Uploads uploads = new ChangeReader.Uploads(history, uploadedRows, firstRow);
        return changes(name, after, key, uploads, limit, waitMillis, charge);
    }

    private Changes changes(
            TableName name,
            long after,
            @Nullable String key,
            ChangeReader.@Nullable Uploads uploads,
            int limit,
            long waitMillis,
            Charge charge) {
        Snapshot known = history.latest(name).snapshot();
        if (after < 0 || after > known.version()) {
            throw ErrorCode.VERSION_NOT_FOUND.because("The table's versions go up to " + known.version() + ".");
        }
        node.catalog()
                .awaitRecord(
                        Pointer.FAMILY.key(name.toString()),
                        () -> charge.isAbandoned() || node.pointer(name).get().version() > after,
                        waitMillis,
                        charge::onAbandon);
        history.chargeBase(name, charge);
        Table current = node.table(name);
        return History.unlessExpired(node, name, () -> {
            LaterCommits commits = LaterCommits.of(node, history, current.snapshot(), after, key, limit, charge);
            return new ChangeReader(name, node, charge, current.base().oldestVersion(), key, uploads)
                    .page(commits, current.version(), limit);
        });
    }

    /** The lowest version after which all changes can still be listed. */
    public long startOfChanges(TableName name) {
        Snapshot latest = history.latest(name).snapshot();
        return History.unlessExpired(node, name, () -> LaterCommits.start(history, latest));
    }

    /** All the pages that follow from a first one are of its version. */
    public RowPage rows(TableName name, @Nullable String cursor, int limit, Charge charge) {
        return rows(name, null, RowQuery.ALL, cursor, limit, charge);
    }

    /** @param version that of the first page, or null for the latest */
    public RowPage rows(
            TableName name, @Nullable Long version, RowQuery query, @Nullable String cursor, int limit, Charge charge) {
        history.chargeBase(name, charge);
        onRead.accept(name);
        RowCursor from = cursor == null ? null : RowCursor.parse(cursor);
        if (from != null && version != null && version != from.version()) {
            throw Page.badCursor();
        }
        return atVersion(name, from == null ? version : Long.valueOf(from.version()), table -> {
            RowPages.Listed listed = RowPages.read(node, name, table, query, from, limit, charge);
            return new RowPage(table.version(), table.schema(), listed.rows(), listed.progress());
        });
    }

    /** The edits that a table holds against its file. All the pages that follow from a first one are of its version. */
    public Page<HeldEdit> heldEdits(
            TableName name, boolean onlyClashes, @Nullable String cursor, int limit, Charge charge) {
        history.chargeBase(name, charge);
        // The version of the page, and then where in it the page starts.
        long[] place = cursor == null ? new long[2] : Page.numbers(cursor, 2);
        return atVersion(
                name,
                cursor == null ? null : place[0],
                table -> new HeldEdits(node, name, table, onlyClashes, charge)
                        .page(place[1], PageCost.ofRowPairs(charge, table, limit)));
    }

    /** Which places of a row are held, without their values. */
    public record EditMark(
            String key,
            List<String> columns,
            boolean put,
            boolean clash,
            boolean agrees,
            long version,
            EntryTags.@Nullable Expiry expiry) {}

    /** For those of the keys that have edits, in the latest version. Each is spelled as it was first given. */
    public List<EditMark> editMarks(TableName name, List<String> keys, Charge charge) {
        history.chargeBase(name, charge);
        Table table = history.existing(name);
        charge.awaitInTurn(keys.size()
                * (PageCost.ROW_BYTES + (long) Long.BYTES * table.schema().cellCount()));
        return asAskedFor(
                null,
                () -> History.unlessExpired(
                        node, name, () -> new HeldEdits(node, name, table, false, charge).marks(keys)));
    }

    /** For each key the row that a lookup at that version would find, or null. */
    public List<@Nullable Map<String, String>> rowsAt(TableName name, long version, List<String> keys, Charge charge) {
        history.chargeBase(name, charge);
        return atVersion(name, version, table -> new KeyedRows(node, name, table, charge).of(keys));
    }

    /** @param version null for the latest */
    private <T> T atVersion(TableName name, @Nullable Long version, Function<Table, T> read) {
        Table latest = version == null ? history.existing(name) : history.latest(name);
        return asAskedFor(
                version,
                () -> history.reading(name, version == null ? latest.version() : version, table -> {
                    if (!table.exists()) {
                        throw node.notFound(name, table.version());
                    }
                    return read.apply(table);
                }));
    }

    /** A write and a purge can end a version during a read of it. Whoever named no version can just ask again. */
    private static <T> T asAskedFor(@Nullable Long version, Supplier<T> read) {
        try {
            return read.get();
        } catch (AlmanacException e) {
            throw version == null && e.code() == ErrorCode.VERSION_EXPIRED
                    ? ErrorCode.UNAVAILABLE.because("The table moved on while its latest version was read. Try again.")
                    : e;
        }
    }

    /** Writes all rows of a version, or of the latest, and returns that. An exception after {@code begin} means that they are incomplete. */
    public Table export(TableName name, @Nullable Long version, Output output, Charge charge) {
        history.chargeBase(name, charge);
        Table latest = version == null ? history.existing(name) : history.latest(name);
        long wanted = version == null ? latest.version() : version;
        onRead.accept(name);
        Table exported = wanted == latest.version() ? latest : history.at(name, wanted);
        if (exported.exists() && !output.wants(wanted, exported.schema())) {
            return exported;
        }
        // Before the pin, which is a write to the log.
        Export export = new Export(node, exported, charge);
        asAskedFor(version, () -> {
            try (History.Pinned pinned = history.pin(name, wanted)) {
                return history.unlessExpired(name, wanted, () -> {
                    try (TableScan scan = TableScan.of(node, local, pinned.table())) {
                        export.write(scan, pinned.claim(), output);
                    }
                    return true;
                });
            }
        });
        return exported;
    }

    /** Has the table recognise a file with that digest, or parts with those rows, as its export. It must come before the export's end is sent. */
    public void noteExport(TableName name, Table exported, String digest, @Nullable RowBytes rows) {
        if (Level.of(node.catalog()) < Exports.LEVEL) {
            return;
        }
        exportNotes.get(Math.floorMod(name.hashCode(), exportNotes.size())).with(() -> {
            saveExport(name, exported, digest, rows);
            return true;
        });
    }

    private void saveExport(TableName name, Table exported, String digest, @Nullable RowBytes rows) {
        node.catalog().update(transaction -> {
            Versioned<Exports> record = node.catalog().read(Exports.FAMILY, name.toString());
            Exports before = Objects.requireNonNullElse(record.value(), Exports.NONE);
            Exports after = before.and(digest, rows, exported.standing().lastMillis());
            if (!after.equals(before) && node.table(name).exists()) {
                transaction.replace(record, after);
            }
        });
    }
}
