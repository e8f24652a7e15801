package almanac.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;

import almanac.reference.KnownBug;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BucketVaultTest {
    @Test
    @KnownBug("full-bucket-is-never-tidied")
    void bucketThatRefusesEveryPutCanBeTidied() throws IOException {
        HttpServer bucket = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", BucketVaultTest::answerAsFull);
        bucket.start();
        Map<String, String> environment = Map.of(
                "AWS_ENDPOINT_URL", "http://127.0.0.1:" + bucket.getAddress().getPort(),
                "AWS_ACCESS_KEY_ID", "follower",
                "AWS_SECRET_ACCESS_KEY", "not-a-secret");
        try (Target target = Target.of("s3://backups/prod", Map.of(), environment)) {
            assertThatCode(() -> {
                        try (var _ = target.folder().vault().lock()) {
                            target.folder().deleteNow(List.of("objects/old"));
                        }
                    })
                    .doesNotThrowAnyException();
        } finally {
            bucket.stop(0);
        }
    }

    private static void answerAsFull(HttpExchange call) throws IOException {
        call.getRequestBody().readAllBytes();
        if (call.getRequestMethod().equals("PUT")) {
            reply(call, 403, "<Error><Code>QuotaExceeded</Code></Error>");
        } else if (call.getRequestURI().getQuery() == null) {
            reply(call, 404, "<Error><Code>NoSuchKey</Code></Error>");
        } else {
            reply(call, 200, "<Result/>");
        }
    }

    private static void reply(HttpExchange call, int status, String body) throws IOException {
        try (call) {
            call.sendResponseHeaders(status, body.length());
            call.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
