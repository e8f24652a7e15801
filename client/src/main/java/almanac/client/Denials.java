package almanac.client;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * When a current node last said that a table doesn't exist without giving the drop's version, for the tables of which the client has seen no version. Events may hold any
 * number of such names, of any length. So it keeps only hashes, and only so many, and errs toward a later time. Its times are those of
 * {@link KnownTable#now}. Any thread may read, but only one at a time may write.
 */
final class Denials {
    static final int MOST_KEPT = 100_000;

    private final Map<Integer, Long> byHash = new ConcurrentHashMap<>();

    /** Stands for every name, once some have been forgotten. */
    private volatile long ofForgotten = KnownTable.NEVER;

    long of(TableName name) {
        return Math.max(byHash.getOrDefault(name.hashCode(), KnownTable.NEVER), ofForgotten);
    }

    void note(TableName name, long atNanos) {
        byHash.merge(name.hashCode(), atNanos, Math::max);
        if (byHash.size() > MOST_KEPT) {
            ofForgotten = byHash.values().stream().reduce(ofForgotten, Math::max);
            byHash.clear();
        }
    }
}
