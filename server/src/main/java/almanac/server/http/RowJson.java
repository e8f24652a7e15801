package almanac.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.copy.Shape;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.bytes.Words;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import java.util.Arrays;
import java.util.HexFormat;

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

    /** Such as {@code ","} before a name, and {@code ":"} behind it. */
    private static final int BYTES_PER_COLUMN = 6;

    /** See {@link #prepare}. */
    private static final int WORDS_PER_NAME = 3;

    private static final int SLACK = 2 * Long.BYTES;

    /** How far past its end a row may be written. */
    public static final int SPARE_BYTES = SLACK;

    private RowJson() {}

    static void write(Encoder out, Shape shape, Keys keys, Rows rows, int index) {
        begin(out, shape, keys.bytes(), keys.start(index), keys.length(index), rows.bytes(), rows.spans()[index]);
        out.number('}');
    }

    /** All of a row but its closing brace. Its stored cells are those in the span. */
    public static void begin(
            Encoder out, Shape shape, byte[] keys, int keyStart, int keyLength, byte[] cells, long span) {
        out.reserve(plainBytes(shape, keyLength, span) + SPARE_BYTES);
        int end = beginIfPlain(out.array(), out.size(), shape, keys, keyStart, keyLength, cells, span);
        if (end >= 0) {
            out.cutTo(end);
            return;
        }
        Decoder names = new Decoder(shape.names);
        Decoder row = new Decoder(cells, Span.start(span));
        for (int column = 0; column < shape.columns; column++) {
            literal(out, column == 0 ? "{\"" : "\",\"");
            escape(out, shape.names, names.span());
            literal(out, "\":\"");
            boolean isKey = column == shape.keyIndex;
            escape(out, isKey ? keys : cells, isKey ? Span.of(keyStart, keyLength) : row.span());
        }
        literal(out, "\"");
    }

    /** What {@link #beginIfPlain} writes at most, and exactly if every cell is short. */
    public static int plainBytes(Shape shape, int keyLength, long span) {
        int keyBytes = shape.keyIndex < 0 ? 0 : keyLength + 1;
        return shape.namesBytes + keyBytes + Span.length(span) + (BYTES_PER_COLUMN - 2) * shape.columns;
    }

    /**
     * As {@link #begin}, into an array with room for {@link #plainBytes} and {@link #SPARE_BYTES}. Returns where it ends, or -1 if
     * anything needs an escape or lies at the very end of its array.
     */
    public static int beginIfPlain(
            byte[] target, int start, Shape shape, byte[] keys, int keyStart, int keyLength, byte[] cells, long span) {
        if (!shape.hasPlainNames
                || keyStart + keyLength + SLACK > keys.length
                || Span.start(span) + Span.length(span) + SLACK > cells.length) {
            return -1;
        }
        long[] names = shape.jsonNames;
        names = names != null ? names : prepare(shape);
        int at = start;
        int cell = Span.start(span);
        int name = 0;
        do {
            Words.set(target, at, names[name + 1]);
            Words.set(target, at + Long.BYTES, names[name + 2]);
            if (Span.length(names[name]) > SLACK) {
                writeRest(names, names[name], target, at);
            }
            at += Span.length(names[name]);
            byte[] text = keys;
            int from = keyStart;
            int length = keyLength;
            if (name != WORDS_PER_NAME * shape.keyIndex) {
                text = cells;
                length = cells[cell];
                from = cell + 1;
                if (length < 0) {
                    length = Words.number(cells, cell);
                    from = cell + Encoder.numberBytes(length);
                }
                cell = from + length;
            }
            if (!(length <= SLACK
                    ? copyShort(text, from, length, target, at)
                    : copyLong(text, from, length, target, at))) {
                return -1;
            }
            at += length;
            name += WORDS_PER_NAME;
        } while (name < WORDS_PER_NAME * shape.columns);
        target[at] = '"';
        return at + 1;
    }

    /**
     * Gives the shape what stands between one value and the next. For each column that is a span, and the text's first two words. The span
     * has the text's length, and the place of its other words.
     */
    private static long[] prepare(Shape shape) {
        long[] words = new long[WORDS_PER_NAME * shape.columns + shape.namesBytes / Long.BYTES];
        int free = WORDS_PER_NAME * shape.columns;
        for (int column = 0; column < shape.columns; column++) {
            byte[] text =
                    ((column == 0 ? "{\"" : "\",\"") + shape.schema.columns().get(column) + "\":\"").getBytes(UTF_8);
            byte[] padded = Arrays.copyOf(text, text.length + SLACK);
            words[WORDS_PER_NAME * column] = Span.of(free, text.length);
            words[WORDS_PER_NAME * column + 1] = Words.get(padded, 0);
            words[WORDS_PER_NAME * column + 2] = Words.get(padded, Long.BYTES);
            for (int at = SLACK; at < text.length; at += Long.BYTES) {
                words[free++] = Words.get(padded, at);
            }
        }
        long[] names = Arrays.copyOf(words, free);
        shape.jsonNames = names;
        return names;
    }

    private static void writeRest(long[] names, long span, byte[] target, int start) {
        for (int at = SLACK, word = Span.start(span); at < Span.length(span); at += Long.BYTES) {
            Words.set(target, start + at, names[word++]);
        }
    }

    /** For up to two words. False if the text needs an escape. */
    private static boolean copyShort(byte[] text, int from, int length, byte[] target, int to) {
        long first = Words.get(text, from);
        long second = Words.get(text, from + Long.BYTES);
        Words.set(target, to, first);
        Words.set(target, to + Long.BYTES, second);
        int plainBits = Long.numberOfTrailingZeros(toEscape(first));
        plainBits += Long.numberOfTrailingZeros(toEscape(second)) & -(plainBits >>> 6);
        return plainBits >>> 3 >= length;
    }

    private static boolean copyLong(byte[] text, int from, int length, byte[] target, int to) {
        long odd = 0;
        int done = 0;
        for (; length - done > SLACK; done += Long.BYTES) {
            long word = Words.get(text, from + done);
            Words.set(target, to + done, word);
            odd |= toEscape(word);
        }
        return copyShort(text, from + done, length - done, target, to + done) && odd == 0;
    }

    private static void escape(Encoder out, byte[] text, long span) {
        escape(out, text, Span.start(span), Span.start(span) + Span.length(span));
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
        // With one bit turned over, the quote comes right behind the control characters.
        long below = ((word ^ 2 * Words.ONES) - '!' * Words.ONES) | ((word ^ '\\' * Words.ONES) - Words.ONES);
        return below & ~word & (Words.ONES << 7);
    }
}
