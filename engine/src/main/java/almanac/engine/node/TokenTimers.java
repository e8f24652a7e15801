package almanac.engine.node;

import almanac.engine.port.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** When tokens expire by this node's monotonic time, which nobody can set back. Any thread. */
public final class TokenTimers {
    private final Scheduler scheduler;
    private final Map<String, Long> endMillis = new ConcurrentHashMap<>();

    TokenTimers(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** A timer that runs already is left as it is. */
    public void start(String token, long millis) {
        endMillis.putIfAbsent(token, scheduler.monotonicMillis() + millis);
    }

    public void cancel(String token) {
        endMillis.remove(token);
    }

    public boolean hasRunOut(String token) {
        Long end = endMillis.get(token);
        return end != null && end <= scheduler.monotonicMillis();
    }

    /** The tokens whose timers have run out, in order. */
    public List<String> runOut() {
        long nowMillis = scheduler.monotonicMillis();
        return endMillis.entrySet().stream()
                .filter(timer -> timer.getValue() <= nowMillis)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }
}
