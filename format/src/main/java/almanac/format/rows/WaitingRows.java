package almanac.format.rows;

import almanac.format.bytes.Reused;
import almanac.format.codec.PackedKeys;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.IntStream;

/**
 * The rows of one partition of an index, on their way into its lines. They don't fit a core's cache, so each waits with the
 * others of its group, which does. One thread at a time.
 */
final class WaitingRows {
    /** Only keys that were picked by their hashes outgrow their room. It then doubles, unless it is already for so many. */
    private static final int AMPLE_ROWS = 8 << 20;

    private static final int ROWS_PER_CACHE_LINE = 8;

    /** Megabytes, which serve partition after partition, since fresh memory would cost more than the work. */
    private static final Deque<WeakReference<long[]>> SPARES = new ConcurrentLinkedDeque<>();

    private final long[] groups = new long[PackedKeys.MAX_ROWS];
    private final OpenRows rows;
    private final IndexLayout layout;
    private final DuplicateList duplicates;
    private final FrameReader reader = new FrameReader(0);
    private final UnpackedRow earlier = new UnpackedRow();
    private final UnpackedRow later = new UnpackedRow();

    /** For each group, where its rows end, and how many of the first are known to differ in their keys. */
    private final int[] ends;

    private final int[] distinct;

    /** Each as {@link IndexLayout#toWaiting} has it. */
    private long[] waiting;

    private int groupRoom;
    private int addedSinceLoad;

    /** A hash table of one group's rows, which has each one's number plus 1. */
    private int[] seen = new int[0];

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private long loaded;

    WaitingRows(OpenRows rows, IndexLayout layout, DuplicateList duplicates) {
        this.rows = rows;
        this.layout = layout;
        this.duplicates = duplicates;
        ends = new int[layout.groups];
        distinct = new int[layout.groups];
        groupRoom = roomFor(layout.usualGroupRows() * 9 / 8);
        waiting = memoryFor(groupRoom);
        Arrays.setAll(ends, this::start);
    }

    /** Adds rows whose positions are so far beyond {@code first}. A key's rows come in order. It writes over the hashes. */
    void add(long[] hashes, long first, int[] places, int count) {
        addedSinceLoad += count;
        if (addedSinceLoad > ends.length * (ROWS_PER_CACHE_LINE - 2)) {
            addedSinceLoad = 0;
            loadAhead();
        }
        layout.groupsOf(hashes, count, groups);
        layout.toWaiting(hashes, count);
        for (int row = enlist(hashes, first, places, 0, count); row < count; ) {
            int full = (int) groups[row];
            dropRepeats(full);
            if (distinct[full] >= groupRoom - groupRoom / 32) {
                grow();
            }
            row = enlist(hashes, first, places, row, count);
        }
    }

    int count() {
        return IntStream.range(0, ends.length)
                .map(group -> end(group) - start(group))
                .sum();
    }

    long[] array() {
        return waiting;
    }

    int start(int group) {
        return group * groupRoom;
    }

    int end(int group) {
        return ends[group];
    }

    /** Leaves the first row of each of a group's keys, and lists the others as duplicates. */
    void dropRepeats(int group) {
        int start = start(group);
        int size = Integer.highestOneBit(ends[group] - start + 1) * 8;
        if (seen.length < size) {
            seen = new int[size];
        }
        Arrays.fill(seen, 0, size, 0);
        int shift = Long.numberOfLeadingZeros(size - 1L);
        int kept = skipUnlike(start, ends[group], shift);
        for (int next = kept; next < ends[group]; next++) {
            long row = waiting[next];
            boolean isNew = next - start >= distinct[group];
            int at = (int) (row >>> shift);
            while (seen[at] != 0 && !(isNew && listsAsRepeat(group, seen[at] - 1, row))) {
                at = (at + 1) & (size - 1);
            }
            if (seen[at] == 0) {
                waiting[kept++] = row;
                seen[at] = kept - start;
            }
        }
        ends[group] = kept;
        distinct[group] = kept - start;
    }

    /** After the last use. */
    void release() {
        Reused.spoil(waiting);
        SPARES.push(new WeakReference<>(waiting));
    }

    /** The usual case of {@link #dropRepeats}. It stops at the first row that has the hash of an earlier one. */
    private int skipUnlike(int start, int end, int shift) {
        long[] waiting = this.waiting;
        int[] seen = this.seen;
        int last = (int) (-1L >>> shift);
        long ofHash = ~layout.positionOf(-1);
        for (int next = start; next < end; next++) {
            long row = waiting[next];
            int at = (int) (row >>> shift);
            for (; seen[at] != 0; at = (at + 1) & last) {
                if (((waiting[start + seen[at] - 1] ^ row) & ofHash) == 0) {
                    return next;
                }
            }
            seen[at] = next - start + 1;
        }
        return end;
    }

    /** Whether a row has the key of the group's row with that number. */
    private boolean listsAsRepeat(int group, int number, long row) {
        long first = waiting[start(group) + number];
        if ((first ^ row) != layout.positionOf(first ^ row)) {
            return false;
        }
        rows.read(layout.positionOf(first), reader, earlier);
        rows.read(layout.positionOf(row), reader, later);
        if (!later.hasKeyOf(earlier)) {
            return false;
        }
        duplicates.add(group, number, rows.hash().of(later.key()), layout.positionOf(row), !later.isLike(earlier));
        return true;
    }

    /** Stops at a row whose group is full, and returns its number. */
    private int enlist(long[] entries, long first, int[] places, int row, int count) {
        long[] groups = this.groups;
        long[] waiting = this.waiting;
        int[] ends = this.ends;
        int groupRoom = this.groupRoom;
        for (; row < count; row++) {
            int group = (int) groups[row];
            int end = ends[group];
            if (end == (group + 1) * groupRoom) {
                break;
            }
            ends[group] = end + 1;
            waiting[end] = entries[row] | (first + places[row]);
        }
        return row;
    }

    /** The processor can't read ahead in so many places, but it overlaps the misses of these loads. */
    private void loadAhead() {
        long[] waiting = this.waiting;
        long sum = 0;
        for (int end : ends) {
            sum += waiting[end + ROWS_PER_CACHE_LINE] + waiting[end + 2 * ROWS_PER_CACHE_LINE];
        }
        loaded += sum;
    }

    private void grow() {
        if (groupRoom * ends.length > AMPLE_ROWS && groupRoom > 2 * layout.usualGroupRows()) {
            throw new IllegalStateException("too many of the table's keys have nearly the same hash");
        }
        int wider = roomFor(2 * groupRoom);
        long[] moved = memoryFor(wider);
        for (int group = 0; group < ends.length; group++) {
            int count = ends[group] - start(group);
            System.arraycopy(waiting, start(group), moved, group * wider, count);
            ends[group] = group * wider + count;
        }
        groupRoom = wider;
        waiting = moved;
    }

    /** An odd number of cache lines, so that the groups' ends don't compete for one set of the cache. */
    private static int roomFor(int rows) {
        return (Math.ceilDiv(rows, ROWS_PER_CACHE_LINE) | 1) * ROWS_PER_CACHE_LINE;
    }

    private long[] memoryFor(int room) {
        int length = room * layout.groups + 3 * ROWS_PER_CACHE_LINE;
        for (WeakReference<long[]> spare; (spare = SPARES.poll()) != null; ) {
            long[] memory = spare.get();
            if (memory != null && memory.length >= length) {
                return memory;
            }
        }
        return new long[length];
    }
}
