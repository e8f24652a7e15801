package almanac.engine.history;

import almanac.engine.core.Page;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/** Reads a stack of layers in key order, a page at a time. */
public final class Scans {
    private static final int PAGE_BYTES = 8 << 20;

    /** Reads grow to about this size while they don't fill the page. */
    private static final int WIDEST_READ_BYTES = 1 << 20;

    /** A page ends after so many, even if it is empty, so that its work doesn't grow with the records that it passes over. */
    private static final int MOST_READS = 48;

    private static final class Gathered<T> {
        final List<T> items = new ArrayList<>();
        private final long fromHash;
        private final int limit;
        private final Predicate<MergeCursor> advance;
        private final Function<MergeCursor, T> item;
        private long bytes;
        private long lastHash;

        Gathered(long fromHash, int limit, Predicate<MergeCursor> advance, Function<MergeCursor, T> item) {
            this.fromHash = fromHash;
            this.limit = limit;
            this.advance = advance;
            this.item = item;
            lastHash = fromHash;
        }

        /** If it does, the cursor is at the next page's first record. */
        boolean fillsFrom(MergeCursor at) {
            while (advance.test(at)) {
                if (Long.compareUnsigned(at.hash(), fromHash) < 0) {
                    continue;
                }
                // Keys of one hash stay on one page, since the cursor can't tell them apart.
                if ((items.size() >= limit || bytes > PAGE_BYTES) && at.hash() != lastHash) {
                    return true;
                }
                items.add(item.apply(at));
                bytes += at.rowBytes();
                lastHash = at.hash();
            }
            return false;
        }
    }

    private Scans() {}

    /** The records at which {@code advance} stops, from a hash on. {@code cursor} turns the hash at which the next page starts into its cursor. The others may run on another thread. */
    public static <T> Page<T> page(
            Node node,
            List<Layer> layers,
            KeyHash hash,
            long fromHash,
            int limit,
            Predicate<MergeCursor> advance,
            Function<MergeCursor, T> item,
            LongFunction<String> cursor) {
        long rows = layers.stream().mapToLong(layer -> layer.files().rows()).sum();
        int bits = Math.max(Slice.bitsFor(layers, node.sizes().sliceBytes()), Slice.bitsToSplit(rows, 2L * limit + 64));
        int leastBits =
                Slice.bitsFor(layers, Math.min(WIDEST_READ_BYTES, node.sizes().sliceBytes()));
        Slice slice = new Slice(bits, KeyHash.partition(fromHash, bits));
        Gathered<T> gathered = new Gathered<>(fromHash, limit, advance, item);
        List<T> items = gathered.items;
        for (int reads = 1; ; reads++) {
            MergeCursor at = node.layers().open(layers, hash, slice, ObjectStore.Lane.PROMPT);
            // A wide read takes milliseconds, for which no other task could run.
            boolean isWide = reads > 1 && slice.bits() <= leastBits;
            if (isWide ? node.compute(() -> gathered.fillsFrom(at)) : gathered.fillsFrom(at)) {
                return new Page<>(items, cursor.apply(at.hash()));
            }
            if (slice.isLast()) {
                return new Page<>(items, null);
            }
            if (reads == MOST_READS) {
                return new Page<>(items, cursor.apply(slice.lastHash() + 1));
            }
            int next = slice.index() + 1;
            boolean widens = reads > 1 && next % 2 == 0 && slice.bits() > leastBits;
            slice = widens ? new Slice(slice.bits() - 1, next / 2) : new Slice(slice.bits(), next);
        }
    }
}
