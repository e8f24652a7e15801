package almanac.bench;

import almanac.server.config.NodeConfig;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests the way the Java client does by default. One that fails, or has no answer for half a second, is also
 * sent to another node, and the first gets no more until it answers a health probe, and then few at first. One that is just in a line
 * that moves is left there. Use it only on its loop.
 */
final class HedgingNodes {
    private static final long FIRST_PATIENCE_MILLIS = 500;
    private static final long FIRST_PAUSE_MILLIS = 5;
    private static final long LONGEST_PAUSE_MILLIS = 500;
    private static final long PROBE_MILLIS = 250;
    private static final long DEADLINE_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final int CONNECTIONS_PER_NODE = 1024;

    private static final double EASING_NANOS = TimeUnit.SECONDS.toNanos(15);

    private static final int RECENT_SAVES = 64;

    private record Saves(long lastNanos, long slowestNanos) {
        static final Saves NONE = new Saves(0, 0);
    }

    private final EventLoop loop;
    private final List<HttpNode> nodes;
    private final Findings findings;
    private final Set<HttpNode> suspects = new HashSet<>();
    private final Set<HttpNode> away = new HashSet<>();
    private final Map<HttpNode, Long> backAtNanos = new HashMap<>();
    private final Map<HttpNode, Saves> saves = new HashMap<>();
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
        new Exchange(request, listener)
                .attempt(
                        first == null || (suspects.contains(first) && suspects.size() < nodes.size()) || sitsOut(first)
                                ? choose()
                                : first);
    }

    /** The next node that is not suspect, or just the next. */
    private HttpNode choose() {
        turn = (turn + 1) % nodes.size();
        HttpNode best = nodes.get(turn);
        for (int step = 0; step < nodes.size(); step++) {
            HttpNode node = nodes.get((turn + step) % nodes.size());
            if (!suspects.contains(node)) {
                if (!sitsOut(node)) {
                    return node;
                }
                best = node;
            }
        }
        return best;
    }

    private boolean sitsOut(HttpNode node) {
        Long sinceNanos = backAtNanos.get(node);
        double eased = sinceNanos == null ? 1 : (System.nanoTime() - sinceNanos) / EASING_NANOS;
        return ThreadLocalRandom.current().nextDouble() > eased * eased;
    }

    private void noteSaved(HttpNode node, long sentNanos) {
        long now = System.nanoTime();
        long slowest = saves.getOrDefault(node, Saves.NONE).slowestNanos();
        saves.put(node, new Saves(now, Math.max(now - sentNanos, slowest - slowest / RECENT_SAVES)));
    }

    private boolean isWorkingOff(HttpNode node, long sentNanos) {
        long now = System.nanoTime();
        Saves recent = saves.getOrDefault(node, Saves.NONE);
        long patience = TimeUnit.MILLISECONDS.toNanos(FIRST_PATIENCE_MILLIS);
        return now - recent.lastNanos() < patience
                && now - sentNanos < 2 * recent.slowestNanos()
                && saves.values().stream()
                        .noneMatch(any -> now - any.lastNanos() < patience && any.slowestNanos() < patience / 2);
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
                if (away.remove(node)) {
                    backAtNanos.put(node, System.nanoTime());
                }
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
        private @Nullable Future<?> next;
        private boolean done;

        Exchange(Request request, Consumer<Reply> listener) {
            this.request = request;
            this.listener = listener;
        }

        void attempt(HttpNode node) {
            long sentNanos = System.nanoTime();
            plan(() -> silent(node, sentNanos), patienceMillis);
            if (!open.add(node)) {
                return;
            }
            node.send(request, reply -> {
                open.remove(node);
                if (reply.isFromSlowNode()) {
                    backAtNanos.put(node, System.nanoTime());
                    saves.remove(node);
                } else if (reply.isSuccess()) {
                    noteSaved(node, sentNanos);
                }
                if (done) {
                    return;
                }
                if (!reply.isOpen() || System.nanoTime() - startNanos > DEADLINE_NANOS) {
                    done = true;
                    callOffNext();
                    listener.accept(reply);
                } else {
                    failed(node, reply);
                }
            });
        }

        private void plan(Runnable step, long millis) {
            callOffNext();
            next = loop.schedule(step, millis, TimeUnit.MILLISECONDS);
        }

        private void callOffNext() {
            if (next != null) {
                next.cancel(false);
            }
        }

        private void silent(HttpNode node, long sentNanos) {
            if (isWorkingOff(node, sentNanos)) {
                plan(() -> silent(node, sentNanos), patienceMillis / 2);
            } else if (!done) {
                findings.error("edit silent");
                suspect(node);
                patienceMillis *= 2;
                attemptBeside(node);
            }
        }

        private void failed(HttpNode node, Reply reply) {
            findings.error("edit " + reply.errorCode());
            if (reply.status() == 0 || reply.text().contains("\"stopping\":true")) {
                away.add(node);
                suspect(node);
            }
            plan(() -> attemptBeside(node), pauseMillis);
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
