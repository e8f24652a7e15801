package almanac.engine.copy;

import almanac.format.cells.KeyHash;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * Finds a node's {@link Head}s by the bytes of their names, in one flat table. Tasks write it, and any thread reads it without a lock.
 * A reader may miss a head while others move, or meet another table's, so it checks the name, and otherwise asks {@link Copies#get}.
 */
public final class Heads {
    private static final VarHandle HEADS = MethodHandles.arrayElementVarHandle(Head[].class);
    private static final int LEAST_SLOTS = 16;

    /** Open addressing, at most a third full. A tag of 0 marks a free slot. */
    public static final class Slots {
        private final int[] tags;
        private final @Nullable Head[] heads;

        private Slots(int count) {
            tags = new int[count];
            heads = new Head[count];
        }

        /** {@link #likely} for each tag between two places. The result means nothing, as that of {@link Head#loadFields}. */
        public int find(int[] wanted, int from, int to, @Nullable Head[] found) {
            int[] tags = this.tags;
            @Nullable Head[] heads = this.heads;
            int sum = 0;
            for (int at = from; at < to; at++) {
                int slot = home(wanted[at]);
                sum += tags[slot] + (heads[slot] == null ? 1 : 0);
            }
            for (int at = from; at < to; at++) {
                found[at] = likely(wanted[at]);
            }
            return sum;
        }

        /** The first head with that tag. */
        public @Nullable Head likely(int tag) {
            for (int slot = home(tag); ; slot = after(slot)) {
                int there = tags[slot];
                if (there == tag || there == 0) {
                    return (Head) HEADS.getAcquire(heads, slot);
                }
            }
        }

        private int home(int tag) {
            return (tag >>> 1) & (tags.length - 1);
        }

        private int after(int slot) {
            return (slot + 1) & (tags.length - 1);
        }

        /** The copy's, or the free one that it would take. */
        private int slotOf(Copy copy) {
            int slot = home(copy.tag);
            for (; tags[slot] != 0; slot = after(slot)) {
                Head head = heads[slot];
                if (tags[slot] == copy.tag && head != null && head.copy.equals(copy)) {
                    break;
                }
            }
            return slot;
        }

        private void set(int slot, int tag, @Nullable Head head) {
            HEADS.setVolatile(heads, slot, head);
            tags[slot] = tag;
        }
    }

    private final long seed;
    private final long otherSeed;
    private volatile Slots slots = new Slots(LEAST_SLOTS);
    private int count;
    private volatile long listed;

    Heads(long secret) {
        seed = new KeyHash(secret).of(new byte[0]);
        otherSeed = PaddedName.fold(seed, 0x9e3779b97f4a7c15L);
    }

    public int tagOf(PaddedName name) {
        return (int) name.hash(seed, otherSeed) | 1;
    }

    /** It has every head that was published before this call, or a later one. */
    public Slots slots() {
        return slots;
    }

    /** How many heads have been put here, apart from one that is being put. */
    public long listed() {
        return listed;
    }

    /** Takes the place of its copy's last. */
    void put(Head head) {
        int slot = slots.slotOf(head.copy);
        count += slots.tags[slot] == 0 ? 1 : 0;
        slots.set(slot, head.copy.tag, head);
        if (3 * count > slots.tags.length) {
            resize(2 * slots.tags.length);
        }
    }

    /** Once no reader can find the last any more. */
    void count(Head head) {
        listed = head.place;
    }

    void remove(Copy copy) {
        Slots in = slots;
        int hole = in.slotOf(copy);
        if (in.tags[hole] == 0) {
            return;
        }
        int mask = in.tags.length - 1;
        for (int slot = in.after(hole); in.tags[slot] != 0; slot = in.after(slot)) {
            if (((slot - in.home(in.tags[slot])) & mask) >= ((slot - hole) & mask)) {
                in.set(hole, in.tags[slot], in.heads[slot]);
                hole = slot;
            }
        }
        in.set(hole, 0, null);
        if (16 * --count < in.tags.length && in.tags.length > LEAST_SLOTS) {
            resize(in.tags.length / 2);
        }
    }

    /** It goes by the tags, and so touches no head. */
    private void resize(int size) {
        Slots from = slots;
        Slots to = new Slots(size);
        for (int slot = 0; slot < from.tags.length; slot++) {
            if (from.tags[slot] != 0) {
                int free = to.home(from.tags[slot]);
                while (to.tags[free] != 0) {
                    free = to.after(free);
                }
                to.tags[free] = from.tags[slot];
                to.heads[free] = from.heads[slot];
            }
        }
        slots = to;
    }
}
