package almanac.engine.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.format.keyed.Duplicate;

/** What to do with differing rows of one key. First and last go by part, then line. */
public enum Duplicates {
    REFUSE,
    FIRST,
    LAST;

    private static final String CURE = " Remove all but one, or pass duplicates=first or duplicates=last."
            + " A new table is keyed by its first column, unless you pass key=.";

    /** The cells that the key gets. */
    public byte[] choose(Duplicate rows, byte[] key) {
        if (this == REFUSE && rows.differs()) {
            throw refusal(key);
        }
        return this == LAST ? rows.last() : rows.first();
    }

    public static AlmanacException refusal(byte[] key) {
        String text = new String(key, UTF_8);
        return ErrorCode.DUPLICATE_KEY
                .because("The key \"" + text + "\" is in several rows that differ." + CURE)
                .with("key", text);
    }

    /** Where a row is. Both count from 1. */
    public record Place(int part, long line) {}

    public static AlmanacException refusal(String key, Place first, Place other) {
        return ErrorCode.DUPLICATE_KEY
                .because((other.part() == 1 ? "Line " : "Part " + other.part() + ", line ") + other.line()
                        + ": the row differs from the one on line " + first.line()
                        + (first.part() == other.part() ? "" : " of part " + first.part())
                        + ", but has the same key, \"" + key + "\"." + CURE)
                .with("key", key)
                .with("line", other.line())
                .with("part", other.part());
    }
}
