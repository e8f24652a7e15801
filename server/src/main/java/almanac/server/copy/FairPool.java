package almanac.server.copy;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** A pool of threads on which owners take turns, so that a small upload's file doesn't wait behind a large one's. */
final class FairPool {
    private final ExecutorService threads;
    private final LinkedHashMap<Long, Deque<Runnable>> waiting = new LinkedHashMap<>();

    private final Deque<Runnable> urgent = new ArrayDeque<>();

    FairPool(int threadCount, ThreadFactory factory) {
        threads = Executors.newFixedThreadPool(threadCount, factory);
    }

    Executor of(long owner) {
        return work -> {
            add(owner, work);
            threads.execute(() -> next().run());
        };
    }

    /** For work that finishes what other work has begun, and holds memory until then. */
    Executor first() {
        return work -> {
            synchronized (this) {
                urgent.add(work);
            }
            threads.execute(() -> next().run());
        };
    }

    private synchronized void add(long owner, Runnable work) {
        waiting.computeIfAbsent(owner, _ -> new ArrayDeque<>()).add(work);
    }

    private synchronized Runnable next() {
        if (!urgent.isEmpty()) {
            return urgent.remove();
        }
        Map.Entry<Long, Deque<Runnable>> first = waiting.pollFirstEntry();
        Runnable work = first.getValue().remove();
        if (!first.getValue().isEmpty()) {
            waiting.put(first.getKey(), first.getValue());
        }
        return work;
    }
}
