package almanac.checker.workload;

import almanac.checker.record.Json;
import almanac.client.AlmanacClientException;
import almanac.client.RefusedException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Single attempts at HTTP requests. Unlike the client library, it never picks a node or retries. */
public final class Http implements AutoCloseable {
    private final HttpClient client;
    final SSLContext tls;
    final String token;

    /** A reply, with status 0 if no whole one came. */
    public record Reply(int status, JsonNode json) {
        static Reply none(Throwable cause) {
            return of(0, Map.of("failure", cause.toString()));
        }

        /** Only the library's word that nothing was written settles a call. */
        static Reply thrown(AlmanacClientException failure) {
            int status = 0;
            if (failure instanceof RefusedException) {
                // Over RESP a refusal has only its code.
                status = failure.problem().status() > 0 ? failure.problem().status() : Resp.status(failure.code());
            }
            Map<String, String> error = Map.of("code", failure.code(), "message", failure.toString());
            return of(status, Map.of("stale", failure.problem().stale(), "error", error));
        }

        /** Repeats an attempt until its reply is good or so many seconds have passed, and returns the last reply. */
        public static Reply await(int seconds, Supplier<Reply> attempt, Predicate<Reply> good) {
            long endNanos = System.nanoTime() + seconds * 1_000_000_000L;
            while (true) {
                Reply reply = attempt.get();
                if (good.test(reply) || System.nanoTime() - endNanos > 0) {
                    return reply;
                }
                Session.pause(100);
            }
        }

        /** Whether another attempt would be pointless. */
        public boolean isFinal() {
            return status != 0 && status != 408 && status != 429 && status <= 500;
        }

        static Reply of(int status, Object json) {
            return new Reply(status, Json.MAPPER.valueToTree(json));
        }
    }

    public record Message(String method, String path, BodyPublisher body, Map<String, String> headers) {
        public static Message of(String method, String path) {
            return new Message(method, path, BodyPublishers.noBody(), Map.of());
        }

        /** Drops the table, or deletes the tenant, at that path. */
        public static Message destroying(String path) {
            return of("DELETE", path).with("Almanac-Confirm", path.substring(path.lastIndexOf('/') + 1));
        }

        static Message of(String method, String path, Object json) {
            return new Message(method, path, BodyPublishers.ofString(Json.MAPPER.writeValueAsString(json)), Map.of());
        }

        Message withNewKey() {
            return with("Idempotency-Key", UUID.randomUUID().toString());
        }

        public Message with(String header, String value) {
            Map<String, String> more = new HashMap<>(headers);
            more.put(header, value);
            return new Message(method, path, body, more);
        }
    }

    public Http(Cluster cluster, String token) {
        tls = cluster.tls();
        client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(tls)
                .build();
        this.token = token;
    }

    public Reply send(Cluster.Node node, Message message, Duration timeout) {
        return send(node, message, timeout, Http::json);
    }

    Reply send(Cluster.Node node, Message message, Duration timeout, Function<HttpResponse<String>, Reply> reader) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(node.url() + message.path()))
                .method(message.method(), message.body())
                .header("Authorization", "Bearer " + token);
        message.headers().forEach((name, value) -> {
            if (name.equals("Expect")) {
                request.expectContinue(true);
            } else {
                request.setHeader(name, value);
            }
        });
        CompletableFuture<HttpResponse<String>> pending =
                client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
        try {
            return reader.apply(pending.get(timeout.toMillis(), TimeUnit.MILLISECONDS));
        } catch (ExecutionException | TimeoutException e) {
            return Reply.none(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return Reply.none(e);
        } finally {
            pending.cancel(true);
        }
    }

    static Reply json(HttpResponse<String> response) {
        try {
            JsonNode json = Json.MAPPER.readTree(response.body());
            if (json instanceof ObjectNode object) {
                response.headers().firstValue("ETag").ifPresent(etag -> object.put("etag", etag));
            }
            return new Reply(response.statusCode(), json);
        } catch (JacksonException e) {
            return Reply.of(response.statusCode(), Map.of("text", response.body()));
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
