package almanac.format.view;

import static java.util.Objects.requireNonNull;

import almanac.format.bytes.CorruptFileException;
import almanac.format.cells.IpRange;
import almanac.format.keyed.Records;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Says which ranges that hold an address may be among a table's keys, so that a lookup probes little more than one. It
 * never misses a range that was added, and only grows, so the views of several versions share one. Any thread.
 *
 * <p>The ranges form a tree whose nodes span four bits each. A node's 30 ranges are the bits of a bitmap, which is
 * turned by the node's hash and laid twice into one word of a table. So one read tests four lengths.
 */
public final class RangeFilter {
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int STRIDE = 4;
    private static final int RANGES_PER_WORD = 2;
    private static final int MIN_WORDS = 16;

    /** 64 MiB. A table of over 16 million ranges shares them, and its lookups probe more. */
    private static final int MAX_WORDS = 1 << 23;

    /** For a node's four bits of an address, the bitmap of the ranges that hold it. */
    private static final int[] PATHS = new int[1 << STRIDE];

    static {
        for (int bits = 0; bits < PATHS.length; bits++) {
            for (int depth = 1; depth <= STRIDE; depth++) {
                PATHS[bits] |= bitOf(bits, depth);
            }
        }
    }

    private final long[] words;
    private final AtomicLong added = new AtomicLong();

    // For each family, a bit for each level of the tree that has a range. Bit 0 is the range of length 0.
    private final AtomicLong v4Levels = new AtomicLong();
    private final AtomicLong v6Levels = new AtomicLong();

    public RangeFilter(long expectedRanges) {
        words = new long[(int) (bytesFor(expectedRanges) / Long.BYTES)];
    }

    public static long bytesFor(long expectedRanges) {
        return (long) Long.BYTES * Math.clamp(expectedRanges / RANGES_PER_WORD, MIN_WORDS, MAX_WORDS);
    }

    public long bytes() {
        return (long) Long.BYTES * words.length;
    }

    /** Whether so many more ranges would make it worth starting a larger one. */
    public boolean isOutgrownBy(long more) {
        return words.length < MAX_WORDS && added.get() + more > 2L * RANGES_PER_WORD * words.length;
    }

    /** Adds the records' keys, which are in stored form. */
    public void add(Records records) {
        long fresh = 0;
        while (records.next()) {
            IpRange range = IpRange.parse(records.array(), records.keyStart(), records.valueStart());
            if (range == null) {
                throw new CorruptFileException("a key of a table of ranges is not a range");
            }
            fresh += add(range) ? 1 : 0;
        }
        added.addAndGet(fresh);
    }

    /**
     * For each address that isn't null, lowers its length to the greatest of a range that may hold it, or to -1. It goes
     * level by level over all the addresses, with no branch on what it reads, so that their cache misses overlap.
     */
    void lower(@Nullable IpRange[] addresses, int[] lengths) {
        int[] open = new int[addresses.length];
        lower(addresses, lengths, true, open);
        lower(addresses, lengths, false, open);
    }

    private void lower(@Nullable IpRange[] addresses, int[] lengths, boolean v4, int[] open) {
        int count = 0;
        for (int index = 0; index < addresses.length; index++) {
            IpRange address = addresses[index];
            open[count] = index;
            count += address != null && address.isV4() == v4 && lengths[index] >= 0 ? 1 : 0;
        }
        long levels = (v4 ? v4Levels : v6Levels).get();
        int[] found = new int[count];
        while (levels > 1 && count > 0) {
            int level = 63 - Long.numberOfLeadingZeros(levels);
            int above = STRIDE * (level - 1);
            for (int at = 0; at < count; at++) {
                found[at] = rangesIn(requireNonNull(addresses[open[at]]), above);
            }
            int left = 0;
            for (int at = 0; at < count; at++) {
                int index = open[at];
                int depths = Math.min(STRIDE, Math.max(0, lengths[index] - above));
                int allowed = found[at] & (int) ((1L << (2 << depths)) - 1);
                lengths[index] = allowed == 0 ? lengths[index] : above + log2(log2(allowed));
                open[left] = index;
                left += Integer.numberOfLeadingZeros(allowed) >>> 5;
            }
            count = left;
            levels ^= 1L << level;
        }
        for (int at = 0; at < count; at++) {
            lengths[open[at]] = (int) (levels & 1) - 1;
        }
    }

    /** The bitmap of the ranges that may hold the address, in the node below so many bits. */
    private int rangesIn(IpRange address, int above) {
        long hash = hash(address, above);
        long word = words[slot(hash)];
        return Integer.rotateRight((int) word, (int) hash)
                & Integer.rotateRight((int) (word >>> Integer.SIZE), (int) hash >>> 5)
                & PATHS[bitsAfter(address, above)];
    }

    private boolean add(IpRange range) {
        int level = Math.ceilDiv(range.length(), STRIDE);
        AtomicLong levels = range.isV4() ? v4Levels : v6Levels;
        if ((levels.get() & 1L << level) == 0) {
            levels.updateAndGet(known -> known | 1L << level);
        }
        if (level == 0) {
            return false;
        }
        int above = STRIDE * (level - 1);
        long hash = hash(range, above);
        int bit = bitOf(bitsAfter(range, above), range.length() - above);
        long bits = Integer.toUnsignedLong(Integer.rotateLeft(bit, (int) hash))
                | (long) Integer.rotateLeft(bit, (int) hash >>> 5) << Integer.SIZE;
        return ((long) WORDS.getAndBitwiseOr(words, slot(hash), bits) & bits) != bits;
    }

    /** Numbered as in a binary heap, so that a longer range has a higher bit. */
    private static int bitOf(int bits, int depth) {
        return 1 << ((1 << depth) | bits >>> (STRIDE - depth));
    }

    private static int bitsAfter(IpRange range, int above) {
        return (int) ((above < Long.SIZE ? range.high() : range.low()) << above >>> (Long.SIZE - STRIDE));
    }

    private static long hash(IpRange range, int above) {
        long hash = mix((range.high() & IpRange.topBits(above)) + (range.isV4() ? 1 : 0));
        return mix(hash + (range.low() & IpRange.topBits(above - Long.SIZE)) + above * 0x9e3779b97f4a7c15L);
    }

    private static long mix(long value) {
        long mixed = (value ^ value >>> 32) * 0xbf58476d1ce4e5b9L;
        return mixed ^ mixed >>> 32;
    }

    private int slot(long hash) {
        return (int) ((hash >>> Integer.SIZE) * words.length >>> Integer.SIZE);
    }

    private static int log2(int value) {
        return 31 - Integer.numberOfLeadingZeros(value);
    }
}
