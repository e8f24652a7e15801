package almanac.engine.port;

import almanac.engine.core.AlmanacException;
import almanac.format.bytes.CorruptFileException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * Runs a node's engine code as tasks. <b>Only one task runs at a time</b>, and it gives way only inside {@link #await},
 * so tasks share state without locks and read top to bottom. Callbacks on futures run on any thread, and so may touch
 * no such state.
 *
 * <p>A committer also has {@linkplain #partitions partitions}: further schedulers, whose tasks run beside this one's. Each has state of its
 * own. "Tasks only" means those of the scheduler that an object was given, and other tasks reach it by {@link #call}.
 */
public interface Scheduler {
    /** Starts a task. Any thread may call this. */
    <T> CompletableFuture<T> spawn(Supplier<T> task);

    /** Lets other tasks run until the future is done, then returns its value or throws its exception. Any task. */
    <T> T await(CompletableFuture<T> future);

    /** On a committer there are at least two: the first sends its packs, and its tables are divided among the others. */
    List<Scheduler> partitions();

    /** False in a task of another of the node's schedulers. */
    boolean isCurrent();

    /** Guards state that belongs to this scheduler's tasks. */
    default void requireCurrent() {
        if (!isCurrent()) {
            throw new IllegalStateException("A task has reached for the state of another scheduler");
        }
    }

    /** Starts a task that the node can't do without, and that can't be begun again. If it fails, the node's process ends. */
    default void startVital(String name, Runnable task) {
        start(name, task);
    }

    /** Does work in a task of this scheduler, which is the caller's own if that is one. Any task. */
    default <T> T call(Supplier<T> work) {
        return isCurrent() ? work.get() : await(spawn(work));
    }

    /** Runs heavy work on other threads. The work touches only immutable data, or data handed over to it. */
    <T> CompletableFuture<T> compute(Supplier<T> work);

    /** Completes after the delay. Completing it early frees the timer; so does cancelling, which costs a stack trace. */
    CompletableFuture<Void> timer(long millis);

    /** The same result, given on the calling event loop, for light work that would otherwise fall to a task. Other callers get it as it is. */
    default <T> CompletableFuture<T> onCallersLoop(CompletableFuture<T> result) {
        return result;
    }

    /** A clock that never jumps. Its zero means nothing. */
    long monotonicMillis();

    /** The time of day, for people to read. Nothing is decided by it. */
    long wallMillis();

    long random();

    /** Starts a task that nobody waits for, and logs its failure. */
    void start(String name, Runnable task);

    /** Where work that nobody waits for reports its failures. Any thread. */
    Troubles troubles();

    /**
     * What {@link #await} throws for a future that failed. A mapped page that couldn't be read, which Java reports as an
     * error, is damage like a bad checksum.
     */
    static RuntimeException failureOf(CompletionException wrapped) {
        return switch (AlmanacException.unwrap(wrapped)) {
            case RuntimeException failure -> failure;
            case InternalError fault
            when String.valueOf(fault.getMessage()).contains("unsafe memory access") ->
                new CorruptFileException("a page of a mapped file can't be read");
            default -> wrapped;
        };
    }

    /** Waits for heavy work that runs on other threads. Tasks only. */
    default <T> T computed(Supplier<T> work) {
        return await(compute(work));
    }

    /**
     * Runs work that is likely to be short, and that somebody waits for. Until it has proved long, what it and its tasks
     * {@link #compute} doesn't queue behind other work. Tasks only.
     */
    default <T> T favouring(Supplier<T> work) {
        return work.get();
    }

    /** Runs a part of an upload. What it and its tasks {@link #compute} keeps off the cores of lookups and edits. Tasks only. */
    default <T> T asBulk(Supplier<T> work) {
        return work.get();
    }

    default void sleep(long millis) {
        await(timer(millis));
    }

    /** Waits for the future, but no longer than {@code millis}. Returns whether it is done. */
    default boolean awaitDone(CompletableFuture<?> future, long millis) {
        if (!future.isDone()) {
            CompletableFuture<Void> timer = timer(millis);
            await(CompletableFuture.anyOf(future.handle((_, _) -> true), timer));
            timer.complete(null);
        }
        return future.isDone();
    }
}
