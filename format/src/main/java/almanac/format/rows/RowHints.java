package almanac.format.rows;

import almanac.format.bytes.LittleEndian;
import almanac.format.cells.KeyHash;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Guesses which groups hold some keys, and loads those into the cache. Nothing here is checked: a row that a guess leads to
 * is vouched for by its group, and any other answer takes a full search.
 *
 * <p>Java has no prefetch instruction, and plain loads overlap only as far as the processor can see ahead. So addresses are
 * worked out in one loop, and loaded in another that does nothing else.
 */
public final class RowHints {
    public static final int NONE = -1;

    /** A key that lies further from its own line than this is left to the full search. */
    private static final int MOST_LINES = 4;

    private static final int CACHE_LINE_BYTES = 64;

    private final IndexLayout layout;
    private final MemorySegment[] index;

    /** For each key the file and the offset of its line, and in the end those of its group. */
    private final int[] files;

    private final long[] offsets;
    private final int[] waiting;

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private int loaded;

    RowHints(IndexLayout layout, MemorySegment[] index, int mostKeys) {
        this.layout = layout;
        this.index = index;
        files = new int[mostKeys];
        offsets = new long[mostKeys];
        waiting = new int[mostKeys];
    }

    /** The keys are then numbered from 0. */
    public void load(long[] hashes, int from, int to) {
        int count = to - from;
        for (int key = 0; key < count; key++) {
            int partition = KeyHash.partition(hashes[from + key], layout.partitionBits);
            files[key] = layout.fileOfPartition(partition);
            offsets[key] = layout.lineOffset(partition, layout.line(hashes[from + key]));
            waiting[key] = key;
        }
        for (int lines = 1, left = count; left > 0; lines++) {
            loadLines(left);
            left = readLines(hashes, from, left, lines < MOST_LINES);
        }
        int hinted = 0;
        for (int key = 0; key < count; key++) {
            waiting[hinted] = key;
            hinted += files[key] == NONE ? 0 : 1;
        }
        loadGroups(hinted, 0);
        loadGroups(hinted, CACHE_LINE_BYTES);
        loadGroups(hinted, 2 * CACHE_LINE_BYTES - 8);
    }

    /** The row file of a key's group, or {@link #NONE}. */
    public int file(int key) {
        return files[key];
    }

    public int offset(int key) {
        return (int) offsets[key];
    }

    private void loadLines(int count) {
        int sum = 0;
        for (int at = 0; at < count; at++) {
            sum += index[files[waiting[at]]].get(ValueLayout.JAVA_BYTE, offsets[waiting[at]]);
        }
        loaded += sum;
    }

    /** Returns how many keys go on to the next line. */
    private int readLines(long[] hashes, int from, int count, boolean mayGoOn) {
        int left = 0;
        for (int at = 0; at < count; at++) {
            int key = waiting[at];
            MemorySegment lines = index[files[key]];
            long line = offsets[key];
            int same = layout.matches(
                    lines.get(LittleEndian.LONG, line),
                    lines.get(LittleEndian.LONG, line + Long.BYTES),
                    IndexLayout.tag(hashes[from + key]));
            if (same != 0) {
                long end = line + layout.positionEnd(Integer.numberOfTrailingZeros(same));
                long position = layout.position(lines.get(LittleEndian.LONG, end - Long.BYTES));
                files[key] = layout.fileOf(position);
                offsets[key] = Integer.toUnsignedLong(layout.offsetOf(position, files[key]));
            } else if (mayGoOn
                    && lines.get(ValueLayout.JAVA_BYTE, line + layout.slots - 1) != 0
                    && line + IndexLayout.LINE_BYTES < layout.fileBytes()) {
                offsets[key] += IndexLayout.LINE_BYTES;
                waiting[left++] = key;
            } else {
                files[key] = NONE;
            }
        }
        return left;
    }

    private void loadGroups(int count, int skippedBytes) {
        int sum = 0;
        for (int at = 0; at < count; at++) {
            MemorySegment rows = layout.groups[files[waiting[at]]].bytes();
            sum += rows.get(ValueLayout.JAVA_BYTE, Math.min(offsets[waiting[at]] + skippedBytes, rows.byteSize() - 1));
        }
        loaded += sum;
    }
}
