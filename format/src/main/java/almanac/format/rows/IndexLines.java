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

    /** About one row in a hundred of a usual group meets another in it. */
    private static final int SIEVE_BITS = 18;

    private static final int MOST_SUSPECTS = 256;

    private final long[] sieve = new long[(1 << SIEVE_BITS) / Long.SIZE];
    private final long[] suspects = new long[MOST_SUSPECTS];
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

    private int groupEnd;
    private int written;

    IndexLines(IndexLayout layout, int partition, int groupLines, Output output) {
        this.layout = layout;
        this.groupLines = groupLines;
        this.output = output;
        salt = layout.salt(partition);
        nextSlots = new int[groupLines];
    }

    /**
     * Puts the next group's rows, as {@link IndexLayout#toWaiting} has them, into their slots. Returns whether two of them may have one key.
     * It can then be called again, without the repeats.
     */
    boolean arrange(long[] rows, int from, int to) {
        int suspected = count(rows, from, to);
        groupEnd = Math.max(groupLines * layout.slots, allot());
        clearUpTo(groupEnd);
        place(rows, from, to);
        boolean mayRepeat = suspected > MOST_SUSPECTS;
        for (int at = 0; at < suspected && !mayRepeat; at++) {
            mayRepeat = hasTwin(suspects[at]);
        }
        return mayRepeat;
    }

    void writeGroup() {
        int groupSlots = groupLines * layout.slots;
        write(groupLines);
        spilled = groupEnd - groupSlots;
        System.arraycopy(slots, groupSlots, slots, 0, spilled);
    }

    /** Ends with a line that isn't full, and returns the number of all lines. */
    int finish() {
        int lines = spilled / layout.slots + 1;
        clearUpTo(lines * layout.slots);
        write(lines);
        return written;
    }

    /** Also returns how many rows have the top bits of an earlier one. */
    private int count(long[] rows, int from, int to) {
        int[] counts = nextSlots;
        long[] sieve = this.sieve;
        Arrays.fill(counts, 0);
        Arrays.fill(sieve, 0);
        int suspected = 0;
        for (int at = from; at < to; at++) {
            long row = rows[at];
            counts[IndexLayout.lineOfWaiting(row, counts.length)]++;
            int bit = (int) (row >>> (Long.SIZE - SIEVE_BITS));
            long before = sieve[bit >>> 6];
            long after = before | 1L << bit;
            sieve[bit >>> 6] = after;
            if (before == after) {
                suspects[suspected++ & (MOST_SUSPECTS - 1)] = row;
            }
        }
        return suspected;
    }

    /** Whether another row of its line has all the same bits of the hash. */
    private boolean hasTwin(long row) {
        int line = IndexLayout.lineOfWaiting(row, groupLines);
        long ofHash = ~layout.positionOf(-1);
        int alike = 0;
        for (int slot = line == 0 ? spilled : nextSlots[line - 1]; slot < nextSlots[line]; slot++) {
            alike += ((slots[slot] ^ row) & ofHash) == 0 ? 1 : 0;
        }
        return alike > 1;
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
