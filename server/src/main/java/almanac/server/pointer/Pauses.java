package almanac.server.pointer;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;

/** For how long at a time this process has lately stood still. Its peers on the same starved machines will too. One thread uses it. */
final class Pauses {
    private static final long RECENT_MILLIS = 10_000;
    private static final long SHORTEST_MILLIS = 50;

    private record Pause(long endMillis, long millis) {}

    private final Deque<Pause> recent = new ArrayDeque<>();

    /** Notes how late a thread woke, and gives the second longest recent pause, since a single one says nothing of the next. */
    long after(long lateMillis, long nowMillis) {
        if (lateMillis >= SHORTEST_MILLIS) {
            recent.add(new Pause(nowMillis, lateMillis));
        }
        recent.removeIf(pause -> nowMillis - pause.endMillis > RECENT_MILLIS);
        return recent.stream()
                .map(Pause::millis)
                .sorted(Comparator.reverseOrder())
                .skip(1)
                .findFirst()
                .orElse(0L);
    }
}
