package almanac.client;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The newest version of each table that one client has written or read, which its lookups carry as their token. It holds
 * one number for each table used, since forgetting one would let reads go back. Thread-safe.
 */
final class SeenVersions {
    private final Map<TableName, AtomicLong> versions = new ConcurrentHashMap<>();

    long atLeast(TableName table, long minVersion) {
        AtomicLong seen = versions.get(table);
        return seen == null ? minVersion : Math.max(minVersion, seen.get());
    }

    void saw(TableName table, long version) {
        if (version > atLeast(table, 0)) {
            versions.computeIfAbsent(table, unused -> new AtomicLong()).accumulateAndGet(version, Math::max);
        }
    }
}
