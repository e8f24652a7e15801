package almanac.readers.parse;

import almanac.readers.gzip.Inflaters;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** A parser's threads, in pools that don't queue behind each other. {@link TextMemory} bounds what is queued. */
final class Lanes implements AutoCloseable {

    /** All the work of small uploads. */
    final ExecutorService quick;
    /** The serial part of each large upload: unzipping and cutting. */
    final RankedLane reading;
    /** Hashing, parsing, comparing and packing. */
    final RankedLane bulk;

    final Hashers hashers;
    final Inflaters inflaters;
    private final List<ExecutorService> pools;

    final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1, named("timer"));

    final int threads;

    Lanes(int threads, Function<String, ThreadFactory> yielding, long inflatingBytes) {
        this.threads = threads;
        quick = pool(named("quick"), Math.max(2, threads / 4));
        ExecutorService readers = pool(named("reading"), threads);
        reading = new RankedLane(readers);
        ThreadPoolExecutor parsers = pool(yielding.apply("parse-bulk"), threads);
        bulk = new RankedLane(parsers);
        // A reader may be waiting for a hash.
        parsers.setRejectedExecutionHandler((task, _) -> task.run());
        hashers = new Hashers(bulk.at(() -> Long.MIN_VALUE), threads);
        ThreadPoolExecutor inflating = pool(yielding.apply("parse-inflate"), threads);
        inflating.setRejectedExecutionHandler((task, _) -> task.run());
        inflaters = new Inflaters(inflating, threads, inflatingBytes);
        pools = List.of(quick, readers, parsers, inflating);
        timer.setRemoveOnCancelPolicy(true);
    }

    @Override
    public void close() {
        timer.shutdownNow();
        pools.forEach(ExecutorService::shutdown);
    }

    private static ThreadPoolExecutor pool(ThreadFactory factory, int threads) {
        ThreadPoolExecutor pool =
                new ThreadPoolExecutor(threads, threads, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), factory);
        // Only a closed pool rejects, and sources may still be closed after it.
        pool.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    private static ThreadFactory named(String name) {
        return Thread.ofPlatform().daemon().name("parse-" + name + "-", 1).factory();
    }
}
