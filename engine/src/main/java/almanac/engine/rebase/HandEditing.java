package almanac.engine.rebase;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.admit.Budget;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.CellCheck;
import almanac.engine.core.ColumnRules;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.core.Request;
import almanac.engine.core.TableName;
import almanac.engine.history.EditTags;
import almanac.engine.history.History;
import almanac.engine.history.ObjectWriter;
import almanac.engine.history.RunWriter;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.LayerReader;
import almanac.engine.storage.Portions;
import almanac.format.cells.Cells;
import almanac.format.cells.Key;
import almanac.format.cells.Projection;
import almanac.format.cells.Row;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Value;
import almanac.format.rule.Fate;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns {@link HandEdits} into the entries of a table's next version, unless later writes conflict with them. Tasks only. */
public final class HandEditing {
    private static final int KEYS_AT_ONCE = 4096;
    /** Room for a portion of the rows that the changes meet, which may have grown since the base. */
    private static final long READ_BYTES = 64 << 20;

    private static final int NAMED_CONFLICTS = 5;
    private static final int LISTED_CONFLICTS = 100;
    private static final int LISTED_BYTES = 64 << 10;

    /** @param asIfUnedited keys without a row whose edits all came after the base, and have been cleared */
    private record Found(
            Map<Key, Value> held,
            Map<Key, byte[]> file,
            Map<Key, LaterEdits.Places> edited,
            Set<Key> asIfUnedited,
            Set<Key> erased) {}

    private final Node node;
    private final TableName name;
    private final Table table;
    private final long base;
    private final HandEdits edits;
    private final List<CellCheck> checks;
    private final EditTags tags;
    private final Request request;
    private final List<String> columns;

    /** For each of the cells that the table shows, its position in the file, or -1 if the column came after the base. */
    private final int[] sources;

    private final RunBuffer entries = new RunBuffer();
    private final Map<Key, HandEdits.Change> overtaken = new TreeMap<>();
    private final List<String> named = new ArrayList<>();
    private final List<Map<String, Object>> listed = new ArrayList<>();
    private long entryBytes;
    private long listedBytes;
    private long conflicts;

    public HandEditing(
            Node node,
            TableName name,
            Table table,
            long base,
            HandEdits edits,
            ColumnRules rules,
            EditTags tags,
            Request request) {
        this.tags = tags;
        this.request = request;
        this.checks = CellCheck.of(rules, table.schema());
        this.node = node;
        this.name = name;
        this.table = table;
        this.base = base;
        this.edits = edits;
        this.columns = table.schema().cellNames();
        this.sources = table.columns().shownCellsIn(edits.columns());
    }

    /** The run is inline. Throws the refusal, if there is one. */
    public Run run(Lane lane) {
        History history = new History(node);
        List<Table> later = history.tenuresAfter(table, base);
        if (later == null || !later.stream().allMatch(Table::exists)) {
            throw conflict("The table may have been dropped after version " + base + ". Export it again.");
        }
        LaterEdits laterEdits = new LaterEdits(node, history, name, table, base, later);
        Map<Key, HandEdits.Change> changes = node.compute(this::sorted);
        List<Key> keys = List.copyOf(changes.keySet());
        Portions portions =
                new Portions(node.layers(), new Budget(node.scheduler(), node.id(), READ_BYTES).open(name.tenant()));
        for (int from = 0; from < keys.size(); ) {
            List<Key> next = keys.subList(from, Math.min(keys.size(), from + KEYS_AT_ONCE));
            Portions.Portion<Found> portion = portions.next(
                    next.size(), (reader, count) -> find(reader, next.subList(0, count), laterEdits, lane));
            List<Key> some = next.subList(0, portion.count());
            Found found = portion.rows();
            from += some.size();
            node.compute(() -> {
                for (Key key : some) {
                    enter(
                            key,
                            Objects.requireNonNull(changes.get(key)),
                            found.held().get(key),
                            found.file().get(key),
                            Objects.requireNonNull(found.edited().get(key)),
                            found.asIfUnedited().contains(key),
                            found.erased().contains(key));
                }
                return true;
            });
        }
        if (conflicts > 0) {
            throw conflict("Changes after version " + base + " conflict with the file in " + conflicts
                            + (conflicts == 1 ? " row. " : " rows. ") + String.join(" ", named)
                            + " Make the file agree with them, or export the table again.")
                    .with("conflicting_rows", conflicts)
                    .with("conflicts", listed);
        }
        return node.compute(entries::toRun);
    }

    /** After {@link #run}, the changes whose rows are no longer as at the base, as a report whose rows are in no count. */
    public Run report(Supplier<ObjectWriter> objects) {
        int cells = edits.columns().storedCells();
        RunWriter report = new RunWriter(node, objects, table.hash(), 0);
        RunBuffer all = node.compute(() -> {
            RunBuffer fates = new RunBuffer();
            overtaken.forEach((key, change) -> {
                Row before = Row.decode(change.before(), cells);
                Row after = Row.decode(change.after(), cells);
                fates.add(key, new Fate(false, false, false, false, false, before, after).encode());
            });
            return fates;
        });
        report.add(0, all);
        return report.finish();
    }

    private Found find(LayerReader reader, List<Key> keys, LaterEdits laterEdits, Lane lane) {
        Map<Key, Value> held = reader.find(Run.layers(table.snapshot().edits()), keys, lane);
        Map<Key, byte[]> file = node.fileRows().find(reader, FileRows.Source.of(name, table), keys, lane);
        List<Key> clearedAway = keys.stream()
                .filter(key -> held.containsKey(key) && held.get(key).holdsNothing() && file.get(key) == null)
                .toList();
        return new Found(
                held,
                file,
                laterEdits.ofEarlierUploads(reader, keys, lane),
                laterEdits.uneditedAtBase(reader, clearedAway, lane),
                tags.erasedAmong(reader, table, keys, lane));
    }

    private Map<Key, HandEdits.Change> sorted() {
        int[] targets = edits.columns().shownCellsIn(table.columns());
        int[] lost = IntStream.range(0, targets.length)
                .filter(cell -> targets[cell] < 0)
                .toArray();
        Map<Key, HandEdits.Change> changes = new TreeMap<>();
        for (HandEdits.Change change : edits.changes()) {
            List<String> before = lost.length == 0 ? null : cellsOf(change.before());
            List<String> after = lost.length == 0 ? null : cellsOf(change.after());
            for (int cell : lost) {
                if (after != null && !after.get(cell).equals(before == null ? "" : before.get(cell))) {
                    throw conflict("The file changes the column "
                            + Problem.quote(edits.columns().schema().cellNames().get(cell))
                            + ", which was removed after version " + base
                            + ". Export the table again.");
                }
            }
            changes.put(Key.of(table.hash(), change.key()), change);
        }
        return changes;
    }

    private void enter(
            Key key,
            HandEdits.Change change,
            @Nullable Value held,
            byte @Nullable [] stored,
            LaterEdits.Places edited,
            boolean isAsIfUnedited,
            boolean isErased) {
        long version = table.version() + 1;
        int storedCells = table.columns().storedCells();
        Projection projection = table.projection();
        Row file = Row.decode(stored, storedCells);
        Entry entry = held == null ? Entry.clear(0, storedCells) : held.entry(storedCells, file);
        Row row = projection.shownIfAny(entry.over(file));
        List<String> now = row == null ? null : row.texts();
        List<String> before = inColumns(cellsOf(change.before()), null);
        List<String> after = inColumns(cellsOf(change.after()), now);
        if (!Objects.equals(now, before)) {
            overtaken.put(key, change);
        }
        if (now != null && after == null) {
            edited.forgetOverwrittenPut(now);
        }
        edited.add(entry.shown(table.columns()), cell -> cell, version);
        // A replace may or may not keep the entry of a cleared key, so that must not count afterwards.
        boolean isForgettable = !entry.holdsAnything()
                && entry.version() < table.lineage().tenure().version();
        boolean isDroppedByAFile = now == null && (entry.rowEditedAt() <= base || isForgettable || isAsIfUnedited);
        boolean reversesRow = (now == null) != (after == null)
                && edited.has(now == null ? Entry.Presence.ABSENT : Entry.Presence.PRESENT);
        Map<Integer, byte[]> patch = new HashMap<>();
        List<Integer> contested = new ArrayList<>();
        for (int cell = 0; cell < columns.size(); cell++) {
            String mine = cellOf(after, cell);
            String theirs = cellOf(now, cell);
            if (Objects.equals(mine, cellOf(before, cell)) || (mine != null && sources[cell] < 0)) {
                continue;
            }
            boolean isTheirs =
                    (edited.has(cell, theirs) && !reversesRow) || !Objects.equals(theirs, cellOf(before, cell));
            if (!isDroppedByAFile && isTheirs && !Objects.equals(theirs, mine)) {
                contested.add(cell);
            }
            if (mine != null) {
                patch.put(projection.storedCell(cell), mine.getBytes(UTF_8));
            }
        }
        if (reversesRow || !contested.isEmpty()) {
            note(new String(change.key(), UTF_8), contested, now, after);
        } else if (after == null) {
            entries.add(
                    key,
                    entry.deleted(version, table.remembersEditsAfter())
                            .tagged(tags.of(request, null, file == null && !isErased)));
        } else {
            // A row that a later upload took out comes back whole, since no upload drops an edit.
            byte[] whole = projection.stored(Cells.encode(after));
            add(
                    key,
                    before == null || now == null
                            ? entry.followedByPut(
                                    version, Row.decode(whole, 0, whole.length, storedCells), file, projection)
                            : entry.patch(version, patch),
                    file);
        }
    }

    private void add(Key key, Entry entry, @Nullable Row file) {
        for (CellCheck check : checks) {
            int cell = check.column == table.schema().keyIndex()
                    ? -1
                    : table.columns().storedCellOf(check.column);
            if ((cell < 0 ? entry.rowVersion() : entry.cellVersions()[cell]) == entry.version()) {
                check.require(key.text(), cell < 0 ? key.bytes() : entry.cell(cell));
            }
        }
        if (key.bytes().length + Objects.requireNonNull(entry.over(file)).bytes() > Limits.ROW_BYTES) {
            throw conflict("With its later changes, row " + Problem.quote(key.text()) + " would have more than "
                    + Limits.ROW_BYTES + " bytes. Shorten it in the file.");
        }
        Value value = entry.tagged(tags.of(request, null, false)).encode();
        entryBytes += value.bytes().length;
        if (entryBytes > Limits.BATCH_WRITE_BYTES) {
            throw ErrorCode.TOO_LARGE.because("The edits of the rows that the file changes would hold more than "
                    + (Limits.BATCH_WRITE_BYTES >> 20) + " MiB. Export the table again, and change fewer rows.");
        }
        entries.add(key, value);
    }

    private static @Nullable List<String> cellsOf(byte @Nullable [] stored) {
        return stored == null ? null : Cells.decode(stored);
    }

    /** The columns that the file lacks are taken from {@code others}, or else are empty. */
    private @Nullable List<String> inColumns(@Nullable List<String> cells, @Nullable List<String> others) {
        return cells == null
                ? null
                : IntStream.range(0, sources.length)
                        .mapToObj(cell ->
                                sources[cell] >= 0 ? cells.get(sources[cell]) : others == null ? "" : others.get(cell))
                        .toList();
    }

    private void note(String key, List<Integer> cells, @Nullable List<String> now, @Nullable List<String> after) {
        conflicts++;
        if (named.size() < NAMED_CONFLICTS) {
            named.add("Row " + Problem.quote(key) + difference(cells, now, after));
        }
        if (listed.size() == LISTED_CONFLICTS) {
            return;
        }
        Map<String, Object> conflict = new LinkedHashMap<>();
        conflict.put("key", key);
        conflict.put("columns", cells.stream().map(columns::get).toList());
        conflict.put("row", now == null ? null : table.schema().named(key, now));
        conflict.put("file_row", after == null ? null : table.schema().named(key, after));
        int bytes = conflict.toString().length();
        if (listedBytes + bytes <= LISTED_BYTES) {
            listedBytes += bytes;
            listed.add(conflict);
        }
    }

    /** Without any cells, the conflict is over whether the row is there. */
    private String difference(List<Integer> cells, @Nullable List<String> now, @Nullable List<String> after) {
        if (cells.isEmpty()) {
            return after == null
                    ? ": a later edit put it, and the file removes it."
                    : ": a later edit deleted it, and the file has it.";
        }
        int first = cells.getFirst();
        return ", column " + Problem.quote(columns.get(first)) + ": the table has " + describe(now, first)
                + ", and the file " + describe(after, first) + ".";
    }

    private static String describe(@Nullable List<String> row, int cell) {
        return row == null ? "no row" : Problem.quote(row.get(cell));
    }

    private static @Nullable String cellOf(@Nullable List<String> row, int cell) {
        return row == null ? null : row.get(cell);
    }

    private AlmanacException conflict(String message) {
        return ErrorCode.CONFLICT.because(message).with("version", table.version());
    }
}
