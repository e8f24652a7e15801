package almanac.engine.copy;

import almanac.engine.catalog.Catalog;
import almanac.engine.tenant.Tenant;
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

    /**
     * Where a copy's lookups are counted.
     *
     * @param revision when it was taken. Its keys count only for the tenant that had the name then
     */
    record Cells(long[] page, int number, long revision) {}

    private record Retired(Copy copy, Cells cells) {}

    private final Catalog catalog;
    private final List<long[]> pages = new ArrayList<>();
    private final Deque<Integer> free = new ArrayDeque<>();
    private int numbered;

    /** Those that were given up in this round and in the last. A lookup that began before may still count in them. */
    private List<Retired> leaving = new ArrayList<>();

    private List<Retired> left = new ArrayList<>();
    private volatile KeyUsage usage = (_, _, _) -> {};

    KeyCounts(Catalog catalog) {
        this.catalog = catalog;
    }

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

    Cells take() {
        if (free.isEmpty() && numbered % COPIES_PER_PAGE == 0) {
            pages.add(new long[UNREPORTED + COPIES_PER_PAGE]);
        }
        int number = free.isEmpty() ? numbered++ : free.pop();
        return new Cells(pages.get(number / COPIES_PER_PAGE), number, catalog.revision());
    }

    void retire(Copy copy) {
        leaving.add(new Retired(copy, copy.cells));
    }

    /** For a copy that is withdrawn because its name has passed to another tenant. */
    void renew(Copy copy) {
        retire(copy);
        copy.cells = take();
    }

    void endRound() {
        for (Retired each : left) {
            report(each.copy, each.cells);
            clear(each.cells);
            free.push(each.cells.number);
        }
        left = leaving;
        leaving = new ArrayList<>();
    }

    private static void clear(Cells cells) {
        for (int stripe = 0; stripe < STRIPES; stripe++) {
            cells.page[cell(stripe, cells.number)] = 0;
            cells.page[cell(stripe, cells.number) + 1] = 0;
        }
        CELLS.setVolatile(cells.page, unreported(cells), 0L);
    }

    /** Moves what the stripes have counted to the copy. Any thread. */
    void collect(Copy copy) {
        collect(copy, copy.cells);
    }

    private static void collect(Copy copy, Cells cells) {
        long sum = 0;
        for (int stripe = 0; stripe < STRIPES; stripe++) {
            int cell = cell(stripe, cells.number);
            sum += (long) CELLS.getOpaque(cells.page, cell) == 0 ? 0 : (long) CELLS.getAndSet(cells.page, cell, 0L);
        }
        if (sum != 0) {
            long keys = sum << (Long.SIZE - KEY_BITS) >> (Long.SIZE - KEY_BITS);
            if (sum != keys) {
                copy.count((int) ((sum - keys) >>> KEY_BITS), (int) Math.max(0, keys));
            }
            var _ = (long) CELLS.getAndAdd(cells.page, unreported(cells), keys);
        }
    }

    /** Tells of all its keys so far. That costs far more than collecting them. Any thread. */
    void report(Copy copy) {
        report(copy, copy.cells);
    }

    private void report(Copy copy, Cells cells) {
        collect(copy, cells);
        // Keys that were taken back after they were reported leave it below 0, and come off the next.
        long keys = (long) CELLS.getVolatile(cells.page, unreported(cells));
        while (keys > 0 && !CELLS.compareAndSet(cells.page, unreported(cells), keys, 0L)) {
            keys = (long) CELLS.getVolatile(cells.page, unreported(cells));
        }
        if (keys > 0 && !Tenant.isMadeAgainSince(catalog, copy.name.tenant(), cells.revision)) {
            usage.count(copy.name.tenant(), copy.name.table(), keys);
        }
    }

    private static int unreported(Cells cells) {
        return UNREPORTED + (cells.number & (COPIES_PER_PAGE - 1));
    }
}
