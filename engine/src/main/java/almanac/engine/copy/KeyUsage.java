package almanac.engine.copy;

import org.jspecify.annotations.Nullable;

/**
 * Hears of the keys that clients have looked up through this node, found or not, by the next {@link Copies#reportKeys} at the
 * latest. A key counts once, on the node that the client asked, when it is charged to its tenant's rate.
 */
@FunctionalInterface
public interface KeyUsage {
    /**
     * Any thread calls it, event loops too, so it must be quick and never wait.
     *
     * @param table null if the tenant has no table of the name that was asked for
     */
    void count(String tenant, @Nullable String table, long keys);

    /** The same for each query that is refused for its tenant's rate. Neighbouring commands for one table may be one query. */
    default void refused(String tenant, @Nullable String table) {}
}
