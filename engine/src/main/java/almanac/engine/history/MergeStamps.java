package almanac.engine.history;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Workspace;
import almanac.engine.core.Sha256;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.Nearby;
import almanac.format.bytes.Decoder;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.keyed.ValueAt;
import almanac.format.keyed.Values;
import almanac.format.rule.MergeStamp;
import almanac.format.snapshot.Standing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and rewrites some runs of a table's {@link MergeStamp}s. Tasks only.
 *
 * @param runs oldest first
 */
public record MergeStamps(Node node, KeyHash hash, List<Run> runs, Lane lane) {
    private static final int DIGEST_BYTES = 16;

    /** Some keys of a slice, in order, and the stamp of each. */
    public record Stamped(KeyBatch keys, List<MergeStamp> stamps) {}

    /** Those that may still be in the file. */
    public static MergeStamps inFile(Node node, KeyHash hash, Standing standing, Lane lane) {
        return new MergeStamps(node, hash, standing.after(standing.endedMillis()), lane);
    }

    /** What stands in for a key that a purge has erased. */
    public static Key digestOf(KeyHash hash, Key key) {
        return Key.of(hash, Arrays.copyOf(Sha256.start().digest(key.bytes()), DIGEST_BYTES));
    }

    public long keys() {
        return runs.stream().mapToLong(run -> run.inserts().rows()).sum();
    }

    /** The least that a slice for {@link #walk} has. */
    public int sliceBits() {
        return Traces.sliceBits(node, runs);
    }

    /** The keys whose newest stamps pass a test, which runs on another thread. */
    public Stamped walk(Slice slice, Predicate<MergeStamp> test) {
        int likely = (int) (keys() >> slice.bits());
        MergeCursor at = node.layers().open(Run.layers(runs), hash, slice, lane);
        return node.compute(() -> {
            Stamped found = new Stamped(new KeyBatch(likely + likely / 16), new ArrayList<>(likely + likely / 16));
            Decoder in = new Decoder(new byte[0]);
            while (at.next()) {
                MergeStamp stamp = MergeStamp.decode(at.valueIn(in), runs.get(runs.size() - 1 - at.layer()));
                if (test.test(stamp)) {
                    at.copyTo(found.keys());
                    found.stamps().add(stamp);
                }
            }
            return found;
        });
    }

    /** The newest stamp of each of some keys of a slice, which are in order. */
    public List<@Nullable MergeStamp> find(Slice slice, List<Key> keys) {
        @Nullable MergeStamp[] stamps = new MergeStamp[keys.size()];
        if (runs.isEmpty() || keys.isEmpty()) {
            return Arrays.asList(stamps);
        }
        Values[] found = Traces.inEach(node, node.slices(hash, Nearby.NONE, lane), runs, slice, keys);
        return node.compute(() -> {
            for (int run = runs.size() - 1; run >= 0; run--) {
                for (int key = 0; key < stamps.length; key++) {
                    Value stored = stamps[key] == null ? found[run].get(key) : null;
                    if (stored != null) {
                        stamps[key] = MergeStamp.decode(stored, runs.get(run));
                    }
                }
            }
            return Arrays.asList(stamps);
        });
    }

    /** Those of any keys that a purge has erased, and whose stamps pass a test. */
    public Set<Key> erasedAmong(List<Key> keys, Predicate<@Nullable MergeStamp> test) {
        NavigableMap<Key, Key> byDigest = new TreeMap<>();
        node.compute(() -> {
            keys.forEach(key -> byDigest.put(digestOf(hash, key), key));
            return true;
        });
        List<Key> digests = List.copyOf(byDigest.keySet());
        List<@Nullable MergeStamp> stamps = find(Slice.ALL, digests);
        return node.compute(() -> IntStream.range(0, digests.size())
                .filter(index -> test.test(stamps.get(index)))
                .mapToObj(index -> requireNonNull(byDigest.get(digests.get(index))))
                .collect(Collectors.toSet()));
    }

    /** One run in their place, with the newest stamps that pass a test. */
    public Run merge(Predicate<MergeStamp> test, Supplier<ObjectWriter> objects) {
        return rewrite(test, (_, _) -> _ -> true, objects);
    }

    /** The same, with a second test that is made for each slice's keys. */
    public Run rewrite(
            Predicate<MergeStamp> test,
            BiFunction<Slice, Stamped, IntPredicate> sieve,
            Supplier<ObjectWriter> objects) {
        int bits = sliceBits();
        long bytes = Run.bytes(runs);
        int partitionBits = Math.min(bits, Slice.bitsToSplit(bytes, node.sizes().runFileBytes() / 4));
        long heldBytes = Workspace.PARTITION_COPIES * (bytes >> partitionBits) + Traces.HEAP_FACTOR * (bytes >> bits);
        RunWriter output = new RunWriter(node, objects, hash, partitionBits);
        for (Slice partition : Slice.ALL.split(partitionBits)) {
            node.workspace().run("(trails)", heldBytes, () -> {
                RunBuffer records = new RunBuffer();
                for (Slice slice : partition.split(bits)) {
                    Stamped some = walk(slice, test);
                    IntPredicate stays = sieve.apply(slice, some);
                    node.compute(() -> {
                        IntStream.range(0, some.stamps().size())
                                .filter(stays)
                                .forEach(index -> records.add(
                                        some.keys(),
                                        index,
                                        ValueAt.of(some.stamps().get(index).encode())));
                        return true;
                    });
                }
                output.add(partition.index(), records);
            });
        }
        return output.finish();
    }
}
