package almanac.engine.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.ErrorCode;
import almanac.engine.Limits;
import almanac.engine.Node;
import almanac.engine.Problem;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.FileRows;
import almanac.format.Cells;
import almanac.format.Entry;
import almanac.format.Key;
import almanac.format.Row;
import almanac.format.Run;
import almanac.format.RunBuffer;
import almanac.format.Schema;
import almanac.format.Table;
import almanac.format.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Enters a batch of row edits in a draft. The requests that pass share one version. */
final class RowEdits {
    private final Node node;
    private final Draft draft;
    private final Table table;
    private final long version;
    private final Map<Key, Entry> written = new TreeMap<>();
    private Map<Key, Value> saved = Map.of();
    private Map<Key, byte[]> fileRows = Map.of();

    RowEdits(Node node, Draft draft) {
        this.node = node;
        this.draft = draft;
        this.table = draft.table();
        this.version = table.version() + 1;
    }

    List<Outcome> apply(List<Operation.EditRows> requests) {
        read(requests);
        List<Outcome> outcomes = new ArrayList<>(requests.size());
        Set<String> tokens = new LinkedHashSet<>();
        for (Operation.EditRows rows : requests) {
            outcomes.add(draft.once(rows.request(), () -> {
                written.putAll(entriesOf(rows.edits()));
                tokens.add(rows.request().token());
                return new Outcome.Committed(version);
            }));
        }
        if (!written.isEmpty()) {
            RunBuffer change = new RunBuffer();
            written.forEach(change::add);
            draft.edit(List.copyOf(tokens), change.toRun());
        }
        return outcomes;
    }

    private void read(List<Operation.EditRows> requests) {
        List<Key> idempotencyKeys = new ArrayList<>(requests.size());
        Set<Key> rowKeys = new HashSet<>();
        Set<Key> entryKeys = new HashSet<>();
        // Only notes count the uploads that have had a deleted key, and a repeated deletion keeps that count.
        boolean hasNotes = !table.base().notes().isEmpty();
        for (Operation.EditRows rows : requests) {
            idempotencyKeys.add(draft.keyOf(rows.request()));
            for (Edit edit : rows.edits()) {
                if (edit.readsRow()) {
                    rowKeys.add(keyOf(edit));
                } else if (hasNotes && edit.op() == Edit.Op.DELETE) {
                    entryKeys.add(keyOf(edit));
                }
            }
        }
        entryKeys.addAll(rowKeys);
        // The rows are read meanwhile, since each may take round trips to the store.
        var entries = meanwhile(
                entryKeys,
                () -> node.layers().find(Run.layers(table.snapshot().edits()), entryKeys, ObjectStore.Lane.PROMPT));
        var rows = meanwhile(
                rowKeys,
                () -> node.fileRows().find(FileRows.Source.of(draft.name(), table), rowKeys, ObjectStore.Lane.PROMPT));
        draft.readOutcomes(idempotencyKeys);
        saved = node.await(entries);
        fileRows = node.await(rows);
    }

    private <T> CompletableFuture<Map<Key, T>> meanwhile(Set<Key> keys, Supplier<Map<Key, T>> read) {
        return keys.isEmpty()
                ? CompletableFuture.completedFuture(Map.of())
                : node.scheduler().spawn(read);
    }

    /** Throws the refusal of the first edit that fails. */
    private Map<Key, Entry> entriesOf(List<Edit> edits) {
        if (!table.exists()) {
            throw draft.name().notFound();
        }
        int cellCount = table.schema().cellCount();
        Map<Key, Entry> entries = new HashMap<>();
        for (Edit edit : edits) {
            Key key = keyOf(edit);
            Map<Integer, byte[]> cells = cellsOf(edit);
            Row file = Row.decode(fileRows.get(key), cellCount);
            Entry current = current(key, entries, file);
            checkCondition(edit, edit.readsRow() ? current.over(file) : null);
            Entry entry = switch (edit.op()) {
                case DELETE ->
                    Entry.delete(
                            version,
                            current.presence() == Entry.Presence.ABSENT ? current.rowVersion() : version,
                            cellCount);
                case CLEAR -> Entry.clear(version, cellCount);
                case PUT -> Entry.put(version, wholeRow(cells));
                case PATCH -> patch(current, file, cells);
            };
            checkSize(key, entry.over(file));
            entries.put(key, entry);
        }
        return entries;
    }

    /** The key's entry as the edits so far leave it, as far as it was read. */
    private Entry current(Key key, Map<Key, Entry> ownEntries, @Nullable Row file) {
        Entry entry = ownEntries.getOrDefault(key, written.get(key));
        if (entry != null) {
            return entry;
        }
        int cellCount = table.schema().cellCount();
        Value value = saved.get(key);
        return value == null ? Entry.clear(0, cellCount) : value.entry(cellCount, file);
    }

    private Map<Integer, byte[]> cellsOf(Edit edit) {
        Schema schema = table.schema();
        Map<Integer, byte[]> cells = new HashMap<>();
        edit.row().forEach((name, value) -> {
            int column = Schema.indexOf(schema.columns(), name);
            if (column < 0) {
                throw ErrorCode.UNKNOWN_COLUMN.because("The table has no column " + Problem.quote(name)
                        + ". Its columns are " + Problem.quote(schema.columns())
                        + "; an upload with allow_schema_change=true adds one.");
            }
            if (column == schema.keyIndex()) {
                if (!value.equals(edit.key())) {
                    throw ErrorCode.INVALID_REQUEST.because("The row's " + Problem.quote(name)
                            + " differs from its key. To rename a row, put the new key and delete the old.");
                }
            } else if (cells.put(column < schema.keyIndex() ? column : column - 1, value.getBytes(UTF_8)) != null) {
                throw ErrorCode.INVALID_REQUEST.because("The row names column " + Problem.quote(name) + " twice.");
            }
        });
        return cells;
    }

    private void checkCondition(Edit edit, @Nullable Row current) {
        if (edit.ifAbsent() && current != null) {
            throw ErrorCode.ROW_CHANGED.because("The row exists already. Get it, and edit it with If-Match.");
        }
        List<String> etags = edit.ifMatch();
        if (etags != null
                && (current == null
                        || !(etags.contains("*") || etags.contains(Cells.etag(table.schema(), current.texts()))))) {
            throw ErrorCode.ROW_CHANGED.because("The row has changed since it was read. Get it again.");
        }
    }

    private Row wholeRow(Map<Integer, byte[]> cells) {
        byte[][] row = new byte[table.schema().cellCount()][];
        Arrays.setAll(row, cell -> cells.getOrDefault(cell, new byte[0]));
        return new Row(row);
    }

    private Entry patch(Entry current, @Nullable Row file, Map<Integer, byte[]> cells) {
        if (current.over(file) == null) {
            throw ErrorCode.ROW_NOT_FOUND.because("There is no row to patch. Put the whole row instead.");
        }
        return current.patch(version, cells);
    }

    private static void checkSize(Key key, @Nullable Row row) {
        if (row != null && key.bytes().length + row.bytes() > Limits.ROW_BYTES) {
            throw ErrorCode.TOO_LARGE.because("A row has at most " + Limits.ROW_BYTES + " bytes.");
        }
    }

    private Key keyOf(Edit edit) {
        return Key.of(draft.hash(), edit.key().getBytes(UTF_8));
    }
}
