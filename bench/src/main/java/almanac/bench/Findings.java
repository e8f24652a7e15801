package almanac.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** What went wrong in a run, from any thread. A violation breaks a promise; an error is a request that merely failed. */
final class Findings {
    private static final int EXAMPLES = 10;

    private final LongAdder checkedKeys = new LongAdder();
    private final LongAdder uncheckedKeys = new LongAdder();
    private final Map<String, LongAdder> errors = new ConcurrentHashMap<>();
    private final List<String> examples = new ArrayList<>();
    private long violations;

    void checked(int keys) {
        checkedKeys.add(keys);
    }

    /** Takes back an answer that was too far behind, or waited too long for an acknowledgement, to be checked. */
    void unchecked() {
        uncheckedKeys.increment();
    }

    long uncheckedKeys() {
        return uncheckedKeys.sum();
    }

    long checkedKeys() {
        return checkedKeys.sum() - uncheckedKeys.sum();
    }

    synchronized void violation(Supplier<String> description) {
        if (violations++ < EXAMPLES) {
            examples.add(description.get());
        }
    }

    synchronized long violations() {
        return violations;
    }

    synchronized List<String> examples() {
        return List.copyOf(examples);
    }

    void error(String kind) {
        errors.computeIfAbsent(kind, _ -> new LongAdder()).increment();
    }

    /** The counts by kind since they were last taken. */
    Map<String, Long> errors() {
        Map<String, Long> counts = new TreeMap<>();
        errors.forEach((kind, count) -> counts.put(kind, count.sum()));
        return counts;
    }

    /** The counts by kind since the last call. */
    Map<String, Long> takeErrors() {
        Map<String, Long> counts = new TreeMap<>();
        errors.forEach((kind, count) -> counts.put(kind, count.sumThenReset()));
        counts.values().removeIf(count -> count == 0);
        return counts;
    }
}
