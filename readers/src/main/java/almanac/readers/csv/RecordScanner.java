package almanac.readers.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.Limits;
import almanac.format.codec.Chunk;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;

/**
 * Splits UTF-8 text into records and cells by RFC 4180, and unescapes them in place. A line ends with LF, CRLF or CR. A
 * quote has a meaning only at the start of a cell.
 */
final class RecordScanner {
    /** Room that the array must have after the text, for a sentinel and for reading whole words. */
    static final int PADDING_BYTES = Chunk.SLACK_BYTES;
    /** No row within the limit takes more text than this, even if all of it is escaped quotes. */
    static final int RECORD_TEXT_BYTES = 2 * Limits.ROW_BYTES + (64 << 10);

    static final String ROW_TOO_LONG = "the row is over the limit of " + (Limits.ROW_BYTES >> 20)
            + " MiB. Shorten it, or look there for an unclosed quote or missing line breaks.";
    static final String CHARSET_CURE =
            " Save the file as UTF-8, or name its charset, such as charset=windows-1252 or charset=utf-16le.";
    private static final int ASCII_STEP_BYTES = 16 << 10;

    private static final String NOT_TEXT =
            "the row holds bytes that aren't text in the file's charset, or an unquoted NUL." + CHARSET_CURE;

    /** Where each cell of the current record starts. Cells past the arrays' end are only counted. */
    final int[] starts;

    final int[] lengths;

    private final byte[] text;
    private final int end;
    private final int validEnd;
    private final byte separator;
    private final long separators;
    private int position;
    private int recordStart;
    private int lines;
    private int linesBeforeRecord;
    private int cells;
    private int quotedRecordStart = -1;
    private int unquotedLength;

    RecordScanner(byte[] text, int end, byte separator, int maxCells) {
        this.text = text;
        this.end = end;
        this.separator = separator;
        separators = Words.repeat(separator);
        starts = new int[maxCells];
        lengths = new int[maxCells];
        validEnd = firstInvalidByte(text, end);
        text[end] = '\n';
    }

    /** Moves to the next record, or returns false at the end. */
    boolean next() {
        int at = position;
        if (at >= end) {
            return false;
        }
        recordStart = at;
        linesBeforeRecord = lines;
        int cell = 0;
        byte stop;
        do {
            int start = at;
            int length;
            if (text[at] == '"') {
                at = unquote(++start);
                length = unquotedLength;
            } else {
                at = endOfPlainCell(at);
                length = at - start;
            }
            if (cell < starts.length) {
                starts[cell] = start;
                lengths[cell] = length;
            }
            cell++;
            stop = text[at++];
        } while (stop == separator);
        if (at - 1 > validEnd || at - 1 - recordStart > RECORD_TEXT_BYTES || (stop != '\n' && stop != '\r')) {
            throw faultAt(at - 1, stop == 0 || stop == '\n' || stop == '\r' ? NOT_TEXT : afterClosingQuote(at - 1));
        }
        position = stop == '\r' && text[at] == '\n' ? at + 1 : at;
        lines++;
        cells = cell;
        return true;
    }

    /** Where the next record starts. */
    int position() {
        return position;
    }

    /** Moves past so many lines that were read another way. */
    void skip(int moreLines, int to) {
        lines += moreLines;
        position = to;
    }

    /** The text is UTF-8 up to here. */
    int validEnd() {
        return validEnd;
    }

    int cells() {
        return cells;
    }

    /** The lines that the records so far take. */
    int lines() {
        return lines;
    }

    int linesBeforeRecord() {
        return linesBeforeRecord;
    }

    String cell(int index) {
        return new String(text, starts[index], lengths[index], UTF_8);
    }

    boolean isQuoted(int index) {
        return starts[index] > recordStart && text[starts[index] - 1] == '"';
    }

    /** The record's first bytes, some of which unquoting may have moved. */
    String recordStart() {
        return new Slice(text, recordStart, Math.min(position, end))
                .first(1 << 10)
                .latin1();
    }

    /** Whether the record holds only separators, empty cells and unquoted spaces. */
    boolean isBlank() {
        boolean quoted = quotedRecordStart == recordStart;
        for (int at = recordStart; at < Math.min(position, end); at++) {
            byte next = text[at];
            if (next != separator
                    && next != '\r'
                    && next != '\n'
                    && (quoted ? next != '"' : next != ' ' && next != '\t')) {
                return false;
            }
        }
        for (int cell = 0; quoted && cell < Math.min(cells, lengths.length); cell++) {
            if (lengths[cell] > 0) {
                return false;
            }
        }
        return true;
    }

    CsvFault fault(String message) {
        return new CsvFault(linesBeforeRecord, message);
    }

    /** Names the same flaw whether or not an overlong record was cut short before it came here. */
    private CsvFault faultAt(int at, String message) {
        if (at - recordStart > RECORD_TEXT_BYTES) {
            return fault(ROW_TOO_LONG);
        }
        return fault(at > validEnd ? NOT_TEXT : message);
    }

    private String afterClosingQuote(int at) {
        int next = at;
        while (text[next] == ' ' || (text[next] == '\t' && separator != '\t')) {
            next++;
        }
        return text[next] == separator || RecordCutter.isLineBreak(text[next])
                ? "spaces follow a closing quote. If they are padding, pass trim=true."
                : "text follows a closing quote. Inside a quoted cell, write each quote twice." + otherQuoting(at);
    }

    private String otherQuoting(int upTo) {
        return new Slice(text, recordStart, upTo).latin1().contains("\\\"")
                ? " If the file puts a backslash before quotes instead, pass escape=backslash."
                : " If quotes are plain text in this file, pass quote=none.";
    }

    private int endOfPlainCell(int start) {
        int at = start;
        while (true) {
            long word = Words.get(text, at);
            long marks = Words.matches(word, separators) | Words.controls(word);
            if (marks == 0) {
                at += Long.BYTES;
                continue;
            }
            at += Words.firstMarked(marks);
            byte found = text[at];
            if (found == separator || found == '\n' || found == '\r' || found == 0) {
                return at;
            }
            at++;
        }
    }

    /** Returns the position after the closing quote, and leaves the cell's length in {@link #unquotedLength}. */
    private int unquote(int start) {
        quotedRecordStart = recordStart;
        int at = start;
        int unmoved = start;
        int dropped = 0;
        while (true) {
            long word = Words.get(text, at);
            long marks = Words.matches(word, Words.QUOTES) | Words.controls(word);
            if (marks == 0) {
                at += Long.BYTES;
                continue;
            }
            at += Words.firstMarked(marks);
            if (at >= end) {
                throw faultAt(
                        end,
                        "a quote is never closed. Close it, and write each quote inside the cell twice."
                                + otherQuoting(end));
            }
            byte found = text[at++];
            if (found == '"') {
                if (dropped > 0) {
                    System.arraycopy(text, unmoved, text, unmoved - dropped, at - unmoved);
                }
                if (text[at] != '"') {
                    unquotedLength = at - 1 - start - dropped;
                    return at;
                }
                dropped++;
                unmoved = ++at;
            } else if (found == '\n' || (found == '\r' && text[at] != '\n')) {
                lines++;
            }
        }
    }

    static int firstInvalidByte(byte[] text, int end) {
        return firstInvalidByte(text, 0, end);
    }

    /** The decoder is quick only up to the first byte that isn't ASCII, so it gets short stretches from each such byte on. */
    static int firstInvalidByte(byte[] text, int at, int end) {
        while (at + ASCII_STEP_BYTES <= end && Words.isAscii(text, at, at + ASCII_STEP_BYTES)) {
            at += ASCII_STEP_BYTES;
        }
        CharsetDecoder decoder = UTF_8.newDecoder();
        ByteBuffer bytes = ByteBuffer.wrap(text, 0, end);
        CharBuffer discarded = CharBuffer.allocate(64);
        CoderResult result;
        do {
            while (at + Long.BYTES <= end && Words.isAscii(Words.get(text, at))) {
                at += Long.BYTES;
            }
            result = decoder.decode(bytes.position(at), discarded.clear(), true);
            at = bytes.position();
        } while (result.isOverflow());
        return at;
    }
}
