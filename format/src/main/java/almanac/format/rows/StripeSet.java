package almanac.format.rows;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.codec.Stripes;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some of the 256 {@link Stripes} of a table's rows: those that a node holds, or those that some work needs. Of a file's
 * shards, each is an equal range of stripes. Immutable.
 */
public final class StripeSet {
    public static final StripeSet NONE = new StripeSet(new BitSet());
    public static final StripeSet ALL = ofShard(0, 1);

    /** The stripes from {@code first} up to {@code end}. */
    public record Range(int first, int end) {}

    private final BitSet stripes;

    private StripeSet(BitSet stripes) {
        this.stripes = stripes;
    }

    /** The count is a power of two, up to the number of stripes. */
    public static StripeSet ofShard(int shard, int count) {
        return ofShards(List.of(shard), count);
    }

    public static StripeSet ofShards(Collection<Integer> shards, int count) {
        BitSet stripes = new BitSet();
        shards.forEach(shard -> stripes.set(shard * Stripes.COUNT / count, (shard + 1) * Stripes.COUNT / count));
        return new StripeSet(stripes);
    }

    /** The one that has the key with that hash. */
    public static StripeSet ofKey(long hash) {
        return ofShard(Stripes.of(hash), Stripes.COUNT);
    }

    /** The stripes in which these stored keys are. */
    public static StripeSet of(Keys keys, KeyHash hash) {
        BitSet stripes = new BitSet();
        for (int index = 0; index < keys.count(); index++) {
            stripes.set(Stripes.of(hash.of(keys.bytes(), keys.start(index), keys.length(index))));
        }
        return new StripeSet(stripes);
    }

    /** The shard, of so many, that has the key with that hash. */
    public static int shardOf(long hash, int count) {
        return Stripes.of(hash) * count / Stripes.COUNT;
    }

    /** Whether it has the stripe of the key with that hash. */
    public boolean holds(long hash) {
        return stripes.get(Stripes.of(hash));
    }

    public boolean holdsAll(StripeSet other) {
        return other.without(this).isEmpty();
    }

    public boolean isAll() {
        return count() == Stripes.COUNT;
    }

    public boolean isEmpty() {
        return stripes.isEmpty();
    }

    public int count() {
        return stripes.cardinality();
    }

    /** Its part of an amount that is spread evenly over all stripes. */
    public long partOf(long amount) {
        return amount * count() / Stripes.COUNT;
    }

    public StripeSet union(StripeSet other) {
        return combined(other, BitSet::or);
    }

    public StripeSet intersection(StripeSet other) {
        return combined(other, BitSet::and);
    }

    public StripeSet without(StripeSet other) {
        return combined(other, BitSet::andNot);
    }

    /** The shards, of so many, of which it has every stripe. */
    public List<Integer> shards(int count) {
        int size = Stripes.COUNT / count;
        return IntStream.range(0, count)
                .filter(shard -> stripes.nextClearBit(shard * size) >= (shard + 1) * size)
                .boxed()
                .toList();
    }

    /** With all the stripes of each shard, of so many, of which it has any. */
    public StripeSet widened(int count) {
        return ofShards(
                stripes.stream()
                        .mapToObj(stripe -> stripe * count / Stripes.COUNT)
                        .toList(),
                count);
    }

    /** In order. No two touch. */
    public List<Range> ranges() {
        List<Range> ranges = new ArrayList<>();
        for (int first = stripes.nextSetBit(0);
                first >= 0;
                first = stripes.nextSetBit(ranges.getLast().end())) {
            ranges.add(new Range(first, stripes.nextClearBit(first)));
        }
        return ranges;
    }

    public void encode(Encoder out) {
        out.bytes(stripes.toByteArray());
    }

    public static StripeSet decode(Decoder in) {
        return new StripeSet(BitSet.valueOf(in.bytes()));
    }

    /** Stands for it in the names of a node's own files. */
    public long id() {
        return Hashing.xxh3_64().hashBytesToLong(stripes.toByteArray());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof StripeSet set && stripes.equals(set.stripes);
    }

    @Override
    public int hashCode() {
        return stripes.hashCode();
    }

    @Override
    public String toString() {
        return ranges().stream()
                .map(range -> range.first() + "-" + (range.end() - 1))
                .collect(Collectors.joining(",", "stripes ", ""));
    }

    private StripeSet combined(StripeSet other, BiConsumer<BitSet, BitSet> operation) {
        BitSet result = (BitSet) stripes.clone();
        operation.accept(result, other.stripes);
        return new StripeSet(result);
    }
}
