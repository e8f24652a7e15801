package almanac.checker.verify;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** How often each promise was checked and broken, and what the record covered. */
public final class Report {
    private static final int EXAMPLES = 5;
    private static final int EXAMPLE_CHARACTERS = 2500;

    private final Map<Promise, Long> checks = new EnumMap<>(Promise.class);
    private final Map<String, Long> seen = new TreeMap<>();
    private final List<Finding> findings = new ArrayList<>();
    private final List<String> remarks = new ArrayList<>();

    boolean check(Promise promise, boolean kept, Supplier<String> evidence) {
        checks.merge(promise, 1L, Long::sum);
        if (!kept) {
            findings.add(new Finding(promise.whenBroken(), promise, evidence.get()));
        }
        return kept;
    }

    void couldNotCheck(Promise promise, String reason) {
        findings.add(new Finding(Finding.Kind.UNCHECKED, promise, reason));
    }

    /** For the findings after the first {@code count}, whose model may lack writes. */
    void doubtAfter(int count) {
        findings.subList(count, findings.size())
                .replaceAll(finding -> finding.kind() == Finding.Kind.WRONG
                                && !finding.promise().needsNoModel()
                        ? new Finding(Finding.Kind.DOUBTFUL, finding.promise(), finding.evidence())
                        : finding);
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

    public List<Finding> findings() {
        return List.copyOf(findings);
    }

    /** Those with a finding of any kind. */
    public List<Promise> broken() {
        return findings.stream().map(Finding::promise).distinct().sorted().toList();
    }

    @Override
    public String toString() {
        List<String> lines = new ArrayList<>();
        List<String> verdicts = new ArrayList<>();
        for (Finding.Kind kind : Finding.Kind.values()) {
            Map<Promise, List<Finding>> byPromise = findings.stream()
                    .filter(finding -> finding.kind() == kind)
                    .collect(Collectors.groupingBy(Finding::promise, TreeMap::new, Collectors.toList()));
            byPromise.values().stream()
                    .flatMap(all -> all.stream().limit(EXAMPLES).map(Finding::toString))
                    .forEach(text -> lines.add(text.substring(0, Math.min(text.length(), EXAMPLE_CHARACTERS))));
            if (!byPromise.isEmpty()) {
                verdicts.add(kind + " " + byPromise.keySet());
            }
        }
        seen.forEach((what, count) -> lines.add("%9d  %s".formatted(count, what)));
        lines.addAll(remarks);
        lines.add("%-17s %9s %7s".formatted("Promise", "Checks", "Broken"));
        for (Promise promise : Promise.values()) {
            long broken = findings.stream()
                    .filter(finding -> finding.promise() == promise)
                    .count();
            lines.add("%-17s %9d %7d  %s".formatted(promise, checks(promise), broken, promise.text));
        }
        lines.add(findings.isEmpty() ? "No promise was broken." : "BROKEN: " + String.join(", ", verdicts));
        return String.join("\n", lines);
    }
}
