package almanac.format.rows;

import almanac.format.bytes.Words;
import java.util.Arrays;

/**
 * Fills a group of an index's lines that are still empty, which is where nine rows in ten go. It gathers rows by slot, and
 * then packs each slot of all the lines at once, in loops that become vector code. One thread at a time.
 */
final class EmptyLines {
    private static final int LINES = IndexLines.GROUP_LINES;
    private static final int WORDS = IndexLayout.LINE_BYTES / Long.BYTES;

    /** A row's line, its tag and one more bit of its hash. */
    private static final int SEEN_SHIFT = IndexLines.TAG_SHIFT - 1;

    private final IndexLayout layout;
    private final long[] seen = new long[(1 << (Long.SIZE - SEEN_SHIFT)) / Long.SIZE];
    private final long[] filled = new long[LINES];

    /** For each slot, that of every line. */
    private final long[] slots = new long[IndexLayout.MAX_SLOTS * LINES];

    private final long[] slot = new long[LINES];

    /** For each of a line's words, that of every line. */
    private final long[][] words = new long[WORDS][LINES];

    EmptyLines(IndexLayout layout) {
        this.layout = layout;
    }

    /**
     * Takes a group's waiting rows, and returns how many go on waiting, in their order: those whose line is full, and those
     * that may repeat a key.
     */
    int fill(int firstLine, long[] waiting, int from, int count, byte[] lines, byte[] marks) {
        Arrays.fill(seen, 0);
        Arrays.fill(filled, 0);
        Arrays.fill(slots, 0, layout.slots * LINES, 0);
        int left = gather(firstLine, waiting, from, count, marks);
        for (long[] word : words) {
            Arrays.fill(word, 0);
        }
        put(filled, 0, Byte.SIZE, IndexLines.FILLED * Byte.SIZE);
        for (int number = 0; number < layout.slots; number++) {
            System.arraycopy(slots, number * LINES, slot, 0, LINES);
            put(slot, IndexLines.TAG_SHIFT, Byte.SIZE, number * Byte.SIZE);
            put(slot, 0, layout.entryBits, layout.bitOfEntry(number));
        }
        for (int word = 0; word < WORDS; word++) {
            write(
                    words[word],
                    Math.min(LINES, layout.lines - firstLine),
                    lines,
                    firstLine * IndexLayout.LINE_BYTES + word * Long.BYTES);
        }
        return left;
    }

    private int gather(int firstLine, long[] waiting, int from, int count, byte[] marks) {
        long[] seen = this.seen;
        long[] filled = this.filled;
        long[] slots = this.slots;
        IndexLayout layout = this.layout;
        int left = from;
        for (int next = from; next < from + count; next++) {
            long row = waiting[next];
            int line = (int) (row >>> IndexLines.LINE_SHIFT);
            int bit = (int) (row >>> SEEN_SHIFT);
            long before = seen[bit >>> 6];
            seen[bit >>> 6] = before | 1L << bit;
            int number = (int) filled[line];
            if ((before >>> bit & 1) != 0 || number == layout.slots) {
                waiting[left++] = row;
            } else {
                filled[line] = number + 1L;
                slots[number * LINES + line] = row;
                marks[IndexLines.markOf(firstLine + line, number)] = layout.beyondEntry(row);
            }
        }
        return left - from;
    }

    /** Puts so many bits of each number, above its lowest, into its line. */
    private void put(long[] numbers, int lowest, int width, int bit) {
        long mask = ~(-1L << width);
        int shift = bit & 63;
        long[] word = words[bit >>> 6];
        for (int line = 0; line < LINES; line++) {
            word[line] |= (numbers[line] >>> lowest & mask) << shift;
        }
        if (shift + width > Long.SIZE) {
            long[] next = words[(bit >>> 6) + 1];
            int back = Long.SIZE - shift;
            for (int line = 0; line < LINES; line++) {
                next[line] |= (numbers[line] >>> lowest & mask) >>> back;
            }
        }
    }

    private static void write(long[] word, int count, byte[] lines, int at) {
        for (int line = 0; line < count; line++) {
            Words.set(lines, at + line * IndexLayout.LINE_BYTES, word[line]);
        }
    }
}
