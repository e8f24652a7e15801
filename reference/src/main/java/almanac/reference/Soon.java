package almanac.reference;

import java.time.Duration;
import java.util.concurrent.Callable;

/** A short wait, for a {@link KnownBug} that never ends: its test spends the whole of it on every run. */
public final class Soon {
    private Soon() {}

    public static boolean holds(Duration within, Callable<Boolean> condition) throws Exception {
        long endNanos = System.nanoTime() + within.toNanos();
        while (System.nanoTime() - endNanos < 0) {
            if (condition.call()) {
                return true;
            }
            Thread.sleep(10);
        }
        return condition.call();
    }
}
