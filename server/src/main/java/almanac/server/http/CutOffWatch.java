package almanac.server.http;

import almanac.engine.cluster.Members;
import io.vertx.core.Vertx;
import java.util.concurrent.CompletableFuture;

/**
 * Gives up a write that came straight to a builder which has lost the store, as a {@link Relay} does for one that it has
 * forwarded. The retry goes to another builder. The work here runs on until the store's calls fail, and stays
 * charged for as long.
 */
final class CutOffWatch {
    private final Members members;
    private final String self;
    private final CompletableFuture<Reply> reply;
    private final Runnable keepCharged;
    private long cutOffMillis;

    private CutOffWatch(Members members, String self, CompletableFuture<Reply> reply, Runnable keepCharged) {
        this.keepCharged = keepCharged;
        this.members = members;
        this.self = self;
        this.reply = reply;
    }

    static CompletableFuture<Reply> over(
            CompletableFuture<Reply> work, Exchange exchange, Members members, String self) {
        CutOffWatch watch = new CutOffWatch(
                members, self, work.copy(), () -> exchange.charge().keepUntil(work));
        Vertx vertx = exchange.context.owner();
        long timer = vertx.setPeriodic(Relay.CHECK_MILLIS, _ -> watch.check());
        exchange.onReply(() -> vertx.cancelTimer(timer));
        return watch.reply;
    }

    private void check() {
        cutOffMillis = members.isCutOff(self) ? cutOffMillis + Relay.CHECK_MILLIS : 0;
        if (cutOffMillis >= Relay.GIVE_UP_MILLIS && !reply.isDone()) {
            keepCharged.run();
            reply.completeExceptionally(Relay.unavailable(self));
        }
    }
}
