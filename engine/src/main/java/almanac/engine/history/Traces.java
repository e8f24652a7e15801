package almanac.engine.history;

import almanac.engine.admit.Workspace;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.LayerReader;
import almanac.engine.storage.Nearby;
import almanac.engine.storage.SliceReader;
import almanac.engine.task.Tasks;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.keyed.Values;
import almanac.format.rule.Trace;
import almanac.format.snapshot.Trail;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads and merges the runs of a table's trail. Unlike entries, a key's {@link Trace}s in several runs add up. Tasks only. */
public final class Traces {
    /** About how much more a key and its trace take on the heap than in a run. */
    public static final int HEAP_FACTOR = 10;

    private Traces() {}

    /**
     * The keys of a slice that any of the runs has after a version, in order. They may be runs of traces or of edits, and each
     * has something that late.
     */
    public static List<Key> keysAfter(Node node, SliceReader reader, List<Run> runs, long version, Slice slice) {
        List<KeyBatch> found = new ArrayList<>();
        Tasks.forEach(
                node.scheduler(),
                runs.size(),
                runs.size(),
                index -> found.add(reader.walk(
                                Run.layers(List.of(runs.get(index))),
                                slice,
                                at -> at.version() == 0 || at.version() > version)
                        .keys()));
        return node.compute(() -> found.stream()
                .flatMap(keys -> IntStream.range(0, keys.count()).mapToObj(keys::key))
                .sorted()
                .distinct()
                .toList());
    }

    /** An inline run in which {@link #keysAfter} finds these keys, which are in order. It has nothing else. */
    public static Run naming(List<Key> keys) {
        Value firstVersion = new Value(
                Layer.Kind.INSERTS,
                new Encoder().number(Encoder.numberBytes(1)).number(1).toBytes());
        RunBuffer run = new RunBuffer();
        keys.forEach(key -> run.add(key, firstVersion));
        return run.toRun();
    }

    /** The trace of each of some keys of a slice, which are in order. */
    public static List<Trace> of(Node node, SliceReader reader, List<Run> runs, Slice slice, List<Key> keys) {
        Values[] found = inEach(node, reader, runs, slice, keys);
        return node.compute(() -> IntStream.range(0, keys.size())
                .mapToObj(key -> sum(runs, run -> found[run].get(key)))
                .toList());
    }

    /** The same for a few keys from anywhere. */
    public static Map<Key, Trace> of(LayerReader reader, List<Run> runs, List<Key> keys, Lane lane) {
        List<Map<Key, Value>> found = runs.stream()
                .map(run -> reader.find(Run.layers(List.of(run)), keys, lane))
                .toList();
        return keys.stream()
                .collect(Collectors.toMap(
                        key -> key, key -> sum(runs, run -> found.get(run).get(key))));
    }

    /** One run in place of some, without the keys that have no trace after a version. */
    public static Run merge(Node node, List<Run> inputs, KeyHash hash, long version, Supplier<ObjectWriter> objects) {
        List<Run> needed = inputs.stream().filter(run -> run.newest() > version).toList();
        List<Run> runs = Trail.withoutPieces(needed);
        LogPieces pieces = new LogPieces(node, Trail.piecesOf(needed), hash, version);
        SliceReader reader = node.slices(hash, Nearby.NONE, Lane.BULK);
        int bits = sliceBits(node, runs);
        int partitionBits =
                Math.min(bits, Slice.bitsToSplit(Run.bytes(runs), node.sizes().runFileBytes() / 4));
        long heldBytes = Workspace.PARTITION_COPIES * (Run.bytes(runs) >> partitionBits)
                + HEAP_FACTOR * (Run.bytes(runs) >> bits);
        RunWriter output = new RunWriter(node, objects, hash, partitionBits);
        for (Slice partition : Slice.ALL.split(partitionBits)) {
            node.workspace().run("(trails)", heldBytes, () -> {
                RunBuffer records = new RunBuffer();
                for (Slice slice : partition.split(bits)) {
                    List<Key> keys = keysAfter(node, reader, runs, version, slice);
                    List<Trace> traces = of(node, reader, runs, slice, keys);
                    node.compute(() -> {
                        IntStream.range(0, keys.size())
                                .forEach(index -> records.add(
                                        keys.get(index),
                                        pieces.cut(keys.get(index), traces.get(index))
                                                .encode()));
                        return true;
                    });
                }
                output.add(partition.index(), records);
            });
        }
        Run traces = output.finish();
        Function<Key, Trace> again =
                key -> of(node, reader, runs, new Slice(bits, KeyHash.partition(key.hash(), bits)), List.of(key))
                        .getFirst();
        return Trail.join(traces, pieces.write(again, objects));
    }

    /** Their slices are small, since each key becomes a few objects. */
    public static int sliceBits(Node node, List<Run> runs) {
        return Slice.bitsFor(
                Run.layers(runs),
                Math.max(node.sizes().sliceBytes() / 4, node.sizes().inlineBytes()));
    }

    /** What each of the runs has of some keys. */
    static Values[] inEach(Node node, SliceReader reader, List<Run> runs, Slice slice, List<Key> keys) {
        KeyBatch batch = KeyBatch.of(keys);
        Values[] found = new Values[runs.size()];
        Tasks.forEach(
                node.scheduler(),
                runs.size(),
                runs.size(),
                run -> found[run] = reader.find(Run.layers(List.of(runs.get(run))), slice, batch));
        return found;
    }

    private static Trace sum(List<Run> runs, IntFunction<@Nullable Value> stored) {
        Trace trace = Trace.NONE;
        for (int run = 0; run < runs.size(); run++) {
            Value value = stored.apply(run);
            trace = value == null ? trace : trace.then(Trace.decode(value, runs.get(run)));
        }
        return trace;
    }
}
