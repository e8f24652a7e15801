package almanac.engine.history;

import almanac.engine.admit.Charge;
import almanac.engine.core.Page;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.LayerReader;
import almanac.engine.storage.Portions;
import almanac.format.cells.Key;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Projection;
import almanac.format.cells.Row;
import almanac.format.keyed.Entry;
import almanac.format.keyed.EntryTags;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import almanac.format.rule.Notes;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lists the edits that a table holds against its file. */
final class HeldEdits {
    private static final int KEYS_AT_ONCE = 16;
    private static final int COUNTED_EXACTLY = 1000;
    private static final int COUNTED_PAGES = 16;

    private final Node node;
    private final TableName name;
    private final Table table;
    private final boolean onlyClashes;
    /** Clashes are usually few among the edits. If each has a note, those are the shorter way to them. */
    private final boolean walksNotes;

    private final Portions portions;
    private long bytes;
    private long mostBytes = Long.MAX_VALUE;
    private long lastHash;

    /** The first that {@link #describe} has left out for lack of room. */
    private @Nullable Key leftOut;

    private boolean onlyCounts;

    HeldEdits(Node node, TableName name, Table table, boolean onlyClashes, Charge charge) {
        this.name = name;
        this.portions = new Portions(node.layers(), charge);
        this.node = node;
        this.table = table;
        this.onlyClashes = onlyClashes;
        this.walksNotes = onlyClashes && !table.base().presumed().includeClashes();
    }

    /** The work is bounded, so beyond a thousand, or among very many edits, this is an estimate from the part that it has seen. */
    long count() {
        onlyCounts = true;
        long count = 0;
        long fromHash = 0;
        for (int pages = 0; pages < COUNTED_PAGES && count <= COUNTED_EXACTLY; pages++) {
            Page<Reads.HeldEdit> page = page(fromHash, COUNTED_EXACTLY + 1);
            count += page.items().size();
            if (page.next() == null) {
                return count;
            }
            fromHash = Page.numbers(page.next(), 2)[1];
        }
        return Math.round(count * 0x1p63 / Math.max(1, fromHash >>> 1));
    }

    Page<Reads.HeldEdit> page(long fromHash, int limit) {
        List<Layer> layers =
                Run.layers(walksNotes ? table.base().notes() : table.snapshot().edits());
        List<Reads.HeldEdit> items = new ArrayList<>();
        mostBytes = PageCost.PAGE_BYTES;
        long nextHash = fromHash;
        for (int met = 0; ; ) {
            int wanted = Math.min(limit - items.size(), KEYS_AT_ONCE + met);
            Page<Key> keys = Scans.page(
                    node, layers, table.hash(), nextHash, wanted, this::advance, MergeCursor::key, Long::toString);
            for (List<Key> left = keys.items(); !left.isEmpty(); ) {
                List<Key> all = left;
                var some = portions.next(all.size(), (reader, count) -> describe(reader, all.subList(0, count)));
                items.addAll(some.rows());
                left = all.subList(some.count(), all.size());
                if (leftOut != null) {
                    return new Page<>(items, Page.cursor(table.version(), leftOut.hash()));
                }
            }
            if (keys.next() == null) {
                return new Page<>(items, null);
            }
            nextHash = Long.parseLong(keys.next());
            // However few its keys, a round costs some reads.
            met += Math.max(wanted, KEYS_AT_ONCE);
            boolean isSpent = keys.items().size() < wanted || met - items.size() > PageCost.MOST_PASSED_OVER;
            if (items.size() >= limit || bytes > PageCost.PAGE_BYTES || isSpent) {
                return new Page<>(items, Page.cursor(table.version(), nextHash));
            }
        }
    }

    List<Reads.EditMark> marks(List<String> texts) {
        Map<String, String> spellings = new HashMap<>();
        List<Key> keys = new ArrayList<>();
        for (String text : texts) {
            byte[] stored = table.schema().storedKey(text);
            Key key = stored == null ? null : Key.of(table.hash(), stored);
            if (key != null && spellings.putIfAbsent(key.text(), text) == null) {
                keys.add(key);
            }
        }
        List<Reads.EditMark> marks = new ArrayList<>();
        for (List<Key> left = keys; !left.isEmpty(); ) {
            List<Key> all = left;
            var some = portions.next(Math.min(all.size(), KEYS_AT_ONCE), (reader, count) -> {
                Map<Key, Value> edited =
                        reader.find(Run.layers(table.snapshot().edits()), all.subList(0, count), Lane.PROMPT);
                return describe(
                        reader,
                        all.subList(0, count).stream()
                                .filter(edited::containsKey)
                                .toList());
            });
            left = all.subList(some.count(), all.size());
            for (Reads.HeldEdit edit : some.rows()) {
                marks.add(new Reads.EditMark(
                        spellings.getOrDefault(edit.key(), edit.key()),
                        edit.columns(),
                        edit.put(),
                        edit.clash(),
                        edit.agrees(),
                        edit.version(),
                        edit.tags().expiry()));
            }
        }
        return marks;
    }

    private boolean advance(MergeCursor at) {
        while (at.next()) {
            if (walksNotes
                    ? Notes.mayShowClash(at.value(), table.columns().storedCells())
                    : !at.value().holdsNothing()) {
                return true;
            }
        }
        return false;
    }

    /** Those of the keys that belong in the listing, in order. */
    private List<Reads.HeldEdit> describe(LayerReader layers, List<Key> keys) {
        Map<Key, Value> entries = layers.find(Run.layers(table.snapshot().edits()), keys, Lane.PROMPT);
        Map<Key, Value> notes = layers.find(Run.layers(table.base().notes()), keys, Lane.PROMPT);
        Map<Key, byte[]> fileRows = node.fileRows().find(layers, FileRows.Source.of(name, table), keys, Lane.PROMPT);
        List<String> names = table.schema().cellNames();
        int storedCells = table.columns().storedCells();
        Projection projection = table.projection();
        List<Reads.HeldEdit> held = new ArrayList<>();
        for (Key key : keys) {
            // Keys of one hash stay on one page.
            if (bytes > mostBytes && key.hash() != lastHash) {
                leftOut = key;
                break;
            }
            lastHash = key.hash();
            Value stored = entries.get(key);
            Row file = Row.decode(fileRows.get(key), storedCells);
            Entry entry = stored == null ? Entry.clear(0, storedCells) : stored.entry(storedCells, file);
            Entry shown = entry.shown(table.columns());
            boolean clash = Notes.showClash(notes.get(key), table.base().presumed(), entry, file, projection);
            // The edit of a removed column may be all that keeps a row.
            if (onlyClashes ? clash : shown.holdsAnything() || (file == null && entry.isWhole())) {
                List<String> columns = IntStream.range(0, names.size())
                        .filter(cell -> shown.holds(cell) && !isKeyOfPut(entry, cell))
                        .mapToObj(names::get)
                        .toList();
                held.add(new Reads.HeldEdit(
                        key.text(),
                        named(key, projection.shownIfAny(entry.over(file))),
                        named(key, projection.shownIfAny(file)),
                        columns,
                        entry.presence() == Entry.Presence.PRESENT,
                        clash,
                        Notes.showAgreement(notes.get(key), table.base().presumed(), entry, file, projection),
                        entry.version(),
                        EntryTags.decode(entry.tags())));
            }
        }
        return held;
    }

    /** A put's key goes without saying, whatever its kind. */
    private boolean isKeyOfPut(Entry entry, int cell) {
        KeyKind kind = table.schema().kind();
        return kind != null && kind.columns().contains(cell) && entry.presence() == Entry.Presence.PRESENT;
    }

    private @Nullable Map<String, String> named(Key key, @Nullable Row row) {
        if (onlyCounts) {
            return null;
        }
        bytes += row == null
                ? 0
                : row.bytes()
                        + PageCost.escapeBytes(key, row)
                        + table.schema().columns().stream()
                                .mapToLong(String::length)
                                .sum();
        return row == null ? null : table.schema().named(key.text(), row.texts());
    }
}
