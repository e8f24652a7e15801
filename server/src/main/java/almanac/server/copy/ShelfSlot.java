package almanac.server.copy;

import almanac.engine.port.Shelf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One thing's place in a {@link ShelfFile}. Its number holds both parts.
 *
 * <pre>
 * its number, inverted so that zeros are none (long); the thing; the CRC-32C of both; zeros up to one of a few sizes
 * </pre>
 */
record ShelfSlot(long position, int length) {
    /** Every position and size is a multiple of it. */
    static final int UNIT_BYTES = 64;

    private static final int LENGTH_BITS = 22;

    static ShelfSlot of(long number) {
        return new ShelfSlot(number >>> LENGTH_BITS, (int) number & (1 << LENGTH_BITS) - 1);
    }

    /** Null unless one starts at the position, where the file has that word. */
    static @Nullable ShelfSlot at(long position, long firstWord) {
        ShelfSlot slot = of(~firstWord);
        return slot.position == position && slot.length <= Shelf.MAX_BYTES ? slot : null;
    }

    static int bytesFor(int length) {
        return (int) SpillFile.slotBytes(Long.BYTES + length + Integer.BYTES);
    }

    long number() {
        return position << LENGTH_BITS | length;
    }

    int bytes() {
        return bytesFor(length);
    }

    byte[] filledWith(byte[] thing) {
        ByteBuffer stored = ByteBuffer.allocate(bytes()).putLong(~number()).put(thing);
        return stored.putInt(checkOf(stored, 0)).array();
    }

    /** Null unless the slot's bytes, which start at that offset, are sound. */
    byte @Nullable [] thingIn(ByteBuffer stored, int offset) {
        int start = offset + Long.BYTES;
        if (stored.getLong(offset) != ~number() || stored.getInt(start + length) != checkOf(stored, offset)) {
            return null;
        }
        byte[] thing = new byte[length];
        stored.get(start, thing);
        return thing;
    }

    private int checkOf(ByteBuffer stored, int offset) {
        CRC32C crc = new CRC32C();
        crc.update(stored.slice(offset, Long.BYTES + length));
        return (int) crc.getValue();
    }
}
