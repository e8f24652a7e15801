package almanac.readers.csv;

import static java.util.Objects.requireNonNull;

import almanac.engine.port.SkippedLines;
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
        FLAWED,
        /** At a mark that may start a comment. Nothing more is written. */
        IN_DOUBT
    }

    private final Syntax syntax;
    private final @Nullable Header header;
    private final @Nullable TrailingMark trailing;
    private final SkippedLines.Tally comments = new SkippedLines.Tally();
    private final boolean needed;
    /** The separators and the line breaks. */
    private final boolean[] endsCell = new boolean[256];

    private State state = State.LINE_START;
    private long line;
    private byte previous;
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

    /** @param header null until it is known. The text then starts below it */
    Rewriter(Syntax syntax, String separators, @Nullable Header header) {
        this.syntax = syntax;
        this.header = header;
        line = header == null ? 1 : header.firstRowLine();
        needed = !syntax.equals(Syntax.RFC_4180);
        (separators + "\r\n").chars().forEach(end -> endsCell[end] = true);
        String mark = syntax.comment();
        // After a line's start, a mark that is also the separator separates.
        boolean mayTrail =
                !mark.isEmpty() && !endsCell[mark.charAt(0)] && !Boolean.FALSE.equals(syntax.skipsTrailing());
        trailing = mayTrail && (header != null || syntax.skipsTrailing() != null) ? new TrailingMark(mark) : null;
    }

    /** Holds back an unfinished cell, unless this is the {@code last} of the text. */
    Slice rewrite(Slice text, boolean last) {
        if (!needed) {
            return text;
        }
        out = new byte[text.length() + text.length() / 8 + 16];
        outBytes = 0;
        byte[] bytes = text.array();
        for (int at = text.from(); at < text.to() && state != State.IN_DOUBT; at++) {
            byte next = bytes[at];
            if (trailing == null || !holdsBack(trailing, next)) {
                accept(next);
            }
            line += next == '\r' || (next == '\n' && previous != '\r') ? 1 : 0;
            previous = next;
        }
        if (last && state != State.IN_DOUBT) {
            finish();
        }
        Slice rewritten = new Slice(out, 0, outBytes);
        out = Slice.EMPTY.array();
        return rewritten;
    }

    /** The comment lines since the last call. */
    SkippedLines takeComments() {
        return comments.take();
    }

    /** Throws if it has stopped at what may be a comment. */
    void requireNoDoubt() {
        if (state == State.IN_DOUBT) {
            throw TrailingMark.doubt(syntax.comment(), line)
                    .locate(requireNonNull(header).part(), 1);
        }
    }

    private boolean holdsBack(TrailingMark mark, byte next) {
        if (mark.hold(next, isSpace(next) && isOutsideText())) {
            if (mark.isComplete()) {
                mark.release();
                startTrailingComment();
            }
            return true;
        }
        if (!mark.isHolding()) {
            return false;
        }
        acceptAll(mark.release());
        return holdsBack(mark, next);
    }

    /** Quotes and backslashes make plain text of anything, and so does a comment. */
    private boolean isOutsideText() {
        return state != State.QUOTED && state != State.COMMENT && state != State.FLAWED && !afterBackslash;
    }

    private void startTrailingComment() {
        if (syntax.skipsTrailing() == null) {
            state = State.IN_DOUBT;
        } else if (state == State.LINE_START && commentMatched == 0) {
            startCommentLine();
        } else {
            finishCell();
            afterEscapedCarriageReturn = false;
            state = State.COMMENT;
        }
    }

    private void startCommentLine() {
        comments.add(header == null ? 1 : header.file(), line, SkippedLines.Reason.COMMENT);
        state = State.COMMENT;
        // A blank row. An empty one could join the line breaks around it into one CRLF.
        write((byte) ' ');
    }

    private void acceptAll(Slice text) {
        for (int at = text.from(); at < text.to(); at++) {
            accept(text.array()[at]);
        }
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
            case IN_DOUBT -> {}
        }
    }

    private void atLineStart(byte next) {
        String comment = syntax.comment();
        if (comment.isEmpty() || next != comment.charAt(commentMatched)) {
            startRow();
            accept(next);
        } else if (++commentMatched == comment.length()) {
            commentMatched = 0;
            startCommentLine();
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
                && header != null
                && header.reportLines().isJustBehindMark(cell, 0, cellBytes)) {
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
        if (trailing != null) {
            acceptAll(trailing.release());
        }
        finishCell();
    }

    private void finishCell() {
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
        return syntax.trim() && isSpace(next);
    }

    private boolean isSpace(byte next) {
        return (next == ' ' || next == '\t') && !endsCell[next];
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
