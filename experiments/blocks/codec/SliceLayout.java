package almanac.format.block;

import java.util.List;

/**
 * Where things are in the index of one slice. It all follows from the catalogs, so every node makes the same bytes, and an
 * index needs no header.
 *
 * <pre>
 * line      64 bytes: a tag for each slot (a byte of the hash; 0 is empty), an entry for each, a check (int).
 *           A full line goes on in the next, and the last in the first
 * entry     a position, and above it as many more bits of the hash as there is room for
 * position  a row's frame times the stride, plus its place in its stripe, in the frame's units
 * </pre>
 */
final class SliceLayout {
    static final int LINE_BYTES = 64;
    static final int CHECKED_BYTES = LINE_BYTES - Integer.BYTES;

    private static final int MAX_SLOTS = 16;
    private static final int LOAD_PERCENT = 86;

    /** With the tag, they keep the reads for an absent key near one in a hundred. */
    private static final int LEAST_MORE_BITS = 3;

    final int slots;
    final int lines;
    final long salt;

    private final int stride;
    private final int positionBits;
    private final int entryBits;

    SliceLayout(List<Frame> frames, int slice) {
        long rows = 0;
        int longest = 1;
        long salts = slice;
        for (Frame frame : frames) {
            rows += frame.rows(slice);
            longest = Math.max(longest, (frame.end(slice) - frame.start(slice)) / frame.unit());
            salts = (salts + frame.salt()) * 0xbf58476d1ce4e5b9L;
        }
        salt = salts;
        stride = longest;
        positionBits = Words.width((long) frames.size() * stride);
        slots = Math.min(MAX_SLOTS, CHECKED_BYTES * Byte.SIZE / (Byte.SIZE + LEAST_MORE_BITS + positionBits));
        entryBits = CHECKED_BYTES * Byte.SIZE / slots - Byte.SIZE;
        lines = Math.toIntExact(rows * 100 / (LOAD_PERCENT * slots) + 2);
    }

    int indexBytes() {
        return Math.multiplyExact(lines, LINE_BYTES);
    }

    long position(int frame, int place) {
        return (long) frame * stride + place;
    }

    int frameOf(long position) {
        return (int) (position / stride);
    }

    int placeOf(long position, int frame) {
        return (int) (position - (long) frame * stride);
    }

    int line(long hash) {
        return (int) ((hash << Slices.BITS >>> 32) * lines >>> 32);
    }

    int after(int line) {
        return line + 1 == lines ? 0 : line + 1;
    }

    /** A bit for each slot of the line at an offset that has the hash's tag. */
    int matches(byte[] bytes, int line, long hash) {
        return slotsWith(bytes, line, tag(hash));
    }

    boolean isFull(byte[] bytes, int line) {
        return bytes[line + slots - 1] != 0;
    }

    /** The position in a slot, or -1 if its entry is of another hash. */
    long positionIn(byte[] bytes, int line, int slot, long hash) {
        long entry = Words.bitsFrom(bytes, line + slots, slot * entryBits);
        long position = (entry ^ moreBits(hash)) & ~(-1L << entryBits);
        return position >>> positionBits == 0 ? position : -1;
    }

    /** Fills the line's first empty slot, which is that one. */
    void put(byte[] bytes, int line, int slot, long hash, long position) {
        bytes[line + slot] = (byte) tag(hash);
        // The word that ends with the entry, so that no write reaches into the next cache line.
        int bit = slots * Byte.SIZE + slot * entryBits;
        int word = (bit + entryBits - 1 >>> 3) - (Long.BYTES - 1);
        long entry = (moreBits(hash) | position) & ~(-1L << entryBits);
        Words.set(bytes, line + word, Words.get(bytes, line + word) | entry << (bit - word * Byte.SIZE));
    }

    private long moreBits(long hash) {
        return hash >>> Byte.SIZE << positionBits;
    }

    private static int tag(long hash) {
        return Math.max(1, (int) hash & 0xff);
    }

    private int slotsWith(byte[] bytes, int line, int tag) {
        long tags = tag * Words.ONES;
        int same = zeros(Words.get(bytes, line) ^ tags) | zeros(Words.get(bytes, line + Long.BYTES) ^ tags) << 8;
        return same & ~(-1 << slots);
    }

    private static int zeros(long word) {
        long low = 0x7f * Words.ONES;
        return (int) Long.compress(~(((word & low) + low) | word), ~low);
    }
}
