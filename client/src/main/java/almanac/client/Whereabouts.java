package almanac.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Finds out whether any node still has one attempt at a lengthy write. Behind a load balancer, probes of health may be
 * answered by another node, and a second attempt beside a sound one would build the same file twice.
 */
final class Whereabouts {
    /** A question may go to the frozen node itself. */
    private static final long ANSWER_SECONDS = 10;

    private final Transport transport;
    private final Call write;
    private final HttpNode node;
    private final long gapNanos;
    private final int mostDoubts;
    /** The questions since the last sign of life. They are counted, so that a pause of this process loses nothing. */
    private final AtomicInteger doubts = new AtomicInteger();

    private long lookedAtNanos = System.nanoTime();

    /** @param earlier the attempts that seemed lost. A proxy may have been holding those back, so each doubles the wait */
    Whereabouts(Transport transport, Call write, HttpNode node, int earlier) {
        this.transport = transport;
        this.write = write;
        this.node = node;
        this.gapNanos = HttpNode.FROZEN_FACTOR * transport.options().patience().toNanos();
        this.mostDoubts = HttpNode.STALLED_FACTOR / HttpNode.FROZEN_FACTOR << earlier;
    }

    /** For one caller, which asks now and again. */
    boolean isLost() {
        long now = System.nanoTime();
        if (now - lookedAtNanos < gapNanos) {
            return false;
        }
        Payload file = write.payload();
        boolean isMoving = file != null && file.hasMovedSince(lookedAtNanos);
        lookedAtNanos = now;
        if (isMoving) {
            doubts.set(0);
        } else if (doubts.incrementAndGet() < mostDoubts) {
            ask();
        } else {
            return true;
        }
        return false;
    }

    private void ask() {
        CompletableFuture<Response> reply = transport.attempt(write.question(), node);
        reply.thenAccept(answer -> {
            if (!speaksAgainst(answer)) {
                doubts.set(0);
            }
        });
        CompletableFuture.delayedExecutor(ANSWER_SECONDS, TimeUnit.SECONDS).execute(() -> reply.cancel(true));
    }

    /** A node that is busy can't tell, nor can a proxy that turns the route down. */
    private static boolean speaksAgainst(Response answer) {
        return answer.isSuccess()
                ? !answer.json().path("in_hand").asBoolean(true)
                : answer.foreign() && answer.status() >= 500;
    }
}
