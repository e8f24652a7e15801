package almanac.engine.rebase;

import almanac.format.rule.MergeStamp;

/**
 * The terms on which a replace meets the merges up to its base. The times are those of {@link MergeStamp}s.
 *
 * @param baseMillis later merges came after the base, and stay whatever the file has
 * @param lapsedMillis the hours of the merges up to this time had ended at its opening
 * @param overwrites whether the others end where the file contradicts them
 */
public record MergeTerms(long baseMillis, long lapsedMillis, boolean overwrites) {
    static final MergeTerms NONE = new MergeTerms(0, 0, false);

    /** Whether a merge up to the base stays whatever the file has. */
    public boolean keeps(MergeStamp stamp) {
        return !overwrites && stamp.isInFile(lapsedMillis);
    }

    /** Without the cells that it has carried on from merges up to the base whose hours had ended. */
    MergeStamp unlapsed(MergeStamp stamp) {
        return stamp.carryingAfter(Math.min(lapsedMillis, baseMillis));
    }

    /** Whether any merge up to the base may stay. */
    public boolean keepsAny() {
        return !overwrites && lapsedMillis < baseMillis;
    }
}
