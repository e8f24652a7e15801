package almanac.server.node;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Constructor;
import java.lang.reflect.InaccessibleObjectException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/**
 * Virtual threads with a carrier thread of their own. In a pool that several schedulers shared, each task that woke another would also
 * wake an idle carrier, only for that to find the scheduler's lock taken.
 *
 * <p>The JDK has no public way to do this. Without the options that open {@code java.lang} and export {@code jdk.internal.vm}, or on a
 * release that has changed them, the threads share the JDK's own pool or are never pinned. That is slower and as safe.
 *
 * @param cpuNanos the carrier's processor time, or the clock if it is shared
 */
record Carrier(String name, ThreadFactory virtualThreads, boolean isOwn, LongSupplier cpuNanos) {
    private static final MethodHandle PIN = ofContinuation("pin");
    private static final MethodHandle UNPIN = ofContinuation("unpin");

    static Carrier named(String name) {
        try {
            Constructor<?> builder = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
            builder.setAccessible(true);
            ThreadPoolExecutor carrier = new ThreadPoolExecutor(
                    1,
                    1,
                    0,
                    TimeUnit.SECONDS,
                    new LinkedTransferQueue<>(),
                    Thread.ofPlatform().daemon().name(name).factory());
            long id = CompletableFuture.supplyAsync(Thread::currentThread, carrier)
                    .join()
                    .threadId();
            return new Carrier(
                    name,
                    ((Thread.Builder) builder.newInstance(carrier)).factory(),
                    true,
                    () -> ManagementFactory.getThreadMXBean().getThreadCpuTime(id));
        } catch (ReflectiveOperationException | InaccessibleObjectException e) {
            LoggerFactory.getLogger(Carrier.class).debug("The engine's tasks share the JDK's carrier threads", e);
            return new Carrier(name, Thread.ofVirtual().factory(), false, System::nanoTime);
        }
    }

    /**
     * Until {@link #unpin}, the calling thread keeps the carrier while it waits for a lock. A task that left it would take its scheduler's
     * lock along. All others would then queue for that lock one by one, and it behind them. See journal/ten-times-the-load.md.
     */
    void pin() {
        try {
            if (isOwn) {
                PIN.invokeExact();
            }
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    void unpin() {
        try {
            if (isOwn) {
                UNPIN.invokeExact();
            }
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private static MethodHandle ofContinuation(String name) {
        MethodType type = MethodType.methodType(void.class);
        try {
            return MethodHandles.lookup().findStatic(Class.forName("jdk.internal.vm.Continuation"), name, type);
        } catch (ReflectiveOperationException e) {
            LoggerFactory.getLogger(Carrier.class).debug("The engine's tasks can't be pinned", e);
            return MethodHandles.empty(type);
        }
    }
}
