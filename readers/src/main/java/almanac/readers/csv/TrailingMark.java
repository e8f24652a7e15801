package almanac.readers.csv;

import almanac.format.bytes.Encoder;

/** Holds back the spaces in a line, and what follows them, until it is plain whether they come before a comment's mark. */
final class TrailingMark {
    private static final String CURE =
            " If it starts a comment, pass trailing_comments=skip. If it is text, pass trailing_comments=keep.";

    private final String mark;
    private final Encoder held = new Encoder();
    private int matched;

    TrailingMark(String mark) {
        this.mark = mark;
    }

    boolean isHolding() {
        return held.size() > 0;
    }

    /** Takes the byte if it may still lead to the mark. No row is longer than what this holds. */
    boolean hold(byte next, boolean isSpace) {
        if (isHolding() && next == mark.charAt(matched)) {
            matched++;
        } else if (!isSpace || matched > 0 || held.size() > RecordScanner.RECORD_TEXT_BYTES) {
            return false;
        }
        held.raw(new byte[] {next}, 0, 1);
        return true;
    }

    boolean isComplete() {
        return matched == mark.length();
    }

    /** What was held, which stays as it is until the next {@link #hold}. */
    Slice release() {
        Slice text = new Slice(held.array(), 0, held.size());
        held.truncate(0);
        matched = 0;
        return text;
    }

    /** The line counts from 1. */
    static CsvFault doubt(String mark, long line) {
        return new CsvFault(line - 1, "the line has " + mark + " after a space." + CURE);
    }
}
