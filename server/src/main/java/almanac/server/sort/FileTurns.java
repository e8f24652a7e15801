package almanac.server.sort;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Lets the files of all uploads be made in turn, as many at once as their share of memory holds. */
final class FileTurns {
    private record Turn(long bytes, Runnable start) {}

    private final long limitBytes;
    private final int threads;
    private final Executor lane;
    private final Queue<Turn> waiting = new ArrayDeque<>();
    private long usedBytes;

    FileTurns(long limitBytes, int threads, Executor lane) {
        this.limitBytes = limitBytes;
        this.threads = threads;
        this.lane = lane;
    }

    /** How many files of one upload to have in hand: if memory allows, one being stored for each one being made. */
    int fitting(long bytesEach) {
        return Math.clamp(limitBytes / Math.max(1, bytesEach), 1, 2 * threads);
    }

    CompletableFuture<byte[]> submit(long bytes, Supplier<byte[]> work) {
        CompletableFuture<byte[]> file = new CompletableFuture<>();
        synchronized (this) {
            waiting.add(new Turn(
                    bytes,
                    () -> file.completeAsync(
                            () -> {
                                try {
                                    return work.get();
                                } finally {
                                    admit(bytes);
                                }
                            },
                            lane)));
        }
        admit(0);
        return file.copy();
    }

    private synchronized void admit(long freedBytes) {
        usedBytes -= freedBytes;
        while (!waiting.isEmpty()
                && (usedBytes == 0 || usedBytes + waiting.element().bytes() <= limitBytes)) {
            Turn turn = waiting.remove();
            usedBytes += turn.bytes();
            turn.start().run();
        }
    }
}
