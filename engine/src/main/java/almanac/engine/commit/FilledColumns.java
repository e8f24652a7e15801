package almanac.engine.commit;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.Nearby;
import almanac.engine.storage.SliceReader;
import almanac.format.cells.Columns;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.snapshot.ColumnHistory;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Keeps the undo of a change of columns from hiding what has been written since. Tasks only. */
record FilledColumns(Node node, Table table, ColumnHistory.Step undone) {
    /** The table's edits wait meanwhile, so it reads no more of them than this. Removing the column takes no reading. */
    private static final int MOST_EDIT_BYTES = 4 << 20;

    /** Throws the refusal unless the columns that are to go have had nothing written into them. */
    void requireNoneHiddenBy(Columns next) {
        Map<Long, String> going = table.columns().names();
        going.keySet().removeAll(next.ids());
        List<Long> stored = table.columns().cellIds();
        int[] cells = going.keySet().stream().mapToInt(stored::indexOf).toArray();
        if (cells.length > 0 && (table.lineage().trail().merges() > undone.merges() || mayBeEdited(cells))) {
            throw ErrorCode.CONFLICT
                    .because("Edits or merges since that change may have written into "
                            + Problem.quote(List.copyOf(going.values()))
                            + ", and an undo would hide their cells. To give those up, use remove."
                            + " An undo then takes back whatever else the change did.")
                    .with("version", table.version());
        }
    }

    private boolean mayBeEdited(int[] cells) {
        List<Run> runs = table.snapshot().edits().stream()
                .filter(run -> run.newest() > undone.version())
                .toList();
        if (runs.isEmpty() || Run.bytes(runs) > MOST_EDIT_BYTES) {
            return !runs.isEmpty();
        }
        List<Layer> layers = Run.layers(runs);
        SliceReader reader = node.slices(table.hash(), Nearby.NONE, Lane.PROMPT);
        int cellCount = table.columns().storedCells();
        return Slice.ALL.split(Slice.bitsFor(layers, node.sizes().sliceBytes())).stream()
                .map(slice -> reader.walk(layers, slice, at -> at.version() > undone.version()))
                .anyMatch(later ->
                        node.compute(() -> IntStream.range(0, later.keys().count())
                                .mapToObj(later.values()::get)
                                .filter(Objects::nonNull)
                                .anyMatch(value -> fills(value.entry(cellCount, null), cells))));
    }

    /** A cell that is stored as the file's own has no bytes here. */
    private boolean fills(Entry entry, int[] cells) {
        return IntStream.of(cells)
                .anyMatch(cell -> entry.cellVersions()[cell] > undone.version()
                        && (entry.cells()[cell] == null || entry.cell(cell).length > 0));
    }
}
