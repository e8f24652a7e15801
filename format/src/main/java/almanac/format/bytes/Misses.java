package almanac.format.bytes;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Lists places that are about to be read, and then loads them in a loop that does nothing else. The shorter that loop, the more
 * cache misses are under way at once. One thread at a time.
 */
public final class Misses {
    /** Each place is two cache lines. */
    public static final int BYTES = 128;

    private final MemorySegment[] segments;
    private final long[] offsets;
    private int count;

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private int loaded;

    public Misses(int most) {
        segments = new MemorySegment[most];
        offsets = new long[most];
    }

    public void add(MemorySegment bytes, long offset) {
        if (count == offsets.length) {
            load();
        }
        segments[count] = bytes;
        offsets[count++] = offset;
    }

    public void load() {
        MemorySegment[] in = segments;
        long[] at = offsets;
        int sum = 0;
        try {
            for (int place = 0, places = count; place < places; place++) {
                sum += in[place].get(ValueLayout.JAVA_BYTE, at[place])
                        + in[place].get(ValueLayout.JAVA_BYTE, at[place] + BYTES / 2);
            }
        } catch (IllegalStateException _) {
            // The memory has been released, which is for the read itself to meet.
        }
        loaded += sum;
        count = 0;
    }
}
