package almanac.server.resp;

import almanac.engine.serve.Lookups;
import almanac.format.Keys;
import java.util.ArrayList;
import java.util.List;

/** Small lookups of one table that came in a row. Probed as one batch, their cache misses overlap. */
final class Gathered {
    private static final int MAX_KEYS = 32;

    private final List<Lookups.Lookup> lookups = new ArrayList<>();
    private int keyCount;
    private int keyBytes;
    private long minVersion;

    List<Lookups.Lookup> lookups() {
        return lookups;
    }

    boolean accepts(Lookups.Lookup lookup) {
        return lookups.isEmpty()
                || (keyCount + lookup.keys().count() <= MAX_KEYS
                        && lookups.getFirst().table().equals(lookup.table()));
    }

    void add(Lookups.Lookup lookup) {
        lookups.add(lookup);
        keyCount += lookup.keys().count();
        keyBytes += lookup.keys().bytes().length;
        minVersion = Math.max(minVersion, lookup.minVersion());
    }

    /** The version that satisfies them all. */
    long minVersion() {
        return minVersion;
    }

    Keys keys() {
        byte[] bytes = new byte[keyBytes];
        int[] ends = new int[keyCount];
        int position = 0;
        int index = 0;
        for (Lookups.Lookup lookup : lookups) {
            byte[] own = lookup.keys().bytes();
            System.arraycopy(own, 0, bytes, position, own.length);
            for (int end : lookup.keys().ends()) {
                ends[index++] = position + end;
            }
            position += own.length;
        }
        return new Keys(bytes, ends);
    }

    void clear() {
        lookups.clear();
        keyCount = 0;
        keyBytes = 0;
        minVersion = 0;
    }
}
