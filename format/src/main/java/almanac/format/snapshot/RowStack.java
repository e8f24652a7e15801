package almanac.format.snapshot;

import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.rows.RowSet;
import java.util.List;

/**
 * All that rows are read from, whether those of a table or of its file alone, and in whichever form they are stored.
 *
 * @param layers the keyed files, newest first
 * @param rowSet the row files beneath them, if there are any
 */
public record RowStack(List<Layer> layers, RowSet rowSet) {
    public static RowStack keyed(List<Layer> layers) {
        return new RowStack(layers, RowSet.EMPTY);
    }

    /** Of some runs of edits, listed oldest first, on top of a file. */
    public static RowStack of(List<Run> edits, FileLayer file) {
        return new RowStack(Table.layers(edits, file), file.rowSet());
    }

    /** The same, in at least so many shards. */
    public RowStack splitInto(int shards) {
        return new RowStack(layers, rowSet.inShards(Math.max(shards, rowSet.shards())));
    }

    /** Counts a key once for each place that has it. */
    public long storedRows() {
        return rowSet.rows()
                + layers.stream().mapToLong(layer -> layer.files().rows()).sum();
    }

    /** About what those take when they are read. */
    public long recordBytes() {
        return rowSet.recordBytes()
                + layers.stream().mapToLong(layer -> layer.files().bytes()).sum();
    }

    /** If so many keys had rows as wide as the average of its widest layer. */
    public long likelyBytesOf(long keys) {
        return layers.stream()
                .map(Layer::files)
                .mapToLong(files -> files.bytes() / Math.max(1, files.rows()) * Math.min(keys, files.rows()))
                .reduce(rowSet.recordBytes() / Math.max(1, rowSet.rows()) * Math.min(keys, rowSet.rows()), Math::max);
    }
}
