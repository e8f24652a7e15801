package almanac.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.bytes.Encoder;
import almanac.format.bytes.Words;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.cells.Schema;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;

/** Writes a table's rows as JSON objects, straight from their stored bytes. */
public final class RowJson {
    private static final byte[][] ESCAPES = new byte[256][];

    static {
        for (int control = 0; control < ' '; control++) {
            ESCAPES[control] = ("\\u00" + HexFormat.of().toHexDigits((byte) control)).getBytes(UTF_8);
        }
        ESCAPES['"'] = new byte[] {'\\', '"'};
        ESCAPES['\\'] = new byte[] {'\\', '\\'};
    }

    /** For each column, all that comes between the previous value's text and its own; and then the row's end. */
    private final byte[][] between;

    private final int keyIndex;

    /** {@code more} are fields that follow the columns: plain names, and values in JSON. */
    public RowJson(Schema schema, Map<String, String> more) {
        keyIndex = schema.keyIndex();
        between = new byte[schema.columns().size() + 1][];
        Encoder text = new Encoder(64);
        for (int column = 0; column < between.length - 1; column++) {
            text.clear();
            literal(text, column == 0 ? "{\"" : "\",\"");
            escape(text, schema.columns().get(column));
            literal(text, "\":\"");
            between[column] = text.toBytes();
        }
        StringBuilder end = new StringBuilder("\"");
        more.forEach(
                (name, value) -> end.append(",\"").append(name).append("\":").append(value));
        between[between.length - 1] = end.append('}').toString().getBytes(UTF_8);
    }

    public void write(Encoder out, Keys keys, Rows rows, int index) {
        byte[] cells = rows.bytes();
        int position = rows.start(index);
        int columns = between.length - 1;
        for (int column = 0; column < columns; column++) {
            out.raw(between[column], 0, between[column].length);
            if (column == keyIndex) {
                escape(out, keys.bytes(), keys.start(index), keys.ends()[index]);
            } else {
                int length = Words.number(cells, position);
                position += Encoder.numberBytes(length) + length;
                escape(out, cells, position - length, position);
            }
        }
        out.raw(between[columns], 0, between[columns].length);
    }

    static void literal(Encoder out, String json) {
        byte[] bytes = json.getBytes(UTF_8);
        out.raw(bytes, 0, bytes.length);
    }

    static void escape(Encoder out, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        escape(out, bytes, 0, bytes.length);
    }

    private static void escape(Encoder out, byte[] text, int from, int to) {
        for (int at = from; at < to; ) {
            at = copyPlain(out, text, at, to);
            if (at < to) {
                byte[] escape = ESCAPES[text[at++]];
                out.raw(escape, 0, escape.length);
            }
        }
    }

    /** Copies a word at a time, and returns the offset of the first byte that needs an escape, or else {@code to}. */
    private static int copyPlain(Encoder out, byte[] text, int from, int to) {
        byte[] target = out.reserve(to - from + Long.BYTES).array();
        int shift = out.size() - from;
        int end = to;
        for (int at = from; at < to; at += Long.BYTES) {
            long word = at <= text.length - Long.BYTES
                    ? Words.get(text, at)
                    : Words.get(Arrays.copyOfRange(text, at, at + Long.BYTES), 0);
            Words.set(target, at + shift, word);
            long odd = toEscape(word) & Words.firstBytes(to - at);
            if (odd != 0) {
                end = at + (Long.numberOfTrailingZeros(odd) >>> 3);
                break;
            }
        }
        out.cutTo(end + shift);
        return end;
    }

    /** Sets the top bit of the first byte that is a control character, a quote or a backslash, and of none before it. */
    private static long toEscape(long word) {
        long below = (word - ' ' * Words.ONES)
                | ((word ^ '"' * Words.ONES) - Words.ONES)
                | ((word ^ '\\' * Words.ONES) - Words.ONES);
        return below & ~word & (Words.ONES << 7);
    }
}
