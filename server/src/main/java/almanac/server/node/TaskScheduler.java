package almanac.server.node;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.port.Scheduler;
import almanac.engine.port.Troubles;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.internal.ThreadExecutorMap;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks as virtual threads under one lock, which a task lets go of only while it waits. They have a single
 * {@linkplain Carrier carrier}, so the lock is never contended and a switch costs no system call. A partition is another
 * such scheduler, with the same timers and workers.
 */
public final class TaskScheduler implements Scheduler {

    /** Favoured work has proved long once it has computed for this long. A file of a few megabytes takes less. */
    private static final long FAVOUR_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The nanoseconds that the current task's work has left of that. */
    private static final ScopedValue<AtomicLong> FAVOUR = ScopedValue.newInstance();

    private final ReentrantLock turn = new ReentrantLock();
    private final Carrier carrier;

    /** The node's schedulers, the main one first. */
    private final List<TaskScheduler> family;

    private final ScheduledThreadPoolExecutor timers;
    private final ExecutorService workers;
    private final ExecutorService favouredWorkers;
    private final SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());

    private final Troubles troubles;

    public TaskScheduler(int workerThreads) {
        this(workerThreads, Thread.ofPlatform().daemon().name("compute-", 1).factory());
    }

    public TaskScheduler(int workerThreads, ThreadFactory threads) {
        carrier = Carrier.named("engine");
        family = new CopyOnWriteArrayList<>(List.of(this));
        troubles = new Troubles(this::monotonicMillis);
        timers = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().daemon().name("timers").factory());
        timers.setRemoveOnCancelPolicy(true);
        workers = Executors.newFixedThreadPool(workerThreads, threads);
        favouredWorkers = Executors.newFixedThreadPool(
                workerThreads, Thread.ofPlatform().daemon().name("favoured-", 1).factory());
    }

    private TaskScheduler(TaskScheduler main, String name) {
        carrier = Carrier.named(name);
        family = main.family;
        troubles = main.troubles;
        timers = main.timers;
        workers = main.workers;
        favouredWorkers = main.favouredWorkers;
    }

    /** Before the first task. {@code count} is that of the partitions which have tables. */
    public void addPartitions(int count) {
        for (int number = 0; number <= count; number++) {
            family.add(new TaskScheduler(this, "commit-" + number));
        }
    }

    @Override
    public List<Scheduler> partitions() {
        return List.copyOf(family.subList(1, family.size()));
    }

    @Override
    public boolean isCurrent() {
        return current().equals(this);
    }

    /** The scheduler of the calling task, or this one if there is none. */
    private TaskScheduler current() {
        if (!turn.isHeldByCurrentThread()) {
            for (TaskScheduler other : family) {
                if (other.turn.isHeldByCurrentThread()) {
                    return other;
                }
            }
        }
        return this;
    }

    @Override
    public <T> CompletableFuture<T> spawn(Supplier<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        AtomicLong favour = favour();
        carrier.virtualThreads()
                .newThread(() -> {
                    takeTurn();
                    try {
                        result.complete(
                                favour == null
                                        ? task.get()
                                        : ScopedValue.where(FAVOUR, favour).call(task::get));
                    } catch (RuntimeException | Error e) {
                        result.completeExceptionally(e);
                    } finally {
                        endTurn();
                    }
                })
                .start();
        return result;
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
        if (!future.isDone()) {
            TaskScheduler own = current();
            own.endTurn();
            try {
                future.handle((_, _) -> true).join();
            } finally {
                own.takeTurn();
            }
        }
        try {
            return future.join();
        } catch (CompletionException e) {
            throw Scheduler.failureOf(e);
        }
    }

    private void takeTurn() {
        turn.lock();
        carrier.pin();
    }

    private void endTurn() {
        turn.unlock();
        carrier.unpin();
    }

    @Override
    public <T> CompletableFuture<T> compute(Supplier<T> work) {
        AtomicLong favour = favour();
        if (favour == null) {
            return CompletableFuture.supplyAsync(work, workers);
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    long startNanos = System.nanoTime();
                    try {
                        return work.get();
                    } finally {
                        favour.addAndGet(startNanos - System.nanoTime());
                    }
                },
                favouredWorkers);
    }

    @Override
    public <T> T favouring(Supplier<T> work) {
        return ScopedValue.where(FAVOUR, new AtomicLong(FAVOUR_NANOS)).call(work::get);
    }

    /** Null unless the current task is favoured still. */
    private static @Nullable AtomicLong favour() {
        return FAVOUR.isBound() && FAVOUR.get().get() > 0 ? FAVOUR.get() : null;
    }

    @Override
    public CompletableFuture<Void> timer(long millis) {
        CompletableFuture<Void> fired = new CompletableFuture<>();

        // An event loop's own timers take no lock, and wake no other thread.
        ScheduledExecutorService clock = requireNonNullElse(currentLoop(), timers);
        Future<?> scheduled = clock.schedule(() -> fired.complete(null), millis, TimeUnit.MILLISECONDS);
        fired.handle((_, _) -> scheduled.cancel(false));
        return fired;
    }

    @Override
    public <T> CompletableFuture<T> onCallersLoop(CompletableFuture<T> result) {
        ScheduledExecutorService loop = currentLoop();
        return loop == null ? result : result.whenCompleteAsync((_, _) -> {}, loop);
    }

    @Override
    public long monotonicMillis() {
        return System.nanoTime() / 1_000_000;
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public Troubles troubles() {
        return troubles;
    }

    @Override
    public long random() {
        return random.nextLong();
    }

    @Override
    public void start(String name, Runnable task) {
        spawn(() -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                troubles.failed(name, "a task", e);
            }
            return true;
        });
    }

    /** Null unless the calling thread is an event loop. */
    static @Nullable EventLoop currentLoop() {
        return Thread.currentThread() instanceof FastThreadLocalThread
                        && ThreadExecutorMap.currentExecutor() instanceof EventLoop loop
                ? loop
                : null;
    }
}
