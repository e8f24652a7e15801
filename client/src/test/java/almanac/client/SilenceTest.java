package almanac.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.client.FakeHttpNode.Answer;
import almanac.client.FakeHttpNode.Request;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Behind a load balancer, probes are answered though the node that has the call is frozen. */
class SilenceTest extends FakeCluster {
    private static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final ClientOptions HASTY = ClientOptions.DEFAULT.withPatience(Duration.ofMillis(150));
    private static final Answer NOWHERE = Answer.ok("{'in_hand': false}");
    private static final Answer SAVED = Answer.ok("{'version': 5}");

    private final Connections connections = new Connections(null);
    private final long dayAgoNanos = System.nanoTime() - TimeUnit.DAYS.toNanos(1);
    private final HttpNode justHeardFrom = new HttpNode(connections, http.url());
    private FakeHttpNode balancer = http;
    private Almanac hastyClient = almanac;
    private Table prices;

    @AfterEach
    void disconnect() {
        connections.close();
        hastyClient.close();
        balancer.close();
    }

    @Test
    void silentExportFailsThoughProbesAreAnswered() {
        assertThat(justHeardFrom.hasStalled(dayAgoNanos, PATIENCE_NANOS)).isTrue();
        assertThat(justHeardFrom.hasStalled(System.nanoTime(), PATIENCE_NANOS)).isFalse();
    }

    @Test
    void readWhoseReplyNeverBeginsIsRepeatedThoughProbesAreAnswered() {
        AtomicInteger requests = new AtomicInteger();
        behind(request -> requests.incrementAndGet() == 1 ? Answer.STALL : Answer.ok("{'nodes': []}"));
        assertThat(hastyClient.status().has("nodes")).isTrue();
    }

    @Test
    void writeWhoseReplyNeverBeginsMovesOnThoughProbesAreAnswered() {
        AtomicInteger writes = new AtomicInteger();
        behind(request -> isQuestion(request) ? NOWHERE : writes.incrementAndGet() == 1 ? Answer.STALL : SAVED);
        assertThat(prices.restore(3).version()).isEqualTo(5);
        assertThat(writes).hasValue(2);
        assertThat(balancer.requests.stream().map(Request::key).distinct()).hasSize(1);
    }

    @Test
    void fileThatIsNoLongerTakenIsSentAgainWhole() {
        String file = randomFile();
        behind(request -> isQuestion(request) ? NOWHERE : SAVED);
        ignoreFirstWrite();
        prices.replace(Csv.ofWhole(() -> new ByteArrayInputStream(file.getBytes(UTF_8))));
        assertThat(writes()).map(request -> request.body().equals(file)).containsExactly(true);
    }

    @Test
    void restOfAStreamThatWasCutIsNotSentAsAFile() {
        InputStream once = new ByteArrayInputStream(randomFile().getBytes(UTF_8));
        behind(request -> isQuestion(request) ? NOWHERE : SAVED);
        ignoreFirstWrite();
        assertThatThrownBy(() -> prices.replace(Csv.ofWhole(() -> once)))
                .isInstanceOfSatisfying(
                        RefusedException.class, e -> assertThat(e.code()).isEqualTo("file_changed"));
        assertThat(writes()).isEmpty();
    }

    @Test
    void outcomeIsUnknownIfAStreamThatCannotBeSentTwiceHasLeftWhole() {
        // Unlike the stream within it, this one fails once it is closed.
        InputStream once = new BufferedInputStream(new ByteArrayInputStream("k\na\n".getBytes(UTF_8)));
        behind(request -> isQuestion(request) ? NOWHERE : Answer.STALL);
        assertThatThrownBy(() -> prices.replace(Csv.ofWhole(() -> once)))
                .isInstanceOfSatisfying(
                        OutcomeUnknownException.class, e -> assertThat(e.code()).isEqualTo("file_changed"));
        assertThat(writes()).hasSize(1);
    }

    @Test
    void writeIsSentOnceAndWaitedForWhileANodeHasItOrNoneCanTell() {
        Map<String, Answer> answers =
                Map.of("held", Answer.ok("{'in_hand': true}"), "earlier-release", Answer.error(404, "not_found"));
        // Probes are a second apart, and a late one must not pass for a frozen node.
        behind(HASTY.withPatience(Duration.ofMillis(400)), request -> {
            if (isQuestion(request)) {
                return answers.get(request.key());
            }
            await(() -> questionsAfter(request) >= HttpNode.STALLED_FACTOR / HttpNode.FROZEN_FACTOR);
            return SAVED;
        });
        List<CompletableFuture<Commit>> commits = answers.keySet().stream()
                .map(key -> CompletableFuture.supplyAsync(
                        () -> prices.restore(3, UploadOptions.DEFAULT.idempotencyKey(key)),
                        task -> new Thread(task).start()))
                .toList();
        assertThat(commits).allMatch(commit -> commit.join().version() == 5);
        assertThat(writes()).hasSize(2);
    }

    private long questionsAfter(Request write) {
        return balancer.requests.stream()
                .filter(request -> isQuestion(request) && request.key().equals(write.key()))
                .count();
    }

    private void behind(Function<Request, Answer> script) {
        behind(HASTY, script);
    }

    private void behind(ClientOptions options, Function<Request, Answer> script) {
        balancer = new FakeHttpNode(script);
        hastyClient = Almanac.connect(List.of(balancer.url()), "secret", options);
        prices = hastyClient.table("acme/prices");
    }

    private void ignoreFirstWrite() {
        AtomicInteger posts = new AtomicInteger();
        balancer.ignores = exchange -> exchange.getRequestMethod().equals("POST") && posts.incrementAndGet() == 1;
    }

    private List<Request> writes() {
        return balancer.requests.stream()
                .filter(request -> !isQuestion(request))
                .toList();
    }

    private static boolean isQuestion(Request request) {
        return request.target().equals("/v1/in-hand");
    }

    /** More than a connection's buffers hold, even when it is packed. */
    private static String randomFile() {
        byte[] bytes = new byte[24 << 20];
        new Random(1).nextBytes(bytes);
        return Base64.getMimeEncoder().encodeToString(bytes);
    }
}
