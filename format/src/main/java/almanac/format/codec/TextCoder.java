package almanac.format.codec;

import almanac.format.bytes.Buffer;
import almanac.format.bytes.Words;
import almanac.format.codec.Symbols.Matcher;
import java.util.Arrays;

/**
 * Turns cells into the codes of their {@link Symbols}. Each step must wait for the one before it, so several stretches of cells
 * are coded side by side. A step logs just one code, so that a stretch needs just one register. Escaped bytes and the cells' ends
 * are filled in when the log is drained. One thread at a time.
 */
final class TextCoder {
    private static final int STRETCHES = 4;

    /** The steps that a stretch's log holds. */
    private static final int STEPS = 320;

    // The log's codes, the low halves of their offsets and the text share an array, since the loop has no registers for
    // more.
    private static final int LOGGED_OFFSETS = STRETCHES * STEPS;
    private static final int TEXT = LOGGED_OFFSETS + Short.BYTES * STRETCHES * STEPS;

    /** For each cell, where its codes start and end. */
    final int[] codeStarts = new int[Batch.MAX_ROWS];

    final int[] codeEnds = new int[Batch.MAX_ROWS];

    /** The log, and then the cells, each with a separator after it. */
    private final Buffer text = new Buffer(0);

    private final int[] starts = new int[Batch.MAX_ROWS + 1];

    // For each stretch: its offset in the text and in the codes, its next cell, and the cell after its last.
    private final int[] offsets = new int[STRETCHES];
    private final int[] codeOffsets = new int[STRETCHES];
    private final int[] nextCells = new int[STRETCHES];
    private final int[] endCells = new int[STRETCHES];

    /** Appends the codes of the column in hand, for the first of the listed rows. */
    void code(Batch batch, int[] rows, int count, Matcher matcher, Buffer out) {
        gather(batch, rows, count);
        divide(count, out.size);
        out.size += 2 * (starts[count] - TEXT) + STRETCHES * Long.BYTES;
        byte[] codes = out.reach(out.size);
        if (starts[count] - TEXT > matcher.table.length / Long.BYTES) {
            batch.fetch(matcher.table);
        }
        for (int left = mostBytesLeft(); left > 0; left = mostBytesLeft()) {
            int steps = Math.min(STEPS, left / 4 + 4);
            log(matcher.pairs, matcher.table, steps);
            for (int stretch = 0; stretch < STRETCHES; stretch++) {
                if (nextCells[stretch] < endCells[stretch]) {
                    drain(stretch, steps, codes);
                }
            }
        }
    }

    private void gather(Batch batch, int[] rows, int count) {
        int[] starts = this.starts;
        int[] from = batch.starts;
        int[] lengths = batch.lengths;
        byte[] plain = batch.chunk.text();
        // A stretch that has ended steps on through whatever follows it.
        byte[] all = text.reach(TEXT + batch.columnBytes + count + STEPS * Long.BYTES);
        starts[0] = TEXT;
        for (int cell = 0, at = TEXT; cell < count; cell++) {
            int length = lengths[rows[cell]];
            System.arraycopy(plain, from[rows[cell]], all, at, length);
            at += length;
            all[at++] = Symbols.SEPARATOR;
            starts[cell + 1] = at;
        }
    }

    /** Gives each stretch about as many bytes. */
    private void divide(int count, int firstCode) {
        for (int stretch = 0, cell = 0; stretch < STRETCHES; stretch++) {
            offsets[stretch] = starts[cell];
            codeOffsets[stretch] = firstCode + 2 * (starts[cell] - TEXT) + stretch * Long.BYTES;
            nextCells[stretch] = cell;
            if (cell < count) {
                codeStarts[cell] = codeOffsets[stretch];
            }
            int found = Arrays.binarySearch(
                    starts, cell, count, TEXT + (int) ((starts[count] - TEXT) * (stretch + 1L) / STRETCHES));
            cell = found < 0 ? ~found : found;
            endCells[stretch] = cell;
        }
    }

    private int mostBytesLeft() {
        int most = 0;
        for (int stretch = 0; stretch < STRETCHES; stretch++) {
            int end = starts[endCells[stretch]];
            offsets[stretch] = Math.min(offsets[stretch], end);
            most = Math.max(most, end - offsets[stretch]);
        }
        return most;
    }

    private void log(byte[] pairs, long[] table, int steps) {
        byte[] all = text.bytes;
        int first = offsets[0];
        int second = offsets[1];
        int third = offsets[2];
        int fourth = offsets[3];
        for (int step = 0; step < steps; step++) {
            first = step(pairs, table, all, first, step);
            second = step(pairs, table, all, second, step + STEPS);
            third = step(pairs, table, all, third, step + 2 * STEPS);
            fourth = step(pairs, table, all, fourth, step + 3 * STEPS);
        }
        offsets[0] = first;
        offsets[1] = second;
        offsets[2] = third;
        offsets[3] = fourth;
    }

    private static int step(byte[] pairs, long[] table, byte[] all, int offset, int entry) {
        Words.setShort(all, LOGGED_OFFSETS + Short.BYTES * entry, (short) offset);
        int match = Matcher.match(pairs, table, Words.get(all, offset));
        all[entry] = (byte) Matcher.codeOf(match);
        return offset + Matcher.lengthOf(match);
    }

    /** Copies a stretch's log a word at a time, and stops at each escape. That of a separator ends a cell. */
    private void drain(int stretch, int steps, byte[] out) {
        byte[] all = text.bytes;
        int reached = offsets[stretch];
        int cell = nextCells[stretch];
        int to = codeOffsets[stretch];
        int entry = stretch * STEPS;
        int end = entry + steps;
        while (entry < end) {
            long word = Words.get(all, entry);
            Words.set(out, to, word);
            long escapes = Symbols.escapesIn(word);
            if (escapes == 0) {
                entry += Long.BYTES;
                to += Long.BYTES;
                continue;
            }
            int before = Long.numberOfTrailingZeros(escapes) >>> 3;
            entry += before;
            to += before;
            if (entry >= end) {
                break;
            }
            int offset = reached - (char) (reached - Words.getInt(all, LOGGED_OFFSETS + Short.BYTES * entry++));
            if (offset + 1 < starts[cell + 1]) {
                out[to + 1] = all[offset];
                to += 2;
            } else {
                codeEnds[cell++] = to;
                if (cell == endCells[stretch]) {
                    break;
                }
                codeStarts[cell] = to;
            }
        }
        nextCells[stretch] = cell;
        codeOffsets[stretch] = to - (entry - end);
    }
}
