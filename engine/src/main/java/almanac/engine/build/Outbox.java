package almanac.engine.build;

import almanac.engine.port.Scheduler;
import almanac.engine.task.Signal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** What all of a builder's uploads have packed and not yet saved. It keeps that within a bound. Tasks only. */
public final class Outbox {
    private final Scheduler scheduler;
    private final long limitBytes;
    private final Signal emptied = new Signal();
    /** A place for each file that waits, in the order in which they came. */
    private final Deque<Object> line = new ArrayDeque<>();

    /** Of the files that have passed the first in the line. */
    private long passedBytes;

    private long gatheredBytes;
    private long waitingBytes;
    private long savingBytes;

    public Outbox(Scheduler scheduler, long limitBytes) {
        this.scheduler = scheduler;
        this.limitBytes = limitBytes;
    }

    void gather(long bytes) {
        gatheredBytes += bytes;
    }

    /**
     * Then an upload saves what it has, and doesn't wait until that fills a file. If full files that wait for the store are
     * the cause, it first gives those a moment, since a file that is saved early is a small one.
     */
    boolean staysCrowded() {
        emptied.awaitUntil(scheduler, () -> waitingBytes == 0 || !isCrowded(), 1000);
        return isCrowded();
    }

    boolean isCrowded() {
        return gatheredBytes + waitingBytes > limitBytes / 2;
    }

    /**
     * Waits until so many more bytes may be on their way to the store, and runs the work that takes them there. Files that fit
     * pass one that doesn't, until they add up to the bound.
     */
    public <T> CompletableFuture<T> send(long bytes, Supplier<T> save) {
        waitingBytes += bytes;
        Object place = new Object();
        line.add(place);
        BooleanSupplier mayGo = () -> (savingBytes == 0 || savingBytes + bytes <= limitBytes / 2)
                && (passedBytes < limitBytes || place.equals(line.peek()));
        while (!mayGo.getAsBoolean()) {
            emptied.awaitUntil(scheduler, mayGo, 1000);
        }
        passedBytes = place.equals(line.peek()) ? 0 : passedBytes + bytes;
        line.remove(place);
        waitingBytes -= bytes;
        savingBytes += bytes;
        emptied.raise();
        return scheduler.spawn(() -> {
            try {
                return save.get();
            } finally {
                savingBytes -= bytes;
                emptied.raise();
            }
        });
    }
}
