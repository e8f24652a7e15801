package almanac.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Adds up one connection's refusals by tenant, so that each costs no lookup by name. It belongs to the connection's loop. */
final class ThrottledTenants {
    private static final int BITS = 10;
    private static final int SLOTS = 1 << BITS;

    private final @Nullable String[] names = new String[SLOTS];
    private final int[] hashes = new int[SLOTS];
    private final long[] counts = new long[SLOTS];

    /** Counts one for the tenant whose name lies in those bytes. Another's count may have to make room. */
    void add(int hash, byte[] bytes, int from, int length, ObjLongConsumer<String> usage) {
        // Two that share a slot would push each other out at every turn, so each has a second choice.
        int slot = hash * 0x9E3779B9 >>> (Integer.SIZE - BITS);
        slot ^= names[slot] == null || hashes[slot] == hash ? 0 : 1;
        if (names[slot] == null || hashes[slot] != hash) {
            report(slot, usage);
            names[slot] = new String(bytes, from, length, UTF_8);
            hashes[slot] = hash;
        }
        counts[slot]++;
    }

    void reportAll(ObjLongConsumer<String> usage) {
        for (int slot = 0; slot < SLOTS; slot++) {
            report(slot, usage);
        }
    }

    private void report(int slot, ObjLongConsumer<String> usage) {
        String name = names[slot];
        if (name != null && counts[slot] > 0) {
            usage.accept(name, counts[slot]);
        }
        counts[slot] = 0;
    }
}
