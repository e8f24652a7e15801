package almanac.readers.csv;

import almanac.format.codec.ChunkBuffer;
import java.util.stream.IntStream;

/**
 * The quick way for most lines of most files: those that are one whole row, whose key is stored as it is written. It notes where
 * their cells are. It stops at any other line, which it leaves unchanged, and leaves all judgement to {@link RowReader}.
 */
final class PlainLines {
    private final byte[] text;
    private final Stops stops;
    private final UnquotedLines unquoted;
    private final byte separator;
    private final OrdinaryLines ordinary;

    /** For each of the file's columns, where its field is among a row's bounds. */
    private final int[] places;

    private final boolean isInOrder;

    /** Where the cells that hold quotes are among the bounds that were last split. */
    private final int[] escaped;

    /** Where in the window those cells' quotes are, but for the opening ones. */
    private final char[] quotes;

    private int quoteCount;
    private int escapedCells;
    private int position;

    /** Up to here the lines are not tried as {@link UnquotedLines}. */
    private int unquotedFrom;

    private int pauseBytes;

    /** @param validEnd up to here the text is known to be UTF-8 */
    PlainLines(byte[] text, int validEnd, Header header, Places columns) {
        this.text = text;
        this.separator = header.separator();
        ordinary = new OrdinaryLines(header, columns.key()[0]);
        // The LF after a CR may lie beyond the window.
        stops = new Stops(text, validEnd - 1, separator);
        places = new int[header.names().size()];
        unquoted = new UnquotedLines(text, stops, ordinary, separator, places.length);
        for (int cell = 0; cell < columns.cells().length; cell++) {
            places[columns.cells()[cell]] = 2 * (cell + 1);
        }
        isInOrder = IntStream.range(0, places.length).allMatch(column -> places[column] == 2 * column);
        quotes = new char[stops.windowBytes()];
        escaped = new int[stops.windowBytes() / 4 + 1];
    }

    /** Adds some of the plain lines that start at {@code from}, and returns how many. */
    int add(int from, ChunkBuffer rows) {
        position = from;
        int[] bounds = rows.reserve(stops.windowBytes() + UnquotedLines.SPARE_BOUNDS);
        int first = rows.boundsEnd();
        int end = from >= unquotedFrom ? takeUnquoted(bounds, first) : first;
        if (end == first) {
            if (!stops.reach(from)) {
                return 0;
            }
            escapedCells = 0;
            quoteCount = 0;
            end = split(bounds, first) - 2 * places.length;
            unescape(bounds, end);
        }
        int lines = (end - first) / (2 * places.length);
        if (!isInOrder) {
            reorder(bounds, first, end);
        }
        rows.addInPlace(text, lines, places.length);
        return lines;
    }

    /** After the last line that was added. */
    int position() {
        return position;
    }

    /** Returns the end of the bounds that it has noted, in the file's order. */
    private int takeUnquoted(int[] bounds, int first) {
        int end = unquoted.split(position, bounds, first);
        position = bounds[end];
        // A try costs a whole window, so after one that got only part of the way, the pause before the next doubles.
        pauseBytes = position - stops.from > stops.windowBytes() / 2 ? 0 : 2 * pauseBytes + stops.windowBytes();
        unquotedFrom = position + pauseBytes;
        return end;
    }

    /** Notes the bounds in the file's order, and returns where those of the first line that it didn't take would end. */
    private int split(int[] bounds, int field) {
        byte[] text = this.text;
        int start = position;
        int step = start - (start - stops.from) % Stops.STEP_BYTES;
        long bits = stops.at(step) & -1L << (start - step);
        int rowEnd = field + 2 * places.length;
        while (true) {
            while (bits == 0) {
                step += Stops.STEP_BYTES;
                if (step == stops.to) {
                    return rowEnd;
                }
                bits = stops.at(step);
            }
            int stop = step + Long.numberOfTrailingZeros(bits);
            bits &= bits - 1;
            byte last = text[stop];
            bounds[field] = start;
            bounds[field + 1] = stop;
            if (last == separator) {
                field += 2;
                start = stop + 1;
                continue;
            }
            if (last != '\n') {
                if (last == '"' && stop == start) {
                    // Each stop in turn, up to the one after the closing quote.
                    int first = quoteCount;
                    int next = first;
                    while (true) {
                        while (bits == 0) {
                            step += Stops.STEP_BYTES;
                            if (step == stops.to) {
                                return rowEnd;
                            }
                            bits = stops.at(step);
                        }
                        int before = stop;
                        stop = step + Long.numberOfTrailingZeros(bits);
                        bits &= bits - 1;
                        last = text[stop];
                        // As numbers, since no branch on them could be predicted.
                        int closed = (next - first) & 1;
                        int quote = (((last & 0xff) ^ '"') - 1) >>> 31;
                        if ((-closed & (stop - before - 1)) != 0) {
                            return rowEnd;
                        }
                        if (closed > quote) {
                            break;
                        }
                        if (RecordCutter.isLineBreak(last)) {
                            return rowEnd;
                        }
                        quotes[next] = (char) (stop - stops.from);
                        next += quote;
                    }
                    bounds[field] = start + 1;
                    bounds[field + 1] = stop - 1;
                    int hasInner = (first + 1 - next) >>> 31;
                    escaped[escapedCells] = field;
                    escapedCells += hasInner;
                    quoteCount = next - 1 + hasInner;
                    if (last == separator) {
                        field += 2;
                        start = stop + 1;
                        continue;
                    }
                } else if (last == '"' && Padding.isSpace(text[stop - 1])) {
                    return rowEnd;
                } else if (last != '\r' && last != 0) {
                    continue;
                }
                if (last == '\r' && text[stop + 1] == '\n') {
                    stop++;
                    if (bits == 0 && stop < stops.to) {
                        step = stop;
                        bits = stops.at(step);
                    }
                    bits &= bits - 1;
                } else if (last != '\n') {
                    return rowEnd;
                }
            }
            field += 2;
            if (field != rowEnd || !ordinary.include(text, position, stop, bounds, field)) {
                return rowEnd;
            }
            start = stop + 1;
            position = start;
            rowEnd += 2 * places.length;
        }
    }

    /** Leaves one of each two quotes, in the cells whose bounds lie before an end. */
    private void unescape(int[] bounds, int boundsEnd) {
        int window = stops.from;
        for (int cell = 0, quote = 0; cell < escapedCells && escaped[cell] < boundsEnd; cell++, quote++) {
            int to = window + quotes[quote];
            for (int end = bounds[escaped[cell] + 1] - window; quotes[quote] < end; quote += 2) {
                int length = quotes[quote + 2] - quotes[quote + 1];
                System.arraycopy(text, window + quotes[quote + 1], text, to, length);
                to += length;
            }
            bounds[escaped[cell] + 1] = to;
        }
    }

    private void reorder(int[] bounds, int first, int end) {
        int[] asWritten = new int[2 * places.length];
        for (int row = first; row < end; row += asWritten.length) {
            System.arraycopy(bounds, row, asWritten, 0, asWritten.length);
            for (int column = 0; column < places.length; column++) {
                bounds[row + places[column]] = asWritten[2 * column];
                bounds[row + places[column] + 1] = asWritten[2 * column + 1];
            }
        }
    }
}
