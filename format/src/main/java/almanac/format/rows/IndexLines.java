package almanac.format.rows;

import almanac.format.bytes.Output;
import almanac.format.bytes.Words;
import java.lang.ref.WeakReference;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The lines of one partition of an index while they are filled. They don't fit a core's cache, so rows first wait with the
 * others of their <em>group</em> of lines, which does. One thread at a time.
 *
 * <p>A waiting row is one long. From the top: its line within the group, its tag, further bits of its hash, its position.
 */
final class IndexLines {
    private static final int GROUP_BITS = 9;
    static final int GROUP_LINES = 1 << GROUP_BITS;
    static final int LINE_SHIFT = Long.SIZE - GROUP_BITS;
    static final int TAG_SHIFT = LINE_SHIFT - Byte.SIZE;
    private static final long BELOW_TAG = ~(-1L << TAG_SHIFT);
    private static final long TOPS = Words.ONES << 7;

    /** Of all groups. A partition with more is placed in several rounds. */
    private static final int MAX_WAITING_ROWS = 4 << 20;

    /** Until a line is sealed, the place of its check counts its filled slots. */
    static final int FILLED = IndexLayout.CHECKED_BYTES;

    /** Megabytes, which serve partition after partition, since fresh memory would cost more than the work. */
    private record Memory(byte[] lines, byte[] marks, long[] waiting) {}

    private static final Deque<WeakReference<Memory>> SPARES = new ConcurrentLinkedDeque<>();

    private final OpenRows rows;
    private final IndexLayout layout;
    private final Memory memory;
    private final DuplicateList duplicates;
    private final FrameReader reader = new FrameReader(0);
    private final UnpackedRow earlier = new UnpackedRow();
    private final UnpackedRow later = new UnpackedRow();

    /** The most rows that wait in one group, and how many do. */
    private final int groupRows;

    private final int[] counts;

    /** The rows of the group in hand that met their own tag. */
    private final long[] doubtful;

    private int doubts;
    private boolean areLinesWritten;

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private int loaded;

    IndexLines(OpenRows rows, IndexLayout layout) {
        this.rows = rows;
        this.layout = layout;
        duplicates = new DuplicateList(layout);
        counts = new int[Math.ceilDiv(layout.lines, GROUP_LINES)];
        // An odd number of cache lines, so that the groups' ends don't compete for one set of the cache.
        int slots = Math.min(layout.lines, GROUP_LINES) * layout.slots;
        groupRows = (Math.min(slots, MAX_WAITING_ROWS / counts.length) / Long.BYTES | 1) * Long.BYTES;
        doubtful = new long[groupRows];
        memory = memoryFor(layout.linesBytes() + Long.BYTES, groupRows * counts.length);
    }

    /** Adds rows whose positions are so far beyond {@code first}. A key's rows come in order. */
    void add(long[] hashes, long first, int[] places, int count) {
        for (int row = enlist(hashes, first, places, 0, count); row < count; ) {
            place(layout.line(hashes[row]) >>> GROUP_BITS);
            row = enlist(hashes, first, places, row, count);
        }
    }

    /** Once, after the last row. */
    void write(int partition, Output output) {
        for (int group = 0; group < counts.length; group++) {
            place(group);
        }
        Checks checks = new Checks();
        long salt = layout.salt(partition);
        for (int line = 0; line < layout.lines; line++) {
            checks.seal(memory.lines, line * IndexLayout.LINE_BYTES, IndexLayout.CHECKED_BYTES, salt, line);
        }
        output.write(memory.lines, layout.linesBytes());
        duplicates.write(partition, memory.lines, output);
        SPARES.push(new WeakReference<>(memory));
    }

    private static Memory memoryFor(int lineBytes, int waitingRows) {
        for (WeakReference<Memory> spare; (spare = SPARES.poll()) != null; ) {
            Memory memory = spare.get();
            if (memory != null && memory.lines.length >= lineBytes && memory.waiting.length >= waitingRows) {
                return memory;
            }
        }
        return new Memory(
                new byte[lineBytes], new byte[markOf(lineBytes / IndexLayout.LINE_BYTES, 0)], new long[waitingRows]);
    }

    /** Each slot has a mark, which is one more byte of its hash. It spares reading most rows that only look alike. */
    static int markOf(int line, int slot) {
        return line * IndexLayout.MAX_SLOTS + slot;
    }

    /** Stops at a row whose group is full, and returns its number. */
    private int enlist(long[] hashes, long first, int[] places, int row, int count) {
        IndexLayout layout = this.layout;
        long[] waiting = memory.waiting;
        int[] counts = this.counts;
        int groupRows = this.groupRows;
        for (; row < count; row++) {
            long hash = hashes[row];
            int line = layout.line(hash);
            int group = line >>> GROUP_BITS;
            int waits = counts[group];
            if (waits == groupRows) {
                break;
            }
            counts[group] = waits + 1;
            waiting[group * groupRows + waits] = (long) line << LINE_SHIFT
                    | (long) IndexLayout.tag(hash) << TAG_SHIFT
                    | (layout.entry(hash, first + places[row]) & BELOW_TAG);
        }
        return row;
    }

    /** A key's rows all take one way through this, which keeps them in order. */
    private void place(int group) {
        if (!areLinesWritten) {
            writeLines();
        }
        load(group * GROUP_LINES, Math.min(layout.lines, (group + 1) * GROUP_LINES));
        doubts = 0;
        for (int distance = 0, left = counts[group]; left > 0; distance++) {
            left = placeAt(group * GROUP_LINES + distance, group * groupRows, left);
        }
        counts[group] = 0;
        for (int row = 0; row < doubts; row++) {
            placeUnlessRepeated(group * GROUP_LINES + (int) (doubtful[row] >>> LINE_SHIFT), doubtful[row]);
        }
    }

    private void writeLines() {
        EmptyLines empty = new EmptyLines(layout);
        for (int group = 0; group < counts.length; group++) {
            counts[group] = empty.fill(
                    group * GROUP_LINES, memory.waiting, group * groupRows, counts[group], memory.lines, memory.marks);
        }
        areLinesWritten = true;
    }

    /** In order, which the processor reads ahead of. */
    private void load(int firstLine, int endLine) {
        int sum = 0;
        for (int at = firstLine * IndexLayout.LINE_BYTES;
                at < endLine * IndexLayout.LINE_BYTES;
                at += IndexLayout.LINE_BYTES) {
            sum += memory.lines[at] + memory.marks[markOf(at / IndexLayout.LINE_BYTES, 0)];
        }
        loaded += sum;
    }

    /**
     * Tries one line for each of some waiting rows. Those whose line has their tag become doubtful. Those
     * whose line is full go on waiting, and their number is returned.
     */
    private int placeAt(int firstLine, int from, int count) {
        IndexLayout layout = this.layout;
        byte[] lines = memory.lines;
        byte[] marks = memory.marks;
        long[] waiting = memory.waiting;
        long[] doubtful = this.doubtful;
        int end = layout.linesBytes();
        int slots = layout.slots;
        long upperTags = TOPS & Words.firstBytes(slots - Long.BYTES);
        int left = from;
        for (int next = from; next < from + count; next++) {
            long row = waiting[next];
            int at = (firstLine + (int) (row >>> LINE_SHIFT)) * IndexLayout.LINE_BYTES - end;
            at += end & (at >> 31);
            int tag = (int) (row >>> TAG_SHIFT) & 0xff;
            long tags = tag * Words.ONES;
            long same = (zeroIn(Words.get(lines, at) ^ tags) & TOPS)
                    | (zeroIn(Words.get(lines, at + Long.BYTES) ^ tags) & upperTags);
            int slot = lines[at + FILLED];
            if (same != 0) {
                doubtful[doubts++] = row;
            } else if (slot == slots) {
                waiting[left++] = row;
            } else {
                layout.put(lines, at, slot, tag, row);
                lines[at + FILLED] = (byte) (slot + 1);
                marks[markOf(at / IndexLayout.LINE_BYTES, slot)] = layout.beyondEntry(row);
            }
        }
        return left - from;
    }

    /** Has the top bit of the word's lowest zero byte, and none below that. */
    private static long zeroIn(long word) {
        return (word - Words.ONES) & ~word;
    }

    private void placeUnlessRepeated(int ownLine, long row) {
        byte[] lines = memory.lines;
        int tag = (int) (row >>> TAG_SHIFT) & 0xff;
        long hash = layout.hashOf(tag, row);
        for (int line = ownLine; ; line = layout.after(line)) {
            int at = line * IndexLayout.LINE_BYTES;
            for (int same = layout.matches(lines, at, hash); same != 0; same &= same - 1) {
                int slot = Integer.numberOfTrailingZeros(same);
                if (memory.marks[markOf(line, slot)] == layout.beyondEntry(row)
                        && repeats(layout.positionIn(lines, at, slot, hash), layout.positionOf(row))) {
                    duplicates.add(
                            line * layout.slots + slot,
                            rows.hash().of(later.key()),
                            layout.positionOf(row),
                            !later.isLike(earlier));
                    return;
                }
            }
            if (lines[at + FILLED] < layout.slots) {
                memory.marks[markOf(line, lines[at + FILLED])] = layout.beyondEntry(row);
                layout.put(lines, at, lines[at + FILLED]++, tag, row);
                return;
            }
        }
    }

    /** Reads both rows, if the first is one, and returns whether they have one key. */
    private boolean repeats(long first, long second) {
        if (first < 0) {
            return false;
        }
        rows.read(first, reader, earlier);
        rows.read(second, reader, later);
        return later.hasKeyOf(earlier);
    }
}
