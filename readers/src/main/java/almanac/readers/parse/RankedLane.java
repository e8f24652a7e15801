package almanac.readers.parse;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Gives each free thread the task of the lowest rank. Now and then it takes the oldest instead, so that no upload stands still. Any thread. */
final class RankedLane {
    static final int OLDEST_EVERY = 8;

    private record Waiting(long rank, long number, Runnable task) {}

    private final Executor threads;
    private final NavigableSet<Waiting> byRank =
            new TreeSet<>(Comparator.comparingLong(Waiting::rank).thenComparingLong(Waiting::number));
    private final SequencedSet<Waiting> byAge = new LinkedHashSet<>();
    private long added;
    private long taken;

    RankedLane(Executor threads) {
        this.threads = threads;
    }

    /** The rank is asked for with each task. */
    Executor at(LongSupplier rank) {
        return task -> {
            add(rank.getAsLong(), task);
            threads.execute(() -> take().run());
        };
    }

    private synchronized void add(long rank, Runnable task) {
        Waiting waiting = new Waiting(rank, added++, task);
        byRank.add(waiting);
        byAge.add(waiting);
    }

    private synchronized Runnable take() {
        Waiting next = ++taken % OLDEST_EVERY == 0 ? byAge.getFirst() : byRank.getFirst();
        byRank.remove(next);
        byAge.remove(next);
        return next.task();
    }
}
