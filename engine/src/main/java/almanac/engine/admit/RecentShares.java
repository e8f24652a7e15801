package almanac.engine.admit;

/**
 * How much each tenant has lately been served, in fixed room: tenants whose names hash alike share a count. The <em>typical</em> share
 * is that of the tenant to which the average byte went. Refusing those above it evens out the largest shares first. One thread.
 */
final class RecentShares {
    private static final int BITS = 12;

    /** All counts are halved at this total, which is some milliseconds of lookups. */
    private static final long MOST_BYTES = 512 << 10;

    /** However far behind a connection is, each tenant may have an equal share of this part of what is refused, or of most of what is served. */
    private static final int LEAST_PART = 16;

    private final int[] counts = new int[1 << BITS];
    private long total;
    private long squares;
    private long typical;
    private int tenants;
    private long refused;

    void add(int tenantHash, int bytes) {
        int slot = slotOf(tenantHash);
        int more = (int) Math.min(bytes, MOST_BYTES);
        squares += (2L * counts[slot] + more) * more;
        tenants += counts[slot] == 0 && more > 0 ? 1 : 0;
        counts[slot] += more;
        total += more;
        while (total > MOST_BYTES) {
            halve();
        }
        typical = squares / Math.max(1, total);
    }

    /** Refuses so many bytes if the tenant's share is above that fraction of the typical one. */
    boolean refuseAbove(int tenantHash, int bytes, long numerator, long denominator) {
        long count = counts[slotOf(tenantHash)];
        boolean refuses = count * denominator > typical * numerator
                && count * tenants > Math.max(total * 3 / 4, refused / LEAST_PART);
        refused += refuses ? bytes : 0;
        return refuses;
    }

    private void halve() {
        total = 0;
        squares = 0;
        tenants = 0;
        refused /= 2;
        for (int slot = 0; slot < counts.length; slot++) {
            long half = counts[slot] >>= 1;
            total += half;
            tenants += half > 0 ? 1 : 0;
            squares += half * half;
        }
    }

    private static int slotOf(int hash) {
        return hash * 0x9E3779B9 >>> (Integer.SIZE - BITS);
    }
}
