package almanac.server.resp;

import almanac.engine.lookup.Queries;
import almanac.engine.lookup.Query;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counts what one event loop has read, by the {@linkplain Queries#tenant numbers} of the tenants. Only that loop writes, and a scrape
 * adds up those of all loops.
 */
final class Meter {
    /** The upper bounds of all but the last of the buckets that count commands by their time. */
    static final long[] BUCKET_MICROS = {100, 250, 1000, 2500, 5000, 25_000, 100_000, 1_000_000};

    static final int BUCKETS = BUCKET_MICROS.length + 1;

    /** The places of a tenant's counts. Those that are written most come first, and so mostly share a cache line. */
    static final int KEYS = 0;

    static final int MISSES = 1;
    static final int MICROS = 2;
    static final int FIRST_BUCKET = 3;
    static final int COUNTS = FIRST_BUCKET + BUCKETS;

    private static final int TENANTS_PER_PAGE = 128;

    private volatile long[] @Nullable [] pages = {};

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private int loaded;

    /** Brings the counts of the queries' tenants into the cache, all at once. */
    void load(Queries queries) {
        int sum = 0;
        for (int query = 0; query < queries.count(); query++) {
            sum += (int) pageOf(queries.tenant(query))[placeOf(queries.tenant(query))];
        }
        loaded += sum;
    }

    void commands(int tenant, int count, long nanos) {
        long micros = nanos / 1000;
        int bucket = 0;
        while (bucket < BUCKET_MICROS.length && micros > BUCKET_MICROS[bucket]) {
            bucket++;
        }
        long[] page = pageOf(tenant);
        page[placeOf(tenant) + FIRST_BUCKET + bucket] += count;
        page[placeOf(tenant) + MICROS] += micros * count;
    }

    void keys(int tenant, int asked, int found) {
        long[] page = pageOf(tenant);
        page[placeOf(tenant) + KEYS] += asked;
        page[placeOf(tenant) + MISSES] += asked - found;
    }

    /** For the keys between two numbers, which are settled. The loop is short enough for its cache misses to overlap. */
    void keys(Queries queries, int firstKey, int endKey) {
        for (int key = firstKey, number = queries.queryOf(firstKey); key < endKey; number++) {
            Query query = queries.get(number);
            int end = Math.min(endKey, query.endKey());
            keys(query.tenant(), end - key, query.hasRows() ? queries.countFound(key, end) : 0);
            key = end;
        }
    }

    /** Any thread. */
    void addTo(long[] counts, int tenant) {
        long[] @Nullable [] all = pages;
        long[] page = tenant / TENANTS_PER_PAGE < all.length ? all[tenant / TENANTS_PER_PAGE] : null;
        for (int count = 0; page != null && count < COUNTS; count++) {
            counts[count] += page[placeOf(tenant) + count];
        }
    }

    private long[] pageOf(int tenant) {
        int number = tenant / TENANTS_PER_PAGE;
        long[] @Nullable [] all = pages;
        long[] page = number < all.length ? all[number] : null;
        return page != null ? page : newPage(number);
    }

    private long[] newPage(int number) {
        long[] page = new long[TENANTS_PER_PAGE * COUNTS];
        long[] @Nullable [] all = Arrays.copyOf(pages, Math.max(pages.length, number + 1));
        all[number] = page;
        pages = all;
        return page;
    }

    private static int placeOf(int tenant) {
        return COUNTS * (tenant & (TENANTS_PER_PAGE - 1));
    }
}
