package almanac.format.cells;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The seeded hash that partitions and orders a table's keys. Hashes compare as unsigned numbers. */
public final class KeyHash {
    private final long seed;
    private final Hasher64 hasher;

    public KeyHash(long seed) {
        this.seed = seed;
        this.hasher = Hashing.komihash5_0(seed);
    }

    public long seed() {
        return seed;
    }

    /** Which of 2^{@code bits} partitions holds a hash: its top bits. */
    public static int partition(long hash, int bits) {
        return (int) (hash >>> 1 >>> (63 - bits));
    }

    public long of(byte[] key) {
        return of(key, 0, key.length);
    }

    public long of(byte[] source, int offset, int length) {
        return hasher.hashBytesToLong(source, offset, length);
    }
}
