package almanac.engine.catalog;

import almanac.engine.cluster.Call;
import almanac.engine.cluster.Calls;
import almanac.engine.cluster.Members;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Hedged;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Says where any table is, at the mirror's revision or later. A node that only serves or stores lacks the records of tables that it
 * doesn't hold, so it asks a node with the whole map, which takes no pointer service. It remembers the answer until the
 * feed tells it that the table was made, dropped or moved: see {@link Shares}.
 */
public final class Directory {
    /** About what is remembered of a table with the longest name. */
    private static final int TABLE_BYTES = 400;

    private static final int BUCKETS = 4096;

    /** A node that has been silent for this long may be frozen or behind, so the next is asked as well. */
    private static final long HEAD_START_MILLIS = 100;

    private static final long FIND_MILLIS = 1500;

    /** Answered once the mirror has reached {@code least}. */
    @JsonTypeName("whereabouts")
    public record Ask(TableName table, long least) implements Call<Found> {
        @Override
        public Class<Found> replyType() {
            return Found.class;
        }
    }

    public record Found(Whereabouts whereabouts, long revision) {}

    /** One that was in use since the last sweep is spared once. */
    private static final class Remembered {
        final TableName table;
        volatile @Nullable Whereabouts whereabouts;
        boolean used;

        Remembered(TableName table) {
            this.table = table;
        }
    }

    private final Scheduler scheduler;
    private final Catalog catalog;
    private final Members members;
    private final Calls calls;
    private final long mostTables;
    private final Map<TableName, Remembered> remembered = new ConcurrentHashMap<>();
    private final Deque<Remembered> sweep = new ArrayDeque<>();
    private final Map<Ask, CompletableFuture<Found>> asking = new HashMap<>();

    /** For tables by their hash, a revision since which the mirror has heard of no change to their whereabouts. */
    private final long[] settledSince = new long[BUCKETS];

    /** By the same hash, a revision that covers every drop that it may have told of. */
    private final long[] droppedBy = new long[BUCKETS];

    private long newestFound;

    public Directory(Scheduler scheduler, Catalog catalog, Members members, Calls calls, long mostBytes) {
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.members = members;
        this.calls = calls;
        this.mostTables = Math.max(1, mostBytes / TABLE_BYTES);
    }

    /** Before the catalog starts. */
    public void start() {
        catalog.onChange(this::noteIfDropped);
        if (catalog.isWhole()) {
            calls.answer(Ask.class, this::answer);
        } else {
            catalog.onChange(this::changed);
            catalog.onReload(() -> {
                remembered.clear();
                newestFound = 0;
                sweep.clear();
                Arrays.fill(settledSince, catalog.revision());
            });
        }
    }

    /** Null if only {@link #find} can tell. Any thread. */
    public @Nullable Whereabouts known(TableName table) {
        if (catalog.isWhole()) {
            return Whereabouts.in(catalog, table);
        }
        Remembered entry = remembered.get(table);
        Whereabouts whereabouts = entry == null ? null : entry.whereabouts;
        if (entry != null && whereabouts != null) {
            entry.used = true;
            return whereabouts;
        }
        // While a table leaves this node, another thread can see one of its two records without the other.
        Pointer pointer = catalog.get(Pointer.FAMILY, table.toString());
        Placement placement = catalog.get(Placement.FAMILY, table.toString());
        if (pointer == null || placement == null) {
            return null;
        }
        return pointer.exists() ? new Whereabouts(placement) : Whereabouts.ofMissing(catalog, pointer);
    }

    /** Throws {@code UNAVAILABLE} if nobody can tell. Tasks only. */
    public Whereabouts find(TableName table) {
        return find(table, Long.MAX_VALUE);
    }

    /** The same, for a caller that can wait only until then. */
    public Whereabouts find(TableName table, long endMillis) {
        Whereabouts known = known(table);
        if (known != null) {
            return known;
        }
        Ask ask = new Ask(table, settledSince[bucket(table)]);
        CompletableFuture<Found> found = asking.computeIfAbsent(
                ask,
                _ -> scheduler.spawn(() -> {
                    try {
                        return remember(table, askAround(ask));
                    } finally {
                        asking.remove(ask);
                    }
                }));
        long leftMillis = endMillis - scheduler.monotonicMillis();
        if (endMillis != Long.MAX_VALUE && !scheduler.awaitDone(found, Math.max(0, leftMillis))) {
            throw nobodyKnows(table);
        }
        return scheduler.await(found).whereabouts();
    }

    /** One that covers all that it has said. Tasks only. */
    public long revision() {
        return Math.max(catalog.revision(), newestFound);
    }

    /** A copy that is short of this revision may have rows of a table that this node has called absent. Tasks only. */
    public long droppedBy(TableName table) {
        return droppedBy[bucket(table)];
    }

    private void noteIfDropped(String key) {
        if (key.startsWith(Pointer.FAMILY.prefix())) {
            String name = key.substring(Pointer.FAMILY.prefix().length());
            Versioned<Pointer> pointer = catalog.read(Pointer.FAMILY, name);
            if (pointer.value() != null
                    && !pointer.get().exists()
                    && pointer.get().version() > 0) {
                noteDrop(TableName.parse(name), pointer.generation());
            }
        }
    }

    private void noteDrop(TableName table, long revision) {
        droppedBy[bucket(table)] = Math.max(droppedBy(table), revision);
    }

    private Found answer(Ask ask) {
        if (!catalog.awaitUntil(() -> catalog.hasSynced() && catalog.revision() >= ask.least(), FIND_MILLIS)) {
            throw ErrorCode.UNAVAILABLE.because("This node's mirror is behind.");
        }
        return new Found(Whereabouts.in(catalog, ask.table()), catalog.revision());
    }

    private Found askAround(Ask ask) {
        CompletableFuture<Found> found = Hedged.first(
                scheduler,
                members.withWholeMap(ask.table().toString()),
                HEAD_START_MILLIS,
                node -> calls.send(node, ask, FIND_MILLIS));
        if (!scheduler.awaitDone(found, FIND_MILLIS) || found.isCompletedExceptionally()) {
            found.cancel(false);
            throw nobodyKnows(ask.table());
        }
        return found.resultNow();
    }

    private static AlmanacException nobodyKnows(TableName table) {
        return ErrorCode.UNAVAILABLE.because("No node can say where " + table + " is. Try again.");
    }

    private Found remember(TableName table, Found found) {
        newestFound = Math.max(newestFound, found.revision());
        if (!found.whereabouts().exists()) {
            // A mirror that has come as far has heard of any drop.
            noteDrop(table, found.revision() > catalog.revision() ? found.revision() : settledSince[bucket(table)]);
        }
        if (found.revision() >= settledSince[bucket(table)] && !isMirrored(table)) {
            remembered.computeIfAbsent(table, this::enter).whereabouts = found.whereabouts();
            while (sweep.size() > mostTables) {
                evictOrSpare(sweep.removeFirst());
            }
        }
        return found;
    }

    private Remembered enter(TableName table) {
        Remembered entry = new Remembered(table);
        sweep.addLast(entry);
        return entry;
    }

    private void evictOrSpare(Remembered entry) {
        if (entry.used && entry.whereabouts != null) {
            entry.used = false;
            sweep.addLast(entry);
        } else {
            remembered.remove(entry.table);
        }
    }

    private boolean isMirrored(TableName table) {
        return catalog.has(Placement.FAMILY.key(table.toString()));
    }

    /** The swaps of a table that stays here change nothing that is remembered. */
    private void changed(String key) {
        boolean placed = key.startsWith(Placement.FAMILY.prefix());
        if (placed || (key.startsWith(Pointer.FAMILY.prefix()) && !catalog.has(key))) {
            TableName table = TableName.parse(key.substring(key.indexOf('/') + 1));
            settledSince[bucket(table)] = catalog.revision();
            Remembered entry = remembered.get(table);
            if (entry != null) {
                entry.whereabouts = null;
            }
        }
    }

    private static int bucket(TableName table) {
        return Math.floorMod(table.hashCode(), BUCKETS);
    }
}
