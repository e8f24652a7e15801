package almanac.bench;

import static java.nio.file.StandardOpenOption.APPEND;

import almanac.bench.Curve.Kind;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A soak's samples: the latencies, and each role's memory and disk. Each goes to a CSV file as soon as it is taken. */
final class SoakLog {

    private record Quantity(Kind kind, String name) {}

    private final Path file;
    private final Metrics nodes;
    private final Map<Quantity, Curve> curves = new LinkedHashMap<>();
    private final List<Double> seconds = new ArrayList<>();

    SoakLog(Run run, Path file) {

        this.file = file;
        nodes = run.metrics;
    }

    List<Double> seconds() {
        return seconds;
    }

    List<Curve> curves() {
        return List.copyOf(curves.values());
    }

    void sample(Timings.Window window) throws IOException {
        Map<Quantity, Double> sample = measure(window);
        sample.forEach((quantity, value) -> curves.computeIfAbsent(
                        quantity, _ -> new Curve(quantity.kind(), quantity.name(), new ArrayList<>()))
                .values()
                .add(value));
        if (seconds.isEmpty()) {
            String columns = curves.values().stream().map(Curve::column).collect(Collectors.joining(","));
            Files.writeString(file, "second,keys_per_second,edits_per_second," + columns + "\n");
        }
        seconds.add(window.seconds() + (seconds.isEmpty() ? 0 : seconds.getLast()));
        String rates = Report.format(
                "%.0f,%.0f,%.0f,",
                seconds.getLast(), window.keys() / window.seconds(), window.edits() / window.seconds());
        Files.writeString(
                file,
                sample.values().stream()
                        .map(value -> value.isNaN() ? "" : Report.format("%.2f", value))
                        .collect(Collectors.joining(",", rates, "\n")),
                APPEND);
    }

    private Map<Quantity, Double> measure(Timings.Window window) {
        Map<Quantity, Double> sample = new LinkedHashMap<>();
        sample.put(new Quantity(Kind.LOOKUP_LATENCY, "replaced"), p99(window, Series.LOOKUP_REPLACED));
        sample.put(new Quantity(Kind.LOOKUP_LATENCY, "others"), p99(window, Series.LOOKUP_OTHERS));
        for (Series series : List.of(
                Series.ACKNOWLEDGED_REPLACED,
                Series.ACKNOWLEDGED_OTHERS,
                Series.VISIBLE_REPLACED,
                Series.VISIBLE_OTHERS)) {
            sample.put(new Quantity(Kind.EDIT_LATENCY, series.key()), p99(window, series));
        }
        Metrics.Sample metrics = nodes.ofAll();
        for (NodeConfig node : metrics.texts().keySet()) {
            String role = Usage.roleOf(node);
            sample.merge(
                    new Quantity(Kind.HEAP, role),
                    gauge(metrics, node, "jvm_gc_live_data_size_bytes") / 1e6,
                    Double::sum);
            sample.merge(
                    new Quantity(Kind.ANONYMOUS, role),
                    gauge(metrics, node, "almanac_anonymous_bytes") / 1e6,
                    Double::sum);
            sample.merge(
                    new Quantity(Kind.DISK, role), gauge(metrics, node, "almanac_folder_bytes") / 1e6, Double::sum);
            sample.merge(new Quantity(Kind.FILES, role), gauge(metrics, node, "almanac_folder_files"), Double::sum);
        }
        return sample;
    }

    private static double p99(Timings.Window window, Series series) {
        return window.of(series).count() == 0 ? Double.NaN : window.of(series).p99();
    }

    /** A size of 0 means that the node hasn't answered, or has not collected its heap yet. */
    private static double gauge(Metrics.Sample metrics, NodeConfig node, String name) {
        double size = metrics.of(node, name);
        return size == 0 ? Double.NaN : size;
    }
}
