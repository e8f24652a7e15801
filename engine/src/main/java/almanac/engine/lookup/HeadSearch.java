package almanac.engine.lookup;

import almanac.engine.copy.Head;
import almanac.engine.copy.Heads;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the heads of a {@link Pass}'s queries, in stages so that the cache misses overlap. All queries of one table get the same, and
 * so one version. One thread at a time.
 */
final class HeadSearch {
    /** For each query. */
    @Nullable
    Head[] heads = {};

    private int[] tags = {};

    /** The queries before this one have been sought. */
    private int end;

    /** Only a head that was listed after so many can have taken the place of one that an earlier query has. */
    private long listedBefore;

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private int loaded;

    void begin(@Nullable Heads directory, int queries) {
        listedBefore = directory == null ? 0 : directory.listed();
        if (queries > heads.length) {
            heads = new Head[queries];
            tags = new int[queries];
        }
    }

    /** Gives the next queries, up to that one, the heads that the directory has at hand. */
    void find(Heads directory, Queries queries, int to, int stripe) {
        int from = end;
        end = to;
        Heads.Slots slots = directory.slots();
        @Nullable Head[] heads = this.heads;
        int[] tags = this.tags;
        Query[] all = queries.all;
        for (int query = from; query < to; query++) {
            tags[query] = directory.tagOf(all[query]);
        }
        int sum = slots.find(tags, from, to, heads);
        for (int query = from; query < to; query++) {
            Head head = heads[query];
            sum += head == null ? 0 : head.loadFields();
        }
        boolean hasNew = false;
        for (int query = from; query < to; query++) {
            Head head = heads[query];
            if (head != null && head.isNamed(all[query])) {
                hasNew |= head.isListedAfter(listedBefore);
            } else {
                heads[query] = null;
            }
        }
        for (int query = from; query < to; query++) {
            Head head = heads[query];
            sum += head == null ? 0 : head.loadNeighbours(stripe);
        }
        for (int query = from; hasNew && query < to; query++) {
            Head head = heads[query];
            if (head != null) {
                take(query, head);
            }
        }
        loaded += sum;
    }

    /** Gives a query that head, or the earlier one of its table that another query has. Returns which. */
    Head take(int query, Head head) {
        Head taken = head;
        for (int other = 0; other < end && head.isListedAfter(listedBefore); other++) {
            Head earlier = heads[other];
            if (other != query && earlier != null && earlier.copy.equals(head.copy)) {
                taken = earlier;
                break;
            }
        }
        heads[query] = taken;
        return taken;
    }

    /** Lets go of the heads. */
    void end() {
        Arrays.fill(heads, 0, end, null);
        end = 0;
    }
}
