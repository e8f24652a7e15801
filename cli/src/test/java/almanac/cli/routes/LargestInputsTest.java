package almanac.cli.routes;

import static almanac.cli.routes.SmallCluster.COMMITTER;
import static almanac.cli.routes.SmallCluster.SERVING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import almanac.cli.routes.SmallCluster.Reply;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every route at its largest input on the smallest heap. {@code -Droutes='edit|lookup.*'} chooses some by their ids. */
class LargestInputsTest {
    /** Where the requests that come at once go, each of another tenant, since one tenant gets only half of a node. */
    private static final List<String> ENTRANCES = List.of(SERVING, SERVING, COMMITTER);

    /** Open connections are charged too. */
    private static final long IDLE_BYTES = 1 << 20;

    private static SmallCluster cluster;
    private static List<Tenant> tenants;

    @BeforeAll
    static void start(@TempDir Path home) throws Exception {
        cluster = new SmallCluster(home);
        tenants = atOnce(_ -> Tenant.withWideTable(cluster));
    }

    @AfterAll
    static void stop() throws Exception {
        cluster.stop();
    }

    static Stream<String> operations() {
        return Operation.ALL.stream().map(Operation::id).filter(id -> id.matches(System.getProperty("routes", ".*")));
    }

    @ParameterizedTest
    @MethodSource("operations")
    void costliestRequestsAreAnsweredAtOnceOrElseAlone(String id) {
        assertAll(Cases.of(Operation.named(id)).stream()
                .map(each -> survived(id + ", " + each.name(), () -> {
                    List<Request> requests = atOnce(at -> each.prepare().apply(tenants.get(at)));
                    List<Reply> replies = atOnce(at ->
                            cluster.send(ENTRANCES.get(at), requests.get(at)).join());
                    for (int at = 0; at < replies.size(); at++) {
                        Reply reply = replies.get(at);
                        each.outcome()
                                .check(
                                        reply.asksForRetry()
                                                ? cluster.settle(ENTRANCES.get(at), requests.get(at))
                                                : reply);
                    }
                })));
        awaitIdle();
    }

    @ParameterizedTest
    @MethodSource("operations")
    void eachParameterAndFieldIsAnsweredAtItsLimitAndRefusedPastIt(String id) {
        Operation operation = Operation.named(id);
        Request sound = Cases.of(operation).getFirst().prepare().apply(tenants.getFirst());
        assertThat(sound.body().length > 0)
                .as("the first case of %s has a body", id)
                .isEqualTo(operation.hasBody());
        assertAll(Stretched.from(sound).stream()
                .map(each -> survived(
                        id + ", " + each.name(),
                        () -> each.outcome()
                                .check(cluster.settle(SERVING, each.request().get())))));
        awaitIdle();
    }

    private static Executable survived(String name, Executable requests) {
        return () -> assertAll(name, requests, cluster::assertAllLive);
    }

    /** Every node has taken back what the requests were charged. */
    private static void awaitIdle() {
        cluster.repeat(SERVING, cluster.asAdmin("getStatus"), status -> !isIdle(status));
    }

    private static boolean isIdle(Reply status) {
        return status.status() == 200
                && status.json()
                        .required("nodes")
                        .valueStream()
                        .allMatch(node -> node.at("/budget/used_bytes").asLong(Long.MAX_VALUE) < IDLE_BYTES);
    }

    private static <T> List<T> atOnce(IntFunction<T> task) {
        return Largest.list(
                        ENTRANCES.size(),
                        at -> CompletableFuture.supplyAsync(() -> task.apply(at), Thread::startVirtualThread))
                .stream()
                .map(CompletableFuture::join)
                .toList();
    }
}
