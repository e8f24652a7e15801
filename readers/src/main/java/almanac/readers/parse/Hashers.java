package almanac.readers.parse;

import almanac.engine.port.DigestKind;
import almanac.readers.csv.Slice;
import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** Hashes the pieces of all large files side by side. Any thread. */
final class Hashers {
    /** Enough that no thread runs dry while a reader waits for its socket. */
    private static final int QUEUED_PIECES_A_THREAD = 4;

    private final Executor threads;
    private final Semaphore roomBytes;

    /** @param threads must run all that it is given, also after it is closed */
    Hashers(Executor threads, int count) {
        this.threads = threads;
        this.roomBytes = new Semaphore(count * QUEUED_PIECES_A_THREAD * DigestKind.PIECE_BYTES, /* fair= */ true);
    }

    /** Adds at most a piece's bytes to a hash, once it has those before. Waits while the threads are behind. */
    CompletableFuture<MessageDigest> update(CompletableFuture<MessageDigest> before, Slice bytes) {
        // A short slice keeps all of its array alive.
        int heldBytes = Math.min(bytes.array().length, DigestKind.PIECE_BYTES);
        roomBytes.acquireUninterruptibly(heldBytes);
        return before.thenApplyAsync(
                        hash -> {
                            hash.update(bytes.array(), bytes.from(), bytes.length());
                            return hash;
                        },
                        threads)
                .whenComplete((_, _) -> roomBytes.release(heldBytes));
    }
}
