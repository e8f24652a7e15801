package almanac.engine.upload;

import almanac.engine.port.Scheduler;
import almanac.engine.task.Signal;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What all of a builder's uploads have packed and not yet saved. It keeps that within a bound. Tasks only. */
final class Outbox {
    private final Scheduler scheduler;
    private final long limitBytes;
    private final Signal emptied = new Signal();
    private long gatheredBytes;
    private long waitingBytes;
    private long savingBytes;

    Outbox(Scheduler scheduler, long limitBytes) {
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

    private boolean isCrowded() {
        return gatheredBytes + waitingBytes > limitBytes / 2;
    }

    /** Waits until so many more bytes may be on their way to the store, and runs the work that takes them there. */
    <T> CompletableFuture<T> send(long bytes, Supplier<T> save) {
        waitingBytes += bytes;
        while (savingBytes > 0 && savingBytes + bytes > limitBytes / 2) {
            emptied.awaitUntil(scheduler, () -> savingBytes == 0 || savingBytes + bytes <= limitBytes / 2, 1000);
        }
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
