package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Engine;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.port.MissingObjectException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Sends requests as a client would: to any node that can take them, and again elsewhere while the outcome is open. */
final class Client {
    /** A value, or else a refusal. */
    record Reply<T>(T value, ErrorCode refusal) {}

    /** How often each thing happened, so that a test can tell that the seeds reach it. */
    final Map<String, Integer> tally;

    /** Once set, no answered write is sent again. */
    boolean isDone;

    private final Cluster cluster;
    private final Life life;
    private final Dice dice;

    Client(Cluster cluster, Map<String, Integer> tally) {
        this.cluster = cluster;
        this.tally = tally;
        this.life = cluster.outside;
        this.dice = cluster.world.dice;
    }

    /** One try. It completes with null if the outcome is open. The reply is checked whenever it comes. */
    <T> CompletableFuture<Reply<T>> once(
            String what, List<Machine> nodes, Function<Engine, T> request, Consumer<Reply<T>> check) {
        Machine asked = dice.among(nodes);
        // As a node's HTTP port does, one that only serves passes on all that reads other tables.
        boolean forwarded = asked.role == Role.SERVE && !what.matches("lookup|edit .*");
        Machine node = forwarded ? dice.among(cluster.with(Role.COMMIT)) : asked;
        cluster.world.note("client", what + " at " + node.id);
        CompletableFuture<T> sent = node.serve(request);
        return life.spawn(() -> {
            Reply<T> reply;
            try {
                reply = new Reply<>(life.await(sent), null);
            } catch (MissingObjectException e) {
                reply = new Reply<>(null, ErrorCode.UNAVAILABLE);
            } catch (AlmanacException e) {
                cluster.world.note("client", what + " gets " + e.getMessage());
                assertThat(e.code()).as(what).isNotEqualTo(ErrorCode.INTERNAL);
                if (e.problem().details().containsKey("ambiguous_columns")) {
                    tally.merge("ambiguous names", 1, Integer::sum);
                }
                reply = new Reply<>(null, e.code());
            }
            String outcome = reply.refusal() == null ? "ok" : reply.refusal().code();
            cluster.world.note("client", what + ": " + outcome);
            tally.merge(what.split(" ")[0] + " " + outcome, 1, Integer::sum);
            if (reply.refusal() != null && !reply.refusal().isRefusal()) {
                return null;
            }
            check.accept(reply);
            return reply;
        });
    }

    /** Tries until there is an answer. It sometimes loses patience with a try, which then goes on beside the next. */
    <T> Reply<T> untilAnswered(
            String what, List<Machine> nodes, Function<Engine, T> request, Consumer<Reply<T>> check) {
        for (int tries = 1; ; tries++) {
            CompletableFuture<Reply<T>> reply = once(what, nodes, request, check);
            if (life.awaitDone(reply, dice.chance(0.1) ? dice.spread(200) : 4000L * tries) && reply.join() != null) {
                return reply.join();
            }
            life.sleep(dice.spread(500));
        }
    }

    /** The same, and now and then it asks once more later, as if the answer had been lost. */
    <T> Reply<T> write(String what, List<Machine> nodes, Function<Engine, T> request, Consumer<Reply<T>> check) {
        Reply<T> reply = untilAnswered(what, nodes, request, check);
        if (dice.chance(0.15)) {
            life.after(1000 * dice.spread(15_000), () -> {
                if (!isDone) {
                    once(what, nodes, request, check);
                }
            });
        }
        return reply;
    }
}
