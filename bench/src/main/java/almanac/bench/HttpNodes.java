package almanac.bench;

import almanac.server.config.NodeConfig;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends requests to some nodes in turn, and sends each again, unchanged, for as long as its outcome is open. */
final class HttpNodes {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final int MOST_CONNECTIONS = 1024;
    private static final int FIRST_PAUSE_MILLIS = 10;
    private static final int LONGEST_PAUSE_MILLIS = 320;

    private final EventLoop loop;
    private final List<HttpNode> nodes;
    private final Findings findings;
    private final String purpose;
    private int turn;

    /** Failed attempts are counted in the findings under {@code purpose}. */
    HttpNodes(EventLoop loop, List<NodeConfig> nodes, Credentials credentials, Findings findings, String purpose) {
        this.loop = loop;
        this.nodes = nodes.stream()
                .map(node -> new HttpNode(loop, node.url(), credentials, Math.ceilDiv(MOST_CONNECTIONS, nodes.size())))
                .toList();
        this.findings = findings;
        this.purpose = purpose;
    }

    /** Call it on the loop. The reply is open only if the request has kept failing for a minute. */
    void send(Request request, Consumer<Reply> listener) {
        send(request, null, listener);
    }

    /** The same, first to the node with that URL if there is one. */
    void send(Request request, @Nullable String firstUrl, Consumer<Reply> listener) {
        HttpNode first = HttpNode.withUrl(nodes, firstUrl);
        attempt(first != null ? first : next(), request, listener, System.nanoTime(), FIRST_PAUSE_MILLIS);
    }

    /** Blocks until the request has succeeded, or else throws. Don't call it on the loop. */
    Reply call(Request request) {
        return replyTo(request).requireSuccess(request);
    }

    /** The same, but a refusal is a reply like any other. */
    Reply replyTo(Request request) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        loop.execute(() -> send(request, reply::complete));
        return reply.join();
    }

    private HttpNode next() {
        turn = (turn + 1) % nodes.size();
        return nodes.get(turn);
    }

    private void attempt(HttpNode node, Request request, Consumer<Reply> listener, long startNanos, int pauseMillis) {
        node.send(request, reply -> {
            long firstFailureNanos = pauseMillis == FIRST_PAUSE_MILLIS ? System.nanoTime() : startNanos;
            if (reply.isOpen() && System.nanoTime() - firstFailureNanos < PATIENCE_NANOS) {
                findings.error(purpose + " " + reply.errorCode());
                int nextPauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
                loop.schedule(
                        () -> attempt(next(), request, listener, firstFailureNanos, nextPauseMillis),
                        pauseMillis,
                        TimeUnit.MILLISECONDS);
            } else {
                listener.accept(reply);
            }
        });
    }
}
