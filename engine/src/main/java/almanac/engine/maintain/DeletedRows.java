package almanac.engine.maintain;

import almanac.engine.core.Limits;
import almanac.engine.core.TableName;
import almanac.engine.history.ObjectWriter;
import almanac.engine.history.RunWriter;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.protocol.ErasedKeys;
import almanac.engine.storage.FileRows;
import almanac.engine.task.Tasks;
import almanac.format.cells.Key;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.rows.RowSet;
import almanac.format.rule.PurgedNotes;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * A table's last file and notes, once the rows that edits have deleted are taken out of them.
 */
record DeletedRows(FileLayer file, ErasedKeys erased, List<Run> notes) {
    private static final Value REMOVED = new Value(Layer.Kind.REMOVED, new byte[0]);

    /** Their rows are read, and may be wide. */
    private static final int KEYS_AT_ONCE = 64;

    /** Its file has one more difference, unless it had none of those rows. */
    static DeletedRows of(Node node, TableName name, Table table, List<Run> edits, ObjectWriter objects) {
        List<Layer> entries = Run.layers(edits);
        List<Layer> known = Run.layers(table.base().notes());
        int sliceBytes = node.sizes().sliceBytes();
        int bits = Math.max(Slice.bitsFor(entries, sliceBytes), Slice.bitsFor(known, sliceBytes));
        RunWriter removals = new RunWriter(node, () -> objects, table.hash(), bits);
        RunWriter notes = new RunWriter(node, () -> objects, table.hash(), bits);
        long removed = 0;
        for (Slice slice : Slice.ALL.split(bits)) {
            Map<Key, Value> held = read(node, table, entries, slice);
            Map<Key, Value> noted = read(node, table, known, slice);
            Map<Key, byte[]> inFile = deletedOfFile(node, name, table, held);
            RunBuffer sliceRemovals = new RunBuffer();
            RunBuffer sliceNotes = node.compute(() -> {
                RunBuffer kept = new RunBuffer();
                held.forEach((key, entry) -> {
                    Value note = PurgedNotes.of(
                            entry, noted.get(key), table.columns().storedCells(), inFile.get(key));
                    if (note != null) {
                        kept.add(key, note);
                    }
                    if (inFile.containsKey(key)) {
                        sliceRemovals.add(key, REMOVED);
                    }
                });
                return kept;
            });
            removals.add(slice.index(), sliceRemovals);
            notes.add(slice.index(), sliceNotes);
            removed += inFile.size();
        }
        List<Run> erased = unlessEmpty(removals.finish());
        return new DeletedRows(
                changed(table.base().file(), erased, -removed), new ErasedKeys(erased), unlessEmpty(notes.finish()));
    }

    /** The same rows in other files. */
    DeletedRows in(FileLayer sameFile) {
        return new DeletedRows(sameFile, erased, notes);
    }

    /**
     * With the rows put back whose deletions were cleared by these later edits.
     *
     * @return null if the purge has to start over, as when they are too many for one file
     */
    @Nullable
    DeletedRows after(Node node, TableName name, Table table, List<Run> edits, ObjectWriter objects) {
        List<Key> needed = erased.neededBy(node, table, edits, Lane.BULK);
        if (needed.isEmpty()) {
            return this;
        }
        RunBuffer rows = new RunBuffer();
        long bytes = 0;
        for (List<Key> keys :
                needed.stream().gather(Gatherers.windowFixed(KEYS_AT_ONCE)).toList()) {
            if (bytes > node.sizes().runFileBytes()) {
                return null;
            }
            Map<Key, byte[]> found = node.fileRows().find(FileRows.Source.of(name, table), keys, Lane.BULK);
            for (Key key : keys) {
                byte[] row = found.get(key);
                if (row == null) {
                    // Another purge has come first.
                    return null;
                }
                rows.add(key, new Value(Layer.Kind.CHANGED, table.projection().erased(row)));
                bytes += key.bytes().length + row.length;
            }
        }
        RunWriter output = new RunWriter(node, () -> objects, table.hash(), 0);
        output.add(0, rows);
        Run putBack = output.finish();
        return new DeletedRows(changed(file, List.of(putBack), needed.size()), erased.without(putBack), notes);
    }

    private static FileLayer changed(FileLayer was, List<Run> differences, long moreRows) {
        return new FileLayer(
                        FileSet.EMPTY,
                        RowSet.EMPTY,
                        differences,
                        was.rows() + moreRows,
                        was.endsWithLineBreak(),
                        was.erasedRows() - moreRows)
                .over(was);
    }

    /** The fingerprints of the file's rows that are deleted. */
    private static Map<Key, byte[]> deletedOfFile(Node node, TableName name, Table table, Map<Key, Value> held) {
        List<List<Key>> batches = node.compute(() -> held.entrySet().stream()
                .filter(entry -> entry.getValue().kind() == Layer.Kind.DELETES)
                .map(Map.Entry::getKey)
                .gather(Gatherers.windowFixed(KEYS_AT_ONCE))
                .toList());
        if (!batches.isEmpty()) {
            node.fileRows().openIfUnheld(FileRows.Source.of(name, table));
        }
        Map<Key, byte[]> found = new HashMap<>();
        long mostBytes = Math.min(table.base().file().bytes(), (long) KEYS_AT_ONCE * Limits.ROW_BYTES);
        Tasks.forEach(
                node.scheduler(),
                batches.size(),
                4,
                index -> node.workspace().run(name.tenant(), mostBytes, () -> {
                    Map<Key, byte[]> rows =
                            node.fileRows().find(FileRows.Source.of(name, table), batches.get(index), Lane.BULK);
                    rows.forEach((key, row) -> found.put(
                            key, PurgedNotes.fingerprints(row, table.columns().storedCells())));
                }));
        return found;
    }

    private static Map<Key, Value> read(Node node, Table table, List<Layer> layers, Slice slice) {
        MergeCursor cursor = node.layers().open(layers, table.hash(), slice, Lane.BULK);
        return node.compute(() -> {
            Map<Key, Value> values = new TreeMap<>();
            while (cursor.next()) {
                values.put(cursor.key(), cursor.value());
            }
            return values;
        });
    }

    private static List<Run> unlessEmpty(Run run) {
        return run.isEmpty() ? List.of() : List.of(run);
    }
}
