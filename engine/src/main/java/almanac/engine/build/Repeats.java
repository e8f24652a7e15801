package almanac.engine.build;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.ErrorCode;
import almanac.engine.history.Traces;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.Scheduler;
import almanac.engine.protocol.Received;
import almanac.engine.storage.LocalTables;
import almanac.engine.storage.Nearby;
import almanac.engine.storage.SliceReader;
import almanac.engine.task.Tasks;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Key;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.rows.OpenRows;
import almanac.format.snapshot.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/** The numbers of the previous file's rows that an upload repeats, and of those that it replaces. One thread at a time, or any that only read. */
public final class Repeats {
    /** Version 1 numbers the previous rows in the order in which they came, and not as they are stored. */
    private static final int FORMAT_VERSION = 2;

    private static final int READS_AT_ONCE = 16;

    private final RoaringBitmap rows = new RoaringBitmap();
    private final RoaringBitmap replaced = new RoaringBitmap();
    private final ScatteredRows moreRows = new ScatteredRows(rows);
    private final ScatteredRows moreReplaced = new ScatteredRows(replaced);
    private boolean isAllCompared = true;

    /** The repeated rows that later merges have named. */
    private final RoaringBitmap merged = new RoaringBitmap();

    /** Those of them that the previous file no longer has. They are not among {@link #rows}. */
    private final RoaringBitmap removed = new RoaringBitmap();

    /** Those of all the parts, which must have been compared with the table's row set. */
    public static Repeats of(Node node, List<Received> parts, Table table, PreviousFile previous) {
        List<FileRef> files =
                parts.stream().map(Received::repeated).filter(Objects::nonNull).toList();
        Repeats all = new Repeats();
        all.isAllCompared = files.size() == parts.size();
        Repeats asSent = new Repeats();
        Tasks.forEach(node.scheduler(), files.size(), READS_AT_ONCE, index -> {
            byte[] file = node.await(node.files().readOnce(files.get(index), ObjectStore.Lane.BULK));
            Decoder in = new Decoder(file).expectFormat(file[0] == 1 ? 1 : FORMAT_VERSION, "a list of repeated rows");
            requireRowSet(table, in.number());
            Repeats into = file[0] == 1 ? asSent : all;
            into.rows.or(node.compute(() -> decode(in.bytes())));
            into.replaced.or(decode(in.bytes()));
            all.isAllCompared &= in.flag();
        });
        if (!asSent.isEmpty()) {
            try (LocalTables.Local whole = previous.openWhole(table)) {
                all.rows.or(asStored(asSent.rows, whole));
                all.replaced.or(asStored(asSent.replaced, whole));
            }
        }
        return all;
    }

    static void requireRowSet(Table table, long comparedSet) {
        if (comparedSet != table.base().file().rowSet().id()) {
            throw ErrorCode.UPLOAD_CLOSED.because(
                    "The table's files were rewritten while the upload was open. Start a new one.");
        }
    }

    public void add(Scheduler scheduler, Matched chunk) {
        RoaringBitmap repeated = chunk.repeated();
        if (repeated != null) {
            rows.or(repeated);
            moreRows.add(scheduler, chunk.strays());
            moreReplaced.add(scheduler, chunk.replaced());
        }
        isAllCompared &= repeated != null || chunk.fresh().rows() == 0;
    }

    /** Only after this do the bitmaps have all that was added. */
    public void finish(Scheduler scheduler) {
        moreRows.finish(scheduler);
        moreReplaced.finish(scheduler);
    }

    /**
     * The rows are those of the file at the upload's base. Merges may have changed that since, and
     * {@code previous} is as they left it. Their rows outrank the upload's, which only counts those keys.
     */
    void allowForMerges(Node node, Table table, long base, NumberedFile previous) {
        isAllCompared &= table.base().version() <= base;
        List<Run> trail = table.lineage().trail().after(base);
        if (trail.isEmpty()) {
            return;
        }
        SliceReader reader = node.slices(table.hash(), Nearby.NONE, ObjectStore.Lane.BULK);
        for (Slice slice : rows.isEmpty() ? List.<Slice>of() : Slice.ALL.split(Traces.sliceBits(node, trail))) {
            List<Key> keys = Traces.keysAfter(node, reader, trail, base, slice);
            previous.lookUp(keys, (_, cells, number) -> {
                if (number >= 0 && rows.contains((int) number)) {
                    merged.add((int) number);
                    if (cells == null) {
                        removed.add((int) number);
                    }
                }
            });
        }
        rows.andNot(removed);
    }

    boolean isMerged(long number) {
        return merged.contains((int) number);
    }

    /** How many keys the upload has that show nowhere, since merges have removed their rows. */
    public synchronized long removedByMerges() {
        return removed.getLongCardinality();
    }

    /** Those of some keys that are not among the {@link #removedByMerges}. */
    public List<Key> unsentAmong(List<Key> keys, PreviousFile previous, Table table) {
        return outside(removed, keys, previous, table);
    }

    /** Those of some keys that merges have named whose rows the upload is not known to repeat. */
    public List<Key> unrepeatedAmong(List<Key> keys, PreviousFile previous, Table table) {
        return outside(merged, keys, previous, table);
    }

    private static List<Key> outside(RoaringBitmap numbers, List<Key> keys, PreviousFile previous, Table table) {
        if (numbers.isEmpty()) {
            return keys;
        }
        List<Key> others = new ArrayList<>();
        previous.open(table).rows().lookUp(keys, (index, _, number) -> {
            if (number < 0 || !numbers.contains((int) number)) {
                others.add(keys.get(index));
            }
        });
        return others;
    }

    /** The upload has that row's key among its new rows too, where it counts. Any thread. */
    synchronized void countAsNew(long number) {
        removed.remove((int) number);
    }

    /** Null unless it is complete, and no key is both repeated and replaced. */
    @Nullable
    RoaringBitmap replaced() {
        return isAllCompared && !RoaringBitmap.intersects(rows, replaced) ? replaced : null;
    }

    RoaringBitmap replacedSoFar() {
        return replaced;
    }

    public boolean isEmpty() {
        return rows.isEmpty();
    }

    RoaringBitmap rows() {
        return rows;
    }

    public FileRef toFile(long rowSetId) {
        return FileRef.seal(new Encoder()
                .number(FORMAT_VERSION)
                .number(rowSetId)
                .bytes(encode(rows))
                .bytes(encode(replaced))
                .flag(isAllCompared));
    }

    private static RoaringBitmap asStored(RoaringBitmap asSent, LocalTables.Local previous) {
        OpenRows rows = requireNonNull(previous.view().rows()).all();
        return previous.compute(() -> {
            RoaringBitmap stored = new RoaringBitmap();
            for (int file = 0; file < rows.set().files().size(); file++) {
                if (asSent.intersects(rows.set().firstRow(file), rows.set().firstRow(file + 1))) {
                    rows.renumber(file, row -> asSent.contains((int) row), row -> stored.add((int) row));
                }
            }
            return stored;
        });
    }

    static byte[] encode(RoaringBitmap numbers) {
        numbers.runOptimize();
        ByteBuffer bytes = ByteBuffer.allocate(numbers.serializedSizeInBytes());
        numbers.serialize(bytes);
        return bytes.array();
    }

    static RoaringBitmap decode(byte[] bytes) {
        return new ImmutableRoaringBitmap(ByteBuffer.wrap(bytes)).toRoaringBitmap();
    }
}
