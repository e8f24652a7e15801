package almanac.bench;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Uploads of the tables that are not the benchmark's large ones, on a schedule. Each is timed from when it was due until it is live. Once a
 * second it is the medium table's turn: the largest of up to 100,000 rows, which is too large to travel inside its commit.
 */
final class SmallUploads implements AutoCloseable {
    private static final int MEDIUM_ROWS = 100_000;
    private static final int CHANGED_EVERY = 5;

    /** In milliseconds, and NaN where there was none. */
    record Times(double smallMedian, double smallP99, double mediumMedian, double mediumMost) {
        static final Times NONE = new Times(Double.NaN, Double.NaN, Double.NaN, Double.NaN);

        @Override
        public String toString() {
            return Report.format(
                    "small uploads live in %.0f ms, p99 %.0f; the medium one in %.0f, at most %.0f",
                    smallMedian, smallP99, mediumMedian, mediumMost);
        }
    }

    private record Timed(boolean isMedium, long dueNanos, double millis) {}

    private final Run run;
    private final Timings timings;
    private final int medium;

    /** The model follows one upload of a table at a time. */
    private final Semaphore[] turns;

    private final Queue<Timed> timed = new ConcurrentLinkedQueue<>();
    private final AtomicReference<Throwable> failure = new AtomicReference<>();
    private final ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor();
    private final Thread schedule;

    SmallUploads(Run run, int rate, Timings timings) {
        this.run = run;
        this.timings = timings;
        int tables = run.dataset.tableCount();
        this.medium = IntStream.range(run.dataset.shape().replacedTables(), tables)
                .filter(table -> run.dataset.rows(table) <= MEDIUM_ROWS)
                .findFirst()
                .orElseThrow(() -> new BenchException("no table is small; lower --other-rows"));
        this.turns = Stream.generate(() -> new Semaphore(1)).limit(tables).toArray(Semaphore[]::new);
        this.schedule = Thread.ofPlatform().name("bench-small-uploads").daemon().start(() -> sendAt(rate));
    }

    /** Waits for those in flight, and throws if any has failed. */
    void finish() throws InterruptedException {
        schedule.interrupt();
        schedule.join();
        senders.close();
        Throwable first = failure.get();
        if (first != null) {
            throw BenchException.from(first);
        }
    }

    Times dueBetween(long fromNanos, long toNanos) {
        double[] small = sorted(false, fromNanos, toNanos);
        double[] larger = sorted(true, fromNanos, toNanos);
        return new Times(at(small, 0.5), at(small, 0.99), at(larger, 0.5), at(larger, 1));
    }

    @Override
    public void close() {
        schedule.interrupt();
    }

    private void sendAt(int rate) {
        // The smaller half, whose files are quick to make.
        int first = (medium + 1 + turns.length) / 2;
        long startNanos = System.nanoTime();
        try {
            for (int number = 0; ; number++) {
                long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(number) / (rate + 1);
                boolean isMedium = number % (rate + 1) == 0;
                int table = isMedium ? medium : first + number % (turns.length - first);
                boolean changes = isMedium || number % CHANGED_EVERY == 0;
                Thread.sleep(Duration.ofNanos(Math.max(0, dueNanos - System.nanoTime())));
                senders.execute(() -> send(table, changes, dueNanos));
            }
        } catch (InterruptedException _) {
            // The large ones are live.
        }
    }

    private void send(int table, boolean changes, long dueNanos) {
        turns[table].acquireUninterruptibly();
        try {
            TableModel model = run.model.table(table);
            if (!changes) {
                model.repeatFile();
            }
            long version = run.upload(table, new CsvFile(run.dataset, table, model.nextFile()).bytes());
            timings.recordSince(Series.UPLOAD_ACKNOWLEDGED, dueNanos);
            run.awaitLive(table, version);
            timed.add(new Timed(table == medium, dueNanos, (System.nanoTime() - dueNanos) / 1e6));
        } catch (RuntimeException e) {
            failure.compareAndSet(null, e);
        } finally {
            turns[table].release();
        }
    }

    private double[] sorted(boolean isMedium, long fromNanos, long toNanos) {
        return timed.stream()
                .filter(each ->
                        each.isMedium() == isMedium && each.dueNanos() >= fromNanos && each.dueNanos() < toNanos)
                .mapToDouble(Timed::millis)
                .sorted()
                .toArray();
    }

    private static double at(double[] sorted, double share) {
        return sorted.length == 0 ? Double.NaN : sorted[Math.min(sorted.length - 1, (int) (share * sorted.length))];
    }
}
