package almanac.engine.copy;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Counts the lookups of each copy in stripes, one for each event loop, so that loops write to no cache line in common. A copy has a
 * number, and so a cell in each stripe of one page. Tasks only, unless a method says otherwise.
 */
public final class KeyCounts {
    /** More loops than these share them, which is slower but as exact. */
    public static final int STRIPES = 4;

    private static final VarHandle CELLS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int COPIES_PER_PAGE = 256;

    /** The first has the keys, and the lookups above them. The second is the {@linkplain #account account}. */
    private static final int WORDS_PER_CELL = 2;

    private static final int KEY_BITS = 40;

    /** Behind the stripes, a page has a word for each copy with the keys that are collected but not yet reported. */
    private static final int UNREPORTED = STRIPES * COPIES_PER_PAGE * WORDS_PER_CELL;

    private final List<long[]> pages = new ArrayList<>();
    private final Deque<Integer> free = new ArrayDeque<>();
    private int numbered;

    /** Copies that have left in this round and in the last. A lookup that began before may still count for them. */
    private List<Copy> leaving = new ArrayList<>();

    private List<Copy> left = new ArrayList<>();
    private volatile KeyUsage usage = (_, _, _) -> {};

    static int cell(int stripe, int number) {
        return WORDS_PER_CELL * (stripe * COPIES_PER_PAGE + (number & (COPIES_PER_PAGE - 1)));
    }

    /** For one lookup, or with negative keys to take those back. Any thread. */
    public static void add(Head head, int stripe, int keys) {
        var _ = (long) CELLS.getAndAdd(head.counts, cell(stripe, head.number), (keys < 0 ? 0 : 1L << KEY_BITS) + keys);
    }

    /** Where in {@link Head#counts} a word lies that lookups have for their own use. It is 0 at first. Any thread. */
    public static int account(Head head, int stripe) {
        return cell(stripe, head.number) + 1;
    }

    void reportTo(KeyUsage listener) {
        usage = listener;
    }

    int takeNumber() {
        if (!free.isEmpty()) {
            return free.pop();
        }
        if (numbered % COPIES_PER_PAGE == 0) {
            pages.add(new long[UNREPORTED + COPIES_PER_PAGE]);
        }
        return numbered++;
    }

    long[] pageOf(int number) {
        return pages.get(number / COPIES_PER_PAGE);
    }

    void retire(Copy copy) {
        leaving.add(copy);
    }

    void endRound() {
        for (Copy copy : left) {
            report(copy);
            discard(copy);
            free.push(copy.number);
        }
        left = leaving;
        leaving = new ArrayList<>();
    }

    /** Forgets what has not been reported, and the accounts. */
    void discard(Copy copy) {
        for (int stripe = 0; stripe < STRIPES; stripe++) {
            copy.counts[cell(stripe, copy.number)] = 0;
            copy.counts[cell(stripe, copy.number) + 1] = 0;
        }
        CELLS.setVolatile(copy.counts, unreported(copy), 0L);
    }

    /** Moves what the stripes have counted to the copy. Any thread. */
    void collect(Copy copy) {
        long sum = 0;
        for (int stripe = 0; stripe < STRIPES; stripe++) {
            int cell = cell(stripe, copy.number);
            sum += (long) CELLS.getOpaque(copy.counts, cell) == 0 ? 0 : (long) CELLS.getAndSet(copy.counts, cell, 0L);
        }
        if (sum != 0) {
            long keys = sum << (Long.SIZE - KEY_BITS) >> (Long.SIZE - KEY_BITS);
            if (sum != keys) {
                copy.count((int) ((sum - keys) >>> KEY_BITS), (int) Math.max(0, keys));
            }
            var _ = (long) CELLS.getAndAdd(copy.counts, unreported(copy), keys);
        }
    }

    /** Tells of all its keys so far. That costs far more than collecting them. Any thread. */
    void report(Copy copy) {
        collect(copy);
        // Keys that were taken back after they were reported leave it below 0, and come off the next.
        long keys = (long) CELLS.getVolatile(copy.counts, unreported(copy));
        while (keys > 0 && !CELLS.compareAndSet(copy.counts, unreported(copy), keys, 0L)) {
            keys = (long) CELLS.getVolatile(copy.counts, unreported(copy));
        }
        if (keys > 0) {
            usage.count(copy.name.tenant(), copy.name.table(), keys);
        }
    }

    private static int unreported(Copy copy) {
        return UNREPORTED + (copy.number & (COPIES_PER_PAGE - 1));
    }
}
