package almanac.engine.history;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Charge;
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

    /** In the order of the keys, with null for one that finds no row. */
    public List<@Nullable Map<String, String>> of(List<String> texts) {
        List<List<Key>> keys = texts.stream()
                .map(text -> candidates(table.schema(), table.hash(), text))
                .toList();
        Map<Key, byte[]> found = new HashMap<>();
        Portions portions = new Portions(node.layers(), charge);
        for (List<Key> left = keys.stream().flatMap(List::stream).distinct().toList(); !left.isEmpty(); ) {
            var some = ofFirst(left, portions);
            charge.force(some.rows().values().stream()
                    .mapToLong(cells -> cells.length)
                    .sum());
            found.putAll(some.rows());
            left = left.subList(some.count(), left.size());
        }
        List<@Nullable Map<String, String>> rows = new ArrayList<>();
        for (List<Key> candidates : keys) {
            rows.add(candidates.stream()
                    .filter(found::containsKey)
                    .findFirst()
                    .map(key -> new StoredRow(table.schema(), key.text(), requireNonNull(found.get(key))))
                    .orElse(null));
        }
        return rows;
    }

    /** The cells of as many of the first stored keys as have a few megabytes, by key. The caller charges for those that it keeps. */
    Portions.Portion<Map<Key, byte[]>> ofFirst(List<Key> keys, Portions portions) {
        return portions.next(keys.size(), (reader, count) -> cellsOf(reader, keys.subList(0, count)));
    }

    /** The stored keys whose rows a key would find, the best first. */
    public static List<Key> candidates(Schema schema, KeyHash hash, String text) {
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
