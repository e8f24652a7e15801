package almanac.server.backup;

import almanac.engine.catalog.Hold;
import almanac.engine.task.Tasks;
import almanac.server.disk.Rounds;
import almanac.server.node.OperatorMap;
import java.util.UUID;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Keeps a {@link Hold} in place until closed. */
final class CleanerHold implements AutoCloseable {
    private static final long RENEW_SECONDS = 2;

    /** No cleaner, however short its rounds, lets a hold lapse within this. */
    private static final long SAFE_NANOS = TimeUnit.SECONDS.toNanos(Hold.LAPSES_AFTER_ROUNDS - 1);

    private final OperatorMap map;
    private final String name = UUID.randomUUID().toString();
    private final Hold hold = new Hold(System.currentTimeMillis());
    private final ScheduledExecutorService renewals = Rounds.timer("hold");

    private long renewedAtNanos = System.nanoTime();
    private boolean unbroken = true;

    CleanerHold(OperatorMap map) {
        this.map = map;
        renew();
        var _ = Rounds.repeat(renewals, "renew the hold", 1000 * RENEW_SECONDS, this::renew);
    }

    /** Whether it has surely been in place throughout, so that a missing file can't be the cleaner's doing. */
    synchronized boolean isUnbroken() {
        unbroken &= System.nanoTime() - renewedAtNanos < SAFE_NANOS;
        return unbroken;
    }

    private void renew() {
        long startNanos = System.nanoTime();
        map.set(Hold.FAMILY, name, hold);
        synchronized (this) {
            if (isUnbroken()) {
                renewedAtNanos = startNanos;
            }
        }
    }

    /** A hold that can't be lifted lapses. */
    @Override
    public void close() {
        renewals.close();
        Tasks.attempt("lift the hold", () -> map.set(Hold.FAMILY, name, null));
    }
}
