package almanac.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import almanac.engine.core.Role;
import almanac.reference.KnownBug;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterFiles;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.node.ClusterCalls;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** When the commands let a voter on another machine be stopped. The nodes are servers that give a made-up status. */
@Timeout(60)
class StoppingVotersTest {
    private static final String HOST = "127.0.0.2";

    /** More than a command asks for before it decides. */
    private static final int SEVERAL = 8;

    private static final String READY_VOTER = "\"ready\":true,\"pointer\":{\"ready\":true}";

    private final List<HttpServer> servers = new ArrayList<>();
    private final List<String> steps = new ArrayList<>();
    private final AtomicInteger asked = new AtomicInteger();
    private final ClusterConfig cluster;
    private final List<NodeConfig> voters;
    private final ClusterCalls calls;

    /** From this question on, the nodes have new processes. Until then, and if it is 0, they are an hour old. */
    private volatile int newFromCount;

    StoppingVotersTest(@TempDir Path folder) throws IOException {
        ClusterFiles.Member voter = new ClusterFiles.Member(HOST, List.of(Role.POINTER, Role.STORE));
        cluster = ClusterFiles.create(
                folder,
                List.of(
                        new ClusterFiles.Member(HOST, List.of(Role.POINTER, Role.BUILD)),
                        voter,
                        voter,
                        new ClusterFiles.Member(HOST, List.of(Role.STORE, Role.COMMIT, Role.SERVE))),
                FreePorts.find(),
                Map.of());
        voters = cluster.voters();
        calls = new ClusterCalls(cluster, new PeerNetwork(cluster.secret()));
    }

    @AfterEach
    void stop() {
        servers.forEach(server -> server.stop(0));
        calls.close();
    }

    @Test
    void restartStopsNoNodeThatIsUnreadyOnlyDuringAnElection() throws Exception {
        answer(cluster.nodes(), count -> "\"ready\":" + (count > SEVERAL));

        restart(RollingRestart.Scope.ALL).revive(cluster);

        assertThat(steps).noneMatch(step -> step.contains("systemctl"));
    }

    @Test
    void voterThatIsTheOnlyBuilderStillWaitsForTheOtherVoters() throws Exception {
        answer(cluster.nodes(), count -> "\"ready\":true,\"pointer\":{\"safe_to_stop\":" + (count > SEVERAL) + "}");

        restart(RollingRestart.Scope.ALL).prepareStop(cluster, voters.getFirst());

        assertThat(asked).hasValueGreaterThan(SEVERAL);
    }

    @Test
    void silentVoterThatIsTheOnlyBuilderIsSparedOnTheOthersWord() throws Exception {
        NodeConfig silent = voters.getFirst();
        answer(cluster.nodes(), (node, _) -> node.equals(silent) ? "\"ready\":false" : READY_VOTER);
        servers.getFirst().stop(0);

        restart(RollingRestart.Scope.ALL).prepareStop(cluster, silent);

        assertThat(steps).anyMatch(step -> step.startsWith("Too few nodes can stand in"));
    }

    /** The other store returns only after the time that the command gives an election. */
    @Test
    void nodeThatIsUnreadyInAnotherRoleIsNotPassedWhileEditsNeedItsStore() throws Exception {
        NodeConfig unready = cluster.nodes().getLast();
        CompletableFuture<Boolean> returned =
                new CompletableFuture<Boolean>().completeOnTimeout(true, 13, TimeUnit.SECONDS);
        answer(
                cluster.nodes(),
                (node, _) -> "\"ready\":false,\"store\":{\"takes_edits\":" + (node.equals(unready) || returned.isDone())
                        + "}");

        restart(RollingRestart.Scope.ALL).prepareStop(cluster, unready);

        assertThat(returned).isDone();
    }

    @Test
    void upgradeNeitherStartsNorAwaitsANodeThatWasRemoved() throws Exception {
        answer(cluster.without(voters.getLast().id()).nodes(), _ -> "\"ready\":true");

        restart(RollingRestart.Scope.OTHER_RELEASES).revive(cluster);

        assertThat(steps).noneMatch(step -> step.contains("systemctl"));
    }

    @Test
    void nextVoterIsStoppedOnlyOnceTheLastHasANewProcess() throws Exception {
        IntFunction<String> unready = _ -> "\"ready\":false";
        answer(cluster.nodes(), unready);
        Machines machines = new Machines(LocalCluster.open(cluster.folder()), step -> {
            if (step.contains("systemctl stop")) {
                assertThat(newFromCount).as("the last has restarted").isLessThanOrEqualTo(asked.get());
                servers.forEach(server -> server.stop(0));
            } else if (step.contains("systemctl start")) {
                // It was only out of reach, and restarts later.
                newFromCount = asked.get() + SEVERAL;
                assertThatCode(() -> answer(cluster.nodes(), unready)).doesNotThrowAnyException();
            }
            steps.add(step);
        });
        ClusterConfig two = cluster.without(voters.getLast().id())
                .without(cluster.nodes().getLast().id());

        new RollingRestart(machines, new Watch(cluster, machines, steps::add), calls, true, RollingRestart.Scope.ALL)
                .revive(two);

        assertThat(steps).filteredOn(step -> step.contains("systemctl stop")).hasSize(2);
    }

    @Test
    @KnownBug("two-prepared-stops")
    void secondVoterIsNotPassedWhileTheFirstHasYetToStop() throws Exception {
        CompletableFuture<Boolean> passed = new CompletableFuture<>();
        answer(cluster.nodes(), count -> {
            if (count > SEVERAL) {
                passed.complete(false);
            }
            return "\"ready\":true,\"safe_to_stop\":true";
        });
        restart(RollingRestart.Scope.ALL).prepareStop(cluster, voters.get(1));

        FutureTask<Boolean> second = new FutureTask<>(() -> {
            try {
                restart(RollingRestart.Scope.ALL).prepareStop(cluster, voters.get(2));
                return passed.complete(true);
            } finally {
                passed.complete(false);
            }
        });
        Thread.ofPlatform().daemon().start(second);

        assertThat(passed.get()).isFalse();
        second.cancel(true);
    }

    /** Only these nodes are members. Each one's entry has the fields for that count of all questions so far. */
    private void answer(List<NodeConfig> members, IntFunction<String> fields) throws IOException {
        answer(members, (_, count) -> fields.apply(count));
    }

    private void answer(List<NodeConfig> members, BiFunction<NodeConfig, Integer, String> fields) throws IOException {
        for (NodeConfig node : members) {
            HttpServer server =
                    HttpServer.create(new InetSocketAddress(HOST, node.url().getPort()), 0);
            server.createContext("/", exchange -> {
                int count = asked.incrementAndGet();
                int uptimeMillis = newFromCount > 0 && count >= newFromCount ? 0 : 3_600_000;
                byte[] status = members.stream()
                        .map(member ->
                                "{\"id\":\"%s\",\"up\":true,\"config\":{\"own_digest\":\"%s\",\"uptime_ms\":%d},%s}"
                                        .formatted(
                                                member.id(),
                                                cluster.digestFor(member.id()),
                                                uptimeMillis,
                                                fields.apply(member, count)))
                        .collect(Collectors.joining(",", "{\"verdict\":\"ok\",\"nodes\":[", "]}"))
                        .getBytes(UTF_8);
                exchange.sendResponseHeaders(200, status.length);
                exchange.getResponseBody().write(status);
                exchange.close();
            });
            server.start();
            servers.add(server);
        }
    }

    private RollingRestart restart(RollingRestart.Scope scope) throws IOException {
        Machines machines = new Machines(LocalCluster.open(cluster.folder()), step -> {
            steps.add(step);
            assertThat(step).doesNotContain("systemctl");
        });
        return new RollingRestart(machines, new Watch(cluster, machines, steps::add), calls, false, scope);
    }
}
