package almanac.checker.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs the clients' actions, each on a thread of its own. One thread sets it up and finishes it. */
final class Schedule {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Thread> timers = new ArrayList<>();
    private final CountDownLatch finishing = new CountDownLatch(1);
    private final AtomicReference<@Nullable RuntimeException> crash = new AtomicReference<>();

    /** Starts an action at random times, without waiting for earlier ones unless too many are under way. */
    void every(SplittableRandom random, int meanMillis, int atOnce, Consumer<RandomGenerator> action) {
        Semaphore slots = new Semaphore(atOnce);
        timers.add(Thread.startVirtualThread(() -> {
            try {
                while (!finishing.await(random.nextInt(2 * meanMillis), TimeUnit.MILLISECONDS)) {
                    SplittableRandom own = random.split();
                    if (slots.tryAcquire()) {
                        start(() -> {
                            action.accept(own);
                            slots.release();
                        });
                    }
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }));
    }

    void start(Runnable action) {
        threads.execute(() -> {
            try {
                action.run();
            } catch (RuntimeException e) {
                crash.compareAndSet(null, e);
            }
        });
    }

    /** What is still open after a long wait is left so in the record, where it counts as a violation. */
    void finish() throws InterruptedException {
        finishing.countDown();
        for (Thread timer : timers) {
            timer.join();
        }
        threads.shutdown();
        if (!threads.awaitTermination(PATIENCE.toSeconds(), TimeUnit.SECONDS)) {
            threads.shutdownNow();
        }
        threads.close();
        RuntimeException failure = crash.get();
        if (failure != null) {
            throw new IllegalStateException("A client of the workload crashed", failure);
        }
    }

    void abandon() {
        finishing.countDown();
        threads.shutdownNow();
    }
}
