package almanac.server.disk;

import static java.util.concurrent.TimeUnit.SECONDS;

import almanac.engine.core.ErrorCode;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Supplier;

/** The store's threads. They are never interrupted, since that would close a file that other threads are reading. */
public final class Threads {
    private static final int MAX_WAITING_TASKS = 65_536;

    /** With hardly any cores, work that gave way would starve. */
    private static final int BULK_NICENESS = Runtime.getRuntime().availableProcessors() > 2 ? 10 : 0;

    private static final MethodHandle NICE = Libc.function("nice", ValueLayout.JAVA_INT);

    private Threads() {}

    /** Daemon threads for bulk work, which give way to those of lookups and edits. Linux keeps a priority for each thread. */
    public static ThreadFactory yielding(String name) {
        ThreadFactory threads = Thread.ofPlatform().name(name + "-", 1).daemon().factory();
        return work -> threads.newThread(() -> {
            try {
                int _ = (int) NICE.invokeExact(BULK_NICENESS);
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
            work.run();
        });
    }

    /** Daemon threads, started as needed, behind a bounded queue. */
    public static ExecutorService pool(String name, int threads) {
        return pool(threads, Thread.ofPlatform().name(name + "-", 0).daemon().factory());
    }

    public static ExecutorService pool(int threads, ThreadFactory factory) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads, threads, 60, SECONDS, new LinkedBlockingQueue<>(MAX_WAITING_TASKS), factory);
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    /** Work that a pool has no room for fails as {@code UNAVAILABLE}. */
    public static <T> CompletableFuture<T> submit(Executor pool, Supplier<T> work) {
        try {
            return CompletableFuture.supplyAsync(work, pool);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(
                    ErrorCode.UNAVAILABLE.because("the store is busy or stopping; try again"));
        }
    }

    public static void join(Thread thread) {
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
