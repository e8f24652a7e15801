package almanac.format.bytes;

import java.lang.ref.WeakReference;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Arrays that are used again, so that gigabytes can pass through a few of them without being zeroed or growing the heap. They are
 * held weakly, so an array that nobody takes is garbage like any other, and one that is never given back is no leak. Any thread.
 */
public final class Spares {
    /** Left for an array's header, so that a large one fills whole regions of the heap. */
    private static final int HEADER_BYTES = 64;

    /** There are two to this power lengths between one and its double. */
    private static final int STEP_BITS = 3;

    private static final Map<Integer, Deque<WeakReference<byte[]>>> BY_LENGTH = new ConcurrentHashMap<>();

    private Spares() {}

    /** The length of the array that {@link #take} gives for so many bytes: up to an eighth more. */
    public static int lengthFor(int bytes) {
        int step = Integer.highestOneBit(bytes + HEADER_BYTES) >> STEP_BITS;
        return Math.ceilDiv(bytes + HEADER_BYTES, step) * step - HEADER_BYTES;
    }

    /** An array of at least so many bytes. It may hold anything, another tenant's rows too. */
    public static byte[] take(int bytes) {
        int length = lengthFor(bytes);
        Deque<WeakReference<byte[]>> spares = BY_LENGTH.get(length);
        for (WeakReference<byte[]> next; spares != null && (next = spares.poll()) != null; ) {
            byte[] spare = next.get();
            if (spare != null) {
                return spare;
            }
        }
        return new byte[length];
    }

    /** Nobody may read, write or give the array after this. */
    public static void give(byte[] array) {
        Reused.spoil(array, array.length);
        if (array.length == lengthFor(array.length)) {
            Deque<WeakReference<byte[]>> spares =
                    BY_LENGTH.computeIfAbsent(array.length, _ -> new ConcurrentLinkedDeque<>());
            assert spares.stream().noneMatch(spare -> spare.refersTo(array)) : "an array was given back twice";
            spares.push(new WeakReference<>(array));
        }
    }
}
