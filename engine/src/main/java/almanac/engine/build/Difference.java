package almanac.engine.build;

import almanac.engine.admit.Workspace;
import almanac.engine.history.ObjectWriter;
import almanac.engine.history.RunWriter;
import almanac.engine.node.Node;
import almanac.engine.protocol.Duplicates;
import almanac.engine.task.Tasks;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Layer;
import almanac.format.keyed.RecordSorter;
import almanac.format.keyed.Records;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.FileLayer;
import almanac.format.view.Overlay;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Works out the run that turns a table's previous file into an uploaded one. The upload is given as its new rows, and the
 * numbers of the previous rows that it repeats. Whatever else the previous file has is removed. The work follows the rows
 * that differ, and not the file.
 */
final class Difference {
    private static final int AT_ONCE = 32;

    /** The files of the keys that are gone are made beside the others, if that takes at most this part of the spare memory. */
    private static final int GONE_SHARE = 4;

    private static final int SORTED_SLICE_BYTES = 256 << 10;
    private static final byte[] NO_CELLS = new byte[0];
    private static final Value REMOVED = new Value(Layer.Kind.REMOVED, NO_CELLS);

    /** @param rows the uploaded file's distinct keys */
    record Result(Run run, FileChanges changes, long rows) {}

    private final Node node;
    private final NumberedFile previous;
    private final UnnumberedKeys unnumbered;
    private final GoneKeys goneKeys;
    private final Repeats repeats;
    private final boolean hasRemovedRepeats;
    private final RoaringBitmap repeated;
    /** Whether the rows that were replaced were all noted as the file arrived, so that few need looking up again. */
    private final boolean knowsReplaced;

    private final Duplicates duplicates;

    private final @Nullable SentAgain sentAgain;
    /** Those that are not in the sorter yet. */
    private final RowSet unsorted;

    private final RecordSorter fresh;
    private final long spareBytes;

    // The threads that compare share what follows.
    /** The previous file's keys that are among the new rows and not among those repeated: those with a number. */
    private final RoaringBitmap kept;
    /** The others, which an earlier difference added or a keyed file has. */
    private final LongAdder keptWithoutNumber = new LongAdder();

    private final LongAdder changed = new LongAdder();

    /** It runs within {@link Workspace#sorting}, which gives {@code spareBytes}. {@code sorted} has all the rows, if it is given. */
    Difference(
            Node node,
            PreviousFile.Open previous,
            Repeats repeats,
            Duplicates duplicates,
            @Nullable SentAgain sentAgain,
            RowSet rows,
            @Nullable RecordSorter sorted,
            long spareBytes) {
        this.spareBytes = spareBytes;
        this.node = node;
        this.previous = previous.rows();
        this.unnumbered = previous.unnumbered();
        this.goneKeys = previous.gone();
        this.repeats = repeats;
        this.hasRemovedRepeats = repeats.removedByMerges() > 0;
        this.repeated = repeats.rows();
        RoaringBitmap replaced = repeats.replaced();
        this.knowsReplaced = replaced != null;
        this.kept = replaced != null ? replaced.clone() : new RoaringBitmap();
        changed.add(kept.getLongCardinality());
        this.duplicates = duplicates;
        this.sentAgain = sentAgain;
        this.fresh = sorted != null ? sorted : sorterFor(node, this.previous.hash(), rows.recordBytes());
        this.unsorted = sorted != null ? RowSet.EMPTY : rows;
    }

    /** About how many bytes of records are new, or else of the previous rows that aren't repeated. */
    static long bytes(FileLayer file, RoaringBitmap repeated, RowSet fresh) {
        return Math.max(fresh.recordBytes(), bytesOf(file, file.rows() - repeated.getLongCardinality()));
    }

    /**
     * Each file is announced once it is saved, so that the copies fetch it while the others are made.
     *
     * @param isCountSure whether the previous file's count tells how many of its rows are gone
     */
    Result write(boolean isCountSure, ObjectWriter objects, Consumer<FileRef> onSaved) {
        long goneBytes = bytesOf(previous.file(), previous.file().rows() - shared()) / 2;
        RecordSorter gone = sorterFor(node, previous.hash(), goneBytes);
        // With the replaced rows known, those that are gone can be named while the new ones are sorted.
        CompletableFuture<Long> early = knowsReplaced ? beside(() -> findGoneWithNumbers(gone)) : null;
        CompletableFuture<Run> earlyDeletes = null;
        Run inserts;
        try {
            SortedRows.addAll(node, unsorted, previous.hash(), duplicates, fresh, spareBytes);
            if (early != null
                    && unnumbered.areAllListed()
                    && Workspace.PARTITION_COPIES * goneBytes <= spareBytes / GONE_SHARE) {
                earlyDeletes = beside(() -> {
                    node.await(early);
                    return deletes(gone, /* seeksUnnumbered= */ true, objects, onSaved);
                });
            }
            inserts = runOf(fresh, objects, onSaved, knowsReplaced ? this::sift : this::compare);
        } finally {
            Stream.of(early, earlyDeletes)
                    .filter(Objects::nonNull)
                    .forEach(work -> node.await(work.handle((_, _) -> true)));
        }
        long shared = shared();
        long lacking = previous.file().rows() - shared;
        long found = early != null ? node.await(early) : isCountSure && lacking == 0 ? 0 : findGoneWithNumbers(gone);
        // Unless they are listed, rows without a number are searched only if the count shows that one of them is gone.
        Run deletes = earlyDeletes != null
                ? node.await(earlyDeletes)
                : deletes(gone, !isCountSure || found < lacking, objects, onSaved);
        Run run = new Run(inserts.inserts(), deletes.deletes(), 0);
        if (isCountSure && run.deletes().rows() != lacking) {
            throw new IllegalStateException(
                    "a difference removes " + run.deletes().rows() + " rows, where the file lacks " + lacking);
        }
        long added = run.inserts().rows() - changed.sum();
        return new Result(
                run, new FileChanges(added, changed.sum(), run.deletes().rows()), shared + added);
    }

    /** For work of many short steps, each of which would otherwise queue behind all the partitions of the new rows. */
    private <T> CompletableFuture<T> beside(Supplier<T> work) {
        return node.scheduler().spawn(() -> node.scheduler().favouring(work));
    }

    /** Does the work of {@link #write} on a slice of some new rows, and keeps nothing. It takes twice as long while its code is cold. */
    static void practise(Node node, PreviousFile.Open previous, RecordSorter rows, Slice slice) {
        RunBuffer out = new RunBuffer();
        Difference practice =
                new Difference(node, previous, new Repeats(), Duplicates.REFUSE, null, RowSet.EMPTY, rows, 0);
        practice.sift(slice, out);
        practice.remove(rows, slice.split(rows.bits()).getFirst(), out);
        node.compute(() -> out.take(slice.bits()));
    }

    private Run deletes(RecordSorter gone, boolean seeksUnnumbered, ObjectWriter objects, Consumer<FileRef> onSaved) {
        int bits = Math.max(fresh.bits(), unnumbered.bits());
        inParallel(seeksUnnumbered ? 1 << bits : 0, index -> {
            Slice slice = new Slice(bits, index);
            add(unnumbered.lackingAmong(fresh.around(slice), slice), gone);
        });
        return runOf(gone, objects, onSaved, (slice, out) -> remove(gone, slice, out));
    }

    private void remove(RecordSorter gone, Slice slice, RunBuffer out) {
        compute(() -> gone.visit(slice, (_, _) -> NO_CELLS, (hash, at) -> out.add(new Key(hash, at.key()), REMOVED)));
    }

    /** How many keys both files are known to have so far. */
    private long shared() {
        return repeated.getLongCardinality() + kept.getLongCardinality() + keptWithoutNumber.sum();
    }

    private static long bytesOf(FileLayer file, long rows) {
        RowSet set = file.rowSet();
        return set.isEmpty() ? 0 : (long) ((double) rows / set.rows() * set.recordBytes());
    }

    static RecordSorter sorterFor(Node node, KeyHash hash, long bytes) {
        return new RecordSorter(
                hash,
                Slice.bitsToSplit(
                        bytes, Math.min(SORTED_SLICE_BYTES, node.sizes().sliceBytes())));
    }

    /**
     * For rows that were all compared as they arrived. Each has replaced a row that is counted already, or has no row with a number.
     * So only an earlier difference can have it unchanged.
     */
    private void sift(Slice slice, RunBuffer out) {
        List<Key> changedAgain = new ArrayList<>();
        compute(() -> slice.split(fresh.bits()).forEach(part -> {
            LongStream.Builder allHashes = LongStream.builder();
            List<Records> rows = new ArrayList<>();
            fresh.visit(part, duplicates::choose, (hash, at) -> {
                allHashes.add(hash);
                rows.add(at);
            });
            long[] hashes = allHashes.build().toArray();
            Value[] earlier = Overlay.newest(
                    previous.layers(), hashes, index -> rows.get(index).key());
            for (int index = 0; index < hashes.length; index++) {
                Records row = rows.get(index);
                byte[] before = earlier[index] == null ? null : earlier[index].cellsOver(null);
                if (before != null && Arrays.equals(before, row.value())) {
                    keptWithoutNumber.increment();
                    continue;
                }
                out.addChanged(hashes[index], row);
                if (before != null) {
                    changedAgain.add(new Key(hashes[index], row.key()));
                }
            }
        }));
        long again = unnumbered.countAmong(changedAgain);
        keptWithoutNumber.add(again);
        changed.add(again);
    }

    /** For any other rows. It looks each up. */
    private void compare(Slice slice, RunBuffer out) {
        IntStream.Builder keptRows = IntStream.builder();
        for (Slice part : slice.split(fresh.bits())) {
            List<Key> keys = new ArrayList<>();
            List<byte[]> cells = new ArrayList<>();
            compute(() -> fresh.visit(part, duplicates::choose, (hash, at) -> {
                keys.add(new Key(hash, at.key()));
                cells.add(at.value());
            }));
            boolean[] isUnchanged = new boolean[keys.size()];
            SortedMap<Key, byte[]> again = new TreeMap<>();
            previous.lookUp(keys, (index, before, number) -> {
                isUnchanged[index] = Arrays.equals(cells.get(index), before);
                if (before != null) {
                    keep(keys.get(index), number, isUnchanged[index], keptRows);
                } else if (hasRemovedRepeats) {
                    repeats.countAsNew(number);
                }
                if (number >= 0 && repeats.isMerged(number)) {
                    again.put(keys.get(index), cells.get(index));
                }
            });
            Objects.requireNonNull(sentAgain).check(again);
            compute(() -> {
                for (int index = 0; index < isUnchanged.length; index++) {
                    if (!isUnchanged[index]) {
                        out.add(keys.get(index), new Value(Layer.Kind.CHANGED, cells.get(index)));
                    }
                }
            });
        }
        compute(() -> {
            RoaringBitmap more =
                    RoaringBitmap.bitmapOfUnordered(keptRows.build().toArray());
            synchronized (kept) {
                kept.or(more);
            }
        });
    }

    /** Counts a key that is among the new rows, and in the previous file too. */
    private void keep(Key key, long number, boolean isUnchanged, IntStream.Builder keptRows) {
        if (number < 0) {
            keptWithoutNumber.increment();
        } else if (!repeated.contains((int) number)) {
            keptRows.add((int) number);
        } else if (!isUnchanged && !repeats.isMerged(number)) {
            throw Duplicates.refusal(key.bytes());
        }
        changed.add(isUnchanged ? 0 : 1);
    }

    /** Adds the keys of the previous row files that the upload lacks, and returns how many. */
    private long findGoneWithNumbers(RecordSorter gone) {
        LongAdder found = new LongAdder();
        inParallel(
                previous.file().rowSet().files().size(),
                number -> goneFromRowFile(number, keys -> {
                    add(keys, gone);
                    found.add(keys.size());
                }));
        return found.sum();
    }

    private void add(List<Key> keys, RecordSorter gone) {
        if (keys.isEmpty()) {
            return;
        }
        compute(() -> {
            Encoder records = new Encoder();
            keys.forEach(key -> Records.write(key.bytes(), NO_CELLS, records));
            gone.addAll(Records.of(records));
        });
    }

    private void goneFromRowFile(int number, Consumer<List<Key>> gone) {
        int[] lacking = node.compute(() -> goneKeys.lackingIn(number, repeated, kept));
        for (int from = 0; from < lacking.length; from += GoneKeys.AT_ONCE) {
            gone.accept(goneKeys.standing(number, lacking, from));
        }
    }

    private void inParallel(int count, IntConsumer work) {
        Tasks.forEach(node.scheduler(), count, AT_ONCE, work);
    }

    private void compute(Runnable work) {
        previous.local().compute(() -> {
            work.run();
            return true;
        });
    }

    /** The files of a sorter's keys. Each partition is one task's work. */
    private Run runOf(
            RecordSorter keys, ObjectWriter objects, Consumer<FileRef> onSaved, BiConsumer<Slice, RunBuffer> work) {
        long bytes = keys.bytes();
        int most = node.sizes().runFileBytes();
        int bits = Math.min(keys.bits(), Slice.bitsToSplit(bytes, Math.clamp(bytes / AT_ONCE, most / 16, most / 4)));
        RunWriter run = new RunWriter(node, () -> objects, previous.hash(), bits)
                .ofDifference(true)
                .announcing(onSaved);
        Tasks.forEach(
                node.scheduler(),
                1 << bits,
                Workspace.atOnce(spareBytes, Workspace.PARTITION_COPIES * (bytes >> bits), AT_ONCE),
                partition -> {
                    RunBuffer out = new RunBuffer();
                    work.accept(new Slice(bits, partition), out);
                    run.add(partition, out);
                });
        return run.finish();
    }
}
