package almanac.readers.csv;

import static almanac.format.bytes.Words.areEqual;
import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.codec.ChunkBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the JSON objects that exports mostly have: flat, and with their fields in about the columns' order.
 * It judges nothing, and leaves every other object to a full parser. One thread.
 */
public final class PlainObjects {
    /** In place of a position, for text that is not plain. */
    public static final int OTHER = -1;

    /** An object's fields are looked for in so many passes over the columns. */
    private static final int MOST_PASSES = 4;

    private static final Literal NULL = Literal.of("null");
    private static final Literal TRUE = Literal.of("true");
    private static final Literal FALSE = Literal.of("false");

    /** Text without a NUL, as whole words and one that is not. */
    private record Literal(long[] words, int length) {
        static Literal of(String text) {
            byte[] bytes = text.getBytes(UTF_8);
            byte[] padded = Arrays.copyOf(bytes, bytes.length + Long.BYTES);
            long[] words = new long[bytes.length / Long.BYTES + 1];
            Arrays.setAll(words, word -> Words.get(padded, word * Long.BYTES));
            return new Literal(words, bytes.length);
        }
    }

    private final byte[] text;
    private final int validEnd;
    private final int[] starts;
    private final int[] lengths;
    private final RecordWriter writer;

    /** In their quotes. Null for one that JSON must escape. */
    private final @Nullable Literal[] names;

    /** For each column, the last call that met it. */
    private final int[] metIn;

    /** For each value of the last object that was read by its names: where the text before it starts, its length, and the column. */
    private final int[] gaps;

    /** The columns of the object in hand that have escapes. They are undone only when no other parser will read them. */
    private final BitSet escaped = new BitSet();

    /** Then undoing escapes gives no row a flaw. */
    private final boolean isKeyAsSpelled;

    private int gapsEnd;
    private int calls;

    /** The array has {@link RowReader#PADDING_BYTES} to spare. */
    public PlainObjects(Places places, byte[] text, int length) {
        List<String> columns = places.names();
        this.text = text;
        isKeyAsSpelled = places.kind() == null;
        validEnd = RecordScanner.firstInvalidByte(text, length);
        starts = new int[columns.size()];
        lengths = new int[columns.size()];
        writer = new RecordWriter(places, starts, lengths);
        gaps = new int[3 * columns.size()];
        names = columns.stream()
                .map(name -> name.chars().anyMatch(next -> next < ' ' || next == '"' || next == '\\')
                        ? null
                        : Literal.of('"' + name + '"'))
                .toArray(Literal[]::new);
        metIn = new int[names.length];
        // Every search stops here.
        text[length] = 0;
    }

    /** Reads the object that starts there, and returns where it ends, or {@link #OTHER}, also if its row has a flaw. */
    public int read(int start) {
        int end = readLikeLast(start);
        end = end == OTHER ? readByNames(start) : end;
        return end != OTHER && end <= validEnd && writer.measure(text) == null ? end : OTHER;
    }

    /** Adds the row of the object that was last read. */
    public void addTo(ChunkBuffer rows, int start, int end) {
        if (!escaped.isEmpty()) {
            for (int column = -1; (column = escaped.nextSetBit(column + 1)) >= 0; ) {
                lengths[column] =
                        JsonEscapes.undo(text, starts[column], starts[column] + lengths[column]) - starts[column];
            }
            var _ = writer.measure(text);
        }
        writer.add(text, start, end, rows);
    }

    /** Most objects differ from the one before only in their values. */
    private int readLikeLast(int start) {
        escaped.clear();
        int at = start;
        for (int gap = 0; gap < gapsEnd && at != OTHER; gap += 3) {
            int length = gaps[gap + 1];
            at = at + length <= validEnd && areEqual(text, at, text, gaps[gap], length)
                    ? readValue(at + length, gaps[gap + 2])
                    : OTHER;
        }
        return at > start && text[at] == '}' ? at + 1 : OTHER;
    }

    private int readByNames(int start) {
        if (text[start] != '{') {
            return OTHER;
        }
        calls++;
        escaped.clear();
        gapsEnd = 0;
        Arrays.fill(lengths, 0);
        int lastEnd = start;
        int triesLeft = MOST_PASSES * names.length;
        int column = names.length - 1;
        int at = start;
        do {
            at = afterSpaces(at + 1);
            Literal name;
            do {
                column = column + 1 == names.length ? 0 : column + 1;
                name = names[column];
            } while (triesLeft-- > 0 && (name == null || !has(at, name)));
            if (triesLeft < 0 || name == null || metIn[column] == calls) {
                return OTHER;
            }
            metIn[column] = calls;
            at = afterSpaces(at + name.length);
            int value = text[at] == ':' ? afterSpaces(at + 1) : OTHER;
            at = value == OTHER ? OTHER : readValue(value, column);
            if (at == OTHER) {
                return OTHER;
            }
            gaps[gapsEnd++] = lastEnd;
            gaps[gapsEnd++] = value - lastEnd;
            gaps[gapsEnd++] = column;
            lastEnd = at;
            at = afterSpaces(at);
        } while (text[at] == ',');
        return text[at] == '}' ? at + 1 : OTHER;
    }

    private int readValue(int start, int column) {
        byte first = text[start];
        int end = switch (first) {
            case '"' -> readString(start + 1, column);
            case 'n' -> has(start, NULL) ? start + NULL.length : OTHER;
            case 't' -> has(start, TRUE) ? start + TRUE.length : OTHER;
            case 'f' -> has(start, FALSE) ? start + FALSE.length : OTHER;
            default -> readNumber(start);
        };
        int quotes = first == '"' ? 1 : 0;
        starts[column] = start + quotes;
        lengths[column] = first == 'n' || end == OTHER ? 0 : end - start - 2 * quotes;
        return end;
    }

    private int readString(int start, int column) {
        for (int at = start; ; ) {
            long word = Words.get(text, at);
            long stops =
                    Words.matches(word, Words.QUOTES) | Words.matches(word, Words.BACKSLASHES) | Words.below(word, ' ');
            at += Words.firstMarked(stops);
            if (stops != 0) {
                int escape = text[at] == '\\' && isKeyAsSpelled ? JsonEscapes.bytesAt(text, at) : 0;
                if (escape == 0) {
                    return text[at] == '"' ? at + 1 : OTHER;
                }
                escaped.set(column);
                at += escape;
            }
        }
    }

    /** It stops before an exponent. */
    private int readNumber(int start) {
        int at = text[start] == '-' ? start + 1 : start;
        int end = text[at] == '0' ? at + 1 : afterDigits(at);
        return end != OTHER && text[end] == '.' ? afterDigits(end + 1) : end;
    }

    private boolean has(int at, Literal wanted) {
        int last = wanted.words.length - 1;
        for (int word = 0; word < last; word++) {
            if (Words.get(text, at + word * Long.BYTES) != wanted.words[word]) {
                return false;
            }
        }
        return Words.firstBytes(Words.get(text, at + last * Long.BYTES), wanted.length % Long.BYTES)
                == wanted.words[last];
    }

    private int afterDigits(int start) {
        int at = start;
        while (text[at] >= '0' && text[at] <= '9') {
            at++;
        }
        return at == start ? OTHER : at;
    }

    private int afterSpaces(int start) {
        int at = start;
        while (text[at] == ' ') {
            at++;
        }
        return at;
    }
}
