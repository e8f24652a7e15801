package almanac.engine.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A set of names in a fixed room, which forgets some when it is crowded. It holds only hashes, so that a search takes one cache miss.
 * They are universal and seeded: however a name is chosen, the chance that it passes for one of a million others is under 2^-32,
 * which is that of a checksum's mistake. Any thread may search, and one at a time change it.
 */
final class AbsentNames {
    private static final int WAYS = 8;
    private static final int MOST_SLOTS = 1 << 20;
    private static final long EMPTY = 0;

    private final Hasher64 hasher;
    private final AtomicLongArray slots;
    private int displaced;

    AbsentNames(long mostBytes, long seed) {
        hasher = Hashing.polymurHash2_0(/* tweak= */ 0, seed);
        slots = new AtomicLongArray(Integer.highestOneBit(Math.clamp(mostBytes / Long.BYTES, WAYS, MOST_SLOTS)));
    }

    boolean contains(String name) {
        long hash = hashOf(name);
        return slotWith(hash, hash) >= 0;
    }

    void add(String name) {
        long hash = hashOf(name);
        if (slotWith(hash, hash) < 0) {
            int free = slotWith(hash, EMPTY);
            slots.set(free >= 0 ? free : firstSlot(hash) + Math.floorMod(displaced++, WAYS), hash);
        }
    }

    void remove(String name) {
        long hash = hashOf(name);
        int slot = slotWith(hash, hash);
        if (slot >= 0) {
            slots.set(slot, EMPTY);
        }
    }

    /** Among those of a hash, or -1. */
    private int slotWith(long hash, long content) {
        for (int slot = firstSlot(hash), end = slot + WAYS; slot < end; slot++) {
            if (slots.get(slot) == content) {
                return slot;
            }
        }
        return -1;
    }

    private int firstSlot(long hash) {
        return (int) (hash >>> Integer.SIZE) & (slots.length() - WAYS);
    }

    private long hashOf(String name) {
        long hash = hasher.hashBytesToLong(name.getBytes(UTF_8));
        return hash == EMPTY ? 1 : hash;
    }
}
