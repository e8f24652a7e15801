package almanac.format.cells;

import almanac.format.bytes.Words;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;

/** The seeded hash that partitions and orders a table's keys. Hashes compare as unsigned numbers. */
public final class KeyHash {
    /** See {@link #ofShort}. */
    public static final int MAX_SHORT_BYTES = 2 * Long.BYTES - 1;

    /** See {@link #begin}. Komihash takes a longer key in another way. */
    public static final int MAX_PAIRED_BYTES = 8 * Long.BYTES - 1;

    private static volatile KeyHash lastShared = new KeyHash(0);

    private final long seed;
    private final Hasher64 hasher;

    /** The two words of komihash's state, once it has taken the seed. */
    private final long one;

    private final long other;

    public KeyHash(long seed) {
        this.seed = seed;
        this.hasher = Hashing.komihash5_0(seed);
        long even = 0x243f6a8885a308d3L ^ (seed & 0x5555555555555555L);
        long odd = 0x452821e638d01377L ^ (seed & 0xaaaaaaaaaaaaaaaaL);
        other = odd + Math.unsignedMultiplyHigh(even, odd);
        one = (even * odd) ^ other;
    }

    /** Nearly all of a cluster's tables have one seed, and so can share the object. */
    public static KeyHash withSeed(long seed) {
        KeyHash known = lastShared;
        if (known.seed != seed) {
            known = new KeyHash(seed);
            lastShared = known;
        }
        return known;
    }

    public long seed() {
        return seed;
    }

    /** Which of 2^{@code bits} partitions holds a hash: its top bits. */
    public static int partition(long hash, int bits) {
        return (int) (hash >>> 1 >>> (63 - bits));
    }

    /**
     * The same as {@link #of} for a key of 1 to 15 bytes, which are the first of two words. The library takes only arrays, and
     * twice as long.
     */
    public long ofShort(long first, long second, int length) {
        long end = 1L << (length << 3);
        long last = ((length < Long.BYTES ? first : second) & (end - 1)) | end;
        return ofMarked(length < Long.BYTES ? last : first, length < Long.BYTES ? 0 : last);
    }

    /** The same where a byte of 1 and then zeros follow the key. */
    public long ofMarked(long first, long second) {
        long left = one ^ first;
        long right = other ^ second;
        long high = other + Math.unsignedMultiplyHigh(left, right);
        return lastRound((left * right) ^ high, high);
    }

    /**
     * Starts the hashes of many keys, each in two words of state. {@link #addPairs} then takes all their words, up to the pair in
     * which a byte of 1 and then zeros follow the key, and {@link #end} leaves what {@link #of} gives in {@code ones}.
     */
    public void begin(long[] ones, long[] others, int count) {
        Arrays.fill(ones, 0, count, one);
        Arrays.fill(others, 0, count, other);
    }

    public static void addPairs(long[] firsts, long[] seconds, long[] ones, long[] others, int count) {
        for (int key = 0; key < count; key++) {
            long left = ones[key] ^ firsts[key];
            long right = others[key] ^ seconds[key];
            long high = others[key] + Math.unsignedMultiplyHigh(left, right);
            others[key] = high;
            ones[key] = (left * right) ^ high;
        }
    }

    public static void end(long[] ones, long[] others, int count) {
        for (int key = 0; key < count; key++) {
            ones[key] = lastRound(ones[key], others[key]);
        }
    }

    private static long lastRound(long low, long high) {
        return (low * high) ^ (high + Math.unsignedMultiplyHigh(low, high));
    }

    public long of(byte[] key) {
        return of(key, 0, key.length);
    }

    public long of(byte[] source, int offset, int length) {
        return length > 0 && length <= MAX_SHORT_BYTES && offset <= source.length - 2 * Long.BYTES
                ? ofShort(Words.get(source, offset), Words.get(source, offset + Long.BYTES), length)
                : hasher.hashBytesToLong(source, offset, length);
    }
}
