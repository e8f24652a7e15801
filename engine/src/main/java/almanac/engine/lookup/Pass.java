package almanac.engine.lookup;

import static java.util.Objects.requireNonNull;

import almanac.engine.copy.Copies;
import almanac.engine.copy.Copy;
import almanac.engine.copy.Head;
import almanac.engine.copy.Warmth;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Queries.Later;
import almanac.engine.lookup.Queries.Verdict;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The way in for every lookup. It goes over some {@link Queries} once, on the caller's thread and without a lock, and tells each
 * <em>now</em>, <em>later</em> or <em>no</em>. It never waits, and does only light work.
 *
 * <p>A window of queries at a time finds its {@link Head}s, and is checked and charged. Most then go to {@link DirectReads}, and the
 * others afterwards to {@link ViewReads}. An event loop keeps a pass of its own. One thread at a time.
 */
public final class Pass {
    /** Enough for the misses to overlap, and so few that what is loaded ahead stays in the cache. */
    private static final int WINDOW = 128;

    /** A key of a small table takes a fraction of what {@link Limits#LIGHT_KEYS} allows for. */
    private static final int MOST_KEYS = 4 * Limits.LIGHT_KEYS;

    /**
     * What the passes of a node share.
     *
     * @param mapped for {@link DirectReads}
     */
    record Shared(
            @Nullable Copies copies,
            @Nullable OwnCopies own,
            AbsentTables absent,
            Losses losses,
            KeyCharges charges,
            Warmth mapped) {}

    private final Shared node;
    private final int stripe;
    private final HeadSearch search = new HeadSearch();
    private final BitSet byView = new BitSet();
    private final DirectReads direct;

    private long staleUntilMillis;
    private int keysLeft;

    Pass(Shared node, int stripe, int expectedKeys) {
        this.node = node;
        this.stripe = stripe;
        direct = new DirectReads(node.copies(), node.mapped(), Math.clamp(expectedKeys, 1, WINDOW), byView);
    }

    /** Gives a verdict to each query that has none, as far as that is light work. At least one gets it. */
    public void answer(Queries queries) {
        Copies copies = node.copies();
        staleUntilMillis = copies == null ? 0 : copies.staleUntilMillis();
        keysLeft = MOST_KEYS;
        search.begin(copies == null ? null : copies.heads(), queries.count());
        try {
            for (int from = 0; from < queries.count(); from += WINDOW) {
                int to = Math.min(queries.count(), from + WINDOW);
                if (copies != null) {
                    search.find(copies.heads(), queries, to, stripe);
                }
                admit(queries, from, to);
                direct.read(queries, search.heads, queries.firstKey(from), queries.endKey(to - 1));
            }
            if (!byView.isEmpty()) {
                new ViewReads(requireNonNull(node.own()), queries, staleUntilMillis).read(byView, search.heads);
                refundReturned(queries);
            }
        } finally {
            search.end();
            byView.clear();
        }
    }

    /** For a query that has just got its rows, and that the caller {@linkplain Later#RETURNED returns} after all. */
    public void takeBack(Queries queries, int query) {
        Copy copy = requireNonNull(node.copies()).get(queries.table(query));
        Head head = copy == null ? null : copy.head();
        if (head != null) {
            node.charges().refund(head, stripe, queries.keyCount(query));
        }
    }

    private void admit(Queries queries, int from, int to) {
        @Nullable Head[] heads = search.heads;
        long intactFrom = node.losses().intactFrom();
        boolean hasRoom = queries.room() >= 0;
        Query[] all = queries.all;
        for (int number = from; number < to; number++) {
            Query query = all[number];
            int keys = query.endKey - query.firstKey;
            Head head = heads[number];
            query.isDirect = false;
            try {
                boolean isUsual = head != null
                        && query.isNew()
                        && head.isDirect
                        && head.version >= query.minVersion
                        && (query.minVersion == 0 || query.minVersion >= intactFrom)
                        && keys <= Math.min(keysLeft, Limits.LIGHT_KEYS)
                        && hasRoom;
                head = isUsual ? head : headIfDue(queries, number, head);
                if (head != null) {
                    charge(query, head, keys);
                    query.isDirect = head.isDirect;
                    if (head.isDirect) {
                        query.label(head.version, head.isStale(staleUntilMillis), requireNonNull(head.shape));
                    } else {
                        byView.set(number);
                    }
                }
            } catch (AlmanacException refusal) {
                queries.refuse(number, refusal.problem(), false);
            }
        }
    }

    /** Null unless the query is to be read in this pass. It is then left without a verdict if all that it lacks is room. */
    private @Nullable Head headIfDue(Queries queries, int query, @Nullable Head listed) {
        Head head = listed != null ? listed : withoutHead(queries, query);
        if (head == null) {
            return null;
        }
        int known = KeyCharges.tenantOf(head, stripe);
        queries.all[query].tenant = known != 0 ? known : node.charges().numberOf(head.copy.name);
        if (queries.verdict(query) != Verdict.UNTRIED) {
            return null;
        }
        if (node.losses().mayRefuse(queries.minVersion(query))) {
            node.losses().refuse(head.copy.name, queries.minVersion(query));
        }
        int keys = queries.keyCount(query);
        if (head.version < queries.minVersion(query) || (queries.later != Later.GATHERED && !head.view.isWhole())) {
            queries.decide(query, Verdict.LATER);
        } else if (keys > Limits.LIGHT_KEYS) {
            queries.decide(query, ViewReads.verdictOnUnread(requireNonNull(node.own()), head));
        } else if (keys <= keysLeft && queries.room() >= 0) {
            return head;
        }
        return null;
    }

    private void charge(Query query, Head head, int keys) {
        if (query.isPaid) {
            head.copy.countKeys(keys);
        } else {
            try {
                query.tenant = node.charges().charge(head, stripe, keys);
            } catch (AlmanacException overRate) {
                query.tenant = node.charges().numberOf(head.copy.name);
                throw overRate;
            }
            query.isPaid = true;
        }
        keysLeft -= keys;
    }

    /** For a query whose name the directory didn't have. Returns null, after a verdict, unless there is a head after all. */
    private @Nullable Head withoutHead(Queries queries, int query) {
        queries.all[query].tenant = 0;
        TableName table;
        try {
            table = queries.table(query);
        } catch (AlmanacException impossible) {
            queries.refuse(query, impossible.problem(), true);
            return null;
        }
        Copy copy = node.copies() == null ? null : node.copies().get(table);
        Head head = copy == null ? null : copy.head();
        if (head != null) {
            return search.take(query, head);
        }
        queries.all[query].tenant = node.charges().numberOf(table);
        if (queries.verdict(query) != Verdict.UNTRIED || keysLeft <= 0) {
            return null;
        }
        keysLeft--;
        node.losses().refuse(table, queries.minVersion(query));
        Problem absent = queries.minVersion(query) == 0 ? node.absent().known(table) : null;
        if (absent == null) {
            queries.decide(query, Verdict.LATER);
            return null;
        }
        if (!queries.isPaid(query)) {
            node.charges().charge(table, queries.keyCount(query));
            node.charges().count(table, false, queries.keyCount(query));
            queries.setPaid(query, true);
        }
        queries.refuse(query, absent, true);
        return null;
    }

    private void refundReturned(Queries queries) {
        for (int query = byView.nextSetBit(0); query >= 0; query = byView.nextSetBit(query + 1)) {
            if (queries.later == Later.RETURNED && !queries.isSettled(query)) {
                node.charges().refund(requireNonNull(search.heads[query]), stripe, queries.keyCount(query));
                queries.setPaid(query, false);
            }
        }
    }
}
