package almanac.server.node;

import almanac.engine.catalog.Level;
import almanac.engine.catalog.Membership;
import almanac.engine.cluster.Call;
import almanac.engine.cluster.Calls;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.members.Reconciler;
import almanac.engine.node.Node;
import almanac.engine.tenant.Token;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterException;
import almanac.server.config.NodeConfig;
import almanac.server.config.Roster;
import almanac.server.config.Secrets;
import almanac.server.net.PeerNetwork;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Calls to a running cluster about its members, for an operator's command that holds the cluster's secret. They block. */
public final class ClusterCalls implements AutoCloseable {
    private static final long ANSWER_MILLIS = 5000;

    /**
     * All that a new machine needs, beside the secret and any certificates.
     *
     * @param adminToken null if the node that answered has only one that a rotation has ended
     */
    public record Welcome(
            Membership members,
            Level level,
            Map<String, String> settings,
            @Nullable String adminToken) {}

    @JsonTypeName("welcome")
    record AskWelcome() implements Call<Welcome> {
        @Override
        public Class<Welcome> replyType() {
            return Welcome.class;
        }
    }

    private final ClusterConfig file;
    private final PeerNetwork network;
    private final Vertx loop = PeerNetwork.eventLoops(1);
    private final HttpPeers peers;
    private final Calls calls;
    private ClusterConfig known;
    private String leader = "";

    /** Any one node of the file that runs is enough. */
    public ClusterCalls(ClusterConfig file, PeerNetwork network) {
        this.file = file;
        this.known = file;
        this.network = network;
        this.peers = new HttpPeers(file, network, loop);
        this.calls = new Calls("", new TaskScheduler(1), peers);
    }

    static void answerWelcomes(Node node, Roster roster) {
        node.calls().answer(AskWelcome.class, _ -> {
            node.catalog().sync();
            ClusterConfig own = roster.file();
            String adminToken = node.compute(own::adminToken);
            String credential = Token.ofReplacedAdmin(adminToken).grant().credential();
            return new Welcome(
                    node.catalog().read(Membership.FAMILY, "").get(),
                    new Level(Level.of(node.catalog())),
                    own.settings(),
                    node.catalog().get(Token.FAMILY, credential) == null ? adminToken : null);
        });
    }

    public Welcome welcome() {
        Welcome welcome = Patiently.await(() -> {
                    CompletableFuture<Map.Entry<String, Welcome>> answer = askAll(known.nodes(), new AskWelcome());
                    return answer.exceptionallyComposeAsync(_ -> {
                        Preflight.requireWilling(known.nodes(), network);
                        return answer;
                    });
                })
                .getValue();
        Preflight.requireSpoken(welcome.level());
        learn(welcome.members());
        return welcome;
    }

    /** Whether the pointer service's leader has other secrets, as during a rotation. One that has missed a rotation is no measure. */
    public boolean hasOtherSecretsThan(Secrets own) {
        NodeStatus.Report report = request(new NodeStatus.Ask()).report();
        return !own.digest().equals(StandIns.detail(report, "config", "secrets_digest"))
                && !Boolean.TRUE.equals(StandIns.detail(report, "config", NodeStatus.OLD_ADMIN_TOKEN));
    }

    /** As of some moment after this call began. */
    public Reconciler.Outlook outlook() {
        if (known.membership() == null) {
            var _ = welcome();
        }
        Map.Entry<String, Reconciler.Outlook> answer =
                Patiently.await(() -> askAll(known.with(Role.POINTER), new Reconciler.AskOutlook()));
        leader = answer.getKey();
        learn(answer.getValue().membership());
        return answer.getValue();
    }

    /** Asks the leader for a change, and returns once that is recorded. A refusal is a {@link ClusterException}. */
    public <R> R request(Call<R> request) {
        try {
            return Patiently.await(() -> {
                var _ = outlook();
                return calls.send(leader, request, ANSWER_MILLIS);
            });
        } catch (AlmanacException e) {
            throw e.code() == ErrorCode.UNAVAILABLE
                    ? e
                    : new ClusterException(e.problem().message());
        }
    }

    private void learn(Membership members) {
        known = file.beside(members);
        peers.learn(known);
    }

    /** The first answer, and whose it is. */
    private <R> CompletableFuture<Map.Entry<String, R>> askAll(List<NodeConfig> nodes, Call<R> call) {
        CompletableFuture<Map.Entry<String, R>> first = new CompletableFuture<>();
        var _ = CompletableFuture.allOf(nodes.stream()
                        .map(node -> calls.send(node.id(), call, ANSWER_MILLIS)
                                .thenAccept(answer -> first.complete(Map.entry(node.id(), answer))))
                        .toArray(CompletableFuture[]::new))
                .whenComplete((_, _) -> first.completeExceptionally(
                        ErrorCode.UNAVAILABLE.because("The pointer service doesn't answer. Is the cluster running?")));
        return first;
    }

    @Override
    public void close() {

        PeerNetwork.close(loop);
    }
}
