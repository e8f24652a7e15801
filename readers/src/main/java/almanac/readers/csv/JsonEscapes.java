package almanac.readers.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;

/** The escapes in JSON's strings. A text ends with a byte that none can hold. */
final class JsonEscapes {
    private static final String LETTERS = "\"\\/bfnrt";
    private static final String MEANINGS = "\"\\/\b\f\n\r\t";

    /** A backslash, a u and four digits. */
    private static final int UNIT_BYTES = 6;

    private JsonEscapes() {}

    /** The length of the escape at a backslash, or 0 unless it stands for a whole character. */
    static int bytesAt(byte[] text, int at) {
        int unit = unitAt(text, at);
        if (unit < 0) {
            return LETTERS.indexOf(text[at + 1]) < 0 ? 0 : 2;
        }
        if (!Character.isSurrogate((char) unit)) {
            return UNIT_BYTES;
        }
        return Character.isSurrogatePair((char) unit, (char) unitAt(text, at + UNIT_BYTES)) ? 2 * UNIT_BYTES : 0;
    }

    /** Undoes them in place, where all have a length. Returns the string's new end. */
    static int undo(byte[] text, int from, int end) {
        int to = from;
        while (true) {
            int at = nextBackslash(text, from, end);
            System.arraycopy(text, from, text, to, at - from);
            to += at - from;
            if (at == end) {
                return to;
            }
            from = at + bytesAt(text, at);
            if (from - at < UNIT_BYTES) {
                text[to++] = (byte) MEANINGS.charAt(LETTERS.indexOf(text[at + 1]));
            } else {
                int code = from - at == UNIT_BYTES
                        ? unitAt(text, at)
                        : Character.toCodePoint((char) unitAt(text, at), (char) unitAt(text, at + UNIT_BYTES));
                for (byte next : Character.toString(code).getBytes(UTF_8)) {
                    text[to++] = next;
                }
            }
        }
    }

    private static int nextBackslash(byte[] text, int from, int end) {
        for (int at = from; at < end; at += Long.BYTES) {
            long marks = Words.matches(Words.get(text, at), Words.BACKSLASHES);
            if (marks != 0) {
                return Math.min(end, at + Words.firstMarked(marks));
            }
        }
        return end;
    }

    /** -1 if there is none. */
    private static int unitAt(byte[] text, int at) {
        int unit = text[at] == '\\' && text[at + 1] == 'u' ? 0 : -1;
        for (int digit = at + 2; digit < at + UNIT_BYTES && unit >= 0; digit++) {
            unit = HexFormat.isHexDigit(text[digit]) ? 16 * unit + HexFormat.fromHexDigit(text[digit]) : -1;
        }
        return unit;
    }
}
