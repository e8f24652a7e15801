package almanac.server.copy;

import static almanac.format.bytes.LittleEndian.LONGS;

import almanac.engine.port.RowCache;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some of a tenant's cached rows, end to end and the oldest first, so that the collector has no work with them. New rows push
 * out only those that have had no hit. All hits fade when too few such rows are left. Any thread.
 *
 * <pre>
 * entry  a head (long): its hits, and from higher bytes the value's length plus one (0 for no row), the key's, and bits of the hash;
 *        the file (long); the key; the value
 * </pre>
 */
final class RowPage {
    /** The system's cache wastes little on a larger row. */
    static final int BYTES = 4096;

    private static final int LEAST_UNPROVEN_BYTES = BYTES / 4;
    private static final int MOST_HITS = 7;

    /** One row in so many starts with a hit. Otherwise keys that come round in a long cycle would never have one. */
    private static final int TRUSTED_OF = 64;

    private static final int KEY_OFFSET = 2 * Long.BYTES;
    private static final int VALUE_SHIFT = Byte.SIZE;
    private static final int KEY_SHIFT = VALUE_SHIFT + Character.SIZE;
    private static final int HASH_SHIFT = KEY_SHIFT + Character.SIZE;
    private static final int CACHE_LINE_BYTES = 64;
    private static final byte[] NONE = new byte[0];

    private byte[] entries = NONE;
    private volatile int end;

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private int loaded;

    static int bytesOf(byte[] key, byte[] value) {
        return KEY_OFFSET + key.length + value.length;
    }

    int usedBytes() {
        return end;
    }

    synchronized byte @Nullable [] get(long hash, long file, byte[] key) {
        int at = find(hash, file, key);
        if (at < 0) {
            return null;
        }
        entries[at] = (byte) Math.min(MOST_HITS, entries[at] + 1);
        return (char) (wordAt(at) >>> VALUE_SHIFT) == 0
                ? RowCache.NO_ROW
                : Arrays.copyOfRange(entries, at + KEY_OFFSET + key.length, after(at));
    }

    @SuppressWarnings("ReferenceEquality") // A row of no cells is empty too.
    synchronized void put(long hash, long file, byte[] key, byte[] value) {
        int bytes = bytesOf(key, value);
        if (bytes > BYTES || find(hash, file, key) >= 0) {
            return;
        }
        if (end + bytes > BYTES) {
            evict(end + bytes - BYTES);
        }
        int at = end;
        if (at + bytes <= BYTES) {
            entries = entries == NONE ? new byte[BYTES] : entries;
            int hits = (hash >>> Integer.SIZE) % TRUSTED_OF == 0 ? 1 : 0;
            long valueCode = value == RowCache.NO_ROW ? 0 : value.length + 1;
            LONGS.set(entries, at, headOf(hash, key) | valueCode << VALUE_SHIFT | hits);
            LONGS.set(entries, at + Long.BYTES, file);
            System.arraycopy(key, 0, entries, at + KEY_OFFSET, key.length);
            System.arraycopy(value, 0, entries, at + KEY_OFFSET + key.length, value.length);
            end = at + bytes;
        }
    }

    /** Erases the rows that have no hits, and fades the others'. */
    synchronized void age() {
        evict(BYTES + 1);
        Arrays.fill(entries, end, entries.length, (byte) 0);
    }

    private int find(long hash, long file, byte[] key) {
        // Each entry's place depends on the last, so the walk would take its cache misses one by one.
        for (int at = 0, limit = end; at < limit; at += CACHE_LINE_BYTES) {
            loaded += entries[at];
        }
        long head = headOf(hash, key);
        for (int at = 0, limit = end; at < limit; at = after(at)) {
            if ((wordAt(at) ^ head) >>> KEY_SHIFT == 0
                    && wordAt(at + Long.BYTES) == file
                    && Arrays.equals(entries, at + KEY_OFFSET, at + KEY_OFFSET + key.length, key, 0, key.length)) {
                return at;
            }
        }
        return -1;
    }

    /** It may free fewer. */
    private void evict(int bytes) {
        int kept = 0;
        int unprovenBytes = 0;
        for (int at = 0, limit = end; at < limit; ) {
            int length = after(at) - at;
            unprovenBytes += entries[at] == 0 ? length : 0;
            if (entries[at] > 0 || at - kept >= bytes) {
                System.arraycopy(entries, at, entries, kept, length);
                kept += length;
            }
            at += length;
        }
        boolean fades = unprovenBytes < Math.max(bytes, LEAST_UNPROVEN_BYTES);
        for (int at = 0; fades && at < kept; at = after(at)) {
            entries[at] = (byte) (entries[at] / 2);
        }
        end = kept;
    }

    private int after(int at) {
        long head = wordAt(at);
        return at + KEY_OFFSET + (char) (head >>> KEY_SHIFT) + Math.max(0, (char) (head >>> VALUE_SHIFT) - 1);
    }

    private long wordAt(int at) {
        return (long) LONGS.get(entries, at);
    }

    private static long headOf(long hash, byte[] key) {
        return (hash & -1L << HASH_SHIFT) | (long) Math.min(key.length, BYTES) << KEY_SHIFT;
    }
}
