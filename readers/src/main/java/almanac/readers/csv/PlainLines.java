package almanac.readers.csv;

/**
 * The quick way for most lines of most files: short, without quotes, and with the cells in the stored order, the key first. Such a
 * line is its own record once each separator has been replaced by the length of the next cell. It stops at any other line, and
 * leaves all judgement to {@link RowReader}.
 */
final class PlainLines {
    /** So every length takes one byte. */
    private static final int MAX_LINE_BYTES = 128;

    private static final int STEP_BYTES = 4 * Long.BYTES;

    private final byte[] text;
    private final int validEnd;
    private final int cells;
    private final byte separator;
    private final long separators;
    private final ReportLines report;
    private int position;
    private int lines;

    /** @param validEnd up to here the text is known to be UTF-8 */
    PlainLines(byte[] text, int validEnd, Header header) {
        this.text = text;
        this.validEnd = validEnd;
        this.cells = header.names().size();
        this.separator = header.separator();
        this.separators = Words.repeat(separator);
        this.report = header.reportLines();
    }

    /** Writes the records of the plain lines that start at {@code from}, until one ends at or past the limit. Returns where. */
    int write(int from, byte[] target, int targetStart, int limit) {
        position = from;
        lines = 0;
        int at = targetStart;
        for (int end; at < limit && (end = writeLine(target, at)) > 0; at = end) {
            lines++;
        }
        return at;
    }

    /** After the last line that was written. */
    int position() {
        return position;
    }

    int lines() {
        return lines;
    }

    /** Returns the record's end, or 0 if the line isn't plain. */
    private int writeLine(byte[] target, int record) {
        int line = position;
        if (line + MAX_LINE_BYTES >= validEnd || (text[line] & 0xff) <= ' ' || report.mayStartAt(text, line)) {
            return 0;
        }
        int copy = record + 2;
        int step = 0;
        int stops = copyStep(line, target, copy);
        int lengthAt = record;
        int stop = -1;
        int found = 0;
        byte last;
        do {
            while (stops == 0) {
                step += STEP_BYTES;
                if (step == MAX_LINE_BYTES) {
                    return 0;
                }
                stops = copyStep(line + step, target, copy + step);
            }
            int start = stop + 1;
            stop = step + Integer.numberOfTrailingZeros(stops);
            stops &= stops - 1;
            target[lengthAt] = (byte) (stop - start);
            lengthAt = copy + stop;
            last = text[line + stop];
            found++;
        } while (last == separator);
        int breakBytes = last == '\n' ? 1 : last == '\r' && text[line + stop + 1] == '\n' ? 2 : 0;
        if (found != cells || breakBytes == 0 || target[record] == 0) {
            return 0;
        }
        target[record + 1] = (byte) (stop - target[record]);
        position = line + stop + breakBytes;
        return copy + stop;
    }

    /** Returns a bit for each of the copied bytes that is a separator, a quote or a control character. */
    private int copyStep(int from, byte[] target, int to) {
        return copyWord(from, target, to)
                | copyWord(from + 8, target, to + 8) << 8
                | copyWord(from + 16, target, to + 16) << 16
                | copyWord(from + 24, target, to + 24) << 24;
    }

    private int copyWord(int from, byte[] target, int to) {
        long word = Words.get(text, from);
        Words.set(target, to, word);
        return Words.stops(word, separators);
    }
}
