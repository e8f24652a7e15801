package almanac.format.cells;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's columns in its own order and spelling, and its key. A row holds the <em>cells</em>: the columns but
 * the one at {@code keyIndex}, in this order, each as a varint length and UTF-8 bytes. {@link Columns} tells how a table stores them.
 *
 * @param keyIndex the column that is the stored key, or -1 with a {@code kind}: then every column is a cell
 * @param kind null if the key is one column that matches exactly
 */
public record Schema(
        List<String> columns, int keyIndex, @Nullable KeyKind kind) {
    private static final int FILE_FORMAT_VERSION = 1;

    public Schema {
        columns = Names.of(columns);
        if (kind == null) {
            Objects.checkIndex(keyIndex, columns.size());
        }
    }

    public Schema(List<String> columns, int keyIndex) {
        this(columns, keyIndex, null);
    }

    /** The key's columns are among the others. */
    public static Schema of(List<String> columns, List<String> key, KeyKind.Match match) {
        Names names = Names.of(columns);
        List<Integer> positions = key.stream().map(names::find).toList();
        return key.size() == 1 && match == KeyKind.Match.EXACT
                ? new Schema(names, positions.getFirst())
                : new Schema(names, -1, new KeyKind(positions, match));
    }

    /** The form in which column names compare: letter case and surrounding spaces don't matter. */
    public static String fold(String column) {
        return Names.lowered(column.strip());
    }

    /** The names as they compare, in a set of the caller's own. */
    public static Set<String> folded(Stream<String> names) {
        return names.map(Schema::fold).collect(Collectors.toCollection(HashSet::new));
    }

    /** The position of a name among {@code columns}, compared by {@link #fold}, or -1. To seek many, pass {@link Names}, as a schema's are. */
    public static int indexOf(List<String> columns, String name) {
        return Names.of(columns).find(name);
    }

    /** The names of the key's columns, in the key's order. */
    public List<String> key() {
        return kind == null
                ? List.of(columns.get(keyIndex))
                : kind.columns().stream().map(columns::get).toList();
    }

    public KeyKind.Match match() {
        return kind == null ? KeyKind.Match.EXACT : kind.match();
    }

    /** The form in which files have a key that a user wrote, or null if no row can have it. */
    public byte @Nullable [] storedKey(String key) {
        return kind == null ? key.getBytes(UTF_8) : kind.stored(kind.cellsOf(key));
    }

    /** The stored key of a row that has every column, or null if that is not a valid one. */
    public byte @Nullable [] storedKeyOf(List<String> row) {
        return kind == null
                ? row.get(keyIndex).getBytes(UTF_8)
                : kind.stored(kind.columns().stream().map(row::get).toList());
    }

    /** Whether the keys have the same columns, apart from letter case, and match in the same way. */
    public boolean hasKeyOf(Schema other) {
        return match() == other.match()
                && key().stream()
                        .map(Schema::fold)
                        .toList()
                        .equals(other.key().stream().map(Schema::fold).toList());
    }

    /** Whether the key and the columns are the same, apart from order and letter case. */
    public boolean hasShapeOf(Schema other) {
        return hasKeyOf(other) && hasColumns(other.columns);
    }

    /** With the key at the same positions. */
    public Schema withColumns(List<String> names) {
        return new Schema(names, keyIndex, kind);
    }

    /** Whether these are its columns, apart from order and letter case. */
    public boolean hasColumns(List<String> names) {
        return columns.size() == names.size() && missingFrom(names).isEmpty();
    }

    /** The columns of this schema that aren't among the names. */
    public List<String> missingFrom(List<String> names) {
        Names others = Names.of(names);
        return columns.stream().filter(column -> others.find(column) < 0).toList();
    }

    /** With each column that a rename names under its new name. The renames happen together. */
    public Schema renamed(List<Rename> renames) {
        List<String> names = new ArrayList<>(columns);
        for (Rename rename : renames) {
            names.set(indexOf(columns, rename.from()), rename.to());
        }
        return withColumns(names);
    }

    public int cellCount() {
        return columns.size() - (kind == null ? 1 : 0);
    }

    /** The names of the cells, in stored order. */
    public List<String> cellNames() {
        return kind == null ? Names.of(columns).without(keyIndex) : columns;
    }

    /** For each of its cells, the position of its namesake among another schema's, or -1. */
    public int[] cellsIn(Schema other) {
        return cellNames().stream().mapToInt(Names.of(other.cellNames())::find).toArray();
    }

    /** The cells of a row that has every column. */
    public List<String> cellsOf(List<String> row) {
        List<String> cells = new ArrayList<>(row);
        if (kind == null) {
            cells.remove(keyIndex);
        }
        return cells;
    }

    /** A column's position among the cells. It is not the one at {@code keyIndex}. */
    public int cellOf(int column) {
        return kind == null && column > keyIndex ? column - 1 : column;
    }

    /** The value of every column, in order. */
    public List<String> row(String key, List<String> cells) {
        List<String> row = new ArrayList<>(cells);
        if (kind == null) {
            row.add(keyIndex, key);
        }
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

    /** What a file of its own holds, before that is sealed. */
    public Encoder toFile() {
        Encoder out = new Encoder().number(FILE_FORMAT_VERSION);
        encode(out);
        return out;
    }

    public static Schema ofFile(byte[] file) {
        return decode(new Decoder(file).expectFormat(FILE_FORMAT_VERSION, "a file of columns"));
    }

    public void encode(Encoder out) {
        out.list(columns, (column, to) -> to.text(column)).number(kind == null ? keyIndex : columns.size());
        if (kind != null) {
            kind.encode(out);
        }
    }

    public static Schema decode(Decoder in) {
        List<String> columns = in.list(Decoder::text);
        int keyIndex = in.count();
        return keyIndex < columns.size() ? new Schema(columns, keyIndex) : new Schema(columns, -1, KeyKind.decode(in));
    }
}
