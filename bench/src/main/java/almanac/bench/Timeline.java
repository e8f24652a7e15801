package almanac.bench;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** A CSV file with a row for each window, by the time of day, to lay beside what was done to the cluster meanwhile. */
final class Timeline {
    private final Path file;
    private final Findings findings;
    private Map<String, Long> errorsBefore;

    Timeline(Path file, Findings findings) throws IOException {
        this.file = file;
        this.findings = findings;
        this.errorsBefore = findings.errors();
        StringJoiner header = new StringJoiner(",", "ended_epoch_seconds,keys,", ",errors\n");
        for (Series series : Series.values()) {
            header.add("%1$s_count,%1$s_p50_ms,%1$s_p99_ms,%1$s_p999_ms,%1$s_max_ms".formatted(series.key()));
        }
        Files.writeString(file, header.toString());
    }

    void add(Timings.Window window) throws IOException {
        StringJoiner row = new StringJoiner(",", Instant.now().getEpochSecond() + "," + window.keys() + ",", "\n");
        for (Timings.Summary summary : window.series()) {
            row.add(Report.format(
                    "%d,%.1f,%.1f,%.1f,%.1f",
                    summary.count(), summary.p50(), summary.p99(), summary.p999(), summary.max()));
        }
        Map<String, Long> errors = findings.errors();
        row.add(errors.entrySet().stream()
                .map(kind -> Map.entry(kind.getKey(), kind.getValue() - errorsBefore.getOrDefault(kind.getKey(), 0L)))
                .filter(kind -> kind.getValue() > 0)
                .map(kind -> kind.getKey().replaceAll("[,;\\r\\n\"]", " ") + "=" + kind.getValue())
                .collect(Collectors.joining(";")));
        errorsBefore = errors;
        Files.writeString(file, row.toString(), APPEND);
    }
}
