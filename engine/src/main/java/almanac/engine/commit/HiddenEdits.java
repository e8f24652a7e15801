package almanac.engine.commit;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.history.History;
import almanac.engine.history.Traces;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.Nearby;
import almanac.engine.storage.SliceReader;
import almanac.format.cells.Columns;
import almanac.format.cells.Key;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.keyed.Values;
import almanac.format.rule.Trace;
import almanac.format.snapshot.ColumnHistory;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Trail;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an undo from bringing a column back without some of its edits. Those of a removed column keep no row from going, so a merge
 * that takes their row out ends them. Tasks only.
 */
record HiddenEdits(Node node, History history, Table table) {
    /** The table's edits wait meanwhile, so it reads no more of them than this. */
    private static final int MOST_EDIT_BYTES = 256 << 20;

    private static final int MOST_NAMED_KEYS = 20;

    /** Throws the refusal unless the columns that are to come back have all the edits that nobody has given up. */
    void requireAllComeBackIn(Columns next) {
        Map<Long, String> returning = next.names();
        returning.keySet().removeAll(table.columns().ids());
        Trail trail = table.lineage().trail();
        for (ColumnHistory.Step step : table.lineage().columns().steps().reversed()) {
            Map<Integer, String> removed = new TreeMap<>();
            for (ColumnHistory.Change change : step.changes()) {
                String name = change.after() == null ? returning.remove(change.id()) : null;
                if (name != null) {
                    removed.put(table.columns().cellIds().indexOf(change.id()), name);
                }
            }
            if (!removed.isEmpty()
                    && trail.merges() > step.merges()
                    && trail.omissions().mayHaveEndedHiddenEditAfter(step.version())) {
                requireNoneEnded(step.version(), removed);
            }
        }
    }

    /** @param removed the names of the columns that went in that version, by their stored cells */
    private void requireNoneEnded(long removal, Map<Integer, String> removed) {
        String columns = Problem.quote(List.copyOf(removed.values()));
        Trail trail = table.lineage().trail();
        Table then = trail.forgottenThrough() <= removal ? history.recorded(table, removal) : null;
        if (then == null) {
            throw refusal(
                    "Merges since the removal of " + columns + " may have ended edits there, and the history no longer"
                            + " tells. Add the column again, and upload its cells.",
                    removal);
        }
        List<Run> edits = then.snapshot().edits();
        if (Run.bytes(edits) > MOST_EDIT_BYTES) {
            throw refusal(
                    "Merges since the removal of " + columns + " may have ended edits there, and the table has too"
                            + " many to check.",
                    removal);
        }
        List<String> keys = new ArrayList<>();
        for (Slice slice : Slice.ALL.split(Traces.sliceBits(node, edits))) {
            if (!edits.isEmpty() && keys.size() <= MOST_NAMED_KEYS) {
                keys.addAll(endedIn(slice, then, List.copyOf(removed.keySet())));
            }
        }
        if (!keys.isEmpty()) {
            throw refusal(
                    "While the table was without " + columns + ", merges took out rows that had edits there: "
                            + Problem.quote(keys.stream()
                                    .limit(MOST_NAMED_KEYS)
                                    .sorted()
                                    .toList())
                            + (keys.size() > MOST_NAMED_KEYS ? " and more" : "")
                            + ". An undo can't bring those edits back. To give them up, clear those keys, and undo again.",
                    removal);
        }
    }

    /** The keys that held one of the cells at its removal, and have lost it to a merge. */
    private List<String> endedIn(Slice slice, Table then, List<Integer> cells) {
        SliceReader reader = node.slices(table.hash(), Nearby.NONE, Lane.PROMPT);
        SliceReader.Walked before = reader.walk(Run.layers(then.snapshot().edits()), slice, _ -> true);
        Values now = reader.find(Run.layers(table.snapshot().edits()), slice, before.keys());
        List<Key> emptied = node.compute(() -> IntStream.range(0, before.keys().count())
                .filter(index -> hasLost(entry(before.values().get(index)), entry(now.get(index)), cells))
                .mapToObj(before.keys()::key)
                .toList());
        if (emptied.isEmpty()) {
            return List.of();
        }
        // A deletion or a put that has settled since leaves no sign in the entry.
        List<Trace> traces = Traces.of(node, reader, table.lineage().trail().after(then.version()), slice, emptied);
        return IntStream.range(0, emptied.size())
                .filter(index -> traces.get(index).ended().stream()
                        .anyMatch(edit -> cells.contains(edit.place()) && edit.endedAt() > then.version()))
                .mapToObj(index -> emptied.get(index).text())
                .toList();
    }

    /** A later put, deletion or clear would have ended the edit even if its column had been there. */
    private static boolean hasLost(Entry before, Entry now, List<Integer> cells) {
        return now.rowEditedAt() <= before.version()
                && cells.stream().anyMatch(cell -> before.holds(cell) && !now.holds(cell));
    }

    private Entry entry(@Nullable Value stored) {
        int cellCount = table.columns().storedCells();
        return stored == null ? Entry.clear(0, cellCount) : stored.entry(cellCount, null);
    }

    private AlmanacException refusal(String why, long removal) {
        String restore = history.hasRowsOf(table, removal - 1)
                ? " To go back to the table as it was, restore version " + (removal - 1) + "."
                : "";
        return ErrorCode.CONFLICT.because(why + restore).with("version", table.version());
    }
}
