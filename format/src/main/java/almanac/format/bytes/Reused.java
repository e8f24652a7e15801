package almanac.format.bytes;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Whoever gives back a buffer that will be used again spoils it first. That does nothing unless assertions are on, as in tests. There a
 * late reader then meets garbage every time, where it would otherwise meet another tenant's bytes once in a million.
 */
public final class Reused {
    private static final boolean SPOILS = Reused.class.desiredAssertionStatus();
    private static final byte GARBAGE = (byte) 0xa5;
    private static final long GARBAGE_WORD = 0xa5a5a5a5a5a5a5a5L;

    private Reused() {}

    /** Its first so many bytes. */
    public static void spoil(byte[] array, int length) {
        if (SPOILS) {
            Arrays.fill(array, 0, length, GARBAGE);
        }
    }

    public static void spoil(long[] array) {
        if (SPOILS) {
            Arrays.fill(array, GARBAGE_WORD);
        }
    }

    /** Its first so many bytes, whatever its position and limit. */
    public static void spoil(ByteBuffer buffer, int length) {
        if (SPOILS) {
            MemorySegment.ofBuffer(buffer.duplicate().clear().limit(length)).fill(GARBAGE);
        }
    }
}
