package almanac.client;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** The lookups of one {@link Link} that its node will answer later, as those that wait for its disk. Not thread-safe. */
final class PutOff {
    /** A node runs no more of a connection's commands while 10,000 keys wait, so one tenant gets half of that. */
    private static final int TENANTS_KEYS = 5000;

    private final Map<Long, PendingLookup> byNumber = new HashMap<>();
    /** When each was sent, unless it has been sent elsewhere too. */
    private final Map<PendingLookup, Long> countedOn = new LinkedHashMap<>();

    private final Map<String, Integer> keysByTenant = new HashMap<>();
    private long lastNumber;

    void add(PendingLookup lookup, long sentAtNanos) {
        byNumber.put(++lastNumber, lookup);
        countedOn.put(lookup, sentAtNanos);
        keysByTenant.merge(lookup.table.tenant(), lookup.keys, Integer::sum);
    }

    PendingLookup get(long number) {
        PendingLookup lookup = byNumber.get(number);
        RespCursor.check(lookup != null);
        return Objects.requireNonNull(lookup);
    }

    PendingLookup remove(long number) {
        PendingLookup lookup = Objects.requireNonNull(byNumber.remove(number));
        countedOn.remove(lookup);
        keysByTenant.computeIfPresent(
                lookup.table.tenant(), (tenant, keys) -> keys == lookup.keys ? null : keys - lookup.keys);
        return lookup;
    }

    boolean hasRoomFor(PendingLookup lookup) {
        return keysByTenant.isEmpty() || keysByTenant.getOrDefault(lookup.table.tenant(), 0) < TENANTS_KEYS;
    }

    boolean isCountedOn() {
        return !countedOn.isEmpty();
    }

    /** Gives each that was sent up to then, once. Its reply may still come. */
    void stopCountingOn(long sentByNanos, Consumer<PendingLookup> each) {
        while (!countedOn.isEmpty()) {
            Iterator<Map.Entry<PendingLookup, Long>> all = countedOn.entrySet().iterator();
            Map.Entry<PendingLookup, Long> oldest = all.next();
            if (oldest.getValue() - sentByNanos > 0) {
                return;
            }
            all.remove();
            each.accept(oldest.getKey());
        }
    }

    void removeAll(Consumer<PendingLookup> each) {
        byNumber.keySet().stream().sorted().toList().forEach(number -> each.accept(remove(number)));
    }
}
