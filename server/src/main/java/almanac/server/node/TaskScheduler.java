package almanac.server.node;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.port.Scheduler;
import almanac.engine.port.Troubles;
import almanac.server.disk.Rounds;
import almanac.server.disk.Threads;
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
import java.util.function.Consumer;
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

    /** Where the current task's work is computed, unless by the usual workers. */
    private static final ScopedValue<Workers> WORKERS = ScopedValue.newInstance();

    private sealed interface Workers {
        record Favoured(AtomicLong leftNanos) implements Workers {}

        record Bulk() implements Workers {}
    }

    @SuppressWarnings("serial")
    private static final class Turn extends ReentrantLock {
        @Nullable
        Thread holder() {
            return getOwner();
        }
    }

    private final Turn turn = new Turn();

    /** Written only with the turn. */
    private final AtomicLong turns = new AtomicLong();

    private final Carrier carrier;

    /** The node's schedulers, the main one first. */
    private final List<TaskScheduler> family;

    private final ScheduledThreadPoolExecutor timers;
    private final ExecutorService workers;
    private final ExecutorService favouredWorkers;
    private final ExecutorService bulkWorkers;
    private final SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());

    private final Troubles troubles;

    public TaskScheduler(int workerThreads) {
        this(workerThreads, Thread.ofPlatform().daemon().name("compute-", 1).factory());
    }

    public TaskScheduler(int workerThreads, ThreadFactory threads) {
        carrier = Carrier.named("engine");
        family = new CopyOnWriteArrayList<>(List.of(this));
        troubles = new Troubles(this::monotonicMillis);
        timers = Rounds.timer("timers");
        timers.setRemoveOnCancelPolicy(true);
        workers = Executors.newFixedThreadPool(workerThreads, threads);
        favouredWorkers = Executors.newFixedThreadPool(
                workerThreads, Thread.ofPlatform().daemon().name("favoured-", 1).factory());
        bulkWorkers = Executors.newFixedThreadPool(workerThreads, Threads.bulk("compute-bulk"));
    }

    private TaskScheduler(TaskScheduler main, String name) {
        carrier = Carrier.named(name);
        family = main.family;
        troubles = main.troubles;
        timers = main.timers;
        workers = main.workers;
        favouredWorkers = main.favouredWorkers;
        bulkWorkers = main.bulkWorkers;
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
        Workers chosen = WORKERS.isBound() ? WORKERS.get() : null;
        carrier.virtualThreads()
                .newThread(() -> {
                    takeTurn();
                    try {
                        result.complete(
                                chosen == null
                                        ? task.get()
                                        : ScopedValue.where(WORKERS, chosen).call(task::get));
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
        turns.setOpaque(turns.getPlain() + 1);
        carrier.pin();
    }

    private void endTurn() {
        turn.unlock();
        carrier.unpin();
    }

    @Override
    public <T> CompletableFuture<T> compute(Supplier<T> work) {
        Workers chosen = WORKERS.isBound() ? WORKERS.get() : null;
        if (chosen instanceof Workers.Favoured(AtomicLong leftNanos) && leftNanos.get() > 0) {
            return CompletableFuture.supplyAsync(() -> charging(leftNanos, work), favouredWorkers);
        }
        return CompletableFuture.supplyAsync(work, chosen instanceof Workers.Bulk ? bulkWorkers : workers);
    }

    private static <T> T charging(AtomicLong leftNanos, Supplier<T> work) {
        long startNanos = System.nanoTime();
        try {
            return work.get();
        } finally {
            leftNanos.addAndGet(startNanos - System.nanoTime());
        }
    }

    @Override
    public <T> T favouring(Supplier<T> work) {
        return ScopedValue.where(WORKERS, new Workers.Favoured(new AtomicLong(FAVOUR_NANOS)))
                .call(work::get);
    }

    @Override
    public <T> T asBulk(Supplier<T> work) {
        return ScopedValue.where(WORKERS, new Workers.Bulk()).call(work::get);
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

    @Override
    public void startVital(String name, Runnable task) {
        start(name, () -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                Thread thread = Thread.currentThread();
                thread.setName(name);
                thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
            }
        });
    }

    /** Tells the listener once this scheduler or one of its partitions is {@linkplain Watchdog wedged}. */
    void watch(Consumer<Throwable> onWedged) {
        ScheduledExecutorService timer = Rounds.timer("watchdog");
        for (TaskScheduler member : family) {
            var _ = Rounds.repeat(timer, "watch the tasks", Watchdog.LOOK_MILLIS, new Watchdog(member, onWedged)::look);
        }
    }

    /** How often a task has begun or gone on. Any thread, as for the next two. */
    long turns() {
        return turns.getOpaque();
    }

    /** The task that has the turn. */
    @Nullable
    Thread holder() {
        return turn.holder();
    }

    Carrier carrier() {
        return carrier;
    }

    /** Null unless the calling thread is an event loop. */
    static @Nullable EventLoop currentLoop() {
        return Thread.currentThread() instanceof FastThreadLocalThread
                        && ThreadExecutorMap.currentExecutor() instanceof EventLoop loop
                ? loop
                : null;
    }
}
