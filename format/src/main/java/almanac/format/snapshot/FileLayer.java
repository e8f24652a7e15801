package almanac.format.snapshot;

import almanac.format.bytes.Address;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Tagged;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.rows.RowSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The table's last file, which lies beneath all edits. Its rows are in keyed files if it is small, and otherwise in row
 * files. Differences lie on top of either.
 *
 * @param differences runs of changed and removed rows, oldest first. They also hide the rows of a key that has several
 * @param rows its distinct keys
 * @param endsWithLineBreak whether the file, or each of its parts, is known to have ended with one
 * @param erasedRows how many rows purges have taken out of it that no merge has named since
 */
public record FileLayer(
        FileSet keyed, RowSet rowSet, List<Run> differences, long rows, boolean endsWithLineBreak, long erasedRows) {
    public static final FileLayer EMPTY = keyed(FileSet.EMPTY, false);

    /** Of its {@link Tagged} fields. */
    private static final int SHARDS_TAG = 1;

    private static final int LAST_TAG = SHARDS_TAG;

    /** One that no purge has changed. */
    public FileLayer(FileSet keyed, RowSet rowSet, List<Run> differences, long rows, boolean endsWithLineBreak) {
        this(keyed, rowSet, differences, rows, endsWithLineBreak, 0);
    }

    public static FileLayer keyed(FileSet files, boolean endsWithLineBreak) {
        return new FileLayer(files, RowSet.EMPTY, List.of(), files.rows(), endsWithLineBreak);
    }

    /** Of row files alone, as if no key were in several rows. */
    public static FileLayer of(RowSet set) {
        return new FileLayer(FileSet.EMPTY, set, List.of(), set.rows(), false);
    }

    /** Only row files are split. Every holder has all of the keyed files and the differences. */
    public int shards() {
        return rowSet.shards();
    }

    /** The rows that it would have if no purge had erased any. */
    public long rowsAsSent() {
        return rows + erasedRows;
    }

    public FileLayer withErasedRows(long erased) {
        return new FileLayer(keyed, rowSet, differences, rows, endsWithLineBreak, erased);
    }

    /** What a copy holds of it. */
    public long bytes() {
        return keyed.bytes() + rowSet.bytes() + Run.bytes(differences);
    }

    /** The same with its rows packed, as they are on a copy's disk. */
    public long copyBytes() {
        return bytes() - rowSet.bytes() + (rowSet.isEmpty() ? 0 : rowSet.copyBytes());
    }

    /** The bytes of its files that are not stored yet. */
    public long inlineBytes() {
        return files().stream()
                .filter(file -> file.address() instanceof Address.Inline)
                .mapToLong(FileRef::length)
                .sum();
    }

    public List<FileRef> files() {
        List<FileRef> files = new ArrayList<>(keyed.files());
        files.addAll(rowSet.files());
        differences.forEach(run -> files.addAll(run.files()));
        return files;
    }

    /** Otherwise it is small, or empty. */
    public boolean hasRowFiles() {
        return !rowSet.isEmpty();
    }

    /** Whether both have the same row files or none, and so can differ only in the keys of their keyed files. */
    public boolean sharesRowFilesWith(FileLayer other) {
        return rowSet.equals(other.rowSet);
    }

    /** About what the rows beneath its differences take when they are read. */
    public long recordBytes() {
        return keyed.bytes() + rowSet.recordBytes();
    }

    public RowStack stack() {
        return new RowStack(layers(), rowSet);
    }

    /** Its keyed files, newest first. The row files lie beneath them. */
    public List<Layer> layers() {
        List<Layer> layers = layersOf(differences);
        if (!keyed.isEmpty()) {
            layers.add(new Layer(Layer.Kind.BASE, keyed));
        }
        return layers;
    }

    /** Of runs of differences that are listed oldest first. */
    public static List<Layer> layersOf(List<Run> differences) {
        return Run.layers(differences, Layer.Kind.CHANGED, Layer.Kind.REMOVED);
    }

    public FileLayer withDifferences(List<Run> runs) {
        return new FileLayer(keyed, rowSet, runs, rows, endsWithLineBreak, erasedRows);
    }

    /** This file's differences, laid over another. */
    public FileLayer over(FileLayer below) {
        List<Run> runs =
                Stream.concat(below.differences.stream(), differences.stream()).toList();
        return new FileLayer(below.keyed, below.rowSet, runs, rows, endsWithLineBreak, erasedRows);
    }

    /** With {@code output} in the place of {@code input}, and later differences on top. Unchanged unless that is its start. */
    FileLayer fold(FileLayer input, FileLayer output) {
        if (output.rows != input.rows) {
            // The fold has corrected the count. A later upload may have done so too, or have built on the wrong one.
            return equals(input) ? output : this;
        }
        if (!keyed.equals(input.keyed)
                || !rowSet.equals(input.rowSet)
                || Collections.indexOfSubList(differences, input.differences) != 0) {
            return this;
        }
        return withDifferences(List.copyOf(differences.subList(input.differences.size(), differences.size())))
                .over(output);
    }

    /** Row files are always objects of their own, and never move. */
    public FileLayer map(UnaryOperator<FileRef> move) {
        List<Run> moved = differences.stream().map(run -> run.map(move)).toList();
        return new FileLayer(keyed.map(move), rowSet, moved, rows, endsWithLineBreak, erasedRows);
    }

    public void encode(Encoder out) {
        keyed.encode(out);
        out.list(rowSet.files(), FileRef::encode);
        out.list(differences, Run::encode).number(rows).flag(endsWithLineBreak).number(erasedRows);
        new Tagged()
                .with(SHARDS_TAG, shards(), 1, (count, to) -> to.number(count))
                .encode(out);
    }

    public static FileLayer decode(Decoder in) {
        return decode(in, Base.FORMAT_VERSION);
    }

    static FileLayer decode(Decoder in, int baseFormat) {
        FileSet keyed = FileSet.decode(in);
        List<FileRef> rowFiles = in.list(FileRef::decode);
        List<Run> differences = in.list(Run::decode);
        long rows = in.number();
        boolean endsWithLineBreak = in.flag();
        long erasedRows = baseFormat > 2 ? in.number() : 0;
        Tagged fields = baseFormat > 3 ? Tagged.decode(in, LAST_TAG, "a table's file") : new Tagged();
        RowSet rowSet = RowSet.of(rowFiles, fields.get(SHARDS_TAG, 1, Decoder::count));
        return new FileLayer(keyed, rowSet, differences, rows, endsWithLineBreak, erasedRows);
    }
}
