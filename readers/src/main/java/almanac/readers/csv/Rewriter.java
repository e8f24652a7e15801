package almanac.readers.csv;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites text of another {@link Syntax} as RFC 4180, line for line, so that the code after it knows only one. Flaws
 * are passed on, to be refused there. Text that is RFC 4180 already goes through untouched.
 */
final class Rewriter {
    private enum State {
        LINE_START,
        COMMENT,
        CELL_START,
        PLAIN,
        QUOTED,
        /** After a quote inside quotes, which either closes them or is the first of two. */
        QUOTE,
        CLOSED,
        /** After a flaw, nothing more needs rewriting. */
        FLAWED
    }

    private final Syntax syntax;
    private final @Nullable ReportLines reportLines;
    private final boolean needed;
    /** The separators and the line breaks. */
    private final boolean[] endsCell = new boolean[256];

    private State state = State.LINE_START;
    private int commentMatched;
    private boolean afterBackslash;
    private boolean afterEscapedCarriageReturn;
    /** Whether the output ends in a line's CR, and whether padding has been dropped since. */
    private boolean endsInCarriageReturn;

    private boolean paddedSince;
    private byte[] cell = new byte[64];
    private int cellBytes;
    private boolean cellNeedsQuotes;
    private boolean cellIsFirst = true;
    private byte[] out = Slice.EMPTY.array();
    private int outBytes;

    /** @param reportLines null until the header is known */
    Rewriter(Syntax syntax, String separators, @Nullable ReportLines reportLines) {
        this.syntax = syntax;
        this.reportLines = reportLines;
        needed = !syntax.equals(Syntax.RFC_4180);
        (separators + "\r\n").chars().forEach(end -> endsCell[end] = true);
    }

    /** Holds back an unfinished cell, unless this is the {@code last} of the text. */
    Slice rewrite(Slice text, boolean last) {
        if (!needed) {
            return text;
        }
        out = new byte[text.length() + text.length() / 8 + 16];
        outBytes = 0;
        byte[] bytes = text.array();
        for (int at = text.from(); at < text.to(); at++) {
            accept(bytes[at]);
        }
        if (last) {
            finish();
        }
        Slice rewritten = new Slice(out, 0, outBytes);
        out = Slice.EMPTY.array();
        return rewritten;
    }

    private void accept(byte next) {
        switch (state) {
            case LINE_START -> atLineStart(next);
            case COMMENT -> inComment(next);
            case CELL_START -> atCellStart(next);
            case PLAIN -> inPlainCell(next);
            case QUOTED -> inCell(next);
            case QUOTE, CLOSED -> afterQuote(next);
            case FLAWED -> write(next);
        }
    }

    private void atLineStart(byte next) {
        String comment = syntax.comment();
        if (comment.isEmpty() || next != comment.charAt(commentMatched)) {
            startRow();
            accept(next);
        } else if (++commentMatched == comment.length()) {
            commentMatched = 0;
            state = State.COMMENT;
            // A blank row. An empty one could join the line breaks around it into one CRLF.
            write((byte) ' ');
        }
    }

    /** What began like a comment is a row's text after all. */
    private void startRow() {
        state = State.CELL_START;
        int matched = commentMatched;
        commentMatched = 0;
        for (int at = 0; at < matched; at++) {
            accept((byte) syntax.comment().charAt(at));
        }
    }

    private void inComment(byte next) {
        if (RecordCutter.isLineBreak(next)) {
            endCell(next);
        }
    }

    private void atCellStart(byte next) {
        if (next == '"' && syntax.quotes()) {
            state = State.QUOTED;
            cellNeedsQuotes = true;
        } else if (isPadding(next)) {
            paddedSince = true;
        } else {
            state = State.PLAIN;
            inCell(next);
        }
    }

    /** A shard's byte-order mark is no part of its first cell, so it stays outside any quotes that the cell has or gets. */
    private void inPlainCell(byte next) {
        inCell(next);
        if (cellIsFirst
                && !cellNeedsQuotes
                && reportLines != null
                && reportLines.isJustBehindMark(cell, 0, cellBytes)) {
            writeOpenCell();
            cellIsFirst = false;
            state = State.CELL_START;
        }
    }

    private void inCell(byte next) {
        boolean endsEscapedBreak = afterEscapedCarriageReturn && next == '\n';
        afterEscapedCarriageReturn = afterBackslash && next == '\r';
        if (afterBackslash || endsEscapedBreak) {
            afterBackslash = false;
            if (next != '"' && next != '\\' && !endsCell[next & 0xff]) {
                add((byte) '\\');
            }
            add(next);
        } else if (next == '\\' && syntax.backslashes()) {
            afterBackslash = true;
        } else if (state == State.PLAIN && endsCell[next & 0xff]) {
            writeCell();
            endCell(next);
        } else if (state == State.QUOTED && next == '"') {
            state = State.QUOTE;
        } else {
            add(next);
        }
        if (cellBytes > RecordScanner.RECORD_TEXT_BYTES) {
            writeUnclosed();
        }
    }

    private void afterQuote(byte next) {
        if (next == '"' && state == State.QUOTE) {
            state = State.QUOTED;
            add(next);
        } else if (isPadding(next)) {
            state = State.CLOSED;
        } else if (endsCell[next & 0xff]) {
            writeCell();
            endCell(next);
        } else {
            writeCell();
            write(next == '"' ? (byte) '?' : next);
            state = State.FLAWED;
        }
    }

    private void finish() {
        if (state == State.LINE_START) {
            startRow();
        }
        if (afterBackslash) {
            add((byte) '\\');
        }
        if (state == State.QUOTED) {
            writeUnclosed();
        } else {
            writeCell();
        }
        afterBackslash = false;
    }

    private boolean isPadding(byte next) {
        return syntax.trim() && (next == ' ' || next == '\t') && !endsCell[next];
    }

    private void add(byte next) {
        if (cellBytes == cell.length) {
            cell = Arrays.copyOf(cell, 2 * cell.length);
        }
        // A later quote stays as it is, so that spaces before it are still noticed.
        cellNeedsQuotes |= (next == '"' && cellBytes == 0) || endsCell[next & 0xff];
        cell[cellBytes++] = next;
    }

    private void endCell(byte end) {
        if (end == '\n' && endsInCarriageReturn && paddedSince) {
            // Two line breaks must not become one CRLF.
            write((byte) ' ');
        }
        write(end);
        endsInCarriageReturn = end == '\r';
        paddedSince = false;
        cellIsFirst = RecordCutter.isLineBreak(end);
        state = RecordCutter.isLineBreak(end) ? State.LINE_START : State.CELL_START;
    }

    private void writeCell() {
        while (state == State.PLAIN && cellBytes > 0 && isPadding(cell[cellBytes - 1])) {
            cellBytes--;
        }
        boolean quoted = cellNeedsQuotes;
        writeOpenCell();
        if (quoted) {
            write((byte) '"');
        }
    }

    private void writeUnclosed() {
        cellNeedsQuotes = true;
        writeOpenCell();
        state = State.FLAWED;
    }

    private void writeOpenCell() {
        endsInCarriageReturn &= cellBytes == 0 && !cellNeedsQuotes;
        if (cellNeedsQuotes) {
            write((byte) '"');
        }
        makeRoom(2 * cellBytes);
        for (int at = 0; at < cellBytes; at++) {
            out[outBytes++] = cell[at];
            if (cellNeedsQuotes && cell[at] == '"') {
                out[outBytes++] = '"';
            }
        }
        cellBytes = 0;
        cellNeedsQuotes = false;
    }

    private void write(byte next) {
        makeRoom(1);
        out[outBytes++] = next;
    }

    private void makeRoom(int bytes) {
        if (outBytes + bytes > out.length) {
            out = Arrays.copyOf(out, outBytes + outBytes / 2 + bytes);
        }
    }
}
