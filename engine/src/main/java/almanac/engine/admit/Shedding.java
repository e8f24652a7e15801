package almanac.engine.admit;

import java.util.HashMap;
import java.util.Map;

/**
 * Limits the edits that a node has in hand, once clients give up before their answers. Clients that send again without a
 * bound would otherwise keep it working for nobody, for good. Patient clients never meet the limit. Any thread.
 */
public final class Shedding {
    /** More than the memory budget lets in. */
    private static final int WIDEST = 1 << 16;

    /** Enough for 10,000 edits a second that take 25 ms each. */
    private static final int NARROWEST = 256;

    /** Each answer widens it by one, so it settles at 1,000 where a tenth of the edits are given up. */
    private static final int NARROWED_BY_ONE_IN = 100;

    private final Map<String, Integer> byTenant = new HashMap<>();
    private int inHand;
    private int limit = WIDEST;

    /** Throws 429 if the node has enough in hand, and this tenant its share of that. Otherwise {@link #end} must follow. */
    public synchronized void begin(String tenant) {
        if (inHand >= limit && byTenant.getOrDefault(tenant, 0) > limit / (byTenant.size() + 1)) {
            throw Budget.tooMany("This node has more edits than it can answer in time. Wait, and try again.");
        }
        byTenant.merge(tenant, 1, Integer::sum);
        inHand++;
    }

    public synchronized void end(String tenant, boolean wasGivenUp) {
        byTenant.computeIfPresent(tenant, (_, count) -> count == 1 ? null : count - 1);
        inHand--;
        limit = Math.clamp(wasGivenUp ? limit - limit / NARROWED_BY_ONE_IN : limit + 1, NARROWEST, WIDEST);
    }

    /** Whether so many are in hand, or have been given up lately, that it pays to look for each edit's client. */
    public synchronized boolean isStrained() {
        return inHand > NARROWEST || limit < WIDEST / 4;
    }
}
