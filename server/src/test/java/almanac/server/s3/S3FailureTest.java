package almanac.server.s3;

import static almanac.engine.port.ObjectStore.Lane.BULK;
import static almanac.engine.port.ObjectStore.Lane.PROMPT;
import static almanac.server.store.ObjectStoreContract.streamed;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import almanac.engine.core.AlmanacException;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.port.Troubles;
import almanac.server.store.StoreCluster;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.utils.Md5Utils;

/** Answers that S3 may give and a healthy server doesn't, from a scripted server on loopback. */
@Timeout(120)
class S3FailureTest {
    private static final Map<String, String> KEYS = Map.of("AWS_ACCESS_KEY_ID", "id", "AWS_SECRET_ACCESS_KEY", "key");

    private final Queue<HttpHandler> script = new ConcurrentLinkedQueue<>();
    private final AtomicLong clockMillis = new AtomicLong();
    private final Troubles troubles = new Troubles(clockMillis::get);
    private HttpServer server;
    private Map<String, String> settings;
    private S3ObjectStore store;

    @BeforeEach
    void start() throws IOException {
        int port = StoreCluster.freePort();
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0, "/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            script.remove().handle(exchange);
        });
        server.start();
        settings = Map.of("s3_endpoint", "http://127.0.0.1:" + port, "s3_region", "us-east-1", "s3_bucket", "almanac");
        store = new S3ObjectStore(S3Settings.of(settings, KEYS), troubles);
    }

    /** Every provider before the stand-in is pointed at nothing, and the one after it is off. */
    @Test
    void keysFromTheSdksProvidersAreRenewed(@TempDir Path empty) throws IOException {
        assumeTrue(System.getenv().keySet().stream()
                .noneMatch(name -> name.matches("AWS_(ACCESS|SECRET|WEB|CONTAINER|PROFILE).*")));
        AtomicLong issued = new AtomicLong();
        server.createContext("/keys", exchange -> {
            byte[] keys = """
                {"AccessKeyId": "issued-%d", "SecretAccessKey": "s", "Token": "t", "Expiration": "%s"}""".formatted(issued.incrementAndGet(), Instant.now().plusSeconds(2))
                    .getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, keys.length);
            exchange.getResponseBody().write(keys);
            exchange.close();
        });
        Map<String, String> properties = Map.of(
                "aws.disableEc2Metadata",
                "true",
                "aws.containerCredentialsFullUri",
                settings.get("s3_endpoint") + "/keys",
                "aws.sharedCredentialsFile",
                empty.resolve("none").toString(),
                "aws.configFile",
                empty.resolve("none").toString());
        Map<String, String> withSdk = new HashMap<>(settings);
        withSdk.put("s3_credentials", "sdk");
        Set<String> used = ConcurrentHashMap.newKeySet();
        properties.forEach(System::setProperty);
        try (Bucket bucket = new Bucket(withSdk, Map.of())) {
            StoreCluster.await("a second key is used", () -> {
                script.add(exchange -> {
                    used.add(exchange.getRequestHeaders()
                            .getFirst("Authorization")
                            .replaceAll(".*=(issued-[0-9]+)/.*", "$1"));
                    exchange.sendResponseHeaders(200, -1);
                    exchange.close();
                });
                try {
                    bucket.write("file", new byte[1]);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                return used.size() > 1;
            });
        } finally {
            properties.keySet().forEach(System::clearProperty);
        }
        assertThat(used).allMatch(key -> key.matches("issued-[0-9]+"));
    }

    @AfterEach
    void stop() {
        store.close();
        server.stop(0);
        assertThat(script).as("answers that were never asked for").isEmpty();
    }

    @Test
    void throttlingAndServerErrorsAreRetried() {
        error(503, "SlowDown");
        error(500, "InternalError");
        acceptPut();
        store.put("object", new byte[10], BULK).join();
    }

    @Test
    void lastingThrottlingIsReportedAsSuchThoughSomeCallsSucceed() {
        for (int round = 0; round < 2; round++) {
            IntStream.range(0, 3).forEach(_ -> error(503, "SlowDown"));
            assertFails(store.put("object", new byte[10], BULK), "unavailable: S3 failed (503 SlowDown)");
            acceptPut();
            store.put("object", new byte[10], BULK).join();
            clockMillis.addAndGet(Troubles.LASTING_MILLIS);
        }
        assertThat(troubles.lasting())
                .singleElement()
                .satisfies(trouble ->
                        assertThat(trouble.error()).contains("limits the rate").doesNotContain("credentials"));
    }

    @Test
    void aMissingBucketOrADeniedReadIsNotAMissingObject() {
        error(404, "NoSuchBucket");
        assertFails(store.get("object", 0, 1, BULK), "unavailable: S3 failed (404 NoSuchBucket)");
        error(403, "AccessDenied");
        assertFails(store.get("object", 0, 1, BULK), "unavailable: S3 failed (403 AccessDenied)");
    }

    @ParameterizedTest
    @CsvSource({
        "403, QuotaExceeded",
        "400, XMinioAdminBucketQuotaExceeded",
        "400, ObjectQuotaExceeded",
        "507, XMinioStorageFull"
    })
    void aFullBucketTurnsUploadsAway(int status, String code) {
        assertThat(store.hasRoomForUploads()).isTrue();
        error(status, code);
        assertFails(store.put("object", new byte[10], BULK), "storage_full");
        assertThat(store.hasRoomForUploads()).isFalse();
    }

    @Test
    void aQuotaOnRequestsOrReadsIsNotAFullBucket() {
        IntStream.range(0, 3).forEach(_ -> error(429, "RequestQuotaExceeded"));
        assertFails(store.put("object", new byte[10], BULK), "unavailable: S3 failed (429");
        error(403, "QuotaExceeded");
        assertFails(store.get("object", 0, 1, BULK), "unavailable: S3 failed (403 QuotaExceeded); raise that quota");
        assertThat(store.hasRoomForUploads()).isTrue();
    }

    @Test
    void aDeletionCarriesTheMd5ThatOlderServersDemand() {
        server.removeContext("/");
        server.createContext("/", exchange -> {
            String md5 = Md5Utils.md5AsBase64(exchange.getRequestBody().readAllBytes());
            if (exchange.getRequestMethod().equals("GET")) {
                answer(200, page("<IsTruncated>false</IsTruncated>"));
            } else if (md5.equals(exchange.getRequestHeaders().getFirst("Content-MD5"))) {
                answer(200, "<DeleteResult/>");
            } else {
                error(400, "MissingContentMD5");
            }
            script.remove().handle(exchange);
        });
        assertThatCode(store.delete(List.of("a", "b"))::join).doesNotThrowAnyException();
    }

    @Test
    void deletionsThatKeepFailingAreATroubleOfTheirOwnUntilOneSucceeds() {
        error(403, "AccessDenied");
        assertFails(store.delete(List.of("a")), "unavailable");
        acceptPut();
        store.put("object", new byte[10], BULK).join();
        clockMillis.addAndGet(Troubles.LASTING_MILLIS);
        answer(200, "<DeleteResult><Error><Key>a</Key><Code>AccessDenied</Code></Error></DeleteResult>");
        assertFails(store.delete(List.of("a")), "unavailable");
        assertThat(troubles.lasting()).extracting(Troubles.Trouble::work).contains("delete from the bucket");

        answer(200, "<DeleteResult/>");
        answer(200, "<DeleteResult/>");
        answer(200, page("<IsTruncated>false</IsTruncated>"));
        store.delete(List.of("a")).join();
        assertThat(troubles.lasting()).extracting(Troubles.Trouble::work).doesNotContain("delete from the bucket");
    }

    @Test
    void anEmptyPageIsNotTheEndOfAListing() {
        answer(200, page("<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>"));
        answer(200, page("<IsTruncated>false</IsTruncated><Contents><Key>a</Key><Size>3</Size></Contents>"));
        assertThat(store.list("", "", 10).join()).containsExactly(new Listed("a", 3));
    }

    @Test
    void aReplyThatIsCutAmongItsHeadersIsNotAnEmptyOne() throws IOException {
        for (String end :
                List.of("Accept-Ranges: byt", "Content-Length: ", "Content-Length: 1", "Transfer-Encoding: ch")) {
            try (ServerSocket cutting =
                    new ServerSocket(StoreCluster.freePort(), 50, InetAddress.getLoopbackAddress())) {
                Thread.startVirtualThread(() -> answerAll(cutting, "HTTP/1.1 200 OK\r\n" + end));
                Map<String, String> there = new HashMap<>(settings);
                there.put("s3_endpoint", "http://127.0.0.1:" + cutting.getLocalPort());
                try (S3ObjectStore cut = new S3ObjectStore(S3Settings.of(there, KEYS), troubles)) {
                    Stream.of(
                                    cut.list("", "", 10),
                                    cut.get("object", 0, 5, BULK),
                                    cut.get("object", 0, 0, BULK),
                                    cut.stream("object", 5, (position, piece) -> {}))
                            .toList()
                            .forEach(call -> assertFails(call, "unavailable"));
                }
            }
        }
    }

    @Test
    void repliesThatAreCutUseUpNoConnections() throws IOException {
        try (ServerSocket cutting = new ServerSocket(StoreCluster.freePort(), 50, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> answerAll(cutting, "HTTP/1.1 200 OK\r\nAccept-Ranges: byt"));
            Map<String, String> there = new HashMap<>(settings);
            there.put("s3_endpoint", "http://127.0.0.1:" + cutting.getLocalPort());
            // Each attempt of the call needs the one connection.
            try (S3Client client = S3Settings.of(there, KEYS).client(1, Duration.ofSeconds(30))) {
                assertThatThrownBy(() -> client.listObjectsV2(list -> list.bucket("almanac")))
                        .hasMessageStartingWith("the reply was cut short");
            }
        }
    }

    @Test
    void aListingWithoutABodyIsAskedForAgain() {
        answer(200, "");
        answer(200, page("<IsTruncated>false</IsTruncated><Contents><Key>a</Key><Size>3</Size></Contents>"));
        assertThat(store.list("", "", 10).join()).containsExactly(new Listed("a", 3));
    }

    @Test
    void aStrangersKeyThatXmlCannotCarryFailsNoListing() {
        script.add(exchange -> {
            boolean encodes = exchange.getRequestURI().getQuery().contains("encoding-type=url");
            String keys = encodes
                    ? "<EncodingType>url</EncodingType><Contents><Key>a%01</Key><Size>1</Size></Contents>"
                            + "<Contents><Key>a%2Fb</Key><Size>3</Size></Contents>"
                    : "<Contents><Key>a&#1;</Key><Size>1</Size></Contents>"
                            + "<Contents><Key>a/b</Key><Size>3</Size></Contents>";
            byte[] body = page("<IsTruncated>false</IsTruncated>" + keys).getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        assertThat(store.list("", "", 10).join()).containsExactly(new Listed("a/b", 3));
    }

    @Test
    void aBucketThatTurnsThisNodeAwaySeemsUnwritableUntilAProbeGetsThrough() {
        error(403, "AccessDenied");
        error(403, "AccessDenied");
        answer(200, page("<IsTruncated>false</IsTruncated>"));
        assertThat(store.seemsWritable()).isTrue();
        assertFails(store.put("object", new byte[1], BULK), "unavailable");
        StoreCluster.await("a probe has failed too", () -> !store.seemsWritable());
        StoreCluster.await("a probe is answered", store::seemsWritable);
    }

    @Test
    void keysThatCanOnlyReadSeemUnwritableUntilAPutGetsThrough() {
        AtomicBoolean mayWrite = new AtomicBoolean();
        server.removeContext("/");
        server.createContext("/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            if (exchange.getRequestMethod().equals("PUT") && !mayWrite.get()) {
                error(403, "AccessDenied");
            } else {
                answer(200, page("<IsTruncated>false</IsTruncated>"));
            }
            script.remove().handle(exchange);
        });
        assertFails(store.put("object", new byte[1], BULK), "unavailable");
        StoreCluster.await("a probe has failed too", () -> !store.seemsWritable());
        assertThat(store.list("", "", 10).join()).isEmpty();
        assertThat(store.seemsWritable()).isFalse();

        mayWrite.set(true);
        StoreCluster.await("a probe is answered", store::seemsWritable);
    }

    @Test
    void aWholeObjectIsNotTakenForARange() {
        answer(200, "whole");
        assertFails(store.get("object", 2, 2, BULK), "unavailable");
    }

    @Test
    void aKeyThatWasNotDeletedFailsTheDelete() {
        answer(200, "<DeleteResult><Error><Key>a</Key><Code>AccessDenied</Code></Error></DeleteResult>");
        assertFails(store.delete(List.of("a", "b")), "unavailable: S3 did not delete a");
    }

    @Test
    void aStreamThatBreaksOffStartsAgain() {
        script.add(exchange -> {
            exchange.sendResponseHeaders(200, 5);
            exchange.getResponseBody().write(new byte[2]);
            exchange.getResponseBody().flush();
            throw new IOException("hangs up");
        });
        answer(200, "whole");
        assertThat(streamed(store, "object", 5)).isEqualTo("whole".getBytes(UTF_8));
    }

    @Test
    void aStreamThatFailsItsChecksumFails() {
        script.add(exchange -> {
            exchange.getResponseHeaders().add("x-amz-checksum-crc32", "AAAAAA==");
            exchange.sendResponseHeaders(200, 5);
            exchange.getResponseBody().write("wrong".getBytes(UTF_8));
            exchange.close();
        });
        assertFails(store.stream("object", 5, (position, piece) -> {}), "unavailable");
    }

    @Test
    void aServerThatIsGoneIsUnavailable() {
        server.stop(0);
        assertFails(store.put("object", new byte[10], PROMPT), "unavailable");
    }

    @Test
    void everyMissingSettingIsNamed() {
        for (String name : settings.keySet()) {
            Map<String, String> fewer = new HashMap<>(settings);
            fewer.remove(name);
            assertThatThrownBy(() -> S3Settings.of(fewer, KEYS)).hasMessageContaining(name);
        }
        assertThatThrownBy(() -> S3Settings.of(settings, Map.of())).hasMessageContaining("AWS_ACCESS_KEY_ID");
    }

    private static void answerAll(ServerSocket server, String reply) {
        while (!server.isClosed()) {
            try (Socket socket = server.accept()) {
                var _ = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
                        .lines()
                        .anyMatch(String::isEmpty);
                socket.getOutputStream().write(reply.getBytes(UTF_8));
            } catch (IOException _) {
                // The test has closed the server.
            }
        }
    }

    private static String page(String inside) {
        return "<ListBucketResult>" + inside + "</ListBucketResult>";
    }

    /** And the look at its object that follows. */
    private void acceptPut() {
        answer(200, "");
        script.add(exchange -> {
            exchange.getResponseHeaders().set("Content-Length", "10");
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
    }

    private void error(int status, String code) {
        answer(status, "<Error><Code>" + code + "</Code><Message>no</Message></Error>");
    }

    private void answer(int status, String body) {
        script.add(exchange -> {
            exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
            exchange.close();
        });
    }

    private static void assertFails(CompletableFuture<?> call, String message) {
        assertThatThrownBy(call::join)
                .cause()
                .isInstanceOf(AlmanacException.class)
                .hasMessageStartingWith(message);
    }
}
