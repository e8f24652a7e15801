package almanac.bench;

import almanac.bench.Timings.Summary;
import almanac.bench.Timings.Window;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints a run as it goes. Figures for scripts are held back, and end it as {@code name=value} lines. */
final class Report {
    private static final int MOST_LISTED_WINDOWS = 30;

    private final PrintWriter out;
    private final List<String> figures = new ArrayList<>();

    Report(PrintWriter out) {
        this.out = out;
    }

    @SuppressWarnings("AnnotateFormatMethod")
    static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }

    synchronized void line(String label, String pattern, Object... values) {
        out.println(format("%-10s ", label) + format(pattern, values));
        out.flush();
    }

    /** The one added last is the headline. One that is not known is left out. */
    void figure(String name, double value) {
        if (Double.isFinite(value)) {
            figures.add(format(value >= 10_000 ? "%s=%.0f" : "%s=%.2f", name, value));
        }
    }

    void count(String name, long value) {
        figures.add(name + "=" + value);
    }

    void printFigures() {
        figures.forEach(out::println);
        out.flush();
    }

    void replace(String label, Run.Replace replace) {
        line(
                label,
                "%,d MB sent in %.2f s, acknowledged at %.2f s, live at %.2f s; edits rebased %s, kept %s, clashing %s, overwritten %s",
                replace.bytes() / 1_000_000,
                replace.sent(),
                replace.acknowledged(),
                replace.live(),
                replace.reply().path("rebased_edits"),
                replace.reply().path("kept_edits"),
                replace.reply().path("clashes"),
                replace.reply().path("overwritten_edits"));
        String written = Double.isNaN(replace.written())
                ? ""
                : format(
                        "; by then a store had written %,.1f MB to its disk, %.2f%% of the file's size",
                        replace.written() / 1e6, 100 * replace.written() / replace.bytes());
        line("", "%.2f s from the last byte to live%s", replace.lastByteToLive(), written);
        if (replace.reply().has("changed")) {
            line(
                    "",
                    "stored as a difference: rows added %s, changed %s, removed %s",
                    replace.reply().path("added"),
                    replace.reply().path("changed"),
                    replace.reply().path("removed"));
        }
        line("", "CPU seconds meanwhile: %s", replace.cpu());
    }

    /** Prints the latencies, and returns the guards that they miss. */
    List<String> latencies(Timings timings) {
        List<Window> windows = timings.windows();
        List<String> missed = new ArrayList<>();
        out.println(format(
                "%n%-29s %11s %8s %8s %8s %9s  %s", "ms", "count", "p50", "p99", "p99.9", "max", "worst window's p99"));
        for (Series series : Series.values()) {
            Summary all = timings.total(series);
            if (all.count() == 0) {
                continue;
            }
            double worstP99 = timings.worstP99(series);
            int worst = windows.stream()
                    .map(window -> window.of(series).p99())
                    .toList()
                    .indexOf(worstP99);
            out.println(format(
                    "%-29s %,11d %8.2f %8.2f %8.2f %9.2f  %8.2f (%d of %d)",
                    series.label,
                    all.count(),
                    all.p50(),
                    all.p99(),
                    all.p999(),
                    all.max(),
                    worstP99,
                    worst + 1,
                    windows.size()));
            figure(series.key() + "_worst_p99_ms", worstP99);
            if (worstP99 > series.p99BoundMillis) {
                missed.add(format("%s: p99 %.2f ms, over %d", series.label, worstP99, series.p99BoundMillis));
            }
            if (all.max() > series.maxBoundMillis) {
                missed.add(format("%s: max %.0f ms, over %d", series.label, all.max(), series.maxBoundMillis));
            }
        }
        out.println();
        if (windows.size() <= MOST_LISTED_WINDOWS) {
            Stream.of(Series.values())
                    .filter(series -> timings.total(series).count() > windows.size())
                    .forEach(series -> eachWindow(series, windows));
        }
        return missed;
    }

    private void eachWindow(Series series, List<Window> windows) {
        line(
                "p99s",
                "%s: %s",
                series.label,
                windows.stream()
                        .map(window -> format("%.1f", window.of(series).p99()))
                        .collect(Collectors.joining(" ")));
    }

    /** Prints the failed and refused requests since the last call, if any, and returns how many there were. */
    long errors(String when, Findings findings) {
        Map<String, Long> errors = findings.takeErrors();
        if (!errors.isEmpty()) {
            line("errors", "%s: %s", when, errors);
        }
        return errors.values().stream().mapToLong(Long::longValue).sum();
    }

    void findings(Findings findings) {
        for (Findings.Kind kind : Findings.Kind.values()) {
            findings.examples(kind).forEach(example -> line(kind.name(), "%s", example));
        }
        line(
                "checked",
                "%,d answers against the model: %,d wrong or lost; %,d requests unanswered",
                findings.checkedKeys(),
                findings.violations(),
                findings.count(Findings.Kind.UNANSWERED));
    }
}
