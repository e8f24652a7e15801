package almanac.cli.routes;

import static almanac.cli.routes.SmallCluster.COMMITTER;
import static almanac.cli.routes.SmallCluster.SERVING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import almanac.cli.routes.SmallCluster.Reply;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every route at its largest input on the smallest heap. {@code -Droutes='edit|lookup.*'} chooses some by their ids. */
class LargestInputsTest {
    /** Where the requests that come at once go, each of another tenant, since one tenant gets only half of a node. */
    private static final List<String> ENTRANCES = List.of(SERVING, SERVING, COMMITTER);

    /** Their charges would fill the serving node's budget. */
    private static final int FOLLOWED_NAMES = 60_000;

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
    void costliestRequestsAreAnsweredAtOnceOrElseAlone(String id) throws InterruptedException {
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
        cluster.awaitIdle();
    }

    @ParameterizedTest
    @MethodSource("operations")
    void eachParameterAndFieldIsAnsweredAtItsLimitAndRefusedPastIt(String id) throws InterruptedException {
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
        cluster.awaitIdle();
    }

    @Test
    void quietTenantIsNeverRefusedBesideAnothersLargestReviewsChangesAndFollows() throws Exception {
        Tenant loud = tenants.getFirst();
        Tenant quiet = tenants.getLast().narrow();
        List<Request> small = List.of(
                quiet.request("replace").text("k,v\n" + Largest.key(0) + ",2\n"),
                quiet.request("patchRow").json(Map.of("v", "3")),
                quiet.request("lookup").json(Map.of("keys", Largest.list(5000, Integer::toString))),
                quiet.request("export"));
        List<Request> large =
                List.of(Cases.mostAddresses(loud), Cases.oneRowManyTimes(loud), Cases.rowsOfAnUpload(loud));

        try (Socket follower = cluster.connectOverResp()) {
            follow(follower, loud);
            List<CompletableFuture<Reply>> replies =
                    Largest.list(2 * large.size(), at -> cluster.send(SERVING, large.get(at % large.size())));
            do {
                for (Request request : small) {
                    Case.Outcome.SERVED.check(cluster.repeat(SERVING, request, reply -> reply.status() == 503));
                }
            } while (!replies.stream().allMatch(CompletableFuture::isDone));
            replies.stream()
                    .map(CompletableFuture::join)
                    .filter(reply -> !reply.asksForRetry())
                    .forEach(Case.Outcome.ANSWERED::check);
        }

        cluster.assertAllLive();
        cluster.awaitIdle();
    }

    /** Names that are no tables. It returns once they have been sent, and goes on reading the replies. */
    private static void follow(Socket socket, Tenant tenant) throws IOException {
        InputStream replies = socket.getInputStream();
        Thread.startVirtualThread(() -> {
            try {
                replies.transferTo(OutputStream.nullOutputStream());
            } catch (IOException _) {
                // The test has closed it.
            }
        });
        String commands = Largest.lines(FOLLOWED_NAMES, at -> "FOLLOW " + tenant.name() + "/none" + at + " 0\r");
        socket.getOutputStream().write(("AUTH " + tenant.token() + "\r\n" + commands).getBytes(UTF_8));
    }

    private static Executable survived(String name, Executable requests) {
        return () -> assertAll(name, requests, cluster::assertAllLive);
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
