package almanac.engine.copy;

import almanac.engine.cluster.Call;
import almanac.engine.core.TableName;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.FileRows;
import almanac.engine.task.Tasks;
import almanac.format.bytes.Encoder;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.codec.Stripes;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.Records;
import almanac.format.keyed.Slice;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.StripeSet;
import almanac.format.snapshot.Base;
import almanac.format.view.Overlay;
import almanac.format.view.TableView;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Counts and checks a copy's rows, away from the edit path and only when someone asks. */
public final class Census {
    public enum Depth {
        VERSION,
        ROWS,
        /** Reads the whole copy. */
        DIGEST
    }

    /** Asks a serving node about its copy, once that has reached a version or {@code waitMillis} are up. */
    @JsonTypeName("count-rows")
    public record Ask(TableName table, long version, long waitMillis, Depth depth) implements Call<Report> {
        @Override
        public Class<Report> replyType() {
            return Report.class;
        }
    }

    /** What wasn't asked for is 0, and so is the version of a copy that isn't loaded. A digest and its rows are of the copy's stripes. */
    public record Report(long version, long rows, long digest, StripeSet stripes) {
        Report(long version, long rows) {
            this(version, rows, 0, StripeSet.ALL);
        }
    }

    private static final int LOOKUP_BYTES = 4 << 20;
    private static final int KEYS_AT_ONCE = 4096;
    private static final int SLICES_AT_ONCE = 4;

    private final Scheduler scheduler;
    private final int sliceBytes;
    private final Copies copies;
    private final FileRows fileRows;
    private final Map<Copy, CompletableFuture<Boolean>> counting = new HashMap<>();

    Census(Scheduler scheduler, int sliceBytes, Copies copies, FileRows fileRows) {
        this.fileRows = fileRows;
        this.scheduler = scheduler;
        this.sliceBytes = sliceBytes;
        this.copies = copies;
    }

    /** The rows of a table, and a sum of their hashes, for each stripe, in whichever order and pieces they are read. Any thread. */
    public static final class Digest {
        private final KeyHash hash = new KeyHash(0);
        private final KeyHash tableHash;
        private final long[] rows = new long[Stripes.COUNT];
        private final long[] sums = new long[Stripes.COUNT];

        public Digest(KeyHash tableHash) {
            this.tableHash = tableHash;
        }

        public Digest add(Records records) {
            long[] moreRows = new long[Stripes.COUNT];
            long[] moreSums = new long[Stripes.COUNT];
            while (records.next()) {
                int stripe = Stripes.of(tableHash.of(records.key()));
                moreRows[stripe]++;
                moreSums[stripe] += hash.of(records.array(), records.start(), records.length());
            }
            synchronized (this) {
                Arrays.setAll(rows, stripe -> rows[stripe] + moreRows[stripe]);
                Arrays.setAll(sums, stripe -> sums[stripe] + moreSums[stripe]);
            }
            return this;
        }

        public synchronized Report of(long version, StripeSet stripes) {
            List<Integer> each = stripes.shards(Stripes.COUNT);
            return new Report(
                    version,
                    each.stream().mapToLong(stripe -> rows[stripe]).sum(),
                    each.stream().mapToLong(stripe -> sums[stripe]).sum(),
                    stripes);
        }
    }

    Report answer(Ask ask) {
        Copy copy = copies.await(ask.table(), ask.version(), ask.waitMillis());
        TableView view = copy == null ? null : copy.view();
        if (copy == null || view == null || ask.depth() == Depth.VERSION) {
            return new Report(view == null ? 0 : view.version(), 0);
        }
        return copies.keepingFiles(
                copy,
                view,
                () -> ask.depth() == Depth.ROWS ? new Report(view.version(), count(copy, view)) : digest(view));
    }

    /** What a layer of edits adds depends only on the rows below it, which no compaction changes; so each is counted once. */
    private long count(Copy copy, TableView view) {
        Base base = Objects.requireNonNull(copy.held()).base().get();
        // A count of many edits takes seconds, so those who ask meanwhile wait for its results.
        while (counting.containsKey(copy)) {
            scheduler.await(counting.get(copy));
        }
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        counting.put(copy, done);
        try {
            return count(copy, base, view);
        } finally {
            counting.remove(copy);
            done.complete(true);
        }
    }

    private long count(Copy copy, Base base, TableView view) {
        // Runs outlive a replace, and then lie over other rows.
        Map<KeyedFile, Long> known = base.version() == copy.countedBase ? copy.rowsAdded : Map.of();
        Map<KeyedFile, Long> added = new HashMap<>();
        List<OpenLayer> layers = view.layers();
        for (int index = 0; index < layers.size() && !layers.get(index).kind().isOfFile(); index++) {
            KeyedFile first = layers.get(index).files()[0];
            Long count = known.get(first);
            added.put(first, count != null ? count : added(copy.name, view.below(index), view.below(index + 1)));
        }
        copy.rowsAdded = added;
        copy.countedBase = base.version();
        return base.file().rows()
                + added.values().stream().mapToLong(Long::longValue).sum();
    }

    private long added(TableName table, TableView with, TableView without) {
        List<OpenLayer> top = with.layers().subList(0, 1);
        int bits = bitsFor(top);
        LongAdder added = new LongAdder();
        Tasks.forEach(scheduler, 1 << bits, SLICES_AT_ONCE, index -> {
            List<byte[]> keys = new ArrayList<>();
            List<byte[]> partial = new ArrayList<>();
            added.add(scheduler.computed(() -> {
                long whole = 0;
                for (MergeCursor at = MergeCursor.of(top, with.hash(), new Slice(bits, index)); at.next(); ) {
                    keys.add(at.key().bytes());
                    if (at.value().needsFile()) {
                        partial.add(keys.getLast());
                    } else if (!at.kind().deletes()) {
                        whole++;
                    }
                }
                return whole;
            }));
            added.add(rowsAmong(table, partial, with) - rowsAmong(table, keys, without));
        });
        return added.sum();
    }

    private long rowsAmong(TableName table, List<byte[]> keys, TableView view) {
        long found = 0;
        for (int from = 0; from < keys.size(); ) {
            List<byte[]> some = keys.subList(from, Math.min(keys.size(), from + KEYS_AT_ONCE));
            Rows rows = fileRows.lookupFirst(table, view, Keys.of(some.size(), some::get), LOOKUP_BYTES);
            found += IntStream.range(0, rows.count()).filter(rows::found).count();
            from += rows.count();
        }
        return found;
    }

    private Report digest(TableView view) {
        Digest digest = new Digest(view.hash());
        List<OpenLayer> layers = view.layers();
        IndexedRows rows = view.rows();
        if (rows != null) {
            Tasks.forEach(
                    scheduler,
                    rows.set().files().size(),
                    2,
                    file -> scheduler.computed(() -> {
                        Encoder shown = new Encoder();
                        rows.all().forEachBatch(file, rows.stripes(), records -> {
                            shown.clear();
                            Overlay.addShown(layers, view.hash(), records, shown);
                            digest.add(Records.of(shown));
                        });
                        return true;
                    }));
        }
        int bits = bitsFor(layers);
        Tasks.forEach(
                scheduler,
                1 << bits,
                2,
                index -> scheduler.computed(() -> digest.add(MergeCursor.of(layers, view.hash(), new Slice(bits, index))
                        .rows())));
        return digest.of(view.version(), view.stripes());
    }

    private int bitsFor(List<OpenLayer> layers) {
        long bytes = 0;
        int bits = 0;
        for (OpenLayer layer : layers) {
            bytes += Arrays.stream(layer.files())
                    .mapToLong(file -> file.bytes().byteSize())
                    .sum();
            bits = Math.max(bits, Integer.numberOfTrailingZeros(layer.files().length));
        }
        return Math.max(bits, Slice.bitsToSplit(bytes, sliceBytes));
    }
}
