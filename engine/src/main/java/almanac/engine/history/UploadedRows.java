package almanac.engine.history;

import almanac.engine.admit.Charge;
import almanac.engine.admit.FairQueue;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.storage.LocalTables;
import almanac.format.bytes.CorruptFileException;
import almanac.format.cells.Keys;
import almanac.format.keyed.Run;
import almanac.format.rows.StripeSet;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the keys whose rows an upload, an undo or a restore changed, and remembers them for the pages that follow. Tasks only. */
final class UploadedRows {
    /** About what a key takes while the two versions are compared. */
    private static final int KEY_BYTES = 160;

    private static final int ENTRY_BYTES = 500;
    private static final int LARGE_AT_ONCE = 2;

    /** A comparison outlasts its last client by so long. Otherwise one whose timeout is shorter than that would never get its page. */
    private static final long RETRY_MILLIS = 2000;

    private record Id(TableName name, long version) {}

    private record Found(Optional<Keys> keys, long bytes) {}

    private final Node node;
    private final History history;
    private final LocalTables local;
    private final SequencedMap<Id, Found> remembered = new LinkedHashMap<>();
    private final FairQueue ofUploads = FairQueue.ofEach(1);
    private final FairQueue largeOfTenants = FairQueue.ofEach(LARGE_AT_ONCE);
    /** How many requests compare each upload, or wait for that. */
    private final Map<Id, Integer> askers = new HashMap<>();

    private long rememberedBytes;

    UploadedRows(Node node, History history, LocalTables local) {
        this.node = node;
        this.history = history;
        this.local = local;
    }

    /**
     * In an order that never changes. Null if the commit is to be shown as a whole: it is of another kind, changed the columns or too many
     * rows, or the rows of either version have expired.
     */
    @Nullable
    Keys keysOf(TableName name, Snapshot commit, Charge charge) {
        Commit.Kind kind = commit.commit().kind();
        if ((kind != Commit.Kind.REPLACE && kind != Commit.Kind.RESTORE)
                || commit.links().isEmpty()) {
            return null;
        }
        try {
            Table before = history.at(name, commit.links().getFirst().version());
            Table after = history.at(name, commit.version());
            if (!before.exists()
                    || !after.columnsOf(before).showsSameAs(after.columns())
                    || surelyDifferInTooMany(before, after)) {
                return null;
            }
            Id id = new Id(name, commit.version());
            Found found = remembered.get(id);
            return (found != null ? found.keys() : compareOnce(id, before, after, charge)).orElse(null);
        } catch (AlmanacException e) {
            if (e.code() != ErrorCode.VERSION_EXPIRED) {
                throw e;
            }
            return null;
        }
    }

    /** Goes by what is known of their files. Each edit may hide one difference between those. */
    private static boolean surelyDifferInTooMany(Table before, Table after) {
        FileChanges counted = after.snapshot().commit().fileChanges();
        long ofFiles = counted != null
                ? counted.added() + counted.changed() + counted.removed()
                : before.isCountSure() && after.isCountSure()
                        ? Math.abs(before.base().file().rows()
                                - after.base().file().rows())
                        : 0;
        return ofFiles - entriesOf(before) - entriesOf(after) > RowChanges.MOST_ROWS;
    }

    private static long entriesOf(Table table) {
        return Run.layers(table.snapshot().edits()).stream()
                .mapToLong(layer -> layer.files().rows())
                .sum();
    }

    /** Those who ask at once wait for the first, and find what it has remembered. */
    private Optional<Keys> compareOnce(Id id, Table before, Table after, Charge charge) {
        Supplier<Optional<Keys>> compare = () -> remember(id, compare(id, before, after, charge));
        askers.merge(id, 1, Integer::sum);
        try {
            return charge.inTurn(node.scheduler(), ofUploads, id.toString(), () -> {
                Found found = remembered.get(id);
                if (found != null) {
                    return found.keys();
                }
                return before.bytes() + after.bytes() <= node.sizes().sliceBytes()
                        ? compare.get()
                        : charge.inTurn(node.scheduler(), largeOfTenants, charge.tenant(), compare);
            });
        } finally {
            askers.computeIfPresent(id, (_, count) -> count == 1 ? null : count - 1);
        }
    }

    private Optional<Keys> compare(Id id, Table before, Table after, Charge charge) {
        TableName name = id.name();
        long[] wantedAtMillis = {node.nowMillis()};
        long sliceBytes = Math.min(before.bytes() + after.bytes(), node.sizes().sliceBytes());
        charge.awaitInTurn(2 * sliceBytes);
        long[] charged = {2 * sliceBytes};
        RowChanges.Room room = (rows, bytes) -> {
            if (!charge.isAbandoned() || askers.getOrDefault(id, 0) > 1) {
                wantedAtMillis[0] = node.nowMillis();
            } else if (node.nowMillis() - wantedAtMillis[0] > RETRY_MILLIS) {
                charge.requireWanted();
            }
            long more = 2 * (sliceBytes + bytes) + (long) KEY_BYTES * rows - charged[0];
            charge.await(Math.max(0, more));
            charged[0] += Math.max(0, more);
            return true;
        };
        try {
            return history.reading(name, before.version(), was -> {
                try (LocalTables.Local old = open(was)) {
                    return history.reading(name, after.version(), now -> compare(name, was, old, now, room));
                }
            });
        } finally {
            charge.giveBack(charged[0]);
        }
    }

    private Optional<Keys> compare(TableName name, Table was, LocalTables.Local old, Table now, RowChanges.Room room) {
        try (LocalTables.Local fresh = open(now)) {
            try {
                OpenTable after = new OpenTable(node, name, now, fresh.view(), /* mayOpenRows= */ true);
                List<RowChanges.Changed> rows = new RowChanges(node.scheduler(), after, RowChanges.Keeping.KEYS, room)
                        .since(new OpenTable(node, name, was, old.view(), /* mayOpenRows= */ true));
                return rows == null
                        ? Optional.empty()
                        : Optional.of(node.compute(() -> Keys.of(
                                rows.size(), index -> rows.get(index).key().bytes())));
            } catch (CorruptFileException _) {
                old.damaged();
                throw fresh.damaged();
            }
        }
    }

    private LocalTables.Local open(Table table) {
        return local.open(table.columns(), table.hash(), table.stack(), StripeSet.NONE);
    }

    private Optional<Keys> remember(Id id, Optional<Keys> keys) {
        long bytes = ENTRY_BYTES
                + keys.map(some -> some.bytes().length + (long) Integer.BYTES * some.count())
                        .orElse(0L);
        Found found = new Found(keys, bytes);
        if (remembered.putIfAbsent(id, found) == null) {
            rememberedBytes += bytes;
            while (rememberedBytes > node.settings().cacheBytes() / 4) {
                rememberedBytes -= remembered.pollFirstEntry().getValue().bytes();
            }
        }
        return keys;
    }
}
