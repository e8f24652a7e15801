package almanac.readers.parse;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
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
    private final Set<Share> queued = new HashSet<>();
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

    /** One file's chunks whose rows have not been taken yet. */
    final class Share {
        private final LongSupplier rank;
        private long ownBytes;

        private Share(LongSupplier rank) {
            this.rank = rank;
        }

        /**
         * Null if its reader may take in more text, and otherwise a future after which to ask again. One whose chunks nobody takes stops only
         * itself. Half of the budget is kept for the files of the lowest rank. Small uploads don't ask, and may keep the memory full, so one
         * reader with nothing queued gets a turn whenever as much as the whole budget has been taken.
         */
        @Nullable
        CompletableFuture<Void> awaitRoom() {
            synchronized (TextMemory.this) {
                long own = rank.getAsLong();
                long lowest = queued.stream()
                        .mapToLong(other -> other.rank.getAsLong())
                        .min()
                        .orElse(Long.MAX_VALUE);
                long behindBytes = queued.stream()
                        .filter(other -> other.rank.getAsLong() > lowest)
                        .mapToLong(other -> other.ownBytes)
                        .sum();
                // Gathered text alone stops nobody: it may belong to senders that have stalled.
                if (queuedBytes == 0
                        || (ownBytes < limitBytes / 2
                                && gatheredBytes + queuedBytes < limitBytes
                                && (own <= lowest || behindBytes < limitBytes / 2))
                        || (ownBytes == 0 && (own < lowest || takenBytes >= limitBytes))) {
                    takenBytes = 0;
                    return null;
                }
                if (change == null) {
                    change = new CompletableFuture<>();
                }
                return change;
            }
        }

        void count(long bytes) {
            CompletableFuture<Void> waiting = null;
            synchronized (TextMemory.this) {
                ownBytes += bytes;
                queuedBytes += bytes;
                if (ownBytes > 0) {
                    queued.add(this);
                } else {
                    queued.remove(this);
                }
                if (bytes < 0) {
                    takenBytes -= bytes;
                    waiting = change;
                    change = null;
                }
            }
            if (waiting != null) {
                waiting.complete(null);
            }
        }
    }

    Share open(LongSupplier rank) {
        return new Share(rank);
    }

    /** How much text a reader should gather before parsing it: little, once many slow senders are gathering. */
    synchronized int gatherBytes() {
        return gatheredBytes > limitBytes / 2 ? IDLE_TEXT_BYTES : chunkBytes * 3 / 4;
    }

    /** Counts text that readers are gathering into chunks. */
    synchronized void countGathered(long bytes) {
        gatheredBytes += bytes;
    }

    synchronized long heldBytes() {
        return gatheredBytes + queuedBytes;
    }
}
