package almanac.engine.upload;

import static java.util.Objects.requireNonNull;

import almanac.engine.Node;
import almanac.engine.storage.LocalTables;
import almanac.engine.storage.ObjectWriter;
import almanac.engine.storage.RunWriter;
import almanac.engine.task.Tasks;
import almanac.format.Encoder;
import almanac.format.FileChanges;
import almanac.format.FileLayer;
import almanac.format.IndexedRows;
import almanac.format.Key;
import almanac.format.Keys;
import almanac.format.Layer;
import almanac.format.MergeCursor;
import almanac.format.RecordSorter;
import almanac.format.Records;
import almanac.format.RowGroups;
import almanac.format.RowMatcher;
import almanac.format.RowSet;
import almanac.format.Rows;
import almanac.format.Run;
import almanac.format.RunBuffer;
import almanac.format.Slice;
import almanac.format.TableView;
import almanac.format.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Works out the run that turns a table's previous file into an uploaded one. The upload is given as its new rows, and the
 * numbers of the previous rows that it repeats. Whatever else the previous file has is removed.
 */
final class Difference {
    private static final int AT_ONCE = 16;
    private static final int LOOKUP_BYTES = 4 << 20;
    private static final int SORTED_SLICE_BYTES = 256 << 10;
    private static final byte[] NO_CELLS = new byte[0];

    /** {@code kept} counts the previous file's keys that are among the new rows, and not among those repeated. */
    private record Tally(long added, long changed, long removed, long kept) {
        static final Tally ZERO = new Tally(0, 0, 0, 0);

        Tally plus(Tally other) {
            return new Tally(added + other.added, changed + other.changed, removed + other.removed, kept + other.kept);
        }
    }

    record Result(Run run, FileChanges changes) {}

    private final Node node;
    private final LocalTables.Local previous;
    private final TableView view;
    private final FileLayer file;
    private final RoaringBitmap repeated;
    private final Duplicates duplicates;
    private final int runBits;
    private final RecordSorter fresh;

    /** Keys of the previous file that the upload may lack. */
    private final RecordSorter doubtful;

    private Tally tally = Tally.ZERO;

    Difference(
            Node node,
            LocalTables.Local previous,
            FileLayer file,
            RoaringBitmap repeated,
            Duplicates duplicates,
            long bytes) {
        this.node = node;
        this.previous = previous;
        this.view = previous.view();
        this.file = file;
        this.repeated = repeated;
        this.duplicates = duplicates;
        int bits = Slice.bitsToSplit(
                bytes, Math.min(SORTED_SLICE_BYTES, node.sizes().sliceBytes()));
        // Each partition is one thread's work.
        long partitionBytes = Math.clamp(
                bytes / AT_ONCE, node.sizes().runFileBytes() / 32, node.sizes().runFileBytes() / 4);
        this.runBits = Math.min(bits, Slice.bitsToSplit(bytes, partitionBytes));
        this.fresh = new RecordSorter(view.hash(), bits);
        this.doubtful = new RecordSorter(view.hash(), bits);
    }

    /** About how many bytes of records are new, or else of the previous rows that aren't repeated. */
    static long bytes(FileLayer file, RoaringBitmap repeated, RowSet fresh) {
        RowSet old = file.rowSet();
        double others = old.isEmpty() ? 0 : (double) (file.rows() - repeated.getLongCardinality()) / old.rows();
        return Math.max(fresh.recordBytes(), (long) (others * old.recordBytes()));
    }

    Result with(RowSet rows, ObjectWriter objects) {
        SortedRows.addAll(node, rows, duplicates, fresh);
        Tasks.forEach(
                node.scheduler(),
                file.rowSet().files().size(),
                AT_ONCE,
                index -> previous.compute(() -> doubtUnrepeated(index)));
        if (file.rowSet().isEmpty()) {
            doubtKeyed();
        }
        Run run = write(objects);
        // A row that an earlier difference added has no number. The count shows whether one of those is gone.
        if (!file.rowSet().isEmpty() && repeated.getLongCardinality() + tally.kept() + tally.removed() != file.rows()) {
            doubtKeyed();
            run = write(objects);
        }
        if (repeated.getLongCardinality() + tally.kept() + tally.removed() != file.rows()) {
            throw new IllegalStateException(
                    "a difference doesn't account for each of " + file.rows() + " rows: " + tally);
        }
        return new Result(run, new FileChanges(tally.added(), tally.changed(), tally.removed()));
    }

    private boolean doubtUnrepeated(int number) {
        IndexedRows rows = requireNonNull(view.rows());
        long first = rows.firstRow(number);
        RoaringBitmap others = RoaringBitmap.bitmapOfRange(first, rows.firstRow(number + 1));
        others.andNot(repeated);
        Encoder keys = new Encoder();
        RowGroups.Cursor at = rows.file(number).from(0);
        others.forEach((org.roaringbitmap.IntConsumer) row -> {
            at.skipTo((int) (row - first));
            Records.write(at.record().key(), NO_CELLS, keys);
        });
        doubtful.addAll(Records.of(keys));
        return true;
    }

    private void doubtKeyed() {
        int bits = Slice.bitsFor(file.layers(), node.sizes().sliceBytes());
        Tasks.forEach(
                node.scheduler(),
                1 << bits,
                AT_ONCE,
                index -> previous.compute(() -> {
                    Encoder keys = new Encoder();
                    for (MergeCursor at = MergeCursor.of(view.layers(), view.hash(), new Slice(bits, index));
                            at.nextRow(); ) {
                        Records.write(at.key().bytes(), NO_CELLS, keys);
                    }
                    doubtful.addAll(Records.of(keys));
                    return true;
                }));
    }

    private Run write(ObjectWriter objects) {
        tally = Tally.ZERO;
        RunWriter run = new RunWriter(node, () -> objects, view.hash(), runBits);
        Tasks.forEach(node.scheduler(), 1 << runBits, AT_ONCE, partition -> {
            RunBuffer records = new RunBuffer();
            Tally found = previous.compute(() -> new Slice(runBits, partition)
                    .split(fresh.bits()).stream()
                            .map(slice -> compare(slice, records))
                            .reduce(Tally.ZERO, Tally::plus));
            tally = tally.plus(found);
            run.add(partition, records);
        });
        return run.finish();
    }

    private Tally compare(Slice slice, RunBuffer out) {
        Map<Key, byte[]> rows = new LinkedHashMap<>();
        fresh.visit(slice, duplicates::choose, (hash, at) -> rows.put(new Key(hash, at.key()), at.value()));
        List<Key> keys = new ArrayList<>(rows.keySet());
        doubtful.visit(slice, (_, _) -> NO_CELLS, (hash, at) -> {
            Key key = new Key(hash, at.key());
            if (!rows.containsKey(key)) {
                keys.add(key);
            }
        });
        RowMatcher numbers = view.rows() == null ? null : new RowMatcher(view);
        long added = 0;
        long changed = 0;
        long removed = 0;
        long kept = 0;
        for (int from = 0; from < keys.size(); ) {
            List<Key> some = keys.subList(from, Math.min(keys.size(), from + 256));
            Rows old = view.lookupFirst(
                    Keys.of(some.size(), index -> some.get(index).bytes()), LOOKUP_BYTES);
            for (int index = 0; index < old.count(); index++, from++) {
                Key key = some.get(index);
                byte[] cells = rows.get(key);
                byte[] before = old.stored(index);
                long number = before == null || numbers == null ? -1 : numbers.rowOf(key);
                if (number >= 0 && repeated.contains((int) number)) {
                    if (cells != null && !Arrays.equals(cells, before)) {
                        throw Duplicates.refusal(key.bytes());
                    }
                } else if (cells != null) {
                    kept += before == null ? 0 : 1;
                    if (!Arrays.equals(cells, before)) {
                        out.add(key, new Value(Layer.Kind.CHANGED, cells));
                        added += before == null ? 1 : 0;
                        changed += before == null ? 0 : 1;
                    }
                } else if (before != null) {
                    out.add(key, new Value(Layer.Kind.REMOVED, NO_CELLS));
                    removed++;
                }
            }
        }
        return new Tally(added, changed, removed, kept);
    }
}
