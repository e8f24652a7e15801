package almanac.server.http;

import almanac.engine.admit.Charge;
import almanac.engine.cluster.Members;
import io.vertx.core.Vertx;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Gives up a write that came straight to a builder which has lost the store, as a {@link Relay} does for one that it has
 * forwarded. The retry goes to another builder. The work here runs on until the store's calls fail, and stays
 * charged for as long.
 */
final class CutOffWatch {
    final CompletableFuture<Reply> reply;

    private final CompletableFuture<Reply> work;
    private final Supplier<Charge> charge;
    private final BooleanSupplier isCutOff;
    private final String self;
    private long cutOffMillis;

    CutOffWatch(CompletableFuture<Reply> work, Supplier<Charge> charge, BooleanSupplier isCutOff, String self) {
        this.reply = work.copy();
        this.work = work;
        this.charge = charge;
        this.isCutOff = isCutOff;
        this.self = self;
    }

    static CompletableFuture<Reply> over(
            CompletableFuture<Reply> work, Exchange exchange, Members members, String self) {
        CutOffWatch watch = new CutOffWatch(work, exchange::charge, () -> members.isCutOff(self), self);
        Vertx vertx = exchange.context.owner();
        long timer = vertx.setPeriodic(Relay.CHECK_MILLIS, _ -> watch.check());
        exchange.onReply(() -> vertx.cancelTimer(timer));
        return watch.reply;
    }

    void check() {
        cutOffMillis = isCutOff.getAsBoolean() ? cutOffMillis + Relay.CHECK_MILLIS : 0;
        if (cutOffMillis >= Relay.GIVE_UP_MILLIS && !reply.isDone()) {
            charge.get().keepUntil(work);
            reply.completeExceptionally(Relay.unavailable(self));
        }
    }
}
