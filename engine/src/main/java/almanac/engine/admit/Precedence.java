package almanac.engine.admit;

import java.util.HashMap;
import java.util.Map;

/**
 * The order in which a builder works on its uploads. No size is known beforehand, so an upload counts as short until it has proved long:
 * it drops a class each time that its bytes so far have grown fourfold. Within a class the oldest goes first, so that equal uploads end one
 * after the other, and not all late. Those of a tenant that runs several count as so many times their size.
 *
 * <p>It only orders the text that has arrived, so a slow sender holds no place. Tasks only, unless a method says otherwise.
 */
public final class Precedence {
    private static final long FIRST_CLASS_BYTES = 16 << 20;
    private static final int TIME_BITS = 48;

    /** Of the tenants that have files or parts on their way in. */
    private final Map<String, Tenant> tenants = new HashMap<>();

    private static final class Tenant {
        /** For each of its uploads, how many requests. */
        final Map<Long, Integer> requests = new HashMap<>();

        volatile int uploads;
    }

    /** One file or part, while it comes in. */
    public final class Place implements AutoCloseable {
        private final String name;
        private final Tenant tenant;
        private final long upload;
        private final long openedMillis;
        private final long earlierBytes;

        private Place(String name, long upload, long openedMillis, long earlierBytes) {
            this.name = name;
            this.tenant = tenants.computeIfAbsent(name, _ -> new Tenant());
            this.upload = upload;
            this.openedMillis = openedMillis;
            this.earlierBytes = earlierBytes;
            tenant.requests.merge(upload, 1, Integer::sum);
            tenant.uploads = tenant.requests.size();
        }

        /** Once so much of it has been read. The lowest goes first. Any thread. */
        public long rank(long ownBytes) {
            long multiple = (earlierBytes + ownBytes) * Math.max(1, tenant.uploads) / FIRST_CLASS_BYTES;
            long sizeClass = (Long.SIZE - Long.numberOfLeadingZeros(multiple) + 1L) / 2;
            return sizeClass << TIME_BITS | openedMillis;
        }

        @Override
        public void close() {
            tenant.requests.computeIfPresent(upload, (_, requests) -> requests == 1 ? null : requests - 1);
            tenant.uploads = tenant.requests.size();
            if (tenant.requests.isEmpty()) {
                tenants.remove(name, tenant);
            }
        }
    }

    /** @param earlierBytes of the upload's other parts, at all builders, so that they agree on the order */
    public Place enter(String tenant, long upload, long openedMillis, long earlierBytes) {
        return new Place(tenant, upload, openedMillis, earlierBytes);
    }
}
