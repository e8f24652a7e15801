package almanac.server.resp;

import almanac.engine.core.ErrorCode;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;

/** What one tenant has read over RESP since the node's start. Any thread. */
final class Tally {
    /** The upper bounds of all but the last of the buckets that count commands by their time. */
    static final long[] BUCKET_MICROS = {100, 250, 1000, 2500, 5000, 25_000, 100_000, 1_000_000};

    static final int BUCKETS = BUCKET_MICROS.length + 1;

    /** The places of its other counts, after the buckets. */
    static final int KEYS = BUCKETS;

    static final int MISSES = KEYS + 1;
    static final int MICROS = MISSES + 1;

    final AtomicLongArray counts = new AtomicLongArray(MICROS + 1);
    final Map<ErrorCode, LongAdder> refusals = new ConcurrentHashMap<>();

    /** True of the tally of tenants that don't exist, and of one whose tenant was deleted. */
    volatile boolean isNobodys;

    /** Its keys and refusals at the last scrape, and how many came lately. Only scrapes use them. */
    long scraped;

    double recent;

    static int bucketOf(long micros) {
        int bucket = 0;
        while (bucket < BUCKET_MICROS.length && micros > BUCKET_MICROS[bucket]) {
            bucket++;
        }
        return bucket;
    }

    void refused(ErrorCode code) {
        refusals.computeIfAbsent(code, _ -> new LongAdder()).increment();
    }

    void add(int place, long amount) {
        if (amount != 0) {
            counts.addAndGet(place, amount);
        }
    }

    void addAll(Tally other) {
        for (int place = 0; place < counts.length(); place++) {
            add(place, other.counts.get(place));
        }
        other.refusals.forEach((code, count) ->
                refusals.computeIfAbsent(code, _ -> new LongAdder()).add(count.sum()));
    }

    long keysAndRefusals() {
        long sum = counts.get(KEYS);
        for (LongAdder count : refusals.values()) {
            sum += count.sum();
        }
        return sum;
    }
}
