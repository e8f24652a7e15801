package almanac.client;

import java.io.InputStream;
import java.net.http.HttpHeaders;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscribers;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** A node's reply: JSON, or for a streamed call that succeeded, the stream. */
record Response(int status, HttpHeaders headers, JsonNode json, InputStream stream) {
    static BodyHandler<Response> reader(boolean streamed) {
        return head -> streamed && head.statusCode() == 200
                ? BodySubscribers.mapping(
                        BodySubscribers.ofInputStream(),
                        stream -> new Response(200, head.headers(), Json.tree(Map.of()), stream))
                : BodySubscribers.mapping(
                        BodySubscribers.ofByteArray(),
                        bytes -> new Response(
                                head.statusCode(),
                                head.headers(),
                                parse(head.statusCode(), bytes),
                                InputStream.nullInputStream()));
    }

    private static JsonNode parse(int status, byte[] bytes) {
        if (status / 100 == 2) {
            return Json.parse(bytes);
        }
        try {
            JsonNode json = Json.parse(bytes);
            return json.path("error").isObject() ? json : foreign(status);
        } catch (JacksonException notJson) {
            return foreign(status);
        }
    }

    private static JsonNode foreign(int status) {
        return Problem.of(
                        status,
                        "http_" + status,
                        "Got HTTP " + status + " with no Almanac error in it. Check the URL, and any proxy on the way.")
                .json();
    }

    Response watching(HttpNode node, long patienceNanos) {
        return new Response(status, headers, json, new WatchedStream(stream, node, patienceNanos));
    }

    boolean isSuccess() {
        return status / 100 == 2;
    }

    boolean isRefusal() {
        return status >= 300 && status < 500 && status != 408 && status != 429;
    }

    Problem problem() {
        return new Problem(status, json);
    }

    long retryAfterNanos() {
        return headers.firstValue("Retry-After")
                .filter(seconds -> seconds.matches("[0-9]{1,6}"))
                .map(seconds -> TimeUnit.SECONDS.toNanos(Long.parseLong(seconds)))
                .orElse(0L);
    }
}
