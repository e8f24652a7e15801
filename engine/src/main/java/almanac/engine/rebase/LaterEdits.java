package almanac.engine.rebase;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.history.History;
import almanac.engine.history.Traces;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.LayerReader;
import almanac.format.cells.Key;
import almanac.format.cells.Row;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import almanac.format.snapshot.Table;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the places of a table that edits after a version have held. Tasks only. */
final class LaterEdits {
    private static final Set<ErrorCode> UNREADABLE =
            Set.of(ErrorCode.VERSION_EXPIRED, ErrorCode.VERSION_NOT_FOUND, ErrorCode.TABLE_DAMAGED);

    /** Those of one key. */
    final class Places {
        private final Set<Entry.Presence> presences = EnumSet.noneOf(Entry.Presence.class);
        /** What each was given, or null where that is no longer known. */
        private final Map<Integer, byte @Nullable []> cells = new HashMap<>();

        private long newest = since;

        boolean has(Entry.Presence presence) {
            return presences.contains(presence);
        }

        /** An edit whose value an upload has replaced has nothing left to lose. */
        boolean has(int cell, @Nullable String present) {
            byte[] given = cells.get(cell);
            return cells.containsKey(cell)
                    && (given == null || present == null || present.equals(new String(given, UTF_8)));
        }

        /** A put whose values an upload has replaced no longer speaks for the row. Call this before adding what is still held. */
        void forgetOverwrittenPut(List<String> row) {
            if (has(Entry.Presence.PRESENT) && !cells.keySet().stream().allMatch(cell -> has(cell, row.get(cell)))) {
                presences.clear();
                cells.clear();
            }
        }

        /**
         * Takes the key's entries oldest first. A put, deletion or clear ends the edits before it.
         *
         * @param positions gives each of the entry's cells its position in the table, or -1
         * @param until the last version whose edits count
         */
        void add(Entry entry, IntUnaryOperator positions, long until) {
            add(entry, positions, since, until);
        }

        /** Only the edits after a version count. */
        private void add(Entry entry, IntUnaryOperator positions, long after, long until) {
            if (entry.rowEditedAt() > newest) {
                presences.clear();
                cells.clear();
            }
            newest = Math.max(newest, entry.version());
            if (entry.rowEditedAt() > after && entry.rowEditedAt() <= until) {
                presences.add(entry.presence());
            }
            for (int cell = 0; cell < entry.cellVersions().length; cell++) {
                long version = entry.cellVersions()[cell];
                if (version > after && version <= until && positions.applyAsInt(cell) >= 0) {
                    cells.put(positions.applyAsInt(cell), entry.cells()[cell]);
                }
            }
        }
    }

    private final Node node;
    private final History history;
    private final TableName name;
    private final Table table;
    private final long since;
    private final List<Table> tenures;

    /** @param tenures see {@link History#tenuresAfter} */
    LaterEdits(Node node, History history, TableName name, Table table, long since, List<Table> tenures) {
        this.node = node;
        this.history = history;
        this.name = name;
        this.table = table;
        this.since = since;
        this.tenures = tenures;
    }

    /**
     * For each key, the places of edits that may have settled, which leaves nothing in its entry. Such an edit is in
     * the trail of its tenure, or was held at that tenure's end. The first upload after an edit settles nothing, and nor does
     * one that ends all edits.
     */
    Map<Key, Places> ofEarlierUploads(LayerReader reader, List<Key> keys, Lane lane) {
        Map<Key, Places> found = new HashMap<>();
        keys.forEach(key -> found.put(key, new Places()));
        for (int index = tenures.size() - 1; index >= 0; index--) {
            Table end = tenures.get(index);
            int cellCount = end.columns().storedCells();
            IntUnaryOperator positions = positionsOf(end);
            Row unread = new Row(new byte[cellCount][]);
            try {
                History.unlessExpired(
                                node,
                                name,
                                () -> Traces.of(reader, end.lineage().trail().after(since), keys, lane))
                        .forEach((key, trace) -> requireNonNull(found.get(key))
                                .add(trace.settledAfter(since, unread), positions, end.version()));
                if (end.version() == table.version() || end.base().version() <= since) {
                    continue;
                }
                long after = Math.max(
                        since, tenures.get(index - 1).lineage().tenure().endedThrough());
                history.reading(name, end.version(), then -> {
                    reader.find(Run.layers(then.snapshot().edits()), keys, lane)
                            .forEach((key, held) -> requireNonNull(found.get(key))
                                    .add(
                                            held.entry(cellCount, null),
                                            positions,
                                            after,
                                            end.base().version()));
                    return true;
                });
            } catch (AlmanacException e) {
                throw explained(e);
            }
        }
        return found;
    }

    Set<Key> uneditedAtBase(LayerReader reader, List<Key> keys, Lane lane) {
        if (keys.isEmpty()) {
            return Set.of();
        }
        try {
            Map<Key, Value> held = history.reading(
                    name, since, then -> reader.find(Run.layers(then.snapshot().edits()), keys, lane));
            return keys.stream()
                    .filter(key -> !held.containsKey(key) || held.get(key).holdsNothing())
                    .collect(Collectors.toSet());
        } catch (AlmanacException e) {
            // The builder would have said so, had the base expired a moment sooner.
            throw e.code() == ErrorCode.VERSION_EXPIRED ? e : explained(e);
        }
    }

    private AlmanacException explained(AlmanacException failure) {
        return UNREADABLE.contains(failure.code())
                ? ErrorCode.CONFLICT
                        .because(
                                "Some edits after version " + since + " can no longer be read. Export the table again.")
                        .with("version", table.version())
                : failure;
    }

    /** For each of its stored cells, the position among those that the table shows now, or -1. */
    private IntUnaryOperator positionsOf(Table then) {
        int[] positions = table.columnsOf(then).storedCellsIn(table.columns().plain());
        return cell -> positions[cell];
    }
}
