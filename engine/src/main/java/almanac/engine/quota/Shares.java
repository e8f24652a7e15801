package almanac.engine.quota;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Divides something bounded among tenants. A tenant gets more only while it holds less than is still free, so one alone
 * stops at half, n busy ones tend to 1/(n+1) each, and the rest stays for whoever comes next. Not thread-safe.
 */
public final class Shares {
    private final Map<String, Long> held = new HashMap<>();
    private long free;

    public Shares(long capacity) {
        free = capacity;
    }

    public long free() {
        return free;
    }

    public boolean hasRoomFor(String tenant) {
        return held.getOrDefault(tenant, 0L) < free;
    }

    /** Takes whether or not there is room. */
    public void take(String tenant, long amount) {
        held.compute(tenant, (_, was) -> {
            long now = (was == null ? 0 : was) + amount;
            return now == 0 ? null : now;
        });
        free -= amount;
    }

    public void giveBack(String tenant, long amount) {
        take(tenant, -amount);
    }

    public <T> T holding(String tenant, long amount, Supplier<T> work) {
        take(tenant, amount);
        try {
            return work.get();
        } finally {
            giveBack(tenant, amount);
        }
    }
}
