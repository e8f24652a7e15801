package almanac.format.cells;

import almanac.format.bytes.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cells of several key columns as one line of CSV. The stored form quotes only the cells that need it. */
final class KeyLine {
    private static final byte[] COMMA = {','};
    private static final byte[] QUOTE = {'"'};

    private KeyLine() {}

    static void writeCell(boolean isFirst, byte[] text, int from, int to, Encoder out) {
        out.raw(COMMA, 0, isFirst ? 0 : 1);
        boolean quoted = false;
        for (int at = from; at < to; at++) {
            quoted |= text[at] == ',' || isQuoteOrBreak(text[at]);
        }
        if (!quoted) {
            out.raw(text, from, to - from);
            return;
        }
        out.raw(QUOTE, 0, 1);
        for (int at = from; at < to; at++) {
            out.raw(text, at, 1).raw(QUOTE, 0, text[at] == '"' ? 1 : 0);
        }
        out.raw(QUOTE, 0, 1);
    }

    /** Whether a line is in its stored form for want of anything to quote. */
    static boolean isBare(byte[] line, int from, int to) {
        boolean bare = true;
        for (int at = from; at < to; at++) {
            bare &= !isQuoteOrBreak(line[at]);
        }
        return bare;
    }

    /** Null if a quoted cell doesn't end, or text follows it. */
    static @Nullable List<String> split(String line) {
        List<String> cells = new ArrayList<>();
        for (int at = 0; at <= line.length(); at++) {
            if (!line.startsWith("\"", at)) {
                int comma = line.indexOf(',', at);
                int end = comma < 0 ? line.length() : comma;
                cells.add(line.substring(at, end));
                at = end;
                continue;
            }
            int close = line.indexOf('"', at + 1);
            while (close >= 0 && line.startsWith("\"\"", close)) {
                close = line.indexOf('"', close + 2);
            }
            if (close < 0 || (close + 1 < line.length() && line.charAt(close + 1) != ',')) {
                return null;
            }
            cells.add(line.substring(at + 1, close).replace("\"\"", "\""));
            at = close + 1;
        }
        return cells;
    }

    private static boolean isQuoteOrBreak(byte next) {
        return next == '"' || next == '\n' || next == '\r';
    }
}
