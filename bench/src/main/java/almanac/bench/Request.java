package almanac.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpMethod;
import org.jspecify.annotations.Nullable;

/** An HTTP request whose body fits in memory, and that can be sent again. */
record Request(
        HttpMethod method,
        String path,
        @Nullable String idempotencyKey,
        String contentType,
        byte[] body,
        int timeoutSeconds) {
    static final String CSV = "text/csv";
    private static final int TIMEOUT_SECONDS = 10;

    static Request json(HttpMethod method, String path, @Nullable String idempotencyKey, String body) {
        return new Request(method, path, idempotencyKey, "application/json", body.getBytes(UTF_8), TIMEOUT_SECONDS);
    }

    static Request get(String path) {
        return json(HttpMethod.GET, path, null, "").within(60);
    }

    Request within(int seconds) {
        return new Request(method, path, idempotencyKey, contentType, body, seconds);
    }

    @Override
    public String toString() {
        return method + " " + path;
    }
}
