package almanac.cli.bench;

import almanac.server.config.NodeConfig;
import io.netty.channel.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests the way the Java client does by default. One that fails, or has no answer for half a second, is also
 * sent to another node, and the first gets no more until it answers a health probe. Use it only on its loop.
 */
final class HedgingNodes {
    private static final long FIRST_PATIENCE_MILLIS = 500;
    private static final long FIRST_PAUSE_MILLIS = 5;
    private static final long LONGEST_PAUSE_MILLIS = 500;
    private static final long PROBE_MILLIS = 250;
    private static final long DEADLINE_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final int CONNECTIONS_PER_NODE = 1024;

    private final EventLoop loop;
    private final List<HttpNode> nodes;
    private final Findings findings;
    private final Set<HttpNode> suspects = new HashSet<>();
    private int turn;

    HedgingNodes(EventLoop loop, List<NodeConfig> nodes, Credentials credentials, Findings findings) {
        this.loop = loop;
        this.nodes = nodes.stream()
                .map(node -> new HttpNode(loop, node.url(), credentials, CONNECTIONS_PER_NODE))
                .toList();
        this.findings = findings;
    }

    /** The reply is open only if the request has kept failing for a minute. */
    void send(Request request, @Nullable String firstUrl, Consumer<Reply> listener) {
        HttpNode first = HttpNode.withUrl(nodes, firstUrl);
        new Exchange(request, listener).attempt(first == null || suspects.contains(first) ? choose() : first);
    }

    /** The next node that is not suspect, or just the next. */
    private HttpNode choose() {
        for (int step = 1; step <= nodes.size(); step++) {
            if (!suspects.contains(nodes.get((turn + step) % nodes.size()))) {
                turn += step - 1;
                break;
            }
        }
        turn = (turn + 1) % nodes.size();
        return nodes.get(turn);
    }

    private void suspect(HttpNode node) {
        if (suspects.add(node)) {
            probeLater(node);
        }
    }

    private void probeLater(HttpNode node) {
        Runnable probe = () -> node.send(Request.get("/health").within(1), reply -> {
            if (reply.isSuccess()) {
                suspects.remove(node);
            } else {
                probeLater(node);
            }
        });
        loop.schedule(probe, PROBE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private final class Exchange {
        private final Request request;
        private final Consumer<Reply> listener;
        private final long startNanos = System.nanoTime();
        /** No node gets a second attempt while it has one, so a backlog at most doubles the load. */
        private final Set<HttpNode> open = new HashSet<>();

        private long patienceMillis = FIRST_PATIENCE_MILLIS;
        private long pauseMillis = FIRST_PAUSE_MILLIS;
        private boolean done;

        Exchange(Request request, Consumer<Reply> listener) {
            this.request = request;
            this.listener = listener;
        }

        void attempt(HttpNode node) {
            Future<?> hedge = loop.schedule(() -> silent(node), patienceMillis, TimeUnit.MILLISECONDS);
            if (!open.add(node)) {
                return;
            }
            node.send(request, reply -> {
                open.remove(node);
                boolean isLatest = hedge.cancel(false);
                if (done) {
                    return;
                }
                if (!reply.isOpen() || System.nanoTime() - startNanos > DEADLINE_NANOS) {
                    done = true;
                    listener.accept(reply);
                } else if (isLatest) {
                    failed(node, reply);
                }
            });
        }

        private void silent(HttpNode node) {
            if (!done) {
                findings.error("edit silent");
                suspect(node);
                patienceMillis *= 2;
                attemptBeside(node);
            }
        }

        private void failed(HttpNode node, Reply reply) {
            findings.error("edit " + reply.errorCode());
            if (reply.status() == 0) {
                suspect(node);
            }
            loop.schedule(() -> attemptBeside(node), pauseMillis, TimeUnit.MILLISECONDS);
            pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
        }

        private void attemptBeside(HttpNode last) {
            if (!done) {
                HttpNode next = choose();
                attempt(next.equals(last) ? choose() : next);
            }
        }
    }
}
