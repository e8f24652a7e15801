package almanac.engine.history;

import almanac.engine.core.Page;

/**
 * Where a listing of rows goes on. A place means something only in one set of row files, and a fold or a purge brings
 * another under the same version. If the old set is gone, the listing starts over in the new one and skips as many rows
 * as it has given. Their keys' hashes tell whether those are the same rows.
 *
 * @param stage a row file's number, or one more than the last for the keyed files, where the place is a hash
 * @param passed the rows before the place
 * @param toSkip those from the place on that the listing has given already
 */
record RowCursor(long version, long stage, long place, long layoutId, Tally passed, Tally toSkip) {
    /** Some rows, by their number and the sum of their keys' hashes. */
    record Tally(long rows, long sum) {
        static final Tally NONE = new Tally(0, 0);

        Tally plus(long moreRows, long hashes) {
            return new Tally(rows + moreRows, sum + hashes);
        }
    }

    static RowCursor start(long version, long layoutId, Tally toSkip) {
        return new RowCursor(version, 0, 0, layoutId, Tally.NONE, toSkip);
    }

    static RowCursor parse(String text) {
        long[] numbers = Page.numbers(text, 8);
        return new RowCursor(
                numbers[0],
                numbers[1],
                numbers[2],
                numbers[3],
                new Tally(numbers[4], numbers[5]),
                new Tally(numbers[6], numbers[7]));
    }

    RowCursor startingOverIn(long otherLayoutId) {
        return start(version, otherLayoutId, passed.plus(toSkip.rows(), toSkip.sum()));
    }

    String text() {
        return Page.cursor(version, stage, place, layoutId, passed.rows(), passed.sum(), toSkip.rows(), toSkip.sum());
    }
}
