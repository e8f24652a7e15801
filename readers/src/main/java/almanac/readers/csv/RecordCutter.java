package almanac.readers.csv;

import static almanac.format.bytes.Words.contains;

import almanac.engine.port.SkippedLines;
import almanac.format.bytes.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * Cuts text into chunks of whole records without parsing it. Whether a line break is inside quotes follows from the
 * runs of quotes before it, read backward. An even run changes nothing. An odd run at the start of a line, also behind
 * a byte-order mark, or after a separator flips the state. Any other odd run closes a cell or is stray text, so the state
 * after it is "outside" whatever came before, and the search ends there.
 */
public final class RecordCutter {
    /** Shorter slices are gathered by copying, and longer ones passed on as they are. */
    private static final int GATHER_BYTES = 32 << 10;

    private static final int TAIL_BYTES = 128;

    /** After so much text without a quote, the search takes as much at a time, in vector instructions. */
    private static final int PLAIN_BYTES = 16 << 10;

    private final byte separator;
    private final Rewriter rewriter;
    private final ReportLines reportLines;
    private List<Slice> whole = new ArrayList<>();
    private int wholeBytes;
    /** The text after {@link #whole}. It starts a record. */
    private Encoder rest = new Encoder();

    private int uncutBytes;

    /** The last bytes of the text, after the header's line break at first. */
    private Slice tail = Slice.of(new byte[] {'\n'});

    /** The same of the whole records. */
    private Slice wholeTail = tail;

    public RecordCutter(Header header) {
        separator = header.separator();
        reportLines = header.reportLines();
        rewriter = new Rewriter(header.syntax(), Character.toString(separator), header);
    }

    /** Takes the file's next text, in its own syntax. The chunks are RFC 4180. */
    public void add(Slice text, boolean last) {
        add(text, last, /* mayHaveQuotes= */ true);
    }

    /** In a text without quotes, it finds the same cuts with no search. */
    @SuppressWarnings("ReferenceEquality") // A text that was rewritten may have gained some.
    public void add(Slice text, boolean last, boolean mayHaveQuotes) {
        Slice standard = rewriter.rewrite(text, last);
        tail = tail.followedBy(standard.last(TAIL_BYTES)).last(TAIL_BYTES);
        cut(standard, mayHaveQuotes || standard.array() != text.array());
        rewriter.requireNoDoubt();
    }

    /** The comment lines that it has blanked since the last call. */
    public SkippedLines takeComments() {
        return rewriter.takeComments();
    }

    /** Call after the last text. A {@link CsvFault} counts lines from the end of the file. */
    public void checkEnd() {
        CsvFault footer = reportLines.faultOfFooter(tail);
        if (footer != null) {
            throw footer;
        }
    }

    /** Call after the last text. A line break that is escaped belongs to its cell, and ends no line. */
    public boolean endsInsideLine() {
        return !isLineBreak(tail.array()[tail.to() - 1]);
    }

    /** Whether a file that ends with what {@link #take} would remove passes {@link #checkEnd}. */
    public boolean mayEndHere() {
        cutRest();
        return reportLines.faultOfFooter(wholeTail) == null;
    }

    private void cut(Slice slice, boolean mayHaveQuotes) {
        byte[] text = slice.array();
        int from = slice.from();
        if (slice.length() >= GATHER_BYTES) {
            // After a line break no run of quotes straddles two arrays.
            int lineStart = from + 1;
            while (lineStart < slice.to() && !isLineBreak(text[lineStart - 1])) {
                lineStart++;
            }
            rest.raw(text, from, lineStart - from);
            from = lineStart;
            boolean quoted = isQuoted(rest.array(), 0, rest.size(), false);
            int cut = mayHaveQuotes || quoted
                    ? lastBoundary(text, from, slice.to(), quoted)
                    : lastLineStart(text, from, slice.to());
            if (cut > from) {
                keep(new Slice(rest.array(), 0, rest.size()));
                keep(new Slice(text, from, cut));
                rest = new Encoder();
                uncutBytes = -(cut - slice.from());
                from = cut;
            }
        }
        rest.raw(text, from, slice.to() - from);
        uncutBytes += slice.length();
        if (uncutBytes >= GATHER_BYTES) {
            cutRest();
        }
    }

    /** Whether a record has grown past any limit, so that {@link #takeAll} is sure to hold an error. */
    public boolean overflowed() {
        return rest.size() - uncutBytes > RecordScanner.RECORD_TEXT_BYTES + 2;
    }

    /** About how much {@link #take} would remove. */
    public int readyBytes() {
        return wholeBytes;
    }

    public int heldBytes() {
        return wholeBytes + rest.size();
    }

    /** Forgets the {@link #readyBytes}, and returns how many they were. Later cuts fall where they would have. */
    public int skipReady() {
        int skipped = wholeBytes;
        whole.clear();
        wholeBytes = 0;
        return skipped;
    }

    /** Removes the whole records, of which there may be none. */
    public List<Slice> take() {
        cutRest();
        List<Slice> chunk = whole;
        whole = new ArrayList<>();
        wholeBytes = 0;
        return chunk;
    }

    /** Removes everything, as at the end of the file. */
    public List<Slice> takeAll() {
        if (overflowed()) {
            // Callers read no further. No row ends in a NUL, so they can't take this for the whole file.
            rest.raw(new byte[1], 0, 1);
        }
        keep(new Slice(rest.array(), 0, rest.size()));
        rest = new Encoder();
        return take();
    }

    private void cutRest() {
        uncutBytes = 0;
        int cut = lastBoundary(rest.array(), 0, rest.size(), false);
        if (cut > 0) {
            keep(new Slice(rest.array(), 0, cut));
            rest = new Encoder().raw(rest.array(), cut, rest.size() - cut);
        }
    }

    private void keep(Slice slice) {
        if (slice.length() > 0) {
            whole.add(slice);
            wholeTail = wholeTail.followedBy(slice.last(TAIL_BYTES)).last(TAIL_BYTES);
            wholeBytes += slice.length();
        }
    }

    /** The end of the last whole record, or {@code from}, which must start a line. */
    private int lastBoundary(byte[] text, int from, int to, boolean quotedAtFrom) {
        int at = lastLineStart(text, from, to);
        boolean quoted = isQuoted(text, from, at, quotedAtFrom);
        while (at > from && (quoted || !isLineBreak(text[at - 1]))) {
            int run = startOfRun(text, from, at);
            if ((at - run) % 2 == 1) {
                quoted = startsCell(text, from, run) ? !quoted : isQuoted(text, from, run, quotedAtFrom);
            }
            at = Math.min(run, at - 1);
        }
        return at;
    }

    private static int lastLineStart(byte[] text, int from, int to) {
        // A final CR may be half of a CRLF.
        int at = to > from && text[to - 1] == '\r' ? to - 1 : to;
        while (at > from && !isLineBreak(text[at - 1])) {
            at--;
        }
        return at;
    }

    private boolean isQuoted(byte[] text, int from, int to, boolean quotedAtFrom) {
        boolean flipped = false;
        int at = afterLastQuote(text, from, to);
        while (at > from) {
            int run = startOfRun(text, from, at);
            if ((at - run) % 2 == 1) {
                if (!startsCell(text, from, run)) {
                    return flipped;
                }
                flipped = !flipped;
            }
            at = afterLastQuote(text, from, run);
        }
        return flipped != quotedAtFrom;
    }

    private boolean startsCell(byte[] text, int from, int at) {
        return at == from
                || text[at - 1] == separator
                || isLineBreak(text[at - 1])
                || reportLines.isJustBehindMark(text, from, at);
    }

    private static int startOfRun(byte[] text, int from, int end) {
        int at = end;
        while (at > from && text[at - 1] == '"') {
            at--;
        }
        return at;
    }

    private static int afterLastQuote(byte[] text, int from, int to) {
        int at = to;
        while (at - from >= 32
                && (quotes(text, at - 8) | quotes(text, at - 16) | quotes(text, at - 24) | quotes(text, at - 32))
                        == 0) {
            at -= 32;
            if (to - at == PLAIN_BYTES) {
                while (at - from >= PLAIN_BYTES && !contains(text, at - PLAIN_BYTES, at, (byte) '"')) {
                    at -= PLAIN_BYTES;
                }
            }
        }
        while (at > from && text[at - 1] != '"') {
            at--;
        }
        return at;
    }

    private static long quotes(byte[] text, int at) {
        return Words.matches(Words.get(text, at), Words.QUOTES);
    }

    static boolean isLineBreak(byte value) {
        return value == '\n' || value == '\r';
    }
}
