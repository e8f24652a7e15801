package almanac.engine.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import almanac.engine.copy.Shape;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Query.Rare;
import almanac.format.bytes.Reused;
import almanac.format.bytes.Span;
import almanac.format.bytes.Words;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.keyed.Found;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keys of any tables, and what has been found for them. A <em>query</em> is some neighbouring keys with one table and one least
 * version. Queries and keys are numbered from 0, and their room can be used again, so that a batch allocates nothing. One thread
 * at a time.
 */
public final class Queries {
    /** What the caller does with a query that is told {@link Verdict#LATER}. */
    public enum Later {
        /** It tells its client, who asks again. So nothing stays charged. */
        RETURNED,
        /** It {@linkplain Lookups#submit submits} it. */
        SUBMITTED,
        /** The same, but the keys of a sharded table's queries are first asked for together: see {@link #coming}. */
        GATHERED
    }

    public enum Verdict {
        /** No pass has had room for it. A later one may. */
        UNTRIED,
        /** It has its rows. */
        NOW,
        /** It must wait: for a version, a disk or another node. */
        LATER,
        /** The same, only because it is too much work for an event loop. */
        HEAVY,
        /** It has a {@link #problem}. */
        NO,
        /** The same, because there is no such table. */
        NO_TABLE
    }

    /** Longer than any name. */
    private static final int MOST_NAME_BYTES = 260;

    /** How far past its end a {@link Words#copy} may write. */
    private static final int SLACK = 2 * Long.BYTES;

    private static final int KEPT_ROW_BYTES = Limits.LIGHT_BYTES / 2;

    Later later;

    private int count;

    /** Behind the last lie those of earlier uses, and then nulls. */
    Query[] all;

    private int keyCount;
    private byte[] keyBytes;
    private int[] keyEnds;
    int[] queryOfKey;

    /** For each key the span of its cells, or its place among the keys of what is {@link #coming}. */
    long[] spans;

    /** The cells that a pass has found. */
    Found found;

    /** What the shapes take that were made for these alone. */
    long shapeBytes;

    /** What a pass has read in vain. */
    long spentBytes;

    /** It grows beyond these sizes as needed. */
    public Queries(Later later, int queries, int keys, int bytesOfKeys) {
        this.later = later;
        all = new Query[queries + 1];
        keyBytes = new byte[bytesOfKeys + SLACK];
        keyEnds = new int[keys];
        queryOfKey = new int[keys];
        spans = new long[keys];
        found = new Found(0);
    }

    /** With one query. */
    public static Queries of(Lookups.Lookup lookup) {
        Keys keys = lookup.keys();
        Queries one = new Queries(Later.SUBMITTED, 1, keys.count(), keys.start(keys.count()));
        one.add(lookup);
        return one;
    }

    public void setLater(Later next) {
        later = next;
    }

    /** Adds a whole query, and returns its number. */
    public int add(Lookups.Lookup lookup) {
        byte[] name = lookup.table().toString().getBytes(UTF_8);
        int query = begin(name, 0, name.length, lookup.minVersion());
        Keys keys = lookup.keys();
        for (int key = 0; key < keys.count(); key++) {
            addKey(keys.bytes(), keys.start(key), keys.length(key));
        }
        all[query].isPaid = lookup.isPaid();
        return query;
    }

    /** Begins a query of {@code tenant/table}, as it was sent, and returns its number. */
    public int begin(byte[] text, int from, int sentLength, long minVersion) {
        named(text, from, sentLength).begin(keyCount, minVersion);
        return count++;
    }

    /** The same, unless the last query has that name and that least version. Returns whether it has begun one. */
    public boolean beginUnlessLast(byte[] text, int from, int sentLength, long minVersion) {
        Query next = named(text, from, sentLength);
        if (isLast(next, minVersion)) {
            return false;
        }
        next.begin(keyCount, minVersion);
        count++;
        return true;
    }

    /** Whether the last query has a name of that length, which stands at an offset of the text, and that least version. */
    public boolean isLast(byte[] text, int from, int length, long minVersion) {
        return isLast(named(text, from, length), minVersion);
    }

    /** The one behind the others, with that name. It doesn't count among them yet. */
    private Query named(byte[] text, int from, int sentLength) {
        Query next = count < all.length && all[count] != null ? all[count] : newQuery();
        next.setName(text, from, Math.min(sentLength, MOST_NAME_BYTES));
        return next;
    }

    private Query newQuery() {
        all = count < all.length ? all : Arrays.copyOf(all, 2 * count + 1);
        all[count] = new Query();
        return all[count];
    }

    private boolean isLast(Query next, long minVersion) {
        return count > 0 && next.hasNameOf(all[count - 1]) && all[count - 1].minVersion == minVersion;
    }

    /** To the last query. A key that is too long for any row to have goes in as the empty one, which none has either. */
    public void addKey(byte[] text, int from, int sentLength) {
        int length = sentLength > Limits.KEY_BYTES ? 0 : sentLength;
        int key = keyCount;
        int start = keyStart(key);
        if (key == keyEnds.length || start + length + SLACK > keyBytes.length) {
            growKeys(start + length);
        }
        Words.copy(text, from, keyBytes, start, length);
        keyEnds[key] = start + length;
        queryOfKey[key] = count - 1;
        keyCount = key + 1;
        all[count - 1].endKey = key + 1;
    }

    /** Adds some keys of others, with what has been paid for them but nothing that was found. They keep what is coming if told to. */
    public void addAll(Queries others, int firstKey, int endKey, boolean keepsComing) {
        for (int key = firstKey; key < endKey; key++) {
            int of = others.queryOf(key);
            if (key == firstKey || of != others.queryOf(key - 1)) {
                byte[] name = others.all[of].nameBytes();
                int query = begin(name, 0, name.length, others.minVersion(of));
                all[query].isPaid = others.isPaid(of);
                CompletableFuture<Optional<Answer>> coming = keepsComing ? others.coming(of) : null;
                if (coming != null) {
                    expect(query, coming);
                }
            }
            addKey(others.keyBytes, others.keyStart(key), others.keyLength(key));
            spans[keyCount - 1] = others.spans[key];
        }
    }

    /** Takes back the keys from that one on, before any pass, and the queries that this leaves without one. */
    public void removeKeysFrom(int firstKey) {
        keyCount = firstKey;
        count = firstKey == 0 ? 0 : queryOfKey[firstKey - 1] + 1;
        if (count > 0) {
            all[count - 1].endKey = firstKey;
        }
    }

    public void clear() {
        for (int query = 0; query < count; query++) {
            all[query].end();
        }
        if (found.array().length > KEPT_ROW_BYTES) {
            found = new Found(0);
        }
        Reused.spoil(found.array(), found.array().length);
        found.truncate(0);
        shapeBytes = 0;
        spentBytes = 0;
        count = 0;
        keyCount = 0;
    }

    public int count() {
        return count;
    }

    /** It is another after {@link #clear}. */
    public Query get(int query) {
        return all[query];
    }

    public int keyCount() {
        return keyCount;
    }

    public int firstKey(int query) {
        return all[query].firstKey;
    }

    public int endKey(int query) {
        return all[query].endKey;
    }

    public int keyCount(int query) {
        return all[query].endKey - all[query].firstKey;
    }

    public int queryOf(int key) {
        return queryOfKey[key];
    }

    public long minVersion(int query) {
        return all[query].minVersion;
    }

    public int nameLength(int query) {
        return all[query].nameLength();
    }

    /** It parses the name anew, and throws if no table can have that. */
    public TableName table(int query) {
        return TableName.parse(new String(all[query].nameBytes(), UTF_8));
    }

    /** Null if no table can have its name. */
    public @Nullable TableName tableIfPossible(int query) {
        try {
            return table(query);
        } catch (AlmanacException _) {
            return null;
        }
    }

    /** Holds all the keys, and a few words after the last. */
    public byte[] keyBytes() {
        return keyBytes;
    }

    /** Where each key ends there. The array may be longer than there are keys. */
    public int[] keyEnds() {
        return keyEnds;
    }

    /** How many more bytes of rows are light work. */
    int room() {
        return (int) Math.max(-1, Limits.LIGHT_BYTES - found.size() - shapeBytes - spentBytes);
    }

    public int keyStart(int key) {
        return key == 0 ? 0 : keyEnds[key - 1];
    }

    public int keyLength(int key) {
        return keyEnds[key] - keyStart(key);
    }

    /** Those of the first so many of some queries, in that order. */
    public Keys keys(int[] queries, int listed) {
        int keys = 0;
        int bytes = 0;
        for (int at = 0; at < listed; at++) {
            keys += keyCount(queries[at]);
            bytes += keyStart(endKey(queries[at])) - keyStart(firstKey(queries[at]));
        }
        Keys some = new Keys(new byte[bytes + SLACK], new int[keys]);
        for (int at = 0, place = 0; at < listed; at++) {
            int from = keyStart(firstKey(queries[at]));
            int to = some.start(place);
            int end = endKey(queries[at]);
            Words.copy(keyBytes, from, some.bytes(), to, keyStart(end) - from);
            for (int key = firstKey(queries[at]); key < end; key++) {
                some.ends()[place++] = keyEnds[key] - from + to;
            }
        }
        return some;
    }

    /** Whether its keys have been charged to the tenant's rate, and counted. */
    public boolean isPaid(int query) {
        return all[query].isPaid;
    }

    void setPaid(int query, boolean isPaid) {
        all[query].isPaid = isPaid;
    }

    public Verdict verdict(int query) {
        return all[query].verdict();
    }

    public boolean hasRows(int query) {
        return all[query].hasRows();
    }

    /** The first such query between two numbers, or else the second. */
    public int firstWithoutRows(int from, int to) {
        Query[] own = all;
        int query = from;
        while (query < to && own[query].hasRows()) {
            query++;
        }
        return query;
    }

    public boolean isSettled(int query) {
        return all[query].isSettled();
    }

    public int tenant(int query) {
        return all[query].tenant;
    }

    public long version(int query) {
        return all[query].version();
    }

    public boolean isStale(int query) {
        return all[query].isStale();
    }

    public Shape shape(int query) {
        return all[query].shape();
    }

    /** The array in which its keys' spans lie. */
    public byte[] cells(int query) {
        return cells(all[query]);
    }

    public byte[] cells(Query query) {
        Rare own = query.rare;
        return own == null || own.cells() == null ? found.array() : own.cells();
    }

    /** That of the stored cells of a key whose query has its rows, or {@link Span#ABSENT}. */
    public long span(int key) {
        return spans[key];
    }

    /** The same for each key. */
    public long[] spans() {
        return spans;
    }

    public boolean isFound(int key) {
        return spans[key] != Span.ABSENT && hasRows(queryOfKey[key]);
    }

    public Problem problem(int query) {
        return requireNonNull(requireNonNull(all[query].rare).problem());
    }

    /**
     * Null unless its rows have been asked of other nodes' shards, along with other queries'. {@link #placeInComing} has where each
     * key's is. It is empty if that came to nothing.
     */
    public @Nullable CompletableFuture<Optional<Answer>> coming(int query) {
        Rare own = all[query].rare;
        return own == null ? null : own.coming();
    }

    public int placeInComing(int key) {
        return (int) spans[key];
    }

    /** Of some keys whose queries have their rows. */
    public int countFound(int firstKey, int endKey) {
        if (endKey - firstKey == 1) {
            return (int) (~spans[firstKey] >>> 63);
        }
        int absent = 0;
        for (int key = firstKey; key < endKey; key++) {
            absent += (int) (spans[key] >>> 63);
        }
        return endKey - firstKey - absent;
    }

    /** What a pass has found for one, by itself. */
    public Answer answer(int query, String copy) {
        return answer(new int[] {query}, copy);
    }

    /** The same for some of one table, in that order. */
    public Answer answer(int[] queries, String copy) {
        int keys = 0;
        for (int query : queries) {
            keys += keyCount(query);
        }
        int[] places = new int[keys];
        int place = 0;
        for (int query : queries) {
            for (int key = firstKey(query); key < endKey(query); key++) {
                places[place++] = key;
            }
        }
        int first = queries[0];
        Rows rows = new Rows(found.array(), spans).at(places);
        return new Answer(version(first), isStale(first), copy, shape(first).schema, rows);
    }

    /** Gives a query the rows of an answer, from one of its places on. They stay in their own array. */
    public void settle(int query, Answer answer, Shape shape, int firstPlace) {
        label(query, answer.version(), answer.stale(), shape);
        System.arraycopy(answer.rows().spans(), firstPlace, spans, firstKey(query), keyCount(query));
        all[query].rare = new Rare(null, answer.rows().bytes(), null);
    }

    public void refuse(int query, Problem problem, boolean hasNoTable) {
        decide(query, hasNoTable ? Verdict.NO_TABLE : Verdict.NO);
        all[query].rare = new Rare(problem, null, null);
    }

    /** For one whose cells are in {@link #found}. */
    void label(int query, long version, boolean isStale, Shape shape) {
        all[query].label(version, isStale, shape);
    }

    void expect(int query, CompletableFuture<Optional<Answer>> coming) {
        decide(query, Verdict.LATER);
        all[query].rare = new Rare(null, null, coming);
    }

    /** A pass leaves a query alone that has been given a verdict before. */
    public void decide(int query, Verdict verdict) {
        all[query].decide(verdict);
    }

    /** About the memory that it holds, but for the answers that have {@linkplain #settle settled} any. */
    public long heldBytes() {
        long bytes = (long) Long.BYTES * all.length;
        for (int query = 0; query < all.length && all[query] != null; query++) {
            bytes += Query.BYTES + all[query].blockBytes();
        }
        return bytes + keyBytes.length + 2L * Long.BYTES * keyEnds.length + found.array().length + shapeBytes;
    }

    private void growKeys(int bytes) {
        if (keyCount == keyEnds.length) {
            keyEnds = Arrays.copyOf(keyEnds, 2 * keyCount + 1);
            queryOfKey = Arrays.copyOf(queryOfKey, keyEnds.length);
            spans = Arrays.copyOf(spans, keyEnds.length);
        }
        if (bytes + SLACK > keyBytes.length) {
            keyBytes = Arrays.copyOf(keyBytes, 2 * bytes + SLACK);
        }
    }
}
