package almanac.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.history.RowQuery;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Cells;
import almanac.format.cells.IpPrefixes;
import almanac.format.cells.KeyKind;
import almanac.format.cells.RowFilter;
import almanac.format.cells.Schema;
import almanac.readers.options.Fields;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows and columns that an export is asked for.
 *
 * @param columns each a column's name, or else several between commas. Null for all
 */
record ExportSelection(RowQuery query, @Nullable List<String> columns) {
    /** As {@link ExportFormat#format} takes them. */
    record Slice(Schema schema, List<byte[]> keys, List<byte[]> cells) {}

    static ExportSelection of(Fields options) {
        return new ExportSelection(queryOf(options), options.repeated("columns"));
    }

    static RowQuery queryOf(Fields options) {
        return new RowQuery(Objects.requireNonNullElse(options.repeated("where"), List.of()), options.text("contains"));
    }

    boolean isWhole() {
        return columns == null && query.equals(RowQuery.ALL);
    }

    /** That of the file, in which the first column stands for the key. Throws if the table lacks a column. */
    Schema schemaOf(Schema table) {
        var _ = query.on(table);
        return columns == null
                ? table
                : new Schema(
                        positions(table, columns).stream()
                                .map(table.columns()::get)
                                .toList(),
                        0);
    }

    /**
     * Any thread.
     *
     * @param addsLengths whether each key that is a single address is written as a prefix
     */
    Slice from(Schema table, List<byte[]> keys, List<byte[]> cells, boolean addsLengths) {
        List<byte[]> written = addsLengths ? withLengths(table, cells) : cells;
        if (isWhole()) {
            return new Slice(table, keys, written);
        }
        RowFilter filter = query.on(table);
        List<Integer> positions = columns == null ? null : positions(table, columns);
        Slice slice = new Slice(schemaOf(table), new ArrayList<>(), new ArrayList<>());
        for (int row = 0; row < keys.size(); row++) {
            if (filter != null && !filter.matches(keys.get(row), cells.get(row))) {
                continue;
            }
            if (positions == null) {
                slice.keys.add(keys.get(row));
                slice.cells.add(written.get(row));
            } else {
                byte[][] values = valuesOf(table, keys.get(row), written.get(row));
                Encoder rest = new Encoder(32);
                positions.subList(1, positions.size()).forEach(position -> rest.bytes(values[position]));
                slice.keys.add(values[positions.getFirst()]);
                slice.cells.add(rest.toBytes());
            }
        }
        return slice;
    }

    private static List<byte[]> withLengths(Schema table, List<byte[]> cells) {
        if (table.match() != KeyKind.Match.CIDR) {
            return cells;
        }
        int key = Schema.indexOf(table.cellNames(), table.key().getFirst());
        return cells.stream().map(row -> withLength(row, key)).toList();
    }

    private static byte[] withLength(byte[] row, int key) {
        Decoder stored = new Decoder(row);
        for (int cell = 0; cell < key; cell++) {
            var _ = stored.bytes();
        }
        String written = new String(stored.bytes(), UTF_8);
        if (written.contains("/")) {
            return row;
        }
        List<String> texts = new ArrayList<>(Cells.decode(row));
        texts.set(key, IpPrefixes.withLength(written));
        return Cells.encode(texts);
    }

    private static byte[][] valuesOf(Schema table, byte[] key, byte[] cells) {
        byte[][] values = new byte[table.columns().size()][];
        Decoder stored = new Decoder(cells);
        for (int column = 0; column < values.length; column++) {
            values[column] = column == table.keyIndex() ? key : stored.bytes();
        }
        return values;
    }

    private static List<Integer> positions(Schema table, List<String> given) {
        List<Integer> positions = given.stream()
                .flatMap(names -> Schema.indexOf(table.columns(), names) >= 0
                        ? Stream.of(names)
                        : Stream.of(names.split(",", -1)))
                .map(name -> positionOf(table, name))
                .toList();
        if (positions.stream().distinct().count() < positions.size()) {
            throw ErrorCode.INVALID_REQUEST.because("columns names a column twice. Name each once.");
        }
        return positions;
    }

    private static int positionOf(Schema table, String name) {
        int position = Schema.indexOf(table.columns(), name);
        if (position < 0) {
            throw ErrorCode.UNKNOWN_COLUMN.because("The table has no column " + Problem.quote(name)
                    + ". Its columns are " + Problem.quote(table.columns()) + ".");
        }
        return position;
    }
}
