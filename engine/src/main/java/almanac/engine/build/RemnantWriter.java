package almanac.engine.build;

import almanac.engine.core.TableName;
import almanac.engine.history.ObjectWriter;
import almanac.engine.history.Remnant;
import almanac.engine.history.RunWriter;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.format.bytes.Address;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.snapshot.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Saves the {@link Remnant}s of a merge's inputs. An input that gets none stays for as long as the history. */
final class RemnantWriter {
    private final Node node;
    private final TableName name;
    private final Table before;

    /** {@code before} is the table that the merge read. */
    RemnantWriter(Node node, TableName name, Table before) {
        this.node = node;
        this.name = name;
        this.before = before;
    }

    /** Does nothing unless the table now has the output: only then does that outlast every version with the inputs. */
    void write(List<Run> inputs, Run output) {
        List<Run> large = inputs.stream()
                .filter(input -> !Remnant.objectsOf(input).isEmpty())
                .toList();
        if (large.isEmpty()) {
            return;
        }
        node.catalog().sync();
        Table now = node.table(name);
        Run successor = now.snapshot().edits().stream()
                .filter(run -> contentOf(run).equals(contentOf(output)))
                .findFirst()
                .orElse(null);
        Set<Long> named = Stream.concat(now.snapshot().files().stream(), now.base().files().stream())
                .flatMap(file ->
                        file.address() instanceof Address.Stored object ? Stream.of(object.owner()) : Stream.empty())
                .collect(Collectors.toSet());
        for (Run input : large) {
            if (named.contains(Remnant.objectsOf(input).getFirst().owner())) {
                // The merge was not committed, or the owner wrote other runs too. Either way the input stays.
                continue;
            }
            if (before.snapshot().outcomes().contains(input)) {
                new Remnant(name, input, null).save(node);
            } else if (successor != null && before.snapshot().edits().contains(input)) {
                long bytes = 3 * Math.min(input.bytes(), node.sizes().runFileBytes());
                Remnant.Rest rest = node.workspace()
                        .with("(remnants)", bytes, () -> Optional.ofNullable(restOf(input, successor)))
                        .orElse(null);
                if (rest != null) {
                    new Remnant(name, input, rest).save(node);
                }
            }
        }
    }

    /** The committer gives small files their addresses. */
    private static Run contentOf(Run run) {
        return run.map(file -> file.address() instanceof Address.Stored ? file : file.at(new Address.Packed(0, 0, 0)));
    }

    /** Null if versions don't tell the input's entries from the others, as after a rebase. */
    private Remnant.@Nullable Rest restOf(Run input, Run successor) {
        KeyHash hash = before.hash();
        int bits = Slice.bitsFor(
                Run.layers(List.of(input, successor)), node.sizes().sliceBytes());
        int partitionBits =
                Math.min(bits, Slice.bitsToSplit(input.bytes(), node.sizes().runFileBytes()));
        ObjectWriter objects =
                ObjectWriter.atRandom(node, Remnant.objectsOf(input).getFirst().owner());
        RunWriter lost = new RunWriter(node, () -> objects, hash, partitionBits);
        Comparison comparison = new Comparison(input.newest());
        for (Slice partition : Slice.ALL.split(partitionBits)) {
            RunBuffer records = new RunBuffer();
            for (Slice slice : partition.split(bits)) {
                MergeCursor old = node.layers().open(Run.layers(List.of(input)), hash, slice, Lane.BULK);
                MergeCursor merged = node.layers().open(Run.layers(List.of(successor)), hash, slice, Lane.BULK);
                node.compute(() -> comparison.addLost(old, merged, records));
                if (comparison.newestOther >= comparison.oldest) {
                    return null;
                }
            }
            lost.add(partition.index(), records);
        }
        return new Remnant.Rest(successor, comparison.oldest, lost.finish());
    }

    private static final class Comparison {
        private final long newest;
        /** Of the input's entries that the successor has too. */
        long oldest = Long.MAX_VALUE;
        /** Of the successor's other entries that are no newer than the input. */
        long newestOther = -1;

        Comparison(long newest) {
            this.newest = newest;
        }

        RunBuffer addLost(MergeCursor old, MergeCursor merged, RunBuffer lost) {
            boolean hasMerged = merged.next();
            while (old.next()) {
                Key key = old.key();
                for (; hasMerged && merged.compareTo(key) < 0; hasMerged = merged.next()) {
                    noteOther(merged);
                }
                Value value = old.value();
                if (hasMerged
                        && merged.compareTo(key) == 0
                        && merged.kind() == value.kind()
                        && Arrays.equals(merged.value().bytes(), value.bytes())) {
                    oldest = Math.min(oldest, old.version());
                    hasMerged = merged.next();
                } else {
                    lost.add(key, value);
                }
            }
            for (; hasMerged; hasMerged = merged.next()) {
                noteOther(merged);
            }
            return lost;
        }

        private void noteOther(MergeCursor merged) {
            if (merged.version() <= newest) {
                newestOther = Math.max(newestOther, merged.version());
            }
        }
    }
}
