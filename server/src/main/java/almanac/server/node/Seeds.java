package almanac.server.node;

import almanac.engine.catalog.Membership;
import almanac.engine.cluster.Call;
import almanac.engine.cluster.Calls;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.node.Node;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Tasks;
import almanac.server.config.NodeConfig;
import almanac.server.config.Roster;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Finds the pointer nodes through any other node, since all those that this one knows may have been replaced. What it hears only
 * says whom to ask: their map is checked as any other.
 */
final class Seeds {
    private static final long PAUSE_MILLIS = 1000;
    private static final long ANSWER_MILLIS = 2000;
    private static final long PATIENT_MILLIS = 5000;
    /** So that an outage of the pointer service doesn't have every node call every other. */
    private static final int ASKED_AT_ONCE = 3;

    @JsonTypeName("known-members")
    record Ask() implements Call<Membership> {
        @Override
        public Class<Membership> replyType() {
            return Membership.class;
        }
    }

    private final Node node;
    private final Roster roster;
    private final Consumer<Membership> listener;
    private int turn;

    private Seeds(Node node, Roster roster, Consumer<Membership> listener) {
        this.node = node;
        this.roster = roster;
        this.listener = listener;
    }

    /** The listener may be called on any thread. */
    static void start(Node node, Roster roster, Consumer<Membership> listener) {
        node.calls().answer(Ask.class, _ -> {
            Membership known = roster.current().membership();
            if (known == null) {
                throw ErrorCode.UNAVAILABLE.because(knowsNone(node.id()));
            }
            return known;
        });
        Tasks.repeat(node.scheduler(), "ask the seeds", PAUSE_MILLIS, new Seeds(node, roster, listener)::ask);
    }

    /** Asks a node for the members that it knows, also one that this node has never heard of. Any thread. */
    static Function<NodeConfig, CompletableFuture<Optional<Membership>>> asker(HttpPeers peers, Scheduler scheduler) {
        Calls calls = new Calls("", scheduler, peers);
        return other -> {
            peers.learn(other);
            return calls.send(other.id(), new Ask(), PATIENT_MILLIS)
                    .thenApply(Optional::of)
                    .exceptionallyCompose(failure -> AlmanacException.unwrap(failure) instanceof AlmanacException answer
                                    && answer.problem().message().equals(knowsNone(other.id()))
                            ? CompletableFuture.completedFuture(Optional.empty())
                            : CompletableFuture.failedFuture(failure));
        };
    }

    /** Only these words tell that answer from a silence, also in release 0.4.0. */
    private static String knowsNone(String id) {
        return "Node " + id + " has yet to learn the members.";
    }

    private void ask() {
        if (node.catalog().isFollowing()) {
            return;
        }
        List<String> others = roster.contacts().nodes().stream()
                .map(NodeConfig::id)
                .filter(id -> !id.equals(node.id()))
                .toList();
        for (int asked = 0; asked < Math.min(ASKED_AT_ONCE, others.size()); asked++) {
            turn = (turn + 1) % others.size();
            var _ = node.calls()
                    .send(others.get(turn), new Ask(), ANSWER_MILLIS)
                    .thenAccept(listener);
        }
    }
}
