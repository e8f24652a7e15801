package almanac.engine.protocol;

import almanac.engine.core.ErrorCode;
import almanac.format.snapshot.FileChanges;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Holds back a file whose number of rows suggests that it isn't the one that was meant. */
final class FileGuards {
    /** A table with fewer rows may well halve. */
    private static final long LEAST_GUARDED_ROWS = 100;

    private FileGuards() {}

    static void checkExpected(@Nullable Long expectedRows, long rows) {
        if (expectedRows != null && rows != expectedRows) {
            throw ErrorCode.ROW_COUNT_MISMATCH
                    .because("The file has " + rows + " distinct keys, but expect_rows is " + expectedRows
                            + ". Check that it is whole, or correct the number.")
                    .with("rows", rows);
        }
    }

    /** Rows that a purge has erased count on both sides, as if they were still there. */
    static void checkShrink(
            long previousRows, boolean endedWithLineBreak, long rows, boolean endsWithLineBreak, boolean isMerged) {
        boolean halves = 2 * rows < previousRows;
        boolean looksCut = rows < previousRows && endedWithLineBreak && !endsWithLineBreak;
        if (previousRows >= LEAST_GUARDED_ROWS && (halves || looksCut)) {
            throw ErrorCode.TOO_FEW_ROWS
                    .because((isMerged ? "The merged file would have " : "The file has ") + rows
                            + " rows, where the previous one had " + previousRows
                            + (looksCut ? ", and it stops inside a line, as if it was cut" : "")
                            + ". Check that it is whole. If it is, send it with allow_shrink=true.")
                    .with("rows", rows)
                    .with("previous_rows", previousRows);
        }
    }

    /** So many rows are within a share of the previous file's. */
    static long most(long previousRows, double percent) {
        return BigDecimal.valueOf(percent)
                .multiply(BigDecimal.valueOf(previousRows))
                .movePointLeft(2)
                .min(BigDecimal.valueOf(Long.MAX_VALUE / 4))
                .longValue();
    }

    static void checkRemoved(long removed, long previousRows, double mostPercent) {
        BigDecimal most = BigDecimal.valueOf(mostPercent).stripTrailingZeros();
        if (removed > most(previousRows, mostPercent)) {
            throw ErrorCode.TOO_MANY_REMOVED
                    .because(
                            "The file would take out " + removed + " of the previous one's " + previousRows
                                    + " keys, and the table allows " + most.toPlainString()
                                    + "%. Check that its keys are spelled as before. If they are meant to go, send it with allow_shrink=true.")
                    .with("removed", removed)
                    .with("previous_rows", previousRows);
        }
    }

    static void checkChanged(FileChanges changes, long previousRows, double mostPercent) {
        if (changes.total() > most(previousRows, mostPercent)) {
            throw ErrorCode.TOO_MANY_CHANGED
                    .because(
                            "The file would add " + changes.added() + " rows, change " + changes.changed()
                                    + " and remove " + changes.removed()
                                    + ". The previous one had " + previousRows + ", and the table allows "
                                    + BigDecimal.valueOf(mostPercent)
                                            .stripTrailingZeros()
                                            .toPlainString()
                                    + "% of that. Send it with review=true to look at it first, or with allow_large_change=true.")
                    .with("added", changes.added())
                    .with("changed", changes.changed())
                    .with("removed", changes.removed())
                    .with("previous_rows", previousRows);
        }
    }
}
