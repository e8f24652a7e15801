package almanac.readers.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the JSON objects that exports mostly have: flat, without escapes, and with their fields in about the columns' order.
 * It judges nothing, and leaves every other object to a full parser. One thread.
 */
public final class PlainObjects {
    /** In place of a position, for text that is not plain. */
    public static final int OTHER = -1;

    /** An object's fields are looked for in so many passes over the columns. */
    private static final int MOST_PASSES = 4;

    private static final long BACKSLASHES = Words.repeat((byte) '\\');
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
    private final RowText row;

    /** In their quotes. Null for one that JSON must escape. */
    private final @Nullable Literal[] names;

    /** For each column, the last call that met it. */
    private final int[] metIn;

    private int calls;

    /** The array has {@link RowReader#PADDING_BYTES} to spare. */
    public PlainObjects(List<String> columns, byte[] text, int length, RowText row) {
        this.text = text;
        this.row = row;
        names = columns.stream()
                .map(name -> name.chars().anyMatch(next -> next < ' ' || next == '"' || next == '\\')
                        ? null
                        : Literal.of('"' + name + '"'))
                .toArray(Literal[]::new);
        metIn = new int[names.length];
        // Every search stops here.
        text[length] = 0;
    }

    /** Fills the row from the object that starts there, and returns where that ends, or {@link #OTHER}. */
    public int read(int start) {
        if (text[start] != '{') {
            return OTHER;
        }
        calls++;
        row.clear();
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
            at = text[at] == ':' ? readValue(afterSpaces(at + 1)) : OTHER;
            if (at == OTHER) {
                return OTHER;
            }
            row.endValue(column);
            at = afterSpaces(at);
        } while (text[at] == ',');
        return text[at] == '}' ? at + 1 : OTHER;
    }

    private int readValue(int start) {
        return switch (text[start]) {
            case '"' -> readString(start + 1);
            case 'n' -> has(start, NULL) ? start + NULL.length : OTHER;
            case 't' -> has(start, TRUE) ? take(start, start + TRUE.length) : OTHER;
            case 'f' -> has(start, FALSE) ? take(start, start + FALSE.length) : OTHER;
            default -> readNumber(start);
        };
    }

    private int readString(int start) {
        for (int at = start; ; at += Long.BYTES) {
            long word = Words.get(text, at);
            long stops = Words.matches(word, Words.QUOTES) | Words.matches(word, BACKSLASHES) | Words.below(word, ' ');
            if (stops != 0) {
                int end = at + Words.firstMarked(stops);
                return text[end] == '"' ? take(start, end) + 1 : OTHER;
            }
        }
    }

    /** It stops before an exponent. */
    private int readNumber(int start) {
        int at = text[start] == '-' ? start + 1 : start;
        int end = text[at] == '0' ? at + 1 : afterDigits(at);
        end = end != OTHER && text[end] == '.' ? afterDigits(end + 1) : end;
        return end == OTHER ? OTHER : take(start, end);
    }

    private int take(int start, int end) {
        row.append(text, start, end - start);
        return end;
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
