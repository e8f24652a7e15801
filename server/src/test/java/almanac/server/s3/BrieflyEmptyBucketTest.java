package almanac.server.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.Troubles;
import almanac.engine.storage.ObjectNames;
import almanac.reference.KnownBug;
import almanac.server.identity.History;
import almanac.server.identity.Point;
import almanac.server.store.StoreCluster;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A proxy sends some requests in a row to an empty server, and the others to the bucket. Each test tries every such stretch. */
@Timeout(120)
class BrieflyEmptyBucketTest {
    private static final Map<String, String> KEYS = Map.of("AWS_ACCESS_KEY_ID", "id", "AWS_SECRET_ACCESS_KEY", "key");
    private static final int MOST_REQUESTS = 4;

    private final Set<String> bucket = ConcurrentHashMap.newKeySet();
    private final Set<String> empty = ConcurrentHashMap.newKeySet();
    private final AtomicInteger requests = new AtomicInteger();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private volatile IntPredicate goesToEmpty = _ -> false;
    private volatile boolean failsFirstRequest;
    private volatile byte[] markContent = new byte[1];
    private HttpServer server;
    private S3ObjectStore store;

    static Stream<Arguments> stretches() {
        return IntStream.range(0, MOST_REQUESTS)
                .boxed()
                .flatMap(from -> IntStream.rangeClosed(from + 1, MOST_REQUESTS).mapToObj(to -> Arguments.of(from, to)));
    }

    @BeforeEach
    void start() throws IOException {
        int port = StoreCluster.freePort();
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0, "/", this::answer);
        server.setExecutor(threads);
        server.start();
        Map<String, String> settings =
                Map.of("s3_endpoint", "http://127.0.0.1:" + port, "s3_region", "us-east-1", "s3_bucket", "almanac");
        store = new S3ObjectStore(S3Settings.of(settings, KEYS), new Troubles(() -> 0));
        bucket.add(BucketMark.NAME);
        store.mark().expect();
        // The SDK loads its classes in a lane that has the patience for that.
        store.put("base/a", new byte[1], ObjectStore.Lane.BULK).join();
    }

    @AfterEach
    void stop() {
        store.close();
        server.stop(0);
        threads.shutdownNow();
    }

    @ParameterizedTest
    @MethodSource("stretches")
    void putThatIsConfirmedIsInTheBucket(int from, int to) {
        switchOver(from, to);

        if (succeeds(store.put("pack/a", new byte[1], ObjectStore.Lane.PROMPT))) {
            assertThat(bucket).contains("pack/a");
        }
    }

    @Test
    void bucketThatStaysConfirmsEveryCall() {
        store.put("pack/a", new byte[1], ObjectStore.Lane.PROMPT).join();
        assertThat(store.get("pack/a", 0, 1, ObjectStore.Lane.BULK).join()).hasSize(1);
        store.delete(List.of("pack/a")).join();

        assertThat(bucket).containsExactlyInAnyOrder(BucketMark.NAME, "base/a", "base/a" + BucketMark.STAMP);
    }

    @Test
    void stampThatAnEarlierReleaseLeftAloneGoesWithTheNextDeletion() {
        String gone = ObjectNames.pack(1, 1);
        String kept = ObjectNames.pack(1, 2);
        Stream.of(gone, kept)
                .forEach(name ->
                        store.put(name, new byte[1], ObjectStore.Lane.BULK).join());
        bucket.remove(gone);
        bucket.add("pack/of-a-stranger.mark");

        assertThat(store.list(ObjectNames.PACKS, "", 10).join()).hasSize(1);
        store.delete(List.of("base/a")).join();

        assertThat(bucket)
                .containsExactlyInAnyOrder(BucketMark.NAME, kept, kept + BucketMark.STAMP, "pack/of-a-stranger.mark");
    }

    @ParameterizedTest
    @MethodSource("stretches")
    void putThatIsSentAgainIsConfirmedOnlyIfItIsInTheBucket(int from, int to) {
        failsFirstRequest = true;
        putThatIsConfirmedIsInTheBucket(from, to);
    }

    /** The bits of each number say which requests go to the empty server, in turn as with 5, or in any other way. */
    @Test
    void balancerThatTakesAnEmptyServerInTurnConfirmsNoPutThere() {
        for (int ways = 0; ways < 1 << MOST_REQUESTS; ways++) {
            int toEmpty = ways;
            String name = "pack/" + ways;
            requests.set(0);
            goesToEmpty = number -> (toEmpty >> number & 1) == 1;

            if (succeeds(store.put(name, new byte[1], ObjectStore.Lane.BULK))) {
                assertThat(bucket).contains(name);
            } else {
                assertThat(ways).as("the requests that met the empty server").isNotZero();
            }
        }
    }

    @Test
    void nodeThatHasReadTheMarkGivesNoneToAnEmptyServer() {
        Point point = new History().begin(100);
        markContent = point.toBytes();
        store.mark().read().join();
        goesToEmpty = _ -> true;

        assertThatThrownBy(store.mark().advance(point)::join).hasMessageContaining("mark is gone");
        assertThat(empty).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("stretches")
    void objectIsNeverCalledMissing(int from, int to) {
        switchOver(from, to);

        CompletableFuture<byte[]> read = store.get("base/a", 0, 1, ObjectStore.Lane.BULK);
        if (succeeds(read)) {
            assertThat(read.join()).hasSize(1);
        }
    }

    @ParameterizedTest
    @MethodSource("stretches")
    void deletionThatIsConfirmedHasReachedTheBucket(int from, int to) {
        store.delete(List.of()).join();
        switchOver(from, to);

        if (succeeds(store.delete(List.of("base/a")))) {
            assertThat(bucket).doesNotContain("base/a");
        }
    }

    @Test
    @KnownBug("balancer-misleads-reads-and-deletions")
    void balancerThatTakesAnEmptyServerInTurnHasNoObjectCalledMissing() {
        requests.set(0);
        goesToEmpty = number -> number % 2 == 0;

        succeeds(store.get("base/a", 0, 1, ObjectStore.Lane.BULK));
    }

    private void switchOver(int from, int to) {
        requests.set(0);
        goesToEmpty = number -> number >= from && number < to;
    }

    /** It may fail only as a call that is to be tried again. */
    private static boolean succeeds(CompletableFuture<?> call) {
        Throwable failure = call.handle((_, thrown) -> thrown).join();
        if (failure != null) {
            assertThat(AlmanacException.unwrap(failure))
                    .isInstanceOfSatisfying(
                            AlmanacException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
        }
        return failure == null;
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            int number = requests.getAndIncrement();
            Set<String> objects = goesToEmpty.test(number) ? empty : bucket;
            String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            String name = exchange.getRequestURI().getPath().replaceFirst("^/almanac/?", "");
            exchange.getResponseHeaders().set("Content-Length", "0");
            if (failsFirstRequest && number == 0) {
                reply(exchange, 500, "<Error><Code>InternalError</Code></Error>");
                return;
            }
            switch (exchange.getRequestMethod()) {
                case "PUT" -> {
                    String source = exchange.getRequestHeaders().getFirst("x-amz-copy-source");
                    if (source == null) {
                        objects.add(name);
                        exchange.sendResponseHeaders(200, -1);
                    } else if (objects.contains(source.replaceFirst("^/?almanac/", ""))) {
                        objects.add(name);
                        reply(exchange, 200, "<CopyObjectResult/>");
                    } else {
                        reply(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
                    }
                }
                case "HEAD" -> exchange.sendResponseHeaders(objects.contains(name) ? 200 : 404, -1);
                case "POST" -> {
                    objects.removeIf(object -> body.contains("<Key>" + object + "</Key>"));
                    reply(exchange, 200, "<DeleteResult/>");
                }
                default -> {
                    if (name.isEmpty()) {
                        String prefix = exchange.getRequestURI().getQuery().replaceFirst(".*prefix=([^&]*).*", "$1");
                        String keys = objects.stream()
                                .filter(object -> object.startsWith(prefix))
                                .sorted()
                                .map(object -> "<Contents><Key>" + object + "</Key><Size>1</Size></Contents>")
                                .collect(Collectors.joining());
                        reply(
                                exchange,
                                200,
                                "<ListBucketResult><IsTruncated>false</IsTruncated>" + keys + "</ListBucketResult>");
                    } else if (name.equals(BucketMark.NAME) && objects.contains(name)) {
                        exchange.sendResponseHeaders(200, markContent.length);
                        exchange.getResponseBody().write(markContent);
                    } else if (objects.contains(name)) {
                        exchange.getResponseHeaders().set("Content-Range", "bytes 0-0/1");
                        reply(exchange, 206, "x");
                    } else {
                        reply(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
                    }
                }
            }
        }
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        exchange.sendResponseHeaders(status, body.length());
        exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
    }
}
