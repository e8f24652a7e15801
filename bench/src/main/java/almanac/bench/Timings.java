package almanac.bench;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.DoubleStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Latencies by window. Any thread records, and a request counts in the window in which it ends. */
final class Timings {
    private static final long LONGEST_MICROS = TimeUnit.HOURS.toMicros(1);
    private static final int DIGITS = 2;

    /** In milliseconds. */
    record Summary(long count, double p50, double p99, double p999, double max) {
        static Summary of(Histogram micros) {
            return new Summary(
                    micros.getTotalCount(),
                    micros.getValueAtPercentile(50) / 1e3,
                    micros.getValueAtPercentile(99) / 1e3,
                    micros.getValueAtPercentile(99.9) / 1e3,
                    micros.getMaxValue() / 1e3);
        }
    }

    record Window(double seconds, long keys, List<Summary> series) {
        Summary of(Series which) {
            return series.get(which.ordinal());
        }

        long edits() {
            return of(Series.ACKNOWLEDGED_REPLACED).count()
                    + of(Series.ACKNOWLEDGED_OTHERS).count();
        }
    }

    private final Recorder[] recorders = new Recorder[Series.values().length];
    private final Histogram[] totals = new Histogram[recorders.length];
    private final LongAdder keys = new LongAdder();
    private final LongAccumulator longestEditNanos = new LongAccumulator(Math::max, 0);
    private final List<Window> windows = new ArrayList<>();
    private long windowStartNanos = System.nanoTime();

    Timings() {
        Arrays.setAll(recorders, _ -> new Recorder(LONGEST_MICROS, DIGITS));
        Arrays.setAll(totals, _ -> new Histogram(LONGEST_MICROS, DIGITS));
    }

    void recordSince(Series series, long startNanos) {
        record(series, System.nanoTime() - startNanos);
    }

    void record(Series series, long nanos) {
        recorders[series.ordinal()].recordValue(Math.clamp(nanos / 1000, 0, LONGEST_MICROS));
        if (series == Series.ACKNOWLEDGED_REPLACED || series == Series.ACKNOWLEDGED_OTHERS) {
            longestEditNanos.accumulate(nanos);
        }
    }

    /** The longest wait among the edits that were acknowledged since the last call. */
    double takeLongestEditSeconds() {
        return longestEditNanos.getThenReset() / 1e9;
    }

    void answered(int keyCount) {
        keys.add(keyCount);
    }

    /** Forgets all that was recorded so far. */
    synchronized void reset() {
        endWindow();
        windows.clear();
        longestEditNanos.reset();
        Arrays.stream(totals).forEach(Histogram::reset);
    }

    synchronized Window endWindow() {
        List<Summary> series = new ArrayList<>();
        for (int i = 0; i < recorders.length; i++) {
            Histogram micros = recorders[i].getIntervalHistogram();
            totals[i].add(micros);
            series.add(Summary.of(micros));
        }
        long nowNanos = System.nanoTime();
        windows.add(new Window((nowNanos - windowStartNanos) / 1e9, keys.sumThenReset(), series));
        windowStartNanos = nowNanos;
        return windows.getLast();
    }

    synchronized List<Window> windows() {
        return List.copyOf(windows);
    }

    synchronized Summary total(Series series) {
        return Summary.of(totals[series.ordinal()]);
    }

    double worstP99(Series series) {
        return windows().stream()
                .mapToDouble(window -> window.of(series).p99())
                .max()
                .orElse(0);
    }

    double keysPerSecond() {
        return windows().stream().mapToLong(Window::keys).sum() / seconds();
    }

    double editsPerSecond() {
        return windows().stream().mapToLong(Window::edits).sum() / seconds();
    }

    double seconds() {
        return windows().stream().mapToDouble(Window::seconds).sum();
    }

    static double median(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? Double.NaN : (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
    }
}
