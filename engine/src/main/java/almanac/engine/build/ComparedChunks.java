package almanac.engine.build;

import almanac.engine.port.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The chunks of one file or part that are being compared, in order. They count in the {@link Outbox} meanwhile. Tasks only. */
public final class ComparedChunks {
    /** Enough that the holders don't idle while chunks and replies travel. */
    private static final int AT_ONCE = 32;

    private final Scheduler scheduler;
    private final Outbox outbox;
    private final Consumer<Matched> taker;
    private final Deque<CompletableFuture<Matched>> chunks = new ArrayDeque<>();

    public ComparedChunks(Scheduler scheduler, Outbox outbox, Consumer<Matched> taker) {
        this.scheduler = scheduler;
        this.outbox = outbox;
        this.taker = taker;
    }

    /** Hands over the chunks that are done, and waits for more if too many are not. */
    public void add(CompletableFuture<Matched> chunk, int packedBytes) {
        chunks.add(chunk);
        if (!chunk.isDone()) {
            // As a frame, and as the parts that are cut from it.
            outbox.gather(2L * packedBytes);
            scheduler.start("compare a chunk", () -> {
                scheduler.await(chunk.handle((_, _) -> true));
                outbox.gather(-2L * packedBytes);
            });
        }
        while (!chunks.isEmpty() && (chunks.element().isDone() || chunks.size() >= AT_ONCE || outbox.isCrowded())) {
            takeNext();
        }
    }

    public void finish() {
        while (!chunks.isEmpty()) {
            takeNext();
        }
    }

    private void takeNext() {
        taker.accept(scheduler.await(chunks.remove()));
    }
}
