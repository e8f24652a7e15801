package almanac.engine.rebase;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Charge;
import almanac.engine.cluster.Weighed;
import almanac.engine.core.Settings;
import almanac.engine.node.Node;
import almanac.format.cells.Columns;
import almanac.format.keyed.EntryBytes;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One round of a rebase. It falls into partitions, and any node can work out any of them.
 *
 * @param runs the edits, of which those after {@link Rebased#through} are met
 * @param named the file's rows of the only keys that meet their edits, or null if all do
 *     For {@code RETRACT} and {@code AGAIN} they are runs of traces and edits, and name the keys that changed since
 * @param leastBits of its partitions, once fewer have turned out too wide; before that 0
 */
record Round(
        Table table,
        Replacement replacement,
        Rebased soFar,
        List<Run> runs,
        @Nullable List<Run> named,
        Mode mode,
        int leastBits) {
    public enum Mode {
        MEET,
        /** As {@code MEET}, with made-up rows. Nothing uses its result. */
        PRACTISE,
        /** A rehearsal has met the same edits. All of them count, whatever their versions. */
        CORRECT,
        /** Takes out of the counts what the rounds so far made of some keys. It writes nothing. */
        RETRACT,
        /** Meets those keys anew, and hides whatever was written of them. */
        AGAIN;

        boolean isOfChangedKeys() {
            return this == RETRACT || this == AGAIN;
        }
    }

    /** A partition's entries are this part of a run's file. With all that it writes, it takes about two such files of memory. */
    private static final int PARTITION_SHARE = 4;

    /** Small entries may have wide rows, so those beyond this many are shared out too, among a few partitions. */
    private static final int FEW_ENTRIES = 4096;

    private static final int FEW_PARTITIONS_BITS = 4;

    /** A round with a partition that is too wide is repeated with so many more bits. */
    private static final int FINER_BITS = 2;
    /** A row is read, gathered into notes and a report, and then copied into their files. */
    private static final int COPIES = 8;

    /**
     * What came of one partition. Its files are in memory.
     *
     * @param storedBelow see {@link Report}
     * @param holdsUntilMillis see {@link RebaseRule#holdsUntilMillis}
     */
    public record Met(
            RunBuffer.Partition entries,
            RunBuffer.Partition notes,
            RunBuffer.Partition fates,
            RunBuffer.Partition traces,
            Rebased.Counts counts,
            long unsettled,
            long keys,
            long storedBelow,
            long holdsUntilMillis)
            implements Weighed {
        @Override
        public long bytes() {
            return Stream.of(entries, notes, fates, traces)
                    .mapToLong(
                            files -> files.inserts().length() + files.deletes().length())
                    .sum();
        }
    }

    int partitionBits(Settings.Sizes sizes) {
        int forBytes = Slice.bitsToSplit(widenedBytes(), sizes.runFileBytes() / PARTITION_SHARE);
        // Empty partitions have bytes too, so more of them than entries would multiply with each round.
        return Math.clamp(Math.min(forBytes, finestBits()), fewestBits(), sliceBits(sizes));
    }

    /** The same round in more partitions. */
    Round finer(Settings.Sizes sizes) {
        return new Round(table, replacement, soFar, runs, named, mode, partitionBits(sizes) + FINER_BITS);
    }

    /** Whether it has a partition for each entry, so that more would not help. */
    boolean isFinest(Settings.Sizes sizes) {
        return partitionBits(sizes) >= finestBits();
    }

    /** What a partition may have to write. Where the rows are known to be wide, all partitions come near it. */
    long partitionBytes(Settings.Sizes sizes) {
        return isSmall(sizes)
                ? sizes.smallUploadBytes()
                : sizes.runFileBytes() / (leastBits == 0 ? 2 : PARTITION_SHARE);
    }

    /** About the most memory that a partition takes. It is less only where all the files that it may read are small. */
    long heldBytes(Settings.Sizes sizes, boolean isCommitters) {
        long most = isCommitters
                ? sizes.runFileBytes()
                : isSmall(sizes) ? sizes.smallStepBytes() : 2L * sizes.runFileBytes();
        return Math.min(most, COPIES * readableBytes(table, replacement));
    }

    /** Whether it is a first try between two small files, which is held to a small step. */
    private boolean isSmall(Settings.Sizes sizes) {
        return leastBits == 0 && readableBytes(table, replacement) <= 2L * sizes.smallUploadBytes();
    }

    /** With the table's entries as wide as the upload makes them. */
    static long readableBytes(Table table, Replacement replacement) {
        return table.bytes()
                + entriesOf(table.snapshot().edits()) * growthBytes(table, replacement)
                + replacement.file().bytes()
                + Run.bytes(table.base().notes())
                + Run.bytes(replacement.carried());
    }

    /** The same round, once the report is known to stop at that place or before. */
    Round storingBelow(long place) {
        return new Round(table, replacement, soFar.withoutRuns(place), runs, named, mode, leastBits);
    }

    /**
     * Throws {@link TooWideException} once it has more than {@code mostBytes} to write. A slice that has too much to read is
     * halved, since a later round may be the committer's last. A first round throws then too, and is left to a builder that
     * shares it out more finely. Tasks only.
     *
     * @param early what {@link #readAhead} has left of the partition, if anything. It is used up
     */
    Met meet(Node node, Batches batches, int index, long mostBytes, Map<Slice, Batch.Early> early) {
        Slice partition = new Slice(partitionBits(node.sizes()), index);
        Listing listing = new Listing(soFar.report(), node.sizes().sliceBytes(), partition);
        Meetings meetings = new Meetings(table, replacement, soFar, listing, mode);
        if (mode == Mode.PRACTISE) {
            batches.readOnlyAtHolders();
        }
        long keys = 0;
        Deque<Slice> slices = new ArrayDeque<>(partition.split(sliceBits(node.sizes())));
        for (Slice slice = slices.poll(); slice != null; slice = slices.poll()) {
            Batch batch;
            try {
                IntConsumer meter = slice.bits() < finestBits() ? Batches.limitOfSlice() : _ -> {};
                Batch.Early known = early.remove(slice);
                batch = known != null ? batches.ofEarly(known, slice, meter) : read(batches, slice, meter);
            } catch (TooWideException e) {
                if (soFar.rounds() == 0) {
                    throw e;
                }
                slice.split(slice.bits() + 1).reversed().forEach(slices::push);
                continue;
            }
            keys += batch.keys.count();
            batches.feed(batch, ready -> {
                if (mode == Mode.PRACTISE) {
                    ready.mixFreshRows();
                }
                return meetings.hold(ready) <= mostBytes;
            });
            if (meetings.bytes() > mostBytes) {
                throw new TooWideException();
            }
        }
        long allKeys = keys;
        return node.compute(() -> new Met(
                meetings.edits.take(partition.bits()),
                meetings.notes.take(partition.bits()),
                listing.fates.take(partition.bits()),
                meetings.traces.take(partition.bits()),
                meetings.counts(),
                meetings.unsettled,
                allKeys,
                listing.storedBelow,
                meetings.rule.holdsUntilMillis()));
    }

    /** Whether it meets all the table's edits for the first time, and no others. */
    boolean isPlainFirst() {
        return mode == Mode.MEET
                && named == null
                && soFar.through() == 0
                && soFar.seen().isEmpty()
                && replacement.carried().isEmpty()
                && replacement.notes().isEmpty()
                && replacement.overlaid().revived().isEmpty();
    }

    /** What any {@link #isPlainFirst} round on its table needs of a partition, as far as a charge takes it. Tasks only. */
    Map<Slice, Batch.Early> readAhead(Settings.Sizes sizes, Batches batches, int index, Charge charge) {
        batches.readOnlyAtHolders();
        Map<Slice, Batch.Early> early = new HashMap<>();
        for (Slice slice : new Slice(partitionBits(sizes), index).split(sliceBits(sizes))) {
            Batch.Early batch = batches.early(Run.layers(runs), slice);
            if (charge.bytes() > sizes.runFileBytes() || !charge.tryAdd(batch.heapBytes())) {
                break;
            }
            early.put(slice, batch);
        }
        return early;
    }

    /** The keyed files that it may read, but for the notes, which no copy has. */
    List<FileRef> files() {
        Stream<Run> all = Stream.of(runs, soFar.seen(), named == null ? List.<Run>of() : named)
                .flatMap(List::stream);
        Stream<Layer> rows = Stream.of(table.base().file(), replacement.file()).flatMap(file -> file.layers().stream());
        return Stream.concat(
                        all.map(Run::files), rows.map(layer -> layer.files().files()))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    private Batch read(Batches batches, Slice slice, IntConsumer meter) {
        if (mode.isOfChangedKeys()) {
            return batches.ofChanged(Run.layers(runs), requireNonNull(named), after(), slice, meter);
        }
        List<Run> seen = mode == Mode.CORRECT ? List.of() : soFar.seen();
        return named == null
                ? batches.ofEdits(Run.layers(runs), after(), seen, slice, meter)
                : batches.ofNamed(
                        Run.layers(runs), FileLayer.layersOf(named), walksEdits(), after(), seen, slice, meter);
    }

    private long after() {
        return mode == Mode.CORRECT ? 0 : soFar.through();
    }

    /** The smaller of the edits and the named rows is walked, and the other is searched. */
    private boolean walksEdits() {
        return !mode.isOfChangedKeys() && (named == null || after() > 0 || Run.bytes(runs) <= Run.bytes(named));
    }

    private List<Run> walked() {
        return walksEdits() ? runs : requireNonNull(named);
    }

    private int sliceBits(Settings.Sizes sizes) {
        int forEntries = Slice.bitsFor(Run.layers(walked()), sizes.sliceBytes());
        int forRows =
                Slice.bitsToSplit(Math.max(keyedRowBytes(), widenedBytes()), sizes.runFileBytes() / PARTITION_SHARE);
        return Math.max(fewestBits(), Math.max(forEntries, forRows));
    }

    /** About what the entries have of rows in keyed files, which are read for a whole slice at once. */
    private long keyedRowBytes() {
        long entries = walkedRows();
        return Stream.of(table.base().file().layers(), replacement.file().layers(), Run.layers(replacement.carried()))
                .flatMap(List::stream)
                .map(Layer::files)
                .mapToLong(files -> files.bytes() / Math.max(1, files.rows()) * Math.min(entries, files.rows()))
                .sum();
    }

    /** About what its keys' rows take in both files. */
    long likelyRowBytes() {
        return table.base().file().stack().likelyBytesOf(walkedRows())
                + replacement.file().stack().likelyBytesOf(walkedRows());
    }

    private int finestBits() {
        return Slice.bitsToSplit(walkedRows(), 1);
    }

    private int fewestBits() {
        return Math.max(leastBits, Math.min(FEW_PARTITIONS_BITS, Slice.bitsToSplit(walkedRows(), FEW_ENTRIES)));
    }

    /** What it walks, in the upload's columns. */
    private long widenedBytes() {
        return Run.bytes(walked()) + walkedRows() * growthBytes(table, replacement);
    }

    /** For each entry, by the columns that it may lack. */
    private static int growthBytes(Table table, Replacement replacement) {
        if (!table.exists()) {
            return 0;
        }
        Columns own = table.columns();
        long added = own.equals(replacement.columns())
                ? 0
                : Arrays.stream(replacement.columns().storedCellsIn(own))
                        .filter(cell -> cell < 0)
                        .count();
        return EntryBytes.growthBytes((int) added + own.addedCells());
    }

    private long walkedRows() {
        return entriesOf(walked());
    }

    private static long entriesOf(List<Run> runs) {
        return runs.stream()
                .mapToLong(run -> run.inserts().rows() + run.deletes().rows())
                .sum();
    }
}
