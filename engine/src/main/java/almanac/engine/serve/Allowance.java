package almanac.engine.serve;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.engine.Problem;
import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Permits;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the lookups of one request share. Their answers stay on its charge until the caller closes that. The heavy ones go
 * one at a time, so that a small request can't ask for much work, not even work that ends in a refusal. Tasks only.
 */
public final class Allowance {
    public static final int MAX_REPLY_BYTES = 128 << 20;

    final Charge charge;
    private final Permits heavy;
    private long measuredBytes;

    /** Of the first heavy lookup that found no room. The others don't each wait as long again. */
    private @Nullable Problem noRoom;

    public Allowance(Scheduler scheduler, Charge charge) {
        this.charge = charge;
        this.heavy = new Permits(scheduler, 1);
    }

    /** Any thread. */
    public static RuntimeException replyTooLarge() {
        return ErrorCode.TOO_LARGE.because(
                "The reply would hold more than " + (MAX_REPLY_BYTES >> 20) + " MiB. Look up fewer keys at a time.");
    }

    <T> T alone(Supplier<T> heavyLookup) {
        return heavy.with(() -> {
            if (measuredBytes > MAX_REPLY_BYTES) {
                throw replyTooLarge();
            }
            if (noRoom != null) {
                throw new AlmanacException(noRoom);
            }
            try {
                return heavyLookup.get();
            } catch (AlmanacException e) {
                noRoom = Budget.isOverload(e) ? e.problem() : null;
                throw e;
            }
        });
    }

    /** Notes the size of a heavy lookup's rows, and throws 413 if they are past a limit. */
    void measured(long bytes) {
        measuredBytes += bytes;
        if (bytes > SlicedLookup.MAX_BYTES) {
            throw ErrorCode.TOO_LARGE.because("These rows hold more than " + (SlicedLookup.MAX_BYTES >> 20)
                    + " MiB. Look up fewer keys at a time.");
        }
        if (measuredBytes > MAX_REPLY_BYTES) {
            throw replyTooLarge();
        }
    }
}
