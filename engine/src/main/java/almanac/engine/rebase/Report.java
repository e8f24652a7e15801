package almanac.engine.rebase;

import almanac.format.keyed.Run;
import almanac.format.rule.Terms;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Fate} of each row that an upload counts. A long one is stored only in part: see {@link Relisting}.
 *
 * @param runs oldest first. A row that isn't counted is there only to hide what an earlier round made of it
 * @param mayStop whether the history will have the two versions from which the rest can be worked out
 * @param storedBelow the {@link #placeOf place} up to which all rows are stored
 */
public record Report(List<Run> runs, boolean mayStop, long storedBelow) {
    private static final long END = 1L << 62;

    public static Report empty(boolean mayStop) {
        return new Report(List.of(), mayStop, END);
    }

    /** Orders keys as their hashes do, and leaves room for a place after the last. */
    static long placeOf(long hash) {
        return hash >>> 2;
    }

    Report and(Run fates, long below) {
        return new Report(Rebased.concat(runs, List.of(fates)), mayStop, below);
    }

    /** Null if all of it is stored. */
    public @Nullable Relisting rest(Terms terms) {
        return storedBelow == END ? null : new Relisting(terms, storedBelow << 2);
    }
}
