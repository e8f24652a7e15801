package almanac.format.block;

/**
 * Some neighbours among the 256 slices into which the top byte of a key's hash divides every table. A shard is such a range.
 * Rows are ordered and indexed within their slice, so neither depends on the number of shards.
 */
public record Slices(int first, int count) {
    public static final int BITS = 8;
    public static final int COUNT = 1 << BITS;
    public static final Slices ALL = new Slices(0, COUNT);

    public static int of(long hash) {
        return (int) (hash >>> -BITS);
    }

    /** Those of one among 2^{@code shardBits} shards. */
    public static Slices ofShard(int shard, int shardBits) {
        return new Slices(shard << (BITS - shardBits), COUNT >> shardBits);
    }

    public int end() {
        return first + count;
    }
}
