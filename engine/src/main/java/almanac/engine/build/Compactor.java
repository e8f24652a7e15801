package almanac.engine.build;

import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.TableName;
import almanac.engine.history.ClearedKeys;
import almanac.engine.history.History;
import almanac.engine.history.MergeStamps;
import almanac.engine.history.ObjectWriter;
import almanac.engine.history.RunWriter;
import almanac.engine.history.Traces;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.PointerStore;
import almanac.engine.protocol.MergeRuns;
import almanac.engine.protocol.OpenedAt;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.Writes;
import almanac.engine.storage.Damage;
import almanac.engine.storage.Label;
import almanac.engine.storage.Nearby;
import almanac.engine.task.Permits;
import almanac.engine.task.Tasks;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.rule.MergeStamp;
import almanac.format.rule.Notes;
import almanac.format.rule.Trace;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Merges runs that are too large for a committer, away from the edit path. */
public final class Compactor {
    private static final int MERGES_AT_ONCE = 8;
    /** A partition is in buffers that grow, and then in its files. */
    private static final int COPIES = 3;

    /** Chooses, a slice at a time, the records that a merge keeps. */
    public interface Sieve {
        Sieve ALL = (_, _) -> _ -> true;

        Predicate<MergeCursor> forSlice(List<Layer> layers, Slice slice);
    }

    private final Node node;
    private final Writes writes;
    private final History history;
    /** Small merges have turns of their own, because edits wait if those fall behind. */
    private final Permits smallMerges;

    private final Permits largeMerges;
    private final Permits remnants;

    public Compactor(Node node, Writes writes, History history) {
        this.node = node;
        this.writes = writes;
        this.history = history;
        this.smallMerges = new Permits(node.scheduler(), MERGES_AT_ONCE);
        this.remnants = new Permits(node.scheduler(), MERGES_AT_ONCE);
        this.largeMerges = new Permits(node.scheduler(), 2);
    }

    public void start() {
        node.calls().answer(MergeRuns.class, merge -> {
            boolean small = isSmall(node, Run.bytes(merge.inputs()));
            return (small ? smallMerges : largeMerges).with(() -> compact(merge));
        });
    }

    /** Merges the layers of some runs into one run. */
    public static Run merge(Node node, List<Layer> layers, KeyHash hash, Supplier<ObjectWriter> objects, Sieve sieve) {
        return mergeBy(node, layers, hash, objects, slice -> {
            Predicate<MergeCursor> keep = sieve.forSlice(layers, slice);
            return (cursor, records) -> records.addAll(cursor, keep);
        });
    }

    /** The same, with each value changed, or left out for a null. */
    public static Run map(
            Node node,
            List<Layer> layers,
            KeyHash hash,
            Supplier<ObjectWriter> objects,
            Function<Value, @Nullable Value> change) {
        return mergeBy(node, layers, hash, objects, _ -> (cursor, records) -> {
            while (cursor.next()) {
                Value next = change.apply(cursor.value());
                if (next != null) {
                    records.add(cursor.key(), next);
                }
            }
        });
    }

    private static Run mergeBy(
            Node node,
            List<Layer> layers,
            KeyHash hash,
            Supplier<ObjectWriter> objects,
            Function<Slice, BiConsumer<MergeCursor, RunBuffer>> copiers) {
        long bytes = layers.stream()
                .map(Layer::files)
                .mapToLong(files -> files.bytes())
                .sum();
        int bits = Math.max(
                Slice.bitsFor(layers, node.sizes().sliceBytes()),
                Slice.bitsToSplit(bytes, node.sizes().runFileBytes()));
        int partitionBits = Math.min(bits, Slice.bitsToSplit(bytes, node.sizes().runFileBytes()));
        RunWriter output = new RunWriter(node, objects, hash, partitionBits)
                .ofDifference(layers.stream().allMatch(layer -> layer.kind().isOfFile()));
        boolean isSmall = isSmall(node, bytes);
        String owner = isSmall ? "(small merges)" : "(large merges)";
        for (Slice partition : Slice.ALL.split(partitionBits)) {
            node.workspace().run(owner, COPIES * (bytes >> partitionBits), isSmall, () -> {
                RunBuffer records = new RunBuffer();
                for (Slice slice : partition.split(bits)) {
                    BiConsumer<MergeCursor, RunBuffer> copy = copiers.apply(slice);
                    MergeCursor cursor = node.layers().open(layers, hash, slice, Lane.BULK);
                    node.compute(() -> {
                        copy.accept(cursor, records);
                        return true;
                    });
                }
                output.add(partition.index(), records);
            });
        }
        return output.finish();
    }

    private static boolean isSmall(Node node, long bytes) {
        return bytes <= 4L * node.sizes().sliceBytes();
    }

    private boolean compact(MergeRuns merge) {
        node.catalog().awaitRevision(merge.generation());
        Versioned<Pointer> pointer = node.pointer(merge.table());
        Table table = node.table(merge.table());
        if (Collections.indexOfSubList(table.lineage().trail().runs(), merge.inputs()) >= 0) {
            return compactTrail(merge, table, pointer);
        }
        if (Collections.indexOfSubList(table.standing().runs(), merge.inputs()) >= 0) {
            return compactStamps(merge, table, pointer);
        }
        int firstEdit = Collections.indexOfSubList(table.snapshot().edits(), merge.inputs());
        boolean isOfFile = Collections.indexOfSubList(table.base().file().differences(), merge.inputs()) >= 0;
        int firstNotes = Collections.indexOfSubList(table.base().notes(), merge.inputs());
        if (firstEdit < 0
                && firstNotes < 0
                && !isOfFile
                && Collections.indexOfSubList(table.snapshot().outcomes(), merge.inputs()) < 0) {
            return false;
        }
        long clearedThrough = firstEdit == 0 ? forgettableVersion(merge.table(), table) : 0;
        AtomicLong newestDropped = new AtomicLong();
        long expiredBefore = firstEdit < 0 ? Horizon.of(node.catalog()).outcomesExpiredBefore(table.version()) : 0;
        KeptVersions kept = new KeptVersions(merge.inputs());
        Sieve sieve = (layers, slice) -> {
            if (firstNotes >= 0) {
                return at -> firstNotes > 0 || !Notes.areEmpty(at.value());
            }
            Set<Key> needless = needlessClears(merge.table(), table, layers, slice, clearedThrough);
            return at -> {
                if (!needless.isEmpty() && needless.contains(at.key())) {
                    newestDropped.accumulateAndGet(at.version(), Math::max);
                    return false;
                }
                if (firstEdit >= 0) {
                    kept.note(at.version());
                }
                return at.version() >= expiredBefore;
            };
        };
        try (Output output = new Output(new Label(merge.table(), merge.generation()), pointer)) {
            Run run = isOfFile
                    ? merge(node, FileLayer.layersOf(merge.inputs()), table.hash(), output::objects, Sieve.ALL)
                    : merge(node, Run.layers(merge.inputs()), table.hash(), output::objects, sieve);
            if ((firstEdit >= 0 || isOfFile) && output.claim != null) {
                Staging staging = new Staging(node, merge.table(), output.claim.guard());
                staging.add(run.files());
                staging.awaitBriefly();
            }

            writes.send(
                    merge.table(), new Operation.Compact(merge.inputs(), run, newestDropped.get(), output.guards()));
            // No edit waits for this.
            node.scheduler()
                    .start(
                            "remnants",
                            () -> remnants.with(() -> Tasks.attempt(
                                    "save remnants",
                                    () -> new RemnantWriter(node, merge.table(), table)
                                            .write(merge.inputs(), run, kept))));
        }
        return true;
    }

    private boolean compactTrail(MergeRuns merge, Table table, Versioned<Pointer> pointer) {
        long through = forgettableVersion(merge.table(), table);
        try (Output output = new Output(new Label(merge.table(), merge.generation()), pointer)) {
            Run run = Traces.merge(node, merge.inputs(), table.hash(), through, output::objects);
            writes.send(merge.table(), new Operation.Compact(merge.inputs(), run, through, output.guards()));
        }
        return true;
    }

    /** A stamp goes once no file and no merge can meet it, and it hides none that they could. */
    private boolean compactStamps(MergeRuns merge, Table table, Versioned<Pointer> pointer) {
        long endedMillis = table.standing().endedMillis();
        long earliestOrder = OpenedAt.earliestOrder(node.catalog(), merge.table());
        boolean hidesNone =
                table.standing().runs().getFirst().equals(merge.inputs().getFirst());
        Predicate<MergeStamp> isNeeded = stamp -> stamp.opening() > earliestOrder
                || (hidesNone ? stamp.isInFile(endedMillis) : stamp.millis() > endedMillis);
        try (Output output = new Output(new Label(merge.table(), merge.generation()), pointer)) {
            Run run = new MergeStamps(node, table.hash(), merge.inputs(), Lane.BULK).merge(isNeeded, output::objects);
            writes.send(merge.table(), new Operation.Compact(merge.inputs(), run, 0, output.guards()));
        }
        return true;
    }

    /** No upload or undo that is open, or may yet be opened, has a base before this version. */
    private long forgettableVersion(TableName name, Table table) {
        long oldest = history.oldestCommit(table);
        long undoable = history.keepsUndo(table) ? table.lineage().tenure().version() : oldest;
        return oldest <= 1 ? 0 : orOlderInUse(name, Math.min(oldest, undoable));
    }

    /**
     * Lowers a version to the oldest that an open upload starts from. For an undo that is the one before its base, so
     * that the undone merge's own traces stay. Read the history first: an undo that has pinned its version was opened
     * before that expired, so the mirror has it by then.
     */
    private long orOlderInUse(TableName name, long version) {
        return Upload.of(node.catalog(), name)
                .mapToLong(upload -> upload.kind() == Upload.Kind.UNDO ? Math.max(0, upload.base() - 1) : upload.base())
                .reduce(version, Math::min);
    }

    /**
     * Keys whose edits have all ended long ago. In the oldest run, their entries hide nothing. One with a note that
     * outlasts edits keeps its entry, so that the next upload meets the key and ends that note. So does one whose
     * edit the undo of a merge may still bring back, so that its merges are logged.
     */
    private Set<Key> needlessClears(TableName name, Table table, List<Layer> layers, Slice slice, long through) {
        if (through == 0) {
            return Set.of();
        }
        Set<Key> needless = ClearedKeys.needless(
                node,
                table,
                layers,
                slice,
                through,
                (noted, cellCount) ->
                        Notes.areOfErasedRow(noted, cellCount) || Notes.haveLastingValue(noted, cellCount));
        if (needless.isEmpty()) {
            return needless;
        }
        long oldest = orOlderInUse(name, history.oldestCommit(table));
        List<Key> keys = node.compute(() -> needless.stream().sorted().toList());
        try {
            List<Trace> traces = Traces.of(
                    node,
                    node.slices(table.hash(), Nearby.NONE, Lane.BULK),
                    table.lineage().trail().after(oldest - 1),
                    slice,
                    keys);
            return node.compute(() -> IntStream.range(0, keys.size())
                    .filter(index -> traces.get(index).endedAt() < oldest)
                    .mapToObj(keys::get)
                    .collect(Collectors.toSet()));
        } catch (RuntimeException e) {
            if (!Damage.isLoss(e)) {
                throw e;
            }
            // A lost trail must not hold up the edits.
            return Set.of();
        }
    }

    /** Opens a claim only if the output needs objects of its own. It pins what is read, since such a merge may outlast the history. */
    private final class Output implements AutoCloseable {
        private final Label label;
        private final Versioned<Pointer> pointer;
        private Claims.@Nullable Held claim;
        private @Nullable ObjectWriter objects;

        Output(Label label, Versioned<Pointer> pointer) {
            this.pointer = pointer;
            this.label = label;
        }

        List<PointerStore.Condition> guards() {
            return claim == null ? List.of() : List.of(claim.guard());
        }

        ObjectWriter objects() {
            if (objects == null) {
                claim = node.claims().open(pointer.get().snapshot(), Claims.Source.of(pointer));
                objects = new ObjectWriter(node, claim.id(), 0).labelled(label);
            }
            return objects;
        }

        @Override
        public void close() {
            if (claim != null) {
                claim.close();
            }
        }
    }
}
