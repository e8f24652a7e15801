package almanac.server.http;

import almanac.engine.cluster.Members;
import io.vertx.core.Vertx;
import java.util.concurrent.CompletableFuture;

/**
 * Gives up a write that came straight to a builder which has lost the store, as a {@link Relay} does for one that it has
 * forwarded. The retry goes to another builder. The work here runs on until the store's calls fail.
 */
final class CutOffWatch {
    private final Members members;
    private final String self;
    private final CompletableFuture<Reply> reply;
    private long cutOffMillis;

    private CutOffWatch(Members members, String self, CompletableFuture<Reply> reply) {
        this.members = members;
        this.self = self;
        this.reply = reply;
    }

    static CompletableFuture<Reply> over(
            CompletableFuture<Reply> work, Exchange exchange, Members members, String self) {
        CutOffWatch watch = new CutOffWatch(members, self, work.copy());
        Vertx vertx = exchange.context.owner();
        long timer = vertx.setPeriodic(Relay.CHECK_MILLIS, _ -> watch.check());
        exchange.onReply(() -> vertx.cancelTimer(timer));
        return watch.reply;
    }

    private void check() {
        cutOffMillis = members.isCutOff(self) ? cutOffMillis + Relay.CHECK_MILLIS : 0;
        if (cutOffMillis >= Relay.GIVE_UP_MILLIS) {
            reply.completeExceptionally(Relay.unavailable(self));
        }
    }
}
