package almanac.engine.admit;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.atomic.AtomicReference;

/**
 * A token bucket that holds one second's worth. A request of any size passes while there is no debt, so a large batch is
 * paid for afterwards and never starves. Any thread: it takes no lock, on which an engine task would give way.
 */
public final class Bucket {
    private record Level(double tokens, long atMillis) {}

    private final AtomicReference<Level> level = new AtomicReference<>(new Level(Double.MAX_VALUE, Long.MIN_VALUE / 2));

    /** Returns 0 if the tokens were taken, and otherwise the milliseconds until they can be. */
    public long take(long tokens, long perSecond, long nowMillis) {
        return take(tokens, perSecond, nowMillis, /* hasPassed= */ false);
    }

    /** For more of a request that has passed. */
    public void owe(long tokens, long perSecond, long nowMillis) {
        take(tokens, perSecond, nowMillis, /* hasPassed= */ true);
    }

    private long take(long tokens, long perSecond, long nowMillis, boolean hasPassed) {
        while (true) {
            Level was = requireNonNull(level.get());
            long atMillis = Math.max(nowMillis, was.atMillis());
            double available =
                    Math.min((double) perSecond, was.tokens() + (atMillis - was.atMillis()) / 1000.0 * perSecond);
            if (available < 1 && !hasPassed) {
                return (long) Math.ceil((1 - available) * 1000 / perSecond);
            }
            if (level.compareAndSet(was, new Level(available - tokens, atMillis))) {
                return 0;
            }
        }
    }
}
