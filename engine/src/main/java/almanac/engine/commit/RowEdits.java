package almanac.engine.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import almanac.engine.ErrorCode;
import almanac.engine.Limits;
import almanac.engine.Node;
import almanac.engine.Problem;
import almanac.engine.port.ObjectStore;
import almanac.format.Cells;
import almanac.format.Entry;
import almanac.format.Key;
import almanac.format.RunBuffer;
import almanac.format.Schema;
import almanac.format.Table;
import almanac.format.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Enters a batch of row edits in a draft. The requests that pass share one version. */
final class RowEdits {
    private final Node node;
    private final Draft draft;
    private final Table table;
    private final long version;
    private final Map<Key, Entry> written = new TreeMap<>();
    private Map<Key, Value> saved = Map.of();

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
        for (Operation.EditRows rows : requests) {
            idempotencyKeys.add(draft.keyOf(rows.request()));
            for (Edit edit : rows.edits()) {
                if (edit.readsRow()) {
                    rowKeys.add(keyOf(edit));
                }
            }
        }
        // The rows are read meanwhile, since both may take round trips to the store.
        CompletableFuture<Map<Key, Value>> rows = rowKeys.isEmpty()
                ? CompletableFuture.completedFuture(Map.of())
                : node.scheduler().spawn(() -> node.layers().find(table.layers(), rowKeys, ObjectStore.Lane.PROMPT));
        draft.readOutcomes(idempotencyKeys);
        saved = node.await(rows);
    }

    /** Throws the refusal of the first edit that fails. */
    private Map<Key, Entry> entriesOf(List<Edit> edits) {
        if (!table.exists()) {
            throw draft.name().notFound();
        }
        Map<Key, Entry> entries = new HashMap<>();
        for (Edit edit : edits) {
            Key key = keyOf(edit);
            Map<Integer, String> cells = cellsOf(edit);
            Entry current = edit.readsRow() ? current(key, entries) : null;
            checkCondition(edit, current);
            Entry entry = switch (edit.op()) {
                case DELETE -> Entry.delete(version);
                case PUT -> Entry.put(version, wholeRow(cells));
                case PATCH -> patch(current, cells);
            };
            checkSize(key, entry);
            entries.put(key, entry);
        }
        return entries;
    }

    /** The row as the edits so far leave it, or null if there is none. */
    private @Nullable Entry current(Key key, Map<Key, Entry> ownEntries) {
        Entry entry = ownEntries.getOrDefault(key, written.get(key));
        Value value = saved.get(key);
        if (entry == null && value != null) {
            entry = value.entry(table.schema().cellCount());
        }
        return entry == null || entry.cells() == null ? null : entry;
    }

    private Map<Integer, String> cellsOf(Edit edit) {
        Schema schema = table.schema();
        Map<Integer, String> cells = new HashMap<>();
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
            } else if (cells.put(column < schema.keyIndex() ? column : column - 1, value) != null) {
                throw ErrorCode.INVALID_REQUEST.because("The row names column " + Problem.quote(name) + " twice.");
            }
        });
        return cells;
    }

    private void checkCondition(Edit edit, @Nullable Entry current) {
        if (edit.ifAbsent() && current != null) {
            throw ErrorCode.ROW_CHANGED.because("The row exists already. Get it, and edit it with If-Match.");
        }
        List<String> etags = edit.ifMatch();
        if (etags != null
                && (current == null
                        || !(etags.contains("*")
                                || etags.contains(Cells.etag(table.schema(), requireNonNull(current.cells())))))) {
            throw ErrorCode.ROW_CHANGED.because("The row has changed since it was read. Get it again.");
        }
    }

    private List<String> wholeRow(Map<Integer, String> cells) {
        List<String> row = new ArrayList<>(Collections.nCopies(table.schema().cellCount(), ""));
        cells.forEach(row::set);
        return row;
    }

    private Entry patch(@Nullable Entry current, Map<Integer, String> cells) {
        if (current == null) {
            throw ErrorCode.ROW_NOT_FOUND.because("There is no row to patch. Put the whole row instead.");
        }
        return current.patch(version, cells);
    }

    private static void checkSize(Key key, Entry entry) {
        long bytes = key.bytes().length;
        for (String cell : Objects.requireNonNullElse(entry.cells(), List.<String>of())) {
            bytes += cell.getBytes(UTF_8).length;
        }
        if (bytes > Limits.ROW_BYTES) {
            throw ErrorCode.TOO_LARGE.because("A row has at most " + Limits.ROW_BYTES + " bytes.");
        }
    }

    private Key keyOf(Edit edit) {
        return Key.of(draft.hash(), edit.key().getBytes(UTF_8));
    }
}
