package almanac.server.store;

import almanac.server.disk.PageCache;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Paces bulk writes, so that a small sync on the same disk never finds much ahead of it. While no edit is being saved,
 * slices are twice as large, and twice as many are in flight. While edits are, the {@link BulkPace} holds.
 */
final class BulkSyncs {
    private static final int QUIET_FACTOR = 2;
    private static final long QUIET_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private interface Step {
        void run() throws IOException;
    }

    private final long sliceBytes;
    private final Semaphore turns;
    private final BulkPace pace = new BulkPace(System.nanoTime());
    private volatile long lastPromptNanos = System.nanoTime();

    BulkSyncs(StoreSettings settings) {
        sliceBytes = settings.syncSliceBytes();
        turns = new Semaphore(QUIET_FACTOR * settings.bulkSyncs(), true);
    }

    void notePromptWrite(CompletableFuture<?> saved) {
        long startNanos = System.nanoTime();
        lastPromptNanos = startNanos;
        saved.thenRun(() -> pace.promptWriteEnded(startNanos, System.nanoTime()));
    }

    /** How much a writer may leave unsynced. */
    long sliceBytes() {
        return isQuiet() ? QUIET_FACTOR * sliceBytes : Math.min(sliceBytes, pace.mostSliceBytes(System.nanoTime()));
    }

    /** Sends a slice to the disk, without the flush that the edits' syncs would queue behind. */
    void writeBack(Path file, long bytes) throws IOException {
        inTurn(bytes, () -> PageCache.writeBack(file));
    }

    void sync(FileChannel channel, long bytes) throws IOException {
        inTurn(bytes, () -> channel.force(false));
    }

    private void inTurn(long bytes, Step step) throws IOException {
        if (!isQuiet()) {
            long dueNanos = System.nanoTime() + pace.book(bytes, System.nanoTime());
            for (long left; (left = dueNanos - System.nanoTime()) > 0; ) {
                LockSupport.parkNanos(left);
                pace.woke(dueNanos, System.nanoTime());
            }
        }
        int permits = isQuiet() ? 1 : QUIET_FACTOR;
        turns.acquireUninterruptibly(permits);
        try {
            step.run();
        } finally {
            turns.release(permits);
        }
    }

    private boolean isQuiet() {
        return System.nanoTime() - lastPromptNanos > QUIET_AFTER_NANOS;
    }
}
