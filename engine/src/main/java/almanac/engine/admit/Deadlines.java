package almanac.engine.admit;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;

/** A deadline is a time on the node's monotonic clock, in milliseconds. Between machines, only what is left of it travels. */
public final class Deadlines {
    /** That of a client which has named none. Times may be subtracted from it. */
    public static final long NONE = Long.MAX_VALUE / 2;

    /** A longer timeout counts as this one, which is a year. */
    public static final long LONGEST_MILLIS = 365 * 24 * 3600 * 1000L;

    private Deadlines() {}

    public static long after(long startMillis, long timeoutMillis) {
        return startMillis + Math.min(timeoutMillis, LONGEST_MILLIS);
    }

    /** For work that was not begun. It is never saved as the outcome of an idempotency key. */
    public static AlmanacException missed() {
        return ErrorCode.UNAVAILABLE.because("The request's timeout ran out before the node could begin it.");
    }

    public static boolean isMissed(AlmanacException failure) {
        return failure.problem().equals(missed().problem());
    }

    public static void requireTime(long deadlineMillis, long nowMillis) {
        if (nowMillis >= deadlineMillis) {
            throw missed();
        }
    }
}
