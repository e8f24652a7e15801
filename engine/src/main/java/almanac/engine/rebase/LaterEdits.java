package almanac.engine.rebase;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.history.History;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.LayerReader;
import almanac.format.cells.Key;
import almanac.format.cells.Schema;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Table;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/** Finds the places of a table that edits after a version have held. Tasks only. */
final class LaterEdits {
    private static final Set<ErrorCode> UNREADABLE =
            Set.of(ErrorCode.VERSION_EXPIRED, ErrorCode.VERSION_NOT_FOUND, ErrorCode.TABLE_DAMAGED);

    /** Those of one key. */
    final class Places {
        private final Set<Entry.Presence> presences = EnumSet.noneOf(Entry.Presence.class);
        private final BitSet cells = new BitSet();
        private long newest = since;

        boolean has(Entry.Presence presence) {
            return presences.contains(presence);
        }

        boolean has(int cell) {
            return cells.get(cell);
        }

        /**
         * Takes the key's entries oldest first. A put, deletion or clear ends the edits before it.
         *
         * @param positions gives each of the entry's cells its position in the table, or -1
         * @param until the last version whose edits count
         */
        void add(Entry entry, IntUnaryOperator positions, long until) {
            if (entry.rowEditedAt() > newest) {
                presences.clear();
                cells.clear();
            }
            newest = Math.max(newest, entry.version());
            if (entry.rowEditedAt() > since && entry.rowEditedAt() <= until) {
                presences.add(entry.presence());
            }
            for (int cell = 0; cell < entry.cellVersions().length; cell++) {
                long version = entry.cellVersions()[cell];
                if (version > since && version <= until && positions.applyAsInt(cell) >= 0) {
                    cells.set(positions.applyAsInt(cell));
                }
            }
        }
    }

    private final History history;
    private final TableName name;
    private final Table table;
    private final long since;
    private final List<Base> uploads;

    /** @param uploads those after {@code since}, newest first */
    LaterEdits(History history, TableName name, Table table, long since, List<Base> uploads) {
        this.history = history;
        this.name = name;
        this.table = table;
        this.since = since;
        this.uploads = uploads;
    }

    /**
     * For each key, the places of edits that may have settled, which leaves no trace in the table. Such an edit was held just before
     * an upload, and the first one after it settles nothing.
     */
    Map<Key, Places> ofEarlierUploads(LayerReader reader, List<Key> keys, Lane lane) {
        Map<Key, Places> found = new HashMap<>();
        keys.forEach(key -> found.put(key, new Places()));
        for (int index = uploads.size() - 2; index >= 0; index--) {
            long previous = uploads.get(index + 1).version();
            try {
                history.reading(name, uploads.get(index).version() - 1, then -> {
                    add(then, previous, reader.find(Run.layers(then.snapshot().edits()), keys, lane), found);
                    return true;
                });
            } catch (AlmanacException e) {
                throw UNREADABLE.contains(e.code())
                        ? ErrorCode.CONFLICT
                                .because("Some edits after version " + since
                                        + " can no longer be read. Export the table again.")
                                .with("version", table.version())
                        : e;
            }
        }
        return found;
    }

    private void add(Table then, long until, Map<Key, Value> held, Map<Key, Places> found) {
        List<String> columns = table.schema().cellNames();
        int[] positions = then.schema().cellNames().stream()
                .mapToInt(column -> Schema.indexOf(columns, column))
                .toArray();
        found.forEach((key, places) -> {
            Value value = held.get(key);
            if (value != null) {
                places.add(value.entry(positions.length, null), cell -> positions[cell], until);
            }
        });
    }
}
