package almanac.server.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.Decoder;
import almanac.format.Encoder;
import almanac.format.Schema;
import java.util.List;

/** Writes a table as UTF-8 CSV that uploads back unchanged. It quotes all that a reader could take for something else. */
public final class CsvExport {
    private static final byte[] COMMA = {','};
    private static final byte[] QUOTE = {'"'};
    private static final byte[] LINE_BREAK = {'\n'};
    private static final boolean[] NEEDS_QUOTES = new boolean[256];

    static {
        for (int character = 0; character < NEEDS_QUOTES.length; character++) {
            NEEDS_QUOTES[character] = character < ' ' || character == '"' || Separators.USUAL.indexOf(character) >= 0;
        }
    }

    private CsvExport() {}

    public static byte[] header(Schema schema) {
        Encoder out = new Encoder();
        for (int column = 0; column < schema.columns().size(); column++) {
            String name = schema.columns().get(column);
            boolean looksLikePreamble = name.startsWith("\uFEFF") || name.regionMatches(true, 0, "sep=", 0, 4);
            cell(out, name.getBytes(UTF_8), looksLikePreamble);
            endCell(out, schema, column);
        }
        return out.toBytes();
    }

    /** One line for each key, whose cells are in stored form. */
    public static byte[] rows(Schema schema, List<byte[]> keys, List<byte[]> cells) {
        Encoder out = new Encoder(32 * keys.size());
        for (int row = 0; row < keys.size(); row++) {
            Decoder stored = new Decoder(cells.get(row));
            for (int column = 0; column < schema.columns().size(); column++) {
                cell(out, column == schema.keyIndex() ? keys.get(row) : stored.bytes(), false);
                endCell(out, schema, column);
            }
        }
        return out.toBytes();
    }

    private static void endCell(Encoder out, Schema schema, int column) {
        out.raw(column == schema.cellCount() ? LINE_BREAK : COMMA, 0, 1);
    }

    private static void cell(Encoder out, byte[] value, boolean alwaysQuote) {
        boolean quote = alwaysQuote || (value.length > 0 && (value[0] == ' ' || value[value.length - 1] == ' '));
        for (byte next : value) {
            quote |= NEEDS_QUOTES[next & 0xff];
        }
        if (!quote) {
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
