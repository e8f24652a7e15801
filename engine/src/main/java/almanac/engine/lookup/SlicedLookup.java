package almanac.engine.lookup;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.Limits;
import almanac.engine.port.Scheduler;
import almanac.format.bytes.Span;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A heavy lookup, made on other threads a slice of keys at a time. It goes over them twice: first to learn the size of
 * the rows while holding none of them, so that they can be charged, and then to copy them. Tasks only.
 */
final class SlicedLookup {
    static final int MAX_BYTES = Limits.LOOKUP_BYTES;

    /** Reads one version, and waits for the threads or the nodes that do. */
    interface Finder {
        /** Null if the rows hold more than {@code mostBytes}. */
        @Nullable
        Rows find(Keys keys, int mostBytes);
    }

    private record Slice(int from, int to, int bytes) {}

    private final Scheduler scheduler;
    private final Finder view;
    private final Keys keys;
    private final int sliceBytes;
    private final List<Slice> slices = new ArrayList<>();

    SlicedLookup(Scheduler scheduler, Finder view, Keys keys, int sliceBytes) {
        this.scheduler = scheduler;
        this.view = view;
        this.keys = keys;
        this.sliceBytes = sliceBytes;
    }

    /** The bytes of the rows. It stops counting past {@link #MAX_BYTES}. */
    long measure() {
        long bytes = 0;
        int count = Limits.LIGHT_KEYS;
        for (int from = 0;
                from < keys.count() && bytes <= MAX_BYTES;
                from = slices.getLast().to()) {
            Slice slice = longestSlice(from, Math.min(count, keys.count() - from));
            slices.add(slice);
            bytes += slice.bytes();
            count = Math.min(Limits.LIGHT_KEYS, (slice.to() - from) * (slice.bytes() < sliceBytes / 4 ? 2 : 1));
        }
        return bytes;
    }

    /** Only after {@link #measure} has found them within the limit. */
    Rows copy() {
        int bytes = slices.stream().mapToInt(Slice::bytes).sum();
        Rows all = scheduler.await(scheduler.compute(() -> new Rows(new byte[bytes], new long[keys.count()])));
        int position = 0;
        for (Slice slice : slices) {
            int at = position;
            Rows rows = requireNonNull(view.find(keys(slice.from(), slice.to()), MAX_BYTES));
            position += scheduler.computed(() -> copy(slice, rows, all, at));
        }
        return all;
    }

    private Slice longestSlice(int from, int most) {
        for (int count = most; ; count = Math.ceilDiv(count, 4)) {
            Rows rows = view.find(keys(from, from + count), count == 1 ? MAX_BYTES : sliceBytes);
            if (rows != null || count == 1) {
                return new Slice(from, from + count, requireNonNull(rows).bytes().length);
            }
        }
    }

    private static int copy(Slice slice, Rows rows, Rows all, int position) {
        System.arraycopy(rows.bytes(), 0, all.bytes(), position, slice.bytes());
        for (int index = 0; index < rows.spans().length; index++) {
            all.spans()[slice.from() + index] =
                    rows.found(index) ? rows.spans()[index] + ((long) position << Integer.SIZE) : Span.ABSENT;
        }
        return slice.bytes();
    }

    private Keys keys(int from, int to) {
        int start = keys.start(from);
        int[] ends = new int[to - from];
        Arrays.setAll(ends, index -> keys.ends()[from + index] - start);
        return new Keys(Arrays.copyOfRange(keys.bytes(), start, keys.ends()[to - 1]), ends);
    }
}
