package almanac.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The builders that share one upload. Each part goes to the one that is receiving the fewest, and then has the fewest in hand, so a busy builder gets
 * fewer. One that falls far behind the others loses its parts, and gets one at a time until it has saved one. Thread-safe.
 */
final class Crew {
    static final String DIRECT_HEADER = "Almanac-Direct";

    /** The first parts wait this long to hear which builders are in reach. Until then they go by the nodes that were given. */
    private static final long PROBE_MILLIS = 200;

    /** A part is overdue once it has taken so many times as long as the others' parts of its size. */
    private static final int OVERDUE_FACTOR = 3;

    /** One attempt at a part. */
    final class Turn {
        final HttpNode builder;
        private final long bytes;
        private final long startNanos = System.nanoTime();
        private final boolean isTrial;
        private final BooleanSupplier hasLeft;
        private long savedInNanos;

        private Turn(HttpNode builder, long bytes, BooleanSupplier hasLeft) {
            this.hasLeft = hasLeft;
            this.builder = builder;
            this.bytes = bytes;
            this.isTrial = slow.contains(builder);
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
    private final Set<HttpNode> slow = new HashSet<>();

    /** Of the parts that each builder has saved, the one that began last. */
    private final Map<HttpNode, Turn> lastSaved = new HashMap<>();

    private int next;

    Crew(List<HttpNode> builders) {
        this.builders = builders;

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
    Turn take(long bytes, BooleanSupplier hasLeft, List<HttpNode> tried) {
        probed.join();
        return takeNow(bytes, hasLeft, tried);
    }

    synchronized boolean hasSavedSince(long nanos) {
        return lastSaved.values().stream().anyMatch(turn -> turn.startNanos + turn.savedInNanos - nanos > 0);
    }

    private synchronized void end(Turn turn, boolean isSaved) {
        inHand.remove(turn);
        if (isSaved && turn.isTrial) {
            slow.remove(turn.builder);
        }
        if (isSaved && turn.bytes > 0) {
            turn.savedInNanos = System.nanoTime() - turn.startNanos;
            lastSaved.merge(turn.builder, turn, (was, same) -> was.startNanos - turn.startNanos > 0 ? was : turn);
        }
    }

    /** Whether another builder would be done sooner, though it had to start over. If all are slow, none is to blame. */
    private synchronized boolean isOverdue(Turn turn, long leastNanos) {
        long now = System.nanoTime();
        long tookNanos = now - turn.startNanos;
        int others = 0;
        int quicker = 0;
        int overtaking = 0;
        for (HttpNode other : builders) {
            if (!other.equals(turn.builder) && isAble(other)) {
                others++;
                Turn last = lastSaved.get(other);
                if (last != null
                        && turn.bytes > 0
                        && tookNanos > leastNanos
                        && tookNanos
                                > OVERDUE_FACTOR * last.savedInNanos * Math.max(1, (double) turn.bytes / last.bytes)) {
                    boolean isMoving = inHand.stream()
                            .noneMatch(own -> own.builder.equals(other) && now - own.startNanos > tookNanos / 2);
                    quicker += isMoving ? 1 : 0;
                    // Every builder may have a few parts that wait for slow store nodes. A new attempt gets others.
                    overtaking += isMoving || last.startNanos - turn.startNanos > 0 ? 1 : 0;
                }
            }
        }
        if (2 * quicker > others) {
            slow.add(turn.builder);
        }
        // While other parts are leaving, sending this one again would only hold them up.
        return 2 * overtaking > others
                && (!turn.hasLeft.getAsBoolean() || inHand.stream().allMatch(other -> other.hasLeft.getAsBoolean()));
    }

    private synchronized @Nullable Turn takeNow(long bytes, BooleanSupplier hasLeft, List<HttpNode> tried) {
        Comparator<HttpNode> byLoad = Comparator.comparingLong(this::leavingFor).thenComparingLong(this::partsAt);
        HttpNode best = null;
        for (int step = 0; step < builders.size(); step++) {
            HttpNode builder = builders.get((next + step) % builders.size());
            if (builder.isSuspect()) {
                builder.probe();
            }
            boolean takesOne = isAble(builder) || (!builder.isSuspect() && partsAt(builder) == 0);
            if (takesOne && !tried.contains(builder) && (best == null || byLoad.compare(builder, best) < 0)) {
                best = builder;
            }
        }
        if (best == null) {
            return null;
        }
        next = builders.indexOf(best) + 1;
        Turn turn = new Turn(best, bytes, hasLeft);
        inHand.add(turn);
        return turn;
    }

    private boolean isAble(HttpNode builder) {
        return !builder.isSuspect() && !slow.contains(builder);
    }

    private long leavingFor(HttpNode builder) {
        return inHand.stream()
                .filter(turn -> turn.builder.equals(builder) && !turn.hasLeft.getAsBoolean())
                .count();
    }

    private long partsAt(HttpNode builder) {
        return inHand.stream().filter(turn -> turn.builder.equals(builder)).count();
    }
}
