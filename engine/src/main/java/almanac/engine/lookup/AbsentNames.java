package almanac.engine.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.bytes.Words;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Names, each with a number, in a fixed room, which forgets some when it is crowded. A hash finds a name, and its bytes decide. Any thread may
 * search, and one at a time change it.
 */
final class AbsentNames {
    static final long NONE = Long.MIN_VALUE;

    private static final int WAYS = 8;
    private static final int MOST_SLOTS = 1 << 20;
    private static final long EMPTY = 0;
    private static final byte[] NO_NAME = {};

    /** A hash, a reference and an array's header. */
    private static final int SLOT_BYTES = 32;

    private static final int USUAL_NAME_BYTES = 32;

    private final Hasher64 hasher;
    private final AtomicLongArray hashes;
    /** Each is followed by its number, so that one read gives both. */
    private final AtomicReferenceArray<byte[]> names;

    /** What is left for the names' own bytes. */
    private long roomBytes;

    private int displaced;

    AbsentNames(long mostBytes, long seed) {
        hasher = Hashing.polymurHash2_0(/* tweak= */ 0, seed);
        int slots = Integer.highestOneBit(Math.clamp(mostBytes / (SLOT_BYTES + USUAL_NAME_BYTES), WAYS, MOST_SLOTS));
        hashes = new AtomicLongArray(slots);
        byte[][] none = new byte[slots][];
        Arrays.fill(none, NO_NAME);
        names = new AtomicReferenceArray<>(none);
        roomBytes = Math.max(0, mostBytes - (long) SLOT_BYTES * slots);
    }

    /** Or {@link #NONE}. */
    long numberOf(String name) {
        byte[] bytes = name.getBytes(UTF_8);
        int slot = slotOf(bytes);
        byte[] entry = slot < 0 ? NO_NAME : names.get(slot);
        return isOf(entry, bytes) ? Words.get(entry, bytes.length) : NONE;
    }

    void add(String name, long number) {
        byte[] bytes = name.getBytes(UTF_8);
        if (slotOf(bytes) >= 0) {
            return;
        }
        byte[] entry = Arrays.copyOf(bytes, bytes.length + Long.BYTES);
        Words.set(entry, bytes.length, number);
        long hash = hashOf(bytes);
        int slot = firstSlot(hash) + Math.floorMod(displaced++, WAYS);
        for (int other = firstSlot(hash); other < firstSlot(hash) + WAYS; other++) {
            slot = hashes.get(other) == EMPTY ? other : slot;
        }
        set(slot, hash, entry);
        while (roomBytes < 0) {
            set(Math.floorMod(displaced++, hashes.length()), EMPTY, NO_NAME);
        }
    }

    void remove(String name) {
        int slot = slotOf(name.getBytes(UTF_8));
        if (slot >= 0) {
            set(slot, EMPTY, NO_NAME);
        }
    }

    private void set(int slot, long hash, byte[] name) {
        roomBytes += names.getAndSet(slot, name).length - name.length;
        hashes.set(slot, hash);
    }

    /** Or -1. */
    private int slotOf(byte[] name) {
        long hash = hashOf(name);
        for (int slot = firstSlot(hash), end = slot + WAYS; slot < end; slot++) {
            if (hashes.get(slot) == hash && isOf(names.get(slot), name)) {
                return slot;
            }
        }
        return -1;
    }

    private static boolean isOf(byte[] entry, byte[] name) {
        return entry.length == name.length + Long.BYTES && Arrays.equals(entry, 0, name.length, name, 0, name.length);
    }

    private int firstSlot(long hash) {
        return (int) (hash >>> Integer.SIZE) & (hashes.length() - WAYS);
    }

    private long hashOf(byte[] name) {
        long hash = hasher.hashBytesToLong(name);
        return hash == EMPTY ? 1 : hash;
    }
}
