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

    /** The rows that a copy has up to some of its layers of edits. */
    record Counted(long baseVersion, long fileRows, Map<List<KeyedFile>, Long> rowsUpTo) {
        /** Runs outlive a replace or a purge, and then lie over other rows. */
        Map<List<KeyedFile>, Long> over(Base base) {
            return base.version() == baseVersion && base.file().rows() == fileRows ? rowsUpTo : Map.of();
        }
    }

    private static final int LAYERS_AT_ONCE = 2;
    private static final int LOOKUP_BYTES = 4 << 20;
    private static final int KEYS_AT_ONCE = 4096;
    private static final int SLICES_AT_ONCE = 4;

    private final Scheduler scheduler;
    private final int sliceBytes;
    private final Copies copies;
    private final FileRows fileRows;
    private final Map<Copy, CompletableFuture<Report>> counting = new HashMap<>();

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
        return ask.depth() == Depth.ROWS
                ? count(copy, view.version())
                : copies.keepingFiles(copy, view, () -> digest(view));
    }

    /** Those who ask during a count share the next one, which is of the newest version. */
    private Report count(Copy copy, long leastVersion) {
        while (counting.containsKey(copy)) {
            Report shared = scheduler.await(counting.get(copy));
            if (shared.version() >= leastVersion) {
                return shared;
            }
        }
        TableView view = copy.view();
        Report report = new Report(0, 0);
        if (view == null) {
            return report;
        }
        CompletableFuture<Report> done = new CompletableFuture<>();
        counting.put(copy, done);
        try {
            Base base = Objects.requireNonNull(copy.held()).base().get();
            report = copies.keepingFiles(copy, view, () -> new Report(view.version(), count(copy, base, view)));
            return report;
        } finally {
            counting.remove(copy);
            done.complete(report);
        }
    }

    /** No compaction changes how many rows there are up to a layer. So only those above the newest known one are counted. */
    private long count(Copy copy, Base base, TableView view) {
        Map<List<KeyedFile>, Long> known = copy.counted == null ? Map.of() : copy.counted.over(base);
        List<List<KeyedFile>> layers = view.layers().stream()
                .takeWhile(layer -> !layer.kind().isOfFile())
                .map(layer -> List.of(layer.files()))
                .toList();
        long[] added = new long
                [(int) layers.stream()
                        .takeWhile(layer -> !known.containsKey(layer))
                        .count()];
        Tasks.forEach(
                scheduler,
                added.length,
                LAYERS_AT_ONCE,
                index -> added[index] = added(copy.name, view.below(index), view.below(index + 1)));
        Map<List<KeyedFile>, Long> rowsUpTo = new HashMap<>(known);
        long rows = added.length == layers.size()
                ? base.file().rows()
                : Objects.requireNonNull(known.get(layers.get(added.length)));
        for (int index = added.length - 1; index >= 0; index--) {
            rows += added[index];
            rowsUpTo.put(layers.get(index), rows);
        }
        rowsUpTo.keySet().retainAll(layers);
        copy.counted = new Counted(base.version(), base.file().rows(), rowsUpTo);
        return rows;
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

    /** Of the rows as they are shown, since a purge changes the stored cells of removed columns and keeps the version. */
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
                            digest.add(Records.of(shown).shown(view.projection()));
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
                        .rows()
                        .shown(view.projection()))));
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
