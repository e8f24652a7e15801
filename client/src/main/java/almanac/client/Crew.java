package almanac.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The builders that share one upload. Each part goes to the one that has the fewest of them in hand, so a busy builder gets
 * fewer. One that falls far behind the others loses its parts, and gets no more for a while. Thread-safe.
 */
final class Crew {
    static final String DIRECT_HEADER = "Almanac-Direct";

    /** The first parts wait this long to hear which builders are in reach. Until then they go by the nodes that were given. */
    private static final long PROBE_MILLIS = 200;

    /** A part is overdue once it has taken so many times as long as the others' parts of its size. */
    private static final int OVERDUE_FACTOR = 3;

    private static final long SHUNNED_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** One attempt at a part. */
    final class Turn {
        final HttpNode builder;
        private final long bytes;
        private final long startNanos = System.nanoTime();

        private Turn(HttpNode builder, long bytes) {
            this.builder = builder;
            this.bytes = bytes;
        }

        void end(boolean isSaved) {
            Crew.this.end(this, isSaved);
        }

        boolean hasOthers() {
            return builders.stream().anyMatch(other -> !other.equals(builder) && !other.isSuspect());
        }

        boolean isOverdue(long leastNanos) {
            return Crew.this.isOverdue(this, leastNanos);
        }
    }

    private final List<HttpNode> builders;
    private final CompletableFuture<?> probed;
    private final List<Turn> inHand = new ArrayList<>();
    private final Map<HttpNode, Long> slowAtNanos = new HashMap<>();

    /** How long each builder took for its last part, and the bytes of that. */
    private final long[] lastNanos;

    private final long[] lastBytes;
    private int next;

    Crew(List<HttpNode> builders) {
        this.builders = builders;
        this.lastNanos = new long[builders.size()];
        this.lastBytes = new long[builders.size()];
        this.probed = CompletableFuture.allOf(builders.stream()
                        .filter(HttpNode::isSuspect)
                        .map(HttpNode::probe)
                        .toArray(CompletableFuture[]::new))
                .completeOnTimeout(null, PROBE_MILLIS, TimeUnit.MILLISECONDS);
    }

    /**
     * Null if no builder is left to try. Every turn must be ended.
     *
     * @param bytes of the part, or -1
     */
    @Nullable
    Turn take(long bytes, List<HttpNode> tried) {
        probed.join();
        return takeNow(bytes, tried);
    }

    private synchronized void end(Turn turn, boolean isSaved) {
        inHand.remove(turn);
        if (isSaved && turn.bytes > 0) {
            lastNanos[builders.indexOf(turn.builder)] = System.nanoTime() - turn.startNanos;
            lastBytes[builders.indexOf(turn.builder)] = turn.bytes;
        }
    }

    /** Whether another builder would be done sooner, though it had to start over. If all are slow, none is to blame. */
    private synchronized boolean isOverdue(Turn turn, long leastNanos) {
        long now = System.nanoTime();
        long tookNanos = now - turn.startNanos;
        int quicker = 0;
        int others = 0;
        for (int at = 0; at < builders.size() && turn.bytes > 0 && tookNanos > leastNanos; at++) {
            HttpNode other = builders.get(at);
            if (!other.equals(turn.builder) && isAble(other)) {
                others++;
                double usualNanos = lastBytes[at] == 0
                        ? Double.MAX_VALUE
                        : lastNanos[at] * Math.max(1, (double) turn.bytes / lastBytes[at]);
                boolean isMoving = inHand.stream()
                        .noneMatch(own -> own.builder.equals(other) && now - own.startNanos > tookNanos / 2);
                quicker += isMoving && tookNanos > OVERDUE_FACTOR * usualNanos ? 1 : 0;
            }
        }
        boolean isOverdue = 2 * quicker > others;
        if (isOverdue) {
            slowAtNanos.put(turn.builder, now);
        }
        return isOverdue;
    }

    private synchronized @Nullable Turn takeNow(long bytes, List<HttpNode> tried) {
        HttpNode best = null;
        for (int step = 0; step < builders.size(); step++) {
            HttpNode builder = builders.get((next + step) % builders.size());
            if (builder.isSuspect()) {
                builder.probe();
            }
            if (isAble(builder) && !tried.contains(builder) && (best == null || partsAt(builder) < partsAt(best))) {
                best = builder;
            }
        }
        if (best == null) {
            return null;
        }
        next = builders.indexOf(best) + 1;
        Turn turn = new Turn(best, bytes);
        inHand.add(turn);
        return turn;
    }

    private boolean isAble(HttpNode builder) {
        Long slowAt = slowAtNanos.get(builder);
        return !builder.isSuspect() && (slowAt == null || System.nanoTime() - slowAt > SHUNNED_NANOS);
    }

    private long partsAt(HttpNode builder) {
        return inHand.stream().filter(turn -> turn.builder.equals(builder)).count();
    }
}
