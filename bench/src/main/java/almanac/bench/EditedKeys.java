package almanac.bench;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The histories of a table's edited keys. One thread at a time adds, and any thread reads without a lock. Every key of
 * every answer is looked for here, and a map of boxed keys takes twice the cache misses.
 */
final class EditedKeys {
    private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(KeyHistory[].class);
    private static final KeyHistory[] NONE = new KeyHistory[1];

    /** At most a quarter full, so that most keys without edits meet an empty slot. */
    private volatile @Nullable KeyHistory[] slots = NONE;

    private int size;

    @Nullable
    KeyHistory get(int key) {
        @Nullable KeyHistory[] all = slots;
        for (int slot = firstSlot(key, all.length); ; slot = slot + 1 & all.length - 1) {
            KeyHistory history = (KeyHistory) SLOTS.getAcquire(all, slot);
            if (history == null || history.key == key) {
                return history;
            }
        }
    }

    /** This and the next two are the steps of {@link #get}, for {@link TableModel#load}. */
    int loadSize() {
        return size;
    }

    int loadSlot(int key) {
        @Nullable KeyHistory[] all = slots;
        return all[firstSlot(key, all.length)] == null ? 0 : 1;
    }

    int loadHistory(int key) {
        @Nullable KeyHistory[] all = slots;
        KeyHistory history = all[firstSlot(key, all.length)];
        return history == null ? 0 : history.key;
    }

    /** For a key that has none yet. */
    void add(KeyHistory history) {
        if (4 * ++size > slots.length) {
            @Nullable KeyHistory[] larger = new KeyHistory[Math.max(4, 2 * slots.length)];
            stream().forEach(held -> place(held, larger));
            slots = larger;
        }
        place(history, slots);
    }

    Stream<KeyHistory> stream() {
        return Arrays.stream(slots).filter(Objects::nonNull);
    }

    private static void place(KeyHistory history, @Nullable KeyHistory[] into) {
        int slot = firstSlot(history.key, into.length);
        while (into[slot] != null) {
            slot = slot + 1 & into.length - 1;
        }
        SLOTS.setRelease(into, slot, history);
    }

    private static int firstSlot(int key, int slots) {
        return (int) (key * 0x9E3779B97F4A7C15L >>> 32) & slots - 1;
    }
}
