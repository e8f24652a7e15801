package almanac.server.resp;

import static java.util.Objects.requireNonNull;

import almanac.engine.Limits;
import almanac.engine.TableName;
import almanac.format.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Small lookups of one table that came in a row, on any connections. Probed as one batch, their cache misses overlap. Adding one allocates
 * nothing.
 */
final class Gathered {
    private static final int MAX_KEYS = 64;

    /** No larger than one key may be, so whatever fits is within the limits of a lookup. */
    private final byte[] keyBytes = new byte[Limits.KEY_BYTES];

    private final int[] keyEnds = new int[MAX_KEYS];
    /** For each lookup, the index of its first key, and then the count of all. */
    private final int[] firstKeys = new int[MAX_KEYS + 1];

    private final long[] minVersions = new long[MAX_KEYS];
    private final List<RespConnection> askers = new ArrayList<>(MAX_KEYS);
    private @Nullable TableName table;

    /** Takes the keys of a {@code LOOKUP}, unless they are for another table or there is no room. */
    boolean add(RespConnection asker, TableName of, long minVersion, RespParser command, int firstKey) {
        int count = count();
        int index = firstKeys[count];
        int position = keyStart(index);
        if ((count > 0 && !of.equals(table))
                || index + command.count() - firstKey > MAX_KEYS
                || position + command.bytesFrom(firstKey) > keyBytes.length) {
            return false;
        }
        command.copyFrom(firstKey, keyBytes, position, keyEnds, index);
        table = of;
        askers.add(asker);
        minVersions[count] = minVersion;
        firstKeys[count + 1] = index + command.count() - firstKey;
        return true;
    }

    int count() {
        return askers.size();
    }

    RespConnection asker(int lookup) {
        return askers.get(lookup);
    }

    TableName table() {
        return requireNonNull(table);
    }

    int firstKey(int lookup) {
        return firstKeys[lookup];
    }

    /** The version that satisfies the lookups from {@code from} up to {@code to}. */
    long minVersion(int from, int to) {
        long version = 0;
        for (int lookup = from; lookup < to; lookup++) {
            version = Math.max(version, minVersions[lookup]);
        }
        return version;
    }

    /** A copy of the keys of the lookups from {@code from} up to {@code to}. */
    Keys keys(int from, int to) {
        int start = keyStart(firstKeys[from]);
        int[] ends = Arrays.copyOfRange(keyEnds, firstKeys[from], firstKeys[to]);
        for (int index = 0; index < ends.length; index++) {
            ends[index] -= start;
        }
        return new Keys(Arrays.copyOfRange(keyBytes, start, keyStart(firstKeys[to])), ends);
    }

    void clear() {
        askers.clear();
    }

    private int keyStart(int index) {
        return index == 0 ? 0 : keyEnds[index - 1];
    }
}
