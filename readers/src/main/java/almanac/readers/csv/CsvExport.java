package almanac.readers.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Writes a table as UTF-8 CSV that uploads back unchanged. It quotes all that a reader could take for something else. */
public final class CsvExport {
    private static final byte[] COMMA = {','};
    private static final byte[] QUOTE = {'"'};
    private static final byte[] LINE_BREAK = {'\n'};
    private static final byte[] CARRIAGE_RETURN = {'\r'};
    private static final boolean[] NEEDS_QUOTES = new boolean[256];

    static {
        for (int character = 0; character < NEEDS_QUOTES.length; character++) {
            NEEDS_QUOTES[character] = character < ' ' || character == '"' || Separators.USUAL.indexOf(character) >= 0;
        }
    }

    private CsvExport() {}

    public static byte[] header(Schema schema) {
        List<String> names = schema.columns();
        Slice line = line(names, COMMA[0]);
        Encoder out = new Encoder().raw(line.array(), 0, line.length()).raw(LINE_BREAK, 0, 1);
        if (leavesBlankLineBelow(names)) {
            out.raw(LINE_BREAK, 0, 1);
        }
        return out.toBytes();
    }

    /** One line for each key, whose cells are in stored form. */
    public static byte[] rows(Schema schema, List<byte[]> keys, List<byte[]> cells) {
        Encoder out = new Encoder(32 * keys.size());
        byte[][] names =
                schema.columns().stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
        byte[][] values = new byte[names.length][];
        for (int row = 0; row < keys.size(); row++) {
            Decoder stored = new Decoder(cells.get(row));
            for (int column = 0; column < values.length; column++) {
                values[column] = column == schema.keyIndex() ? keys.get(row) : stored.bytes();
            }
            boolean likeHeader = Arrays.equals(values[0], names[0]) && Arrays.deepEquals(values, names);
            boolean isBlank = values.length == 1 && values[0].length == 0;
            for (int column = 0; column < values.length; column++) {
                boolean likeBareName = (column > 0 || schema.keyIndex() > 0)
                        && Arrays.equals(values[column], names[column])
                        && !quotesName(schema.columns(), column);
                cell(
                        out,
                        values[column],
                        likeHeader || likeBareName || isBlank || (column == 0 && ReportLines.mayStartWith(values[0])));
                if (column == values.length - 1
                        && (likeHeader || (column > 0 && Totals.mayBeLabel(values[0])))
                        && quotesAll(schema.columns())) {
                    // Under such a header quotes don't set it apart, so its line break does.
                    out.raw(CARRIAGE_RETURN, 0, 1);
                }
                endCell(out, schema, column);
            }
        }
        return out.toBytes();
    }

    /** A header without its line break. */
    static Slice line(List<String> names, byte separator) {
        Encoder out = new Encoder();
        for (int column = 0; column < names.size(); column++) {
            out.raw(new byte[] {separator}, 0, Math.min(column, 1));
            String name = names.get(column);
            cell(out, name.getBytes(UTF_8), name.indexOf(separator) >= 0 || misleads(names, column));
        }
        return Slice.of(out.toBytes());
    }

    /** That sets one column with such a name apart from several whose whole lines were quoted. */
    static boolean leavesBlankLineBelow(List<String> names) {
        return names.size() == 1
                && Separators.USUAL.chars().anyMatch(usual -> Sample.looksLikeHeader(names.getFirst(), (char) usual));
    }

    static boolean quotesAll(List<String> names) {
        return IntStream.range(0, names.size()).allMatch(column -> quotesName(names, column));
    }

    static boolean quotesName(List<String> names, int column) {
        return misleads(names, column) || needsQuotes(names.get(column).getBytes(UTF_8));
    }

    /** Whether the name, unquoted, could make the header look like something else. */
    private static boolean misleads(List<String> names, int column) {
        String name = names.get(column);
        if (new Cell(name, false).kind() != null && !(column > 0 && Sample.isYear(name))) {
            return true;
        }
        if (Sample.mayBeEntry(name, names.size())) {
            return true;
        }
        return column == 0
                && (name.startsWith("\uFEFF")
                        || name.regionMatches(true, 0, "sep=", 0, 4)
                        || Preamble.mayBeComment(name, names.size())
                        || OtherFormats.mayStartWith(name));
    }

    private static boolean needsQuotes(byte[] value) {
        boolean quote = value.length > 0 && (value[0] == ' ' || value[value.length - 1] == ' ');
        for (byte next : value) {
            quote |= NEEDS_QUOTES[next & 0xff];
        }
        return quote;
    }

    private static void endCell(Encoder out, Schema schema, int column) {
        out.raw(column == schema.columns().size() - 1 ? LINE_BREAK : COMMA, 0, 1);
    }

    private static void cell(Encoder out, byte[] value, boolean alwaysQuote) {
        if (!alwaysQuote && !needsQuotes(value)) {
            out.raw(value, 0, value.length);
            return;
        }
        out.raw(QUOTE, 0, 1);
        int from = 0;
        for (int at = 0; at < value.length; at++) {
            if (value[at] == '"') {
                // The quote ends this stretch and starts the next, which doubles it.
                out.raw(value, from, at + 1 - from);
                from = at;
            }
        }
        out.raw(value, from, value.length - from).raw(QUOTE, 0, 1);
    }
}
