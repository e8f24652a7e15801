package almanac.bench;

import java.util.List;
import java.util.stream.DoubleStream;

/**
 * How a soak's curve ended, against how it began. Latencies compare the median window of the last five minutes with that
 * of the first five. Sizes rise until the retention is full and then saw up and down with the cleaning, so they compare
 * the last quarter's mean with the second quarter's.
 */
record Drift(Curve curve, double early, double late) {
    private static final int LATENCY_SPAN_SECONDS = 300;
    private static final double TOLERANCE = 0.1;

    static Drift of(Curve curve, int windowSeconds) {
        List<Double> values = curve.values();
        int count = values.size();
        int quarter = count / 4;
        if (curve.kind() == Curve.Kind.LOOKUP_LATENCY || curve.kind() == Curve.Kind.EDIT_LATENCY) {
            int span = Math.clamp(LATENCY_SPAN_SECONDS / windowSeconds, 1, quarter);
            return new Drift(
                    curve, Timings.median(known(values, 0, span)), Timings.median(known(values, count - span, span)));
        }
        return new Drift(
                curve,
                known(values, quarter, quarter).average().orElse(Double.NaN),
                known(values, count - quarter, quarter).average().orElse(Double.NaN));
    }

    /** False too if either end is unknown. */
    boolean isLevel() {
        return late - early <= Math.max(early * TOLERANCE, curve.kind().slack);
    }

    @Override
    public String toString() {
        return Report.format(
                "%-36s %,10.2f to %,10.2f (%+.0f%%)", curve.column(), early, late, 100 * (late / early - 1));
    }

    private static DoubleStream known(List<Double> values, int from, int count) {
        return values.subList(from, from + count).stream()
                .filter(value -> !value.isNaN())
                .mapToDouble(Double::doubleValue);
    }
}
