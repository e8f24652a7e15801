package almanac.bench;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What went wrong in a run, from any thread. A finding fails the run; an error is an attempt that merely failed. */
final class Findings {
    enum Kind {
        /** A wrong answer or a loss, which no overload excuses. */
        WRONG,
        /** A request that was refused, or had no reply, until the run gave up on it. */
        UNANSWERED,
        /** Why the run could not be finished, or not all of it checked. */
        FAILED
    }

    private static final int EXAMPLES = 10;

    /** Of each kind. A run in which every answer is wrong would otherwise fill the disk. */
    private static final int MOST_KEPT = 1_000_000;

    private final Consumer<String> keeper;
    private final LongAdder checkedKeys = new LongAdder();
    private final LongAdder uncheckedKeys = new LongAdder();
    private final Map<String, LongAdder> errors = new ConcurrentHashMap<>();
    private final Map<Kind, List<String>> examples = new EnumMap<>(Kind.class);
    private final Map<Kind, Long> found = new EnumMap<>(Kind.class);
    private boolean hasEnded;

    /** @param keeper gets each finding at once, after its kind */
    Findings(Consumer<String> keeper) {
        this.keeper = keeper;
    }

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

    void violation(Supplier<String> description) {
        add(Kind.WRONG, description);
    }

    synchronized void add(Kind kind, Supplier<String> description) {
        if (kind == Kind.UNANSWERED && hasEnded) {
            return;
        }
        long count = found.merge(kind, 1L, Long::sum);
        if (count <= MOST_KEPT) {
            String text = description.get();
            if (count <= EXAMPLES) {
                examples.computeIfAbsent(kind, _ -> new ArrayList<>()).add(text);
            }
            keeper.accept(kind + " " + text);
        }
    }

    /** Requests that fail from now on were cut off by the run itself. */
    synchronized void end() {
        hasEnded = true;
    }

    synchronized long count(Kind kind) {
        return found.getOrDefault(kind, 0L);
    }

    long violations() {
        return count(Kind.WRONG);
    }

    synchronized boolean isEmpty() {
        return found.isEmpty();
    }

    synchronized List<String> examples(Kind kind) {
        return List.copyOf(examples.getOrDefault(kind, List.of()));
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
