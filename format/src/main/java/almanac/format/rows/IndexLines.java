package almanac.format.rows;

import almanac.format.bytes.Output;
import almanac.format.bytes.Words;
import java.util.Arrays;

/**
 * Writes the lines of one partition of an index, group by group. It counts each line's rows first, so that a row goes straight
 * to its slot. One thread at a time.
 */
final class IndexLines {
    /** With their slots, so many fit the first cache. */
    private static final int LINES_AT_ONCE = 128;

    private final IndexLayout layout;
    private final int groupLines;
    private final long salt;
    private final Output output;
    private final Checks checks = new Checks();
    private final byte[] bytes = new byte[LINES_AT_ONCE * IndexLayout.LINE_BYTES];

    /** For each line of the group in hand, its number of rows, and then the slot of its next. */
    private final int[] nextSlots;

    /** Those of the lines that are next to be written. */
    private long[] slots = new long[0];

    /** How many of the first are filled by rows that had no room in earlier lines. */
    private int spilled;

    private int written;

    IndexLines(IndexLayout layout, int partition, int groupLines, Output output) {
        this.layout = layout;
        this.groupLines = groupLines;
        this.output = output;
        salt = layout.salt(partition);
        nextSlots = new int[groupLines];
    }

    /** Writes the next group. Its rows are as {@link IndexLayout#waiting} has them, and differ in their keys. */
    void add(long[] rows, int from, int to) {
        int groupSlots = groupLines * layout.slots;
        count(rows, from, to);
        int end = Math.max(groupSlots, allot());
        clearUpTo(end);
        place(rows, from, to);
        write(groupLines);
        spilled = end - groupSlots;
        System.arraycopy(slots, groupSlots, slots, 0, spilled);
    }

    /** Ends with a line that isn't full, and returns the number of all lines. */
    int finish() {
        int lines = spilled / layout.slots + 1;
        clearUpTo(lines * layout.slots);
        write(lines);
        return written;
    }

    private void count(long[] rows, int from, int to) {
        int[] counts = nextSlots;
        Arrays.fill(counts, 0);
        for (int row = from; row < to; row++) {
            counts[IndexLayout.lineOfWaiting(rows[row], counts.length)]++;
        }
    }

    /** Returns where the last line's rows end. */
    private int allot() {
        int end = spilled;
        for (int line = 0; line < groupLines; line++) {
            int beyond = end - line * layout.slots;
            int start = end - (beyond & beyond >> 31);
            end = start + nextSlots[line];
            nextSlots[line] = start;
        }
        return end;
    }

    private void clearUpTo(int end) {
        if (slots.length < end) {
            slots = Arrays.copyOf(slots, end + end / 8);
        }
        Arrays.fill(slots, spilled, end, 0);
    }

    private void place(long[] rows, int from, int to) {
        int[] nextSlots = this.nextSlots;
        long[] slots = this.slots;
        for (int row = from; row < to; row++) {
            slots[nextSlots[IndexLayout.lineOfWaiting(rows[row], nextSlots.length)]++] = rows[row];
        }
    }

    private void write(int lines) {
        for (int first = 0; first < lines; first += LINES_AT_ONCE) {
            int length = Math.min(LINES_AT_ONCE, lines - first) * IndexLayout.LINE_BYTES;
            for (int slot = 0; slot < layout.slots; slot++) {
                pack(first * layout.slots + slot, slot, length);
            }
            for (int at = 0; at < length; at += IndexLayout.LINE_BYTES) {
                checks.seal(bytes, at, IndexLayout.CHECKED_BYTES, salt, written++);
            }
            output.write(bytes, length);
        }
    }

    /** Fills one slot of each line, and clears the bytes that follow its entry. */
    private void pack(int from, int slot, int length) {
        long[] slots = this.slots;
        byte[] bytes = this.bytes;
        int step = layout.slots;
        int entryAt = Math.min(layout.bitOfEntry(slot) >>> 3, IndexLayout.LINE_BYTES - Long.BYTES);
        int shift = layout.bitOfEntry(slot) - entryAt * Byte.SIZE;
        long entryMask = ~(-1L << layout.entryBits);
        long earlierMask = ~(-1L << shift);
        for (int at = 0; at < length; at += IndexLayout.LINE_BYTES, from += step) {
            long row = slots[from];
            bytes[at + slot] = IndexLayout.tagOfWaiting(row);
            Words.set(bytes, at + entryAt, (Words.get(bytes, at + entryAt) & earlierMask) | (row & entryMask) << shift);
        }
    }
}
