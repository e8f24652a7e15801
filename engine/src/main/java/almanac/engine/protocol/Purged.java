package almanac.engine.protocol;

import almanac.engine.catalog.Deadlines;
import almanac.engine.core.TableName;
import almanac.engine.history.ClearedKeys;
import almanac.engine.history.ObjectWriter;
import almanac.engine.history.RunWriter;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.Nearby;
import almanac.format.bytes.Address;
import almanac.format.cells.Key;
import almanac.format.keyed.EntryBytes;
import almanac.format.keyed.EntryTags;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.rule.Notes;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table's edits and outcomes, written anew so that they name nothing from before its purge. Like a rebase it goes in rounds,
 * each of which takes what was committed during the last, and the committer does the final one.
 *
 * @param first the version that the first round read, whose deleted rows the purge erases
 * @param through the version that it covers
 * @param newestDropped the newest of the cleared entries that it lacks, or 0
 * @param seen the runs that the table had then, of edits and of outcomes
 */
public record Purged(
        long first, long through, long newestDropped, List<Run> seen, List<Run> edits, List<Run> outcomes) {
    public static final Purged NOTHING = new Purged(0, 0, 0, List.of(), List.of(), List.of());

    /** They may be wide. */
    private static final int ROWS_AT_ONCE = 64;

    /** What the next round would read. */
    public long bytesBehind(Snapshot snapshot) {
        return Run.bytes(unseen(snapshot.edits())) + Run.bytes(unseen(snapshot.outcomes()));
    }

    /** False once a merge has dropped a clear that no round has seen, which would leave the edits that it ended in force. */
    public boolean canAdvanceTo(Snapshot snapshot) {
        return snapshot.purgedThrough() <= through;
    }

    /** What the rounds after an earlier state have added. */
    public List<Run> editsSince(Purged earlier) {
        return edits.subList(earlier.edits.size(), edits.size());
    }

    /** Without {@code objects}, all new files stay inline. */
    public Purged advance(Node node, TableName name, Table table, @Nullable Supplier<ObjectWriter> objects) {
        Snapshot snapshot = table.snapshot();
        List<Run> unseenEdits = unseen(snapshot.edits());
        AtomicLong dropped = new AtomicLong(newestDropped);
        Run moreEdits = rewrite(node, table, unseenEdits, objects, slice -> {
            Set<Key> needless = through > 0 ? Set.of() : needlessClears(node, table, unseenEdits, slice);
            Set<Key> unexpiring = through > 0 ? Set.of() : expiringDeletionsOfRows(node, name, table, slice);
            return (at, out) -> {
                if (needless.contains(at.key())) {
                    dropped.accumulateAndGet(at.version(), Math::max);
                } else if (at.version() > through) {
                    Value entry = EntryBytes.erased(at.value(), table.columns());
                    out.add(at.key(), through > 0 ? entry : erased(table, entry, unexpiring.contains(at.key())));
                }
            };
        });
        Run moreOutcomes = rewrite(
                node,
                table,
                unseen(snapshot.outcomes()),
                objects,
                _ -> (at, out) -> out.add(at.key(), Remembered.withoutRows(at.value(), at.version())));
        List<Run> all = new ArrayList<>(snapshot.edits());
        all.addAll(snapshot.outcomes());
        return new Purged(
                through == 0 ? table.version() : first,
                table.version(),
                dropped.get(),
                all,
                with(edits, moreEdits),
                with(outcomes, moreOutcomes));
    }

    /**
     * In the oldest run, an entry that holds nothing hides nothing, and would only keep its key. It stays for a note that
     * outlasts edits, if the last file has the key anyway.
     */
    private static Set<Key> needlessClears(Node node, Table table, List<Run> edits, Slice slice) {
        return ClearedKeys.needless(
                node,
                table,
                Run.layers(edits),
                slice,
                table.version(),
                (noted, cellCount) ->
                        Notes.haveLastingValue(noted, cellCount) && !Notes.areOfErasedRow(noted, cellCount));
    }

    /** An entry without a row loses its author and its fingerprint. A deletion whose row is erased must last, or the next file would bring that back. */
    private static Value erased(Table table, Value entry, boolean erasesRow) {
        boolean isDeletion = entry.kind().deletes();
        EntryTags tags = isDeletion || entry.holdsNothing() ? EntryTags.of(entry) : EntryTags.NONE;
        EntryTags left = isDeletion && !erasesRow ? tags.onlyExpiry() : EntryTags.NONE;
        return left.equals(tags)
                ? entry
                : entry.entry(table.columns().storedCells(), null)
                        .tagged(left.encode())
                        .encode();
    }

    private static Set<Key> expiringDeletionsOfRows(Node node, TableName name, Table table, Slice slice) {
        Set<Key> filed = new HashSet<>();
        if (table.version() == 0 || node.pointer(name).get().deadlines().equals(Deadlines.NONE)) {
            return filed;
        }
        KeyBatch keys = node.slices(table.hash(), Nearby.NONE, Lane.BULK)
                .walk(
                        Run.layers(table.snapshot().edits()),
                        slice,
                        at -> at.kind().deletes() && at.value().dueMillis() != Deadlines.NEVER)
                .keys();
        if (keys.count() > 0) {
            node.fileRows().openIfUnheld(FileRows.Source.of(name, table));
        }
        IntStream.range(0, keys.count())
                .mapToObj(keys::key)
                .gather(Gatherers.windowFixed(ROWS_AT_ONCE))
                .toList()
                .forEach(some -> filed.addAll(node.fileRows()
                        .find(FileRows.Source.of(name, table), some, Lane.BULK)
                        .keySet()));
        return filed;
    }

    /** From the first that is new or was merged, so that what it holds is hidden by all that hid it before. */
    private List<Run> unseen(List<Run> runs) {
        List<Run> known = seen.stream().map(Purged::unplaced).toList();
        return runs.stream().dropWhile(run -> known.contains(unplaced(run))).toList();
    }

    /** The cleaner moves packed files, and may do so during each round. */
    private static Run unplaced(Run run) {
        return run.map(file -> file.address() instanceof Address.Packed ? file.at(new Address.Packed(0, 0, 0)) : file);
    }

    private static List<Run> with(List<Run> runs, Run more) {
        List<Run> all = new ArrayList<>(runs);
        if (!more.isEmpty()) {
            all.add(more);
        }
        return all;
    }

    private static Run rewrite(
            Node node,
            Table table,
            List<Run> runs,
            @Nullable Supplier<ObjectWriter> objects,
            Function<Slice, BiConsumer<MergeCursor, RunBuffer>> copier) {
        List<Layer> layers = Run.layers(runs);
        int bits = Slice.bitsFor(layers, node.sizes().sliceBytes());
        RunWriter output = new RunWriter(node, objects, table.hash(), bits);
        for (Slice slice : Slice.ALL.split(bits)) {
            BiConsumer<MergeCursor, RunBuffer> copy = copier.apply(slice);
            MergeCursor cursor =
                    node.layers().open(layers, table.hash(), slice, objects == null ? Lane.PROMPT : Lane.BULK);
            output.add(slice.index(), node.compute(() -> {
                RunBuffer records = new RunBuffer();
                while (cursor.next()) {
                    copy.accept(cursor, records);
                }
                return records;
            }));
        }
        return output.finish();
    }
}
