package almanac.client;

import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Waits on a caller's thread, which may be a worker of a fork-join pool. */
final class Waits {
    interface Wait<T> {
        @Nullable
        T run() throws InterruptedException;
    }

    private Waits() {}

    /** For a wait that must not be given up. The thread keeps its interruption for later. */
    static void uninterrupted(Wait<?> wait) {
        boolean wasInterrupted = false;
        while (true) {
            try {
                wait.run();
                break;
            } catch (InterruptedException interrupted) {
                wasInterrupted = true;
            }
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
    }

    /** @param untilNanos when to give up, by {@link System#nanoTime} */
    static void forEnd(Thread thread, long untilNanos) {
        uninterrupted(() -> {
            TimeUnit.NANOSECONDS.timedJoin(thread, untilNanos - System.nanoTime());
            return null;
        });
    }

    /**
     * The pool adds a worker meanwhile if it can, since the JDK tells of failed connections in the common pool. Replies need
     * no worker, so the wait also ends if it can't.
     */
    static <T> @Nullable T of(Wait<T> wait) throws InterruptedException {
        AtomicReference<T> result = new AtomicReference<>();
        try {
            ForkJoinPool.managedBlock(new ForkJoinPool.ManagedBlocker() {
                @Override
                public boolean block() throws InterruptedException {
                    result.set(wait.run());
                    return true;
                }

                @Override
                public boolean isReleasable() {
                    return false;
                }
            });
            return result.get();
        } catch (RejectedExecutionException noSpareWorker) {
            return wait.run();
        }
    }
}
