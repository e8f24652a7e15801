package almanac.engine.simulation;

import almanac.engine.core.AlmanacException;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.Scheduler;
import almanac.engine.port.Troubles;
import almanac.engine.rebase.TooWideException;
import almanac.format.bytes.CorruptFileException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** A process from its start to its crash, and the scheduler of its tasks. */
final class Life implements Scheduler {
    /** Set in the tasks of partitions. */
    private static final ThreadLocal<Partition> PARTITION = new ThreadLocal<>();

    final World world;
    final String id;

    /** Completes at the crash. */
    final CompletableFuture<Void> end = new CompletableFuture<>();

    /** The longest that heavy work takes, and that a task which could run is kept waiting. */
    long computeMicros = 300;

    /** What each computation waits for a thread, as on an overloaded node. */
    long queuedMicros;

    long jitterMicros;

    long wallOffsetMillis = 1_800_000_000_000L;
    private final Troubles troubles = new Troubles(this::monotonicMillis);
    private final List<Scheduler> partitions = List.of(new Partition(), new Partition(), new Partition());
    long monotonicOffsetMillis;
    private long pausedUntilMicros;

    Life(World world, String id) {
        this.world = world;
        this.id = id;
        this.monotonicOffsetMillis = world.dice.between(-1_000_000_000, 1_000_000_000);
    }

    boolean isAlive() {
        return !end.isDone();
    }

    boolean isPaused() {
        return pausedUntilMicros > world.nowMicros();
    }

    /** Its tasks never run again, not even their {@code finally} blocks. */
    void crash() {
        end.complete(null);
    }

    void pause(long millis) {
        pausedUntilMicros = Math.max(pausedUntilMicros, world.nowMicros() + 1000 * millis);
    }

    /** Does something within this process: late if it is paused, and never if it has crashed. */
    void after(long micros, Runnable action) {
        world.after(micros, () -> {
            if (isPaused()) {
                after(pausedUntilMicros - world.nowMicros() + world.dice.between(0, 3000), action);
            } else if (isAlive()) {
                action.run();
            }
        });
    }

    @Override
    public <T> CompletableFuture<T> spawn(Supplier<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        after(jitter(), () -> world.begin(() -> complete(result, task)));
        return result;
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
        if (!future.isDone()) {
            Thread task = Thread.currentThread();
            future.whenComplete((_, _) -> after(jitter(), () -> world.resume(task)));
            world.suspend();
        }
        try {
            return future.join();
        } catch (CompletionException e) {
            throw Scheduler.failureOf(e);
        }
    }

    @Override
    public List<Scheduler> partitions() {
        return partitions;
    }

    @Override
    public boolean isCurrent() {
        return PARTITION.get() == null;
    }

    @Override
    public <T> CompletableFuture<T> compute(Supplier<T> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        after(queuedMicros + world.dice.spread(computeMicros), () -> complete(result, work));
        return result;
    }

    @Override
    public CompletableFuture<Void> timer(long millis) {
        CompletableFuture<Void> timer = new CompletableFuture<>();
        after(1000 * millis, () -> timer.complete(null));
        return timer;
    }

    @Override
    public long monotonicMillis() {
        return world.nowMillis() + monotonicOffsetMillis;
    }

    @Override
    public long wallMillis() {
        return world.nowMillis() + wallOffsetMillis;
    }

    @Override
    public Troubles troubles() {
        return troubles;
    }

    @Override
    public long random() {
        return world.dice.any();
    }

    @Override
    public void start(String name, Runnable task) {
        spawn(() -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                world.fail(new AssertionError("the task '" + name + "' on " + id + " failed: " + e, e));
            }
            return true;
        });
    }

    private <T> void complete(CompletableFuture<T> result, Supplier<T> work) {
        try {
            result.complete(work.get());
        } catch (AlmanacException | MissingObjectException | TooWideException e) {
            result.completeExceptionally(e);
        } catch (CorruptFileException e) {
            if (world.hasDamage) {
                result.completeExceptionally(e);
            } else {
                world.fail(e);
            }
        } catch (RuntimeException | Error e) {
            world.fail(e);
        }
    }

    private long jitter() {
        return jitterMicros == 0 ? 0 : world.dice.between(0, jitterMicros);
    }

    /** Its tasks take turns with all others, and differ only in what they may touch. */
    private final class Partition implements Scheduler {
        @Override
        public <T> CompletableFuture<T> spawn(Supplier<T> task) {
            return Life.this.spawn(() -> {
                PARTITION.set(this);
                return task.get();
            });
        }

        @Override
        public void start(String name, Runnable task) {
            Life.this.start(name, () -> {
                PARTITION.set(this);
                task.run();
            });
        }

        @Override
        public boolean isCurrent() {
            return equals(PARTITION.get());
        }

        @Override
        public List<Scheduler> partitions() {
            return partitions;
        }

        @Override
        public <T> T await(CompletableFuture<T> future) {
            return Life.this.await(future);
        }

        @Override
        public <T> CompletableFuture<T> compute(Supplier<T> work) {
            return Life.this.compute(work);
        }

        @Override
        public CompletableFuture<Void> timer(long millis) {
            return Life.this.timer(millis);
        }

        @Override
        public long monotonicMillis() {
            return Life.this.monotonicMillis();
        }

        @Override
        public long wallMillis() {
            return Life.this.wallMillis();
        }

        @Override
        public long random() {
            return Life.this.random();
        }

        @Override
        public Troubles troubles() {
            return troubles;
        }
    }
}
