package almanac.readers.parse;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps the text of all uploads within one budget, by making readers wait. Any thread. */
final class TextMemory {
    /** Up to this size an upload is small: it has threads set aside, and waits for no large one. */
    static final int SMALL_UPLOAD_BYTES = 1 << 20;

    /** The whole rows that a slow or stalled sender may keep unparsed. */
    static final int IDLE_TEXT_BYTES = 64 << 10;

    private final int chunkBytes;
    private final long limitBytes;
    private @Nullable CompletableFuture<Void> change;
    private long gatheredBytes;
    private long queuedBytes;

    /** Since a reader last got room. */
    private long takenBytes;

    /** Each thread's own buffers take about six chunks more. */
    TextMemory(long memoryBytes, int threads) {
        chunkBytes = Math.clamp(memoryBytes / 8 / threads, 64 << 10, 4 << 20);
        limitBytes = Math.min(memoryBytes / 2, 8L * chunkBytes * threads);
    }

    /** The text that is parsed as one task. */
    int chunkBytes() {
        return chunkBytes;
    }

    /**
     * Null if a reader that has so much queued may take in more text, and otherwise a future after which to ask again. One
     * whose chunks nobody takes stops only itself. Small uploads don't ask, and may keep the memory full, so one reader with
     * nothing queued gets a turn whenever as much as the whole budget has been taken.
     */
    synchronized @Nullable CompletableFuture<Void> awaitRoom(long ownBytes) {
        // Gathered text alone stops nobody: it may belong to senders that have stalled.
        if (queuedBytes == 0
                || (ownBytes < limitBytes / 2 && gatheredBytes + queuedBytes < limitBytes)
                || (ownBytes == 0 && takenBytes >= limitBytes)) {
            takenBytes = 0;
            return null;
        }
        if (change == null) {
            change = new CompletableFuture<>();
        }
        return change;
    }

    /** How much text a reader should gather before parsing it: little, once many slow senders are gathering. */
    synchronized int gatherBytes() {
        return gatheredBytes > limitBytes / 2 ? IDLE_TEXT_BYTES : chunkBytes * 3 / 4;
    }

    /** Counts text that readers are gathering into chunks, and chunks whose rows have not been taken yet. */
    void count(long gatheredChange, long queuedChange) {
        CompletableFuture<Void> waiting = null;
        synchronized (this) {
            gatheredBytes += gatheredChange;
            queuedBytes += queuedChange;
            if (queuedChange < 0) {
                takenBytes -= queuedChange;
                waiting = change;
                change = null;
            }
        }
        if (waiting != null) {
            waiting.complete(null);
        }
    }

    synchronized long heldBytes() {
        return gatheredBytes + queuedBytes;
    }
}
