package almanac.engine.build;

import almanac.engine.admit.Workspace;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.history.MergeStamps;
import almanac.engine.history.ObjectWriter;
import almanac.engine.history.RunWriter;
import almanac.engine.history.TableScan;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.protocol.OpenedAt;
import almanac.engine.protocol.Upload;
import almanac.engine.rebase.Merged;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.Nearby;
import almanac.engine.task.Tasks;
import almanac.format.bytes.Decoder;
import almanac.format.cells.Cells;
import almanac.format.cells.Columns;
import almanac.format.cells.Key;
import almanac.format.cells.Keys;
import almanac.format.cells.Row;
import almanac.format.cells.Rows;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.keyed.Values;
import almanac.format.rows.Packing;
import almanac.format.rows.RowPacker;
import almanac.format.rows.RowSet;
import almanac.format.rule.MergeStamp;
import almanac.format.rule.Notes;
import almanac.format.rule.Terms;
import almanac.format.rule.Trace;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Standing;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a merge's rows into a run over the previous file. It reads that only by key, through the copies. Tasks only. */
public final class MergeBuilder {
    private static final int AT_ONCE_BITS = 3;
    /** Rows that stay sorted in memory are outside the workspace, so they have only this part of a difference's room. */
    private static final int SORTED_PART = 8;

    private static final Value REMOVED = new Value(Layer.Kind.REMOVED, new byte[0]);

    private final Node node;
    private final Workshop workshop;
    private final Upload upload;
    private final Table table;
    private final Columns columns;
    private final CopiedFile copies;

    private final int sentCells;

    /** For each of the table's stored cells, its position in the rows that were sent, or -1. Null if that is the same for all. */
    private final int @Nullable [] sources;

    /** The stored cells of the columns that it came without: removed ones, and those that were added while it was open. */
    private final List<Integer> keptCells;

    private FileChanges changes = FileChanges.NONE;
    private long namedErased;
    private long superseded;

    /** Only for a dry run: the previous file's rows of the keys that it names. */
    private final List<Run> namedBefore = new ArrayList<>();

    /** {@code sent} are the columns of its rows, without the delete column. */
    public MergeBuilder(Node node, Workshop workshop, Upload upload, Table table, Columns sent) {
        this.node = node;
        this.workshop = workshop;
        this.upload = upload;
        this.table = table;
        this.columns = table.exists() ? table.columns() : sent;
        this.sentCells = sent.storedCells();
        int[] positions = columns.storedCellsIn(sent);
        this.sources = Arrays.equals(positions, IntStream.range(0, sentCells).toArray()) ? null : positions;
        this.keptCells = IntStream.range(0, positions.length)
                .filter(cell -> positions[cell] < 0)
                .boxed()
                .toList();
        this.copies = new CopiedFile(node, upload.table(), table);
    }

    /** The table's, or the merge's own if it makes the table. */
    public Columns columns() {
        return columns;
    }

    public Merged build(RowSet rows, ObjectWriter objects) {
        return workshop.mergeInTurn(upload.table().tenant(), rows.recordBytes(), () -> write(rows, objects));
    }

    /** Of the rows that purges took out of the previous file, those that the merge has not named. */
    public long erasedRowsLeft() {
        // An earlier build noted erased rows, but did not count them.
        return Math.max(0, table.base().file().erasedRows() - namedErased);
    }

    /** The table with only those rows of its file that a dry run has named. No other row can differ. */
    public Table narrowed(Table current) {
        if (!current.exists()) {
            return current;
        }
        Base base = current.base();
        FileLayer file = FileLayer.EMPTY.withDifferences(List.copyOf(namedBefore));
        Base.Live content = Base.Live.of(current.columns(), file);
        return new Table(
                current.snapshot(),
                new Base(base.version(), base.replacedAt(), content, base.past(), base.oldestVersion()));
    }

    /** All the rows of a file that is stored whole after all. */
    public RowSet allRows(FileLayer file, RowFileWriter writer) {
        Packing packing = new Packing(table.hash());
        try (writer;
                TableScan scan = TableScan.ofStored(node, workshop.local(), columns, table.hash(), file.stack())) {
            scan.forEach(
                    1 << AT_ONCE_BITS,
                    rows -> {
                        RowPacker packer = packing.packer();
                        while (!columns.isPlain() && rows.next()) {
                            packer.add(rows.key(), columns.projection().padded(rows.value()));
                        }
                        packer.addAll(rows);
                        return packer.take();
                    },
                    writer::add);
            return new RowSet(writer.finish());
        }
    }

    private Merged write(RowSet rows, ObjectWriter objects) {
        long memoryBytes = Math.min(
                workshop.differenceBytes() / SORTED_PART, 4L * node.sizes().keyedBytes());
        // The rows as they were sent may have cells that a purge has erased, so they go with the upload.
        ObjectWriter spills = ObjectWriter.atRandom(node, upload.id());
        SortedRows sorted = new SortedRows(
                node, upload.table().tenant(), table.hash(), upload.options().duplicates(), rows, memoryBytes, spills);
        if (rows.rows() > 0) {
            node.fileRows().openIfUnheld(FileRows.Source.of(upload.table(), table));
        }
        int bitsForSize = Slice.bitsToSplit(rows.recordBytes(), node.sizes().runFileBytes() / 4);
        int runBits = Math.min(sorted.bits(), Math.max(AT_ONCE_BITS, bitsForSize));
        RunWriter run = new RunWriter(node, () -> objects, table.hash(), runBits).ofDifference(true);
        long partitionBytes = Workspace.PARTITION_COPIES * (rows.recordBytes() >> runBits)
                + (upload.plan().commits() ? 0 : node.sizes().runFileBytes());
        RunWriter traces = new RunWriter(node, () -> objects, table.hash(), runBits);
        RunWriter stamps = new RunWriter(node, () -> objects, table.hash(), runBits);
        UndoableEdits undoable = new UndoableEdits(node, upload.table(), table);
        Terms terms = upload.after(table).terms(node.clock().read());
        RunWriter before = new RunWriter(node, () -> objects, table.hash(), runBits);
        Tasks.forEach(
                node.scheduler(),
                1 << runBits,
                1 << AT_ONCE_BITS,
                partition -> node.workspace().run(upload.table().tenant(), partitionBytes, () -> {
                    RunBuffer records = new RunBuffer();
                    RunBuffer keys = new RunBuffer();
                    RunBuffer stamped = new RunBuffer();
                    OldRows oldRecords = upload.plan().commits() ? null : new OldRows(objects);
                    for (Slice slice : new Slice(runBits, partition).split(sorted.bits())) {
                        SortedRows.Some some = withoutSuperseded(slice, sorted.read(slice));
                        compare(slice, some, records, oldRecords);
                        trace(slice, some, undoable, terms, keys);
                        stamp(slice, some, stamped);
                    }
                    run.add(partition, records);
                    traces.add(partition, keys);
                    stamps.add(partition, stamped);
                    if (oldRecords != null) {
                        before.add(partition, oldRecords.records);
                    }
                }));
        if (!upload.plan().commits()) {
            namedBefore.add(before.finish());
        }
        return new Merged(
                run.finish(),
                traces.finish(),
                stamps.finish(),
                upload.openedAt().order(),
                superseded,
                keptCells,
                changes);
    }

    /** Leaves out the keys that a merge which was opened after this one has saved. */
    private SortedRows.Some withoutSuperseded(Slice slice, SortedRows.Some rows) {
        OpenedAt opened = upload.openedAt();
        if (table.standing().lastOpening() <= opened.order()) {
            return rows;
        }
        MergeStamps since =
                new MergeStamps(node, table.hash(), table.standing().after(opened.mergedMillis()), Lane.BULK);
        Predicate<@Nullable MergeStamp> isLater = stamp -> stamp != null && stamp.opening() > opened.order();
        List<@Nullable MergeStamp> stamps = since.find(slice, rows.keys());
        Set<Key> erased =
                table.lineage().purgedAt() < upload.base() ? Set.of() : since.erasedAmong(rows.keys(), isLater);
        SortedRows.Some own = node.compute(() -> {
            SortedRows.Some some = new SortedRows.Some(new ArrayList<>(), new ArrayList<>());
            for (int index = 0; index < stamps.size(); index++) {
                Key key = rows.keys().get(index);
                // Its mark must be a valid one all the same.
                deletes(key, rows.cells().get(index));
                if (!isLater.test(stamps.get(index)) && !erased.contains(key)) {
                    some.keys().add(key);
                    some.cells().add(rows.cells().get(index));
                }
            }
            return some;
        });
        superseded += rows.keys().size() - own.keys().size();
        return own;
    }

    private void stamp(Slice slice, SortedRows.Some rows, RunBuffer out) {
        MergeStamp own = MergeStamp.pending(false, upload.openedAt().order(), columns.idsOfCells(keptCells));
        List<@Nullable MergeStamp> hidden = MergeStamps.inFile(
                        node, table.hash(), keptCells.isEmpty() ? Standing.NONE : table.standing(), Lane.BULK)
                .find(slice, rows.keys());
        long endedMillis = table.standing().endedMillis();
        Value ofRow = own.encode();
        Value ofRemoval =
                MergeStamp.pending(true, upload.openedAt().order(), List.of()).encode();
        node.compute(() -> {
            for (int index = 0; index < rows.keys().size(); index++) {
                Key key = rows.keys().get(index);
                MergeStamp earlier = hidden.get(index);
                Value stamp = deletes(key, rows.cells().get(index))
                        ? ofRemoval
                        : earlier == null
                                ? ofRow
                                : atLevel(key, own.over(earlier, endedMillis)).encode();
                out.add(key, stamp);
            }
            return true;
        });
    }

    /** A stamp of the level before can't stand for a carried cell. If that is in a removed column, it is the undo that is refused. */
    private MergeStamp atLevel(Key key, MergeStamp stamp) {
        if (upload.level() >= MergeStamp.CARRYING_LEVEL) {
            return stamp;
        }
        if (stamp.carried().stream().anyMatch(cell -> columns.ids().contains(cell.column()))) {
            throw ErrorCode.CONFLICT
                    .because(
                            "Another merge has saved row " + Problem.quote(key.text())
                                    + " with a column that this one lacks. Send the merge again, with all of the table's columns.")
                    .with("version", table.version());
        }
        return stamp.alone();
    }

    /** The rounds log the keys that have entries. Those whose edits the table's file has ended may have none. */
    private void trace(Slice slice, SortedRows.Some rows, UndoableEdits undoable, Terms terms, RunBuffer out) {
        IntPredicate mayHaveEdits = undoable.among(slice, rows.keys());
        node.compute(() -> {
            for (int index = 0; index < rows.keys().size(); index++) {
                Key key = rows.keys().get(index);
                out.add(
                        key,
                        mayHaveEdits.test(index)
                                ? Trace.ofMerge(
                                        terms,
                                        valueOf(key, rows.cells().get(index), null)
                                                .cellsOver(null),
                                        List.of())
                                : Trace.NAMED);
            }
            return true;
        });
    }

    private void compare(Slice slice, SortedRows.Some rows, RunBuffer out, @Nullable OldRows oldOut) {
        List<Key> keys = rows.keys();
        for (int next = 0; next < keys.size(); ) {
            int from = next;
            List<Key> rest = keys.subList(from, keys.size());
            List<byte @Nullable []> old = previousRows(slice, rest);
            FileChanges found = node.compute(() -> add(rows, from, old, out, oldOut));
            changes = changes.plus(found);
            if (oldOut != null) {
                oldOut.saveIfMany();
            }
            long erased = erasedAmong(slice, rest.subList(0, old.size()), old);
            namedErased += erased;
            next += old.size();
        }
    }

    /** A row that a purge put back still has the notes of an erased one. */
    private long erasedAmong(Slice slice, List<Key> keys, List<byte @Nullable []> old) {
        if (table.base().file().erasedRows() == 0) {
            return 0;
        }
        Values notes = node.slices(table.hash(), Nearby.NONE, Lane.BULK)
                .find(Run.layers(table.base().notes()), slice, KeyBatch.of(keys));
        return node.compute(() -> IntStream.range(0, keys.size())
                .filter(index -> old.get(index) == null)
                .mapToObj(notes::get)
                .filter(noted -> noted != null && Notes.areOfErasedRow(noted, columns.storedCells()))
                .count());
    }

    /** Of as many of the first keys as fit in a few megabytes. */
    private List<byte @Nullable []> previousRows(Slice slice, List<Key> keys) {
        List<byte @Nullable []> rows = new ArrayList<>();
        FileRows.Source previous = FileRows.Source.of(upload.table(), table);
        Rows copied = previous.file().rows() == 0
                ? null
                : copies.findFirst(Keys.of(keys.size(), index -> keys.get(index).bytes()));
        if (copied != null) {
            IntStream.range(0, copied.count()).forEach(index -> rows.add(copied.stored(index)));
            return rows;
        }
        Values keyed = node.slices(table.hash(), Nearby.NONE, Lane.BULK)
                .find(previous.file().layers(), slice, KeyBatch.of(keys));
        Value[] old = IntStream.range(0, keys.size()).mapToObj(keyed::get).toArray(Value[]::new);
        int count = node.fileRows().fillFirst(previous, keys, old, 0, Lane.BULK);
        Arrays.stream(old, 0, count).forEach(row -> rows.add(row == null ? null : row.cellsOver(null)));
        return rows;
    }

    private FileChanges add(
            SortedRows.Some rows, int from, List<byte @Nullable []> old, RunBuffer out, @Nullable OldRows oldOut) {
        FileChanges found = FileChanges.NONE;
        for (int index = 0; index < old.size(); index++) {
            byte[] before = old.get(index);
            Key key = rows.keys().get(from + index);
            Value after = valueOf(key, rows.cells().get(from + index), before);
            out.add(key, after);
            if (oldOut != null && before != null) {
                oldOut.add(key, before);
            }
            found = found.plus(FileChanges.ofRow(
                    columns.projection().shownIfAny(before),
                    columns.projection().shownIfAny(after.cellsOver(null))));
        }
        return found;
    }

    /** The delete column's cell comes last. */
    private boolean deletes(Key key, byte[] cells) {
        String column = upload.options().ruleOptions().deleteColumn();
        if (column == null) {
            return false;
        }
        Decoder in = new Decoder(cells);
        for (int cell = 0; cell < sentCells; cell++) {
            in.span();
        }
        return DeleteMarks.deletes(in.text(), column, key);
    }

    /** A row that was sent, as the table stores it. It keeps the other cells of the row {@code before}. */
    private Value valueOf(Key key, byte[] cells, byte @Nullable [] before) {
        if (deletes(key, cells)) {
            return REMOVED;
        }
        int[] from = sources;
        if (from == null) {
            boolean isMarked = upload.options().ruleOptions().deleteColumn() != null;
            return new Value(Layer.Kind.CHANGED, isMarked ? Cells.resized(cells, sentCells) : cells);
        }
        Row own = Row.decode(cells, 0, cells.length, sentCells).moved(from);
        Row old = Row.decode(before, from.length);
        Row row = own.withCellsOf(old, cell -> from[cell] < 0);
        int room = Limits.ROW_BYTES - key.bytes().length;
        if (row.bytes() > Math.max(room, own.bytes())) {
            throw ErrorCode.CONFLICT
                    .because("With its cells in the columns that the merge lacks, row "
                            + Problem.quote(key.text()) + " would have more than " + Limits.ROW_BYTES
                            + " bytes. Send the merge again, with all of the table's columns."
                            + (columns.projection().removesAny()
                                    ? " Cells in removed columns count until the next file or purge."
                                    : ""))
                    .with("version", table.version());
        }
        return new Value(Layer.Kind.CHANGED, row.encode());
    }

    /** A partition's share of {@link #namedBefore}. They may be far wider than the rows that name them. */
    private final class OldRows {
        final ObjectWriter objects;
        RunBuffer records = new RunBuffer();
        long bytes;

        OldRows(ObjectWriter objects) {
            this.objects = objects;
        }

        void add(Key key, byte[] cells) {
            records.add(key, new Value(Layer.Kind.CHANGED, cells));
            bytes += key.bytes().length + cells.length;
        }

        /** As a run of their own. No key is in two runs, so their order doesn't count. */
        void saveIfMany() {
            if (bytes > node.sizes().runFileBytes() / 2) {
                RunWriter run = new RunWriter(node, () -> objects, table.hash(), 0);
                run.add(0, records);
                namedBefore.add(run.finish());
                records = new RunBuffer();
                bytes = 0;
            }
        }
    }
}
