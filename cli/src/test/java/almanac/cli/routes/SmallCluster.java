package almanac.cli.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.IdleNodes;
import almanac.cli.Installation;
import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Real nodes with the smallest heaps that bin/almanac ever gives. A node ends when its heap runs out. */
final class SmallCluster {
    static final String SERVING = "serve-1";
    static final String COMMITTER = "commit-1";

    private static final Duration STALL = Duration.ofMinutes(2);
    private static final int KEPT_REPLY_BYTES = 1 << 20;

    /** On any machine the collector is ZGC, which wastes more of a small heap than the serial one. */
    private static final Map<String, String> OPTIONS = Map.of(
            "ALMANAC_CLI_JAVA_OPTIONS", "-XX:ActiveProcessorCount=8",
            "ALMANAC_JAVA_OPTIONS", "-Xmx256m -XX:MaxDirectMemorySize=1g -XX:ActiveProcessorCount=4",
            "ALMANAC_BUILD_JAVA_OPTIONS", "-Xmx512m");

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Installation almanac;
    private final LocalCluster nodes;

    /** @param text only the start of a long one */
    record Reply(int status, String text) {
        JsonNode json() {
            return JsonMapper.shared().readTree(text);
        }

        JsonNode firstError() {
            String field = "\"error\":";
            assertThat(text).contains(field);
            return JsonMapper.shared()
                    .reader()
                    .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readTree(text.substring(text.indexOf(field) + field.length()));
        }

        /** In a batch of lookups, which fail alone, the first one counts. */
        boolean failed() {
            return status >= 400 || text.startsWith("{\"results\":[{\"error\"");
        }

        boolean asksForRetry() {
            return failed() && firstError().required("code").asString().matches("too_many_requests|unavailable");
        }

        @Override
        public String toString() {
            return status + " " + text.substring(0, Math.min(text.length(), 300));
        }
    }

    SmallCluster(Path home) throws IOException, InterruptedException {
        almanac = Installation.in(home);
        almanac.ok(
                OPTIONS, "up --dir data --stores 1 --serving 1 --builders 1 --committers 1 --port " + FreePorts.find());
        nodes = LocalCluster.open(home.resolve("data"));
    }

    Socket connectOverResp() throws IOException {
        NodeConfig node = nodes.config().node(SERVING);
        return new Socket(node.host(), node.respPort());
    }

    /** Every node has taken back what the requests were charged. */
    void awaitIdle() throws InterruptedException {
        IdleNodes.await(nodes.config());
    }

    Request asAdmin(String operation) {
        return new Request(Operation.named(operation), nodes.config().adminToken(), Map.of(), new byte[0]);
    }

    JsonNode ok(Request request) {
        Reply reply = settle(SERVING, request);
        Case.Outcome.SERVED.check(reply);
        return reply.json();
    }

    /** Sends it again for as long as the reply asks for that, as a client would. */
    Reply settle(String node, Request request) {
        return repeat(node, request, Reply::asksForRetry);
    }

    Reply repeat(String node, Request request, Predicate<Reply> again) {
        Instant deadline = Instant.now().plus(STALL);
        while (true) {
            Reply reply = send(node, request).join();
            if (!again.test(reply)) {
                return reply;
            }
            assertThat(dead()).as("dead nodes").isEmpty();
            assertThat(Instant.now()).as("still %s", reply).isBefore(deadline);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
    }

    CompletableFuture<Reply> send(String node, Request request) {
        return client.sendAsync(request.to(nodes.config().node(node).url()), HttpResponse.BodyHandlers.ofInputStream())
                .thenApplyAsync(SmallCluster::read, Thread::startVirtualThread)
                .thenCompose(reply -> explained(node, request, reply))
                .orTimeout(STALL.toSeconds(), TimeUnit.SECONDS);
    }

    /** A refusal of a HEAD has no body, so it is judged by its own status and the words that a GET has. */
    private CompletableFuture<Reply> explained(String node, Request request, Reply reply) {
        if (!request.operation().method().equals("HEAD") || !reply.failed()) {
            return CompletableFuture.completedFuture(reply);
        }
        Operation head = request.operation();
        Operation get = new Operation(head.id(), "GET", head.path(), head.parameters(), head.description());
        return send(node, new Request(get, request.token(), request.values(), request.body()))
                .thenApply(told -> new Reply(reply.status(), told.text()));
    }

    /** Starts those that have died again, so that one finding doesn't hide the next. */
    synchronized void assertAllLive() throws IOException, InterruptedException {
        StringBuilder logs = new StringBuilder();
        for (String node : dead()) {
            String log = Files.readString(almanac.home().resolve("data", node, "node.log"));
            logs.append(node).append(" has died:\n").append(log.substring(Math.max(0, log.length() - 1500)));
        }
        if (!logs.isEmpty()) {
            nodes.killAll();
            almanac.ok(OPTIONS, "up --dir data");
            throw new AssertionError(logs);
        }
    }

    void stop() throws IOException, InterruptedException {
        nodes.killAll();
        client.shutdownNow();
    }

    private List<String> dead() {
        return nodes.config().nodes().stream()
                .map(NodeConfig::id)
                .filter(this::isDead)
                .toList();
    }

    private boolean isDead(String node) {
        try {
            return nodes.process(node).isEmpty();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private static Reply read(HttpResponse<InputStream> response) {
        try (InputStream body = response.body()) {
            String start = new String(body.readNBytes(KEPT_REPLY_BYTES), UTF_8);
            body.transferTo(OutputStream.nullOutputStream());
            return new Reply(response.statusCode(), start);
        } catch (IOException e) {
            throw new AssertionError("the reply broke off", e);
        }
    }
}
