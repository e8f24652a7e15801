package almanac.format;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/**
 * A table's columns in its own order and spelling, one of which is the key. A stored row holds the <em>cells</em>: the
 * other columns in this order, each as a varint length and UTF-8 bytes.
 */
public record Schema(List<String> columns, int keyIndex) {
    private static final int FILE_FORMAT_VERSION = 1;

    public Schema {
        columns = List.copyOf(columns);
        Objects.checkIndex(keyIndex, columns.size());
    }

    /** The form in which column names compare: letter case and surrounding spaces don't matter. */
    public static String fold(String column) {
        return column.strip().toLowerCase(Locale.ROOT);
    }

    /** The position of a name among {@code columns}, compared by {@link #fold}, or -1. */
    public static int indexOf(List<String> columns, String name) {
        int exact = columns.indexOf(name);
        if (exact >= 0) {
            return exact;
        }
        String folded = fold(name);
        for (int index = 0; index < columns.size(); index++) {
            if (fold(columns.get(index)).equals(folded)) {
                return index;
            }
        }
        return -1;
    }

    public String key() {
        return columns.get(keyIndex);
    }

    /** Whether the key and the columns are the same, apart from order and letter case. */
    public boolean hasShapeOf(Schema other) {
        return fold(key()).equals(fold(other.key())) && hasColumns(other.columns);
    }

    /** Whether these are its columns, apart from order and letter case. */
    public boolean hasColumns(List<String> names) {
        return columns.size() == names.size() && missingFrom(names).isEmpty();
    }

    /** The columns of this schema that aren't among the names. */
    public List<String> missingFrom(List<String> names) {
        return columns.stream().filter(column -> indexOf(names, column) < 0).toList();
    }

    /** With each column that a rename names under its new name. The renames happen together. */
    public Schema renamed(List<Rename> renames) {
        List<String> names = new ArrayList<>(columns);
        for (Rename rename : renames) {
            names.set(indexOf(columns, rename.from()), rename.to());
        }
        return new Schema(names, keyIndex);
    }

    public int cellCount() {
        return columns.size() - 1;
    }

    /** The names of the cells, in stored order. */
    public List<String> cellNames() {
        List<String> names = new ArrayList<>(columns);
        names.remove(keyIndex);
        return names;
    }

    /** The value of every column, in order. */
    public List<String> row(String key, List<String> cells) {
        List<String> row = new ArrayList<>(cells);
        row.add(keyIndex, key);
        return row;
    }

    /** The value of every column by its name, in order. */
    public Map<String, String> named(String key, List<String> cells) {
        List<String> row = row(key, cells);
        Map<String, String> named = new LinkedHashMap<>();
        for (int column = 0; column < row.size(); column++) {
            named.put(columns.get(column), row.get(column));
        }
        return named;
    }

    /** A file of its own, still in memory. */
    public FileRef toFile() {
        Encoder out = new Encoder().number(FILE_FORMAT_VERSION);
        encode(out);
        return FileRef.seal(out);
    }

    public static Schema ofFile(byte[] file) {
        return decode(new Decoder(file).expectFormat(FILE_FORMAT_VERSION, "a file of columns"));
    }

    void encode(Encoder out) {
        out.list(columns, (column, to) -> to.text(column)).number(keyIndex);
    }

    static Schema decode(Decoder in) {
        return new Schema(in.list(Decoder::text), in.count());
    }
}
