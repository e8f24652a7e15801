package almanac.engine.history;

import static java.util.Objects.requireNonNull;

import almanac.engine.node.Node;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.ObjectNames;
import almanac.engine.task.Permits;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Makes the runs of an earlier version again from their {@link Remnant}s. */
public final class Rebuilder {
    /** The entries of a run that lie between two versions. */
    private record Source(Run run, long oldest, long newest) {}

    private final Node node;
    /** A rebuild holds a partition of a run, which is charged to nobody. */
    private final Permits turns;

    public Rebuilder(Node node) {
        this.node = node;
        this.turns = new Permits(node.scheduler(), 1);
    }

    /**
     * The same rows, in runs that the cleaner leaves alone while the version is pinned. Only a cleaner whose barrier came
     * before the pin could take one. It has then seen the run's remnant, and a table that no longer had the run.
     *
     * @param current the table as of a barrier after the pin
     */
    Table secure(Table pinned, Table current, ObjectWriter objects) {
        Snapshot snapshot = pinned.snapshot();
        for (Run run : pinned.snapshot().edits()) {
            Remnant remnant = current.snapshot().edits().contains(run) ? null : Remnant.find(node, run);
            if (remnant != null) {
                snapshot = snapshot.compact(List.of(run), rebuild(remnant, pinned.hash(), objects), 0);
            }
        }
        return new Table(snapshot, pinned.base());
    }

    /** Deletes what was rebuilt under a claim. If that fails, it is swept like any other objects of a closed claim. */
    void discard(Table secured, long claim) {
        List<String> rebuilt = secured.snapshot().edits().stream()
                .flatMap(run -> Remnant.objectsOf(run).stream())
                .filter(object -> object.owner() == claim)
                .map(ObjectNames::of)
                .toList();
        if (!rebuilt.isEmpty()) {
            var _ = node.store().delete(rebuilt);
        }
    }

    /** A new run with the entries of the remnant's. */
    public Run rebuild(Remnant remnant, KeyHash hash, ObjectWriter objects) {
        return turns.with(() -> follow(remnant, hash, objects));
    }

    /** Follows the successors until it meets one that is still there. */
    private Run follow(Remnant first, KeyHash hash, ObjectWriter objects) {
        List<Source> sources = new ArrayList<>(List.of(new Source(first.run(), 0, Long.MAX_VALUE)));
        Remnant next = first;
        while (true) {
            Remnant.Rest rest = requireNonNull(next.rest());
            Source gone = sources.removeLast();
            sources.add(new Source(rest.lost(), gone.oldest(), gone.newest()));
            sources.add(new Source(
                    rest.successor(),
                    Math.max(gone.oldest(), rest.oldest()),
                    Math.min(gone.newest(), next.run().newest())));
            try {
                return gather(sources, first.run(), hash, objects);
            } catch (MissingObjectException e) {
                next = Remnant.find(node, rest.successor());
                if (next == null) {
                    throw e;
                }
            }
        }
    }

    private Run gather(List<Source> sources, Run like, KeyHash hash, ObjectWriter objects) {
        List<Layer> layers = Run.layers(sources.stream().map(Source::run).toList());
        int bits = Slice.bitsFor(layers, node.sizes().sliceBytes());
        int partitionBits =
                Math.min(bits, Slice.bitsToSplit(like.bytes(), node.sizes().runFileBytes()));
        RunWriter output = new RunWriter(node, () -> objects, hash, partitionBits);
        for (Slice partition : Slice.ALL.split(partitionBits)) {
            RunBuffer records = new RunBuffer();
            for (Slice slice : partition.split(bits)) {
                Map<Key, Value> entries = new TreeMap<>();
                for (Source source : sources.reversed()) {
                    MergeCursor at = node.layers().open(Run.layers(List.of(source.run())), hash, slice, Lane.BULK);
                    node.compute(() -> collect(at, source, entries));
                }
                node.compute(() -> {
                    entries.forEach(records::add);
                    return true;
                });
            }
            output.add(partition.index(), records);
        }
        Run rebuilt = output.finish();
        if (rebuilt.inserts().rows() != like.inserts().rows()
                || rebuilt.deletes().rows() != like.deletes().rows()) {
            throw new IllegalStateException("A rebuilt run has other entries than " + like);
        }
        return rebuilt;
    }

    private static boolean collect(MergeCursor at, Source source, Map<Key, Value> entries) {
        while (at.next()) {
            if (at.version() >= source.oldest() && at.version() <= source.newest()) {
                entries.put(at.key(), at.value());
            }
        }
        return true;
    }
}
