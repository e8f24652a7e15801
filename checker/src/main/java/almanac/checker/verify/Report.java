package almanac.checker.verify;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** How often each promise was checked and broken, and what the record covered. */
public final class Report {
    private static final int EXAMPLES = 5;
    private static final int EXAMPLE_CHARACTERS = 2500;

    private final Map<Promise, Long> checks = new EnumMap<>(Promise.class);
    private final Map<Promise, Long> violations = new EnumMap<>(Promise.class);
    private final Map<String, Long> seen = new TreeMap<>();
    private final List<String> examples = new ArrayList<>();
    private final List<String> remarks = new ArrayList<>();

    boolean check(Promise promise, boolean kept, Supplier<String> evidence) {
        checks.merge(promise, 1L, Long::sum);
        if (!kept && violations.merge(promise, 1L, Long::sum) <= EXAMPLES) {
            String text = evidence.get();
            examples.add(
                    "VIOLATION " + promise + ": " + text.substring(0, Math.min(text.length(), EXAMPLE_CHARACTERS)));
        }
        return kept;
    }

    void saw(String what) {
        seen.merge(what, 1L, Long::sum);
    }

    void remark(String line) {
        remarks.add(line);
    }

    public long checks(Promise promise) {
        return checks.getOrDefault(promise, 0L);
    }

    public List<Promise> broken() {
        return List.copyOf(violations.keySet());
    }

    @Override
    public String toString() {
        List<String> lines = new ArrayList<>(examples);
        seen.forEach((what, count) -> lines.add("%9d  %s".formatted(count, what)));
        lines.addAll(remarks);
        lines.add("%-17s %9s %7s".formatted("Promise", "Checks", "Broken"));
        for (Promise promise : Promise.values()) {
            lines.add("%-17s %9d %7d  %s"
                    .formatted(promise, checks(promise), violations.getOrDefault(promise, 0L), promise.text));
        }
        lines.add(violations.isEmpty() ? "No promise was broken." : "BROKEN: " + broken());
        return String.join("\n", lines);
    }
}
