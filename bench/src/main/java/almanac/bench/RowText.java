package almanac.bench;

import static almanac.bench.Row.NARROW_COLUMNS;
import static almanac.bench.Row.PRICE_COLUMN;
import static almanac.bench.Row.TEAM_COLUMN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One table's {@link Row rows} as text, and back. */
record RowText(RowStyle style, int columns) {
    static final RowText NARROW = of(RowStyle.DIGITS, 0);

    private static final int MOST_KEY_BYTES = 80;
    private static final int FURTHER_CELL_BYTES = 25;
    private static final int SAMPLE_ROWS = 1000;

    /** @param further columns after the style's own, each with 24 hexadecimal digits */
    static RowText of(RowStyle style, int further) {
        return new RowText(style, NARROW_COLUMNS + style.notes + further);
    }

    String key(long sku) {
        byte[] text = new byte[MOST_KEY_BYTES];
        return new String(text, 0, style.writeKey(sku, text, 0), US_ASCII);
    }

    List<String> cells(long sku, long row) {
        byte[] text = new byte[style == RowStyle.TEXT ? RowStyle.MOST_CELL_BYTES : MOST_KEY_BYTES];
        List<String> cells = new ArrayList<>(columns);
        for (int column = 0; column < columns; column++) {
            cells.add(new String(text, 0, writeCell(sku, row, column, text, 0), US_ASCII));
        }
        return cells;
    }

    /** The cells that an edit writes: {@code mask} is that of the price, the team or the whole row. */
    String json(long sku, long row, long mask) {
        int first = mask == Row.TEAM ? TEAM_COLUMN : PRICE_COLUMN;
        return json(cells(sku, row), first, mask == KeyHistory.WHOLE_ROW ? columns : first + 1);
    }

    /** Quotes are all that the cells have to escape. */
    static String json(List<String> cells, int first, int end) {
        StringBuilder body = new StringBuilder(48);
        for (int column = first; column < end; column++) {
            body.append(column == first ? "{\"" : ",\"").append(Row.columnName(column));
            body.append("\":\"").append(cells.get(column).replace("\"", "\\\"")).append('"');
        }
        return body.append('}').toString();
    }

    /** Of a CSV line, its line break included. */
    int meanLineBytes() {
        byte[] line = new byte[mostLineBytes()];
        long bytes = 0;
        for (int row = 0; row < SAMPLE_ROWS; row++) {
            long bits = Dataset.mix(row);
            bytes += writeLine(bits >>> 25, Row.of(bits, columns > NARROW_COLUMNS), line, 0);
        }
        return (int) (bytes / SAMPLE_ROWS);
    }

    int mostLineBytes() {
        return 2 * RowStyle.MOST_CELL_BYTES + columns * FURTHER_CELL_BYTES;
    }

    /** Writes a CSV line, and returns where it ends. No cell has a line break. */
    int writeLine(long sku, long row, byte[] to, int at) {
        int end = at;
        for (int column = 0; column < columns; column++) {
            int start = end;
            end = writeCell(sku, row, column, to, start);
            if (style == RowStyle.TEXT && column == NARROW_COLUMNS + 1) {
                end = quote(to, start, end);
            }
            to[end++] = (byte) (column == columns - 1 ? '\n' : ',');
        }
        return end;
    }

    private static int quote(byte[] to, int start, int end) {
        int at = start;
        byte[] cell = Arrays.copyOfRange(to, start, end);
        to[at++] = '"';
        for (byte next : cell) {
            to[at++] = next;
            if (next == '"') {
                to[at++] = '"';
            }
        }
        to[at] = '"';
        return at + 1;
    }

    private int writeCell(long sku, long row, int column, byte[] to, int at) {
        return switch (column) {
            case 0 -> style.writeKey(sku, to, at);
            case PRICE_COLUMN -> Row.writePrice(row, to, at);
            case TEAM_COLUMN -> Row.writeTeam(row, to, at);
            default ->
                (column < NARROW_COLUMNS + style.notes ? style : RowStyle.DIGITS)
                        .writeNote(sku, row >>> 24, column, to, at);
        };
    }

    /** Packs an answer's cells into a row again. Any byte that is out of place makes it {@link Row#GARBLED}. */
    static final class Parser {
        private final byte[] scratch = new byte[RowStyle.MOST_CELL_BYTES];
        private RowText rows = NARROW;
        private long sku;
        private long row;
        private int column;
        private boolean garbled;

        void start(Dataset dataset, int table, int key) {
            rows = dataset.text(table);
            sku = dataset.sku(key);
            row = 0;
            column = 0;
            garbled = false;
        }

        void cell(byte[] text, int from, int length) {
            if (column == PRICE_COLUMN && length == 6) {
                row |= (Row.number(text, from, 3, 10) * 100 + Row.number(text, from + 4, 2, 10) - 10_000) & Row.PRICE;
            } else if (column == TEAM_COLUMN && length == 6) {
                row |= (Row.number(text, from + 4, 2, 10) - 10) << 17 & Row.TEAM;
            } else if (column == NARROW_COLUMNS) {
                row |= rows.style.seedIn(text, from, length) << 24 & Row.NOTES;
            }
            garbled |= !Arrays.equals(
                    scratch, 0, rows.writeCell(sku, row, column++, scratch, 0), text, from, from + length);
        }

        long finish() {
            return garbled || column != rows.columns ? Row.GARBLED : row;
        }
    }
}
