package almanac.engine.admit;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A 4xx and a missed deadline say that the request wrote nothing. So none may be told once an attempt at its write may have been saved.
 * Whatever goes on after such an attempt passes its failures through here.
 */
public final class OpenAttempt {
    private OpenAttempt() {}

    /** What to tell in place of a failure that came after the attempt. */
    public static AlmanacException before(AlmanacException later) {
        boolean isLate = Deadlines.isMissed(later);
        if (later.code().status() >= 500 && !isLate) {
            return later;
        }
        return ErrorCode.UNAVAILABLE.because("The write may have been saved, but the node then "
                + (isLate ? "ran out of time" : "met " + later.code().code())
                + ". Retry it with the same Idempotency-Key.");
    }

    /** Runs what follows the attempt. */
    public static <T extends @Nullable Object> T then(Supplier<T> rest) {
        try {
            return rest.get();
        } catch (AlmanacException e) {
            throw before(e);
        }
    }
}
