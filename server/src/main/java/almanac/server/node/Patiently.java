package almanac.server.node;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.storage.Damage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Makes an operator's call again while the cluster is unavailable, so that the loss of a node only delays it. */
public final class Patiently {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration PAUSE = Duration.ofMillis(200);

    private Patiently() {}

    /** Blocks. Throws the call's own failure, without a future's wrapper. */
    public static <T> T await(Supplier<CompletableFuture<T>> call) {
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            try {
                return call.get().join();
            } catch (CompletionException wrapped) {
                Throwable cause = AlmanacException.unwrap(wrapped);
                boolean passing =
                        cause instanceof AlmanacException e && e.code() == ErrorCode.UNAVAILABLE && !Damage.isLoss(e);
                if (!passing || System.nanoTime() - deadlineNanos > 0) {
                    throw cause instanceof RuntimeException failure ? failure : wrapped;
                }
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        }
    }
}
