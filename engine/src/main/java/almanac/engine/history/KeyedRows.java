package almanac.engine.history;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Charge;
import almanac.engine.core.Limits;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.LayerReader;
import almanac.engine.storage.Portions;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Schema;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import almanac.format.snapshot.Table;
import almanac.format.view.RangeLookup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads some keys' rows from the store, at any version that the history has. */
public final class KeyedRows {
    /**
     * @param candidates for each key of a lookup, its {@link #candidates}
     * @param sorted each of those once
     */
    public record Asked(List<List<Key>> candidates, List<Key> sorted) {
        /** Any thread. */
        public static Asked of(Schema schema, KeyHash hash, List<String> texts) {
            List<List<Key>> keys = texts.stream()
                    .map(text -> KeyedRows.candidates(schema, hash, text))
                    .toList();
            return new Asked(
                    keys,
                    keys.stream().flatMap(List::stream).sorted().distinct().toList());
        }
    }

    /** Adds up the rows of a lookup's rounds, and throws 413 once they are past a lookup's limits. */
    public static final class Size {
        private final boolean isBounded;
        private long rowBytes;
        private long replyBytes;

        public Size(boolean isBounded) {
            this.isBounded = isBounded;
        }

        private void add(long cellBytes, long otherBytes) {
            rowBytes += cellBytes;
            replyBytes += cellBytes + otherBytes;
            requireRoomFor(0);
        }

        private void requireRoomFor(long moreBytes) {
            if (isBounded) {
                Limits.checkLookup(rowBytes + moreBytes, replyBytes);
            }
        }
    }

    private final Node node;
    private final TableName name;
    private final Table table;
    private final Charge charge;

    public KeyedRows(Node node, TableName name, Table table, Charge charge) {
        this.node = node;
        this.name = name;
        this.table = table;
        this.charge = charge;
    }

    /** For a few keys. The rows are in their order, with null for one that finds no row. */
    public List<@Nullable Map<String, String>> of(List<String> texts) {
        return of(node.compute(() -> Asked.of(table.schema(), table.hash(), texts)), new Size(/* isBounded= */ false));
    }

    /** The same for one round of a lookup. The rows stay on the charge. */
    public List<@Nullable Map<String, String>> of(Asked asked, Size size) {
        Map<Key, byte[]> found = new HashMap<>();
        long foundBytes = 0;
        Portions portions = new Portions(node.layers(), charge);
        for (List<Key> left = asked.sorted(); !left.isEmpty(); ) {
            var some = ofFirst(left, portions);
            long bytes = some.rows().values().stream()
                    .mapToLong(cells -> cells.length)
                    .sum();
            foundBytes += bytes;
            size.requireRoomFor(foundBytes);
            portions.release();
            charge.awaitInTurn(bytes);
            found.putAll(some.rows());
            left = left.subList(some.count(), left.size());
        }
        List<@Nullable Map<String, String>> rows = new ArrayList<>();
        long namesBytes = PageCost.namesBytes(table.schema());
        long shownBytes = 0;
        for (List<Key> candidates : asked.candidates()) {
            Key best =
                    candidates.stream().filter(found::containsKey).findFirst().orElse(null);
            if (best == null) {
                rows.add(null);
            } else {
                byte[] cells = requireNonNull(found.get(best));
                rows.add(new StoredRow(table.schema(), best.text(), cells));
                shownBytes += cells.length;
                size.add(cells.length, namesBytes + best.bytes().length);
            }
        }
        charge.giveBack(Math.max(0, foundBytes - shownBytes));
        return rows;
    }

    /** The cells of as many of the first stored keys as have a few megabytes, by key. The caller charges for those that it keeps. */
    Portions.Portion<Map<Key, byte[]>> ofFirst(List<Key> keys, Portions portions) {
        return portions.next(keys.size(), (reader, count) -> cellsOf(reader, keys.subList(0, count)));
    }

    /** The stored keys whose rows a key would find, the best first. */
    private static List<Key> candidates(Schema schema, KeyHash hash, String text) {
        Stream<byte[]> stored = schema.match() == KeyKind.Match.CIDR
                ? RangeLookup.candidates(text).stream()
                : Stream.ofNullable(schema.storedKey(text));
        return stored.map(bytes -> Key.of(hash, bytes)).toList();
    }

    private Map<Key, byte[]> cellsOf(LayerReader reader, List<Key> keys) {
        Map<Key, Value> edits = reader.find(Run.layers(table.snapshot().edits()), keys, Lane.PROMPT);
        Map<Key, byte[]> rows =
                new HashMap<>(node.fileRows().find(reader, FileRows.Source.of(name, table), keys, Lane.PROMPT));
        edits.forEach((key, edit) -> rows.compute(key, (_, file) -> edit.cellsOver(file)));
        rows.replaceAll((_, stored) -> table.projection().shown(stored));
        return rows;
    }
}
