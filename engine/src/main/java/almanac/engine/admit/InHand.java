package almanac.engine.admit;

import java.util.HashMap;
import java.util.Map;

/** Counts the requests of one kind that a node has in hand, by tenant. */
final class InHand {
    private final Map<String, Integer> byTenant = new HashMap<>();
    private int count;

    /** Throws 429 if the node has so many, and this tenant its share of them. */
    void add(String tenant, double limit) {
        if (count >= limit && byTenant.getOrDefault(tenant, 0) > limit / (byTenant.size() + 1)) {
            throw Budget.tooMany("This node has more such requests than it can answer in time. Wait, and try again.");
        }
        byTenant.merge(tenant, 1, Integer::sum);
        count++;
    }

    void remove(String tenant) {
        byTenant.computeIfPresent(tenant, (_, held) -> held == 1 ? null : held - 1);
        count--;
    }

    int count() {
        return count;
    }
}
