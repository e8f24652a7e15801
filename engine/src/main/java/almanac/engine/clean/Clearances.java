package almanac.engine.clean;

import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Versioned;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells which erasures have no run or data file left. That takes {@link Window}s that follow each other, cover every owner, and
 * each left nothing of the erasure. They may begin anywhere in a pass.
 */
final class Clearances {
    /** The owners from the one after {@code last} up to the one before {@code next} are clean, and perhaps all. */
    private record Progress(long generation, long last, long next, boolean isWhole) {}

    private Map<String, Progress> byTable = Map.of();

    /**
     * @param pending the erasures that were recorded before the window was listed, and are not done
     * @param isClean whether the window has nothing left of one
     */
    void note(Window window, List<Versioned<Erasure>> pending, Predicate<Versioned<Erasure>> isClean) {
        Map<String, Progress> noted = new HashMap<>();
        long next = window.next().owner();
        for (Versioned<Erasure> erasure : pending) {
            Progress before = progressOf(erasure);
            if (before != null && before.isWhole()) {
                noted.put(erasure.name(), before);
            } else if (isClean.test(erasure)) {
                long first = window.firstOwner();
                long last = before != null && before.next() == first ? before.last() : (first - 1) & Long.MAX_VALUE;
                noted.put(erasure.name(), new Progress(erasure.generation(), last, next, window.covers(last)));
            }
        }
        byTable = noted;
    }

    /** For when objects may have come back. */
    void startOver() {
        byTable = Map.of();
    }

    boolean has(Versioned<Erasure> erasure) {
        Progress progress = progressOf(erasure);
        return progress != null && progress.isWhole();
    }

    /** Whether the last window brought an erasure nearer, and it needs more. */
    boolean wantMore() {
        return byTable.values().stream().anyMatch(progress -> !progress.isWhole());
    }

    private @Nullable Progress progressOf(Versioned<Erasure> erasure) {
        Progress progress = byTable.get(erasure.name());
        return progress != null && progress.generation() == erasure.generation() ? progress : null;
    }
}
