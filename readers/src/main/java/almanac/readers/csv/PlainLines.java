package almanac.readers.csv;

import almanac.engine.core.Limits;
import almanac.format.codec.ChunkBuffer;

/**
 * The quick way for most lines of most files: those without quotes, whose key is stored as it is written. It only notes where
 * their cells are. It stops at any other line, and leaves all judgement to {@link RowReader}.
 */
final class PlainLines {
    private static final int STEP_BYTES = Long.SIZE;
    private static final int FIELDS_AT_ONCE = 4096;

    private final byte[] text;
    private final int lastStep;
    private final byte separator;
    private final ReportLines report;

    /** For each of the file's columns, where its field is among a row's bounds. */
    private final int[] places;

    private int position;

    /** @param validEnd up to here the text is known to be UTF-8 */
    PlainLines(byte[] text, int validEnd, Header header, Places columns) {
        this.text = text;
        this.lastStep = validEnd - STEP_BYTES - 1;
        this.separator = header.separator();
        this.report = header.reportLines();
        places = new int[header.names().size()];
        for (int cell = 0; cell < columns.cells().length; cell++) {
            places[columns.cells()[cell]] = 2 * (cell + 1);
        }
    }

    /** Adds some of the plain lines that start at {@code from}, and returns how many. */
    int add(int from, ChunkBuffer rows) {
        position = from;
        int most = Math.ceilDiv(FIELDS_AT_ONCE, places.length);
        int lines = from > lastStep || text[from] == '"'
                ? 0
                : scan(rows.reserve(most * places.length), rows.boundsEnd(), most);
        rows.addInPlace(text, lines, places.length);
        return lines;
    }

    /** After the last line that was added. */
    int position() {
        return position;
    }

    private int scan(int[] bounds, int row, int most) {
        byte[] text = this.text;
        int[] places = this.places;
        byte separator = this.separator;
        int start = position;
        int step = start - STEP_BYTES;
        long stops = 0;
        for (int lines = 0; ; lines++, row += 2 * places.length) {
            int line = start;
            position = line;
            if (lines == most || report.mayStartAt(text, line)) {
                return lines;
            }
            int column = 0;
            byte last;
            do {
                while (stops == 0) {
                    step = Math.max(start, step + STEP_BYTES);
                    if (step > lastStep) {
                        return lines;
                    }
                    stops = stopsAt(text, step, Words.repeat(separator));
                }
                int stop = step + Long.numberOfTrailingZeros(stops);
                stops &= stops - 1;
                int field = row + places[column++];
                bounds[field] = start;
                bounds[field + 1] = stop;
                last = text[stop];
                start = stop + 1;
            } while (last == separator && column < places.length);
            if (last == '\r' && text[start] == '\n') {
                start++;
                stops &= stops - 1;
            } else if (last != '\n') {
                return lines;
            }
            if (column < places.length
                    || start - line > Limits.ROW_BYTES
                    || !isOrdinaryKey(bounds[row], bounds[row + 1])) {
                return lines;
            }
        }
    }

    private boolean isOrdinaryKey(int start, int end) {
        return end > start && end - start <= Limits.KEY_BYTES && (text[start] & 0xff) > ' ';
    }

    /** A bit for each of a step's bytes that is a separator, a quote or a control character. */
    private static long stopsAt(byte[] text, int step, long separators) {
        long stops = 0;
        for (int at = 0; at < STEP_BYTES; at += Long.BYTES) {
            stops |= (long) Words.stops(Words.get(text, step + at), separators) << at;
        }
        return stops;
    }
}
