package almanac.client;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the calls that are sent again while an earlier attempt is open. Once the turns are taken, as many again are kept for
 * tables that have none, so that one which is stuck holds up no other. Thread-safe.
 */
final class ResendTurns {
    static final int AT_ONCE = 128;

    /** Calls that name no table count as one table's. */
    private final Map<@Nullable TableName, Integer> ofTables = new HashMap<>();

    private int taken;

    /** A turn that it gives must be {@link #end ended}. */
    synchronized boolean tryTake(@Nullable TableName table) {
        if (taken >= (ofTables.containsKey(table) ? AT_ONCE : 2 * AT_ONCE)) {
            return false;
        }
        taken++;
        ofTables.merge(table, 1, Integer::sum);
        return true;
    }

    synchronized void end(@Nullable TableName table) {
        taken--;
        ofTables.computeIfPresent(table, (same, count) -> count == 1 ? null : count - 1);
    }
}
