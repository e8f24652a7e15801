package almanac.engine.history;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.Page;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.Portions;
import almanac.format.cells.Cells;
import almanac.format.cells.Key;
import almanac.format.cells.RowFilter;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Value;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows that a listing takes from a table's keyed files. With a filter, those include the rows of its row files that
 * match only through a patch, since the listing has passed over them there without a look at their edits.
 */
final class KeyedMatches {
    /** @param patch if it lies over the row files, and the cells are not yet known */
    record Found(Key key, byte[] cells, @Nullable Value patch) {}

    private final Node node;
    private final TableName name;
    private final Table table;
    private final @Nullable RowFilter filter;
    private final Portions portions;
    private final byte[] blankRow;

    KeyedMatches(Node node, TableName name, Table table, @Nullable RowFilter filter, Portions portions) {
        this.node = node;
        this.name = name;
        this.table = table;
        this.filter = filter;
        this.portions = portions;
        blankRow = Cells.encode(Collections.nCopies(table.columns().storedCells(), ""));
    }

    /** Its cursor is the hash at which the next page starts. */
    Page<Found> page(long fromHash, int limit) {
        Page<Found> page = Scans.page(
                node, table.layers(), table.hash(), fromHash, limit, this::advance, this::found, Page::cursor);
        return filter == null ? page : new Page<>(overRowFiles(page.items(), filter), page.next());
    }

    private boolean advance(MergeCursor at) {
        if (filter == null) {
            return at.nextRow();
        }
        boolean hasRowFiles = table.base().file().hasRowFiles();
        while (at.next()) {
            if (at.hasRow()
                    ? filter.matches(at.key().bytes(), shown(at.cells()))
                    : hasRowFiles
                            && at.leavesRowToRowFiles()
                            && filter.meetsAny(
                                    at.key().bytes(),
                                    shown(requireNonNull(at.value().cellsOver(blankRow))))) {
                return true;
            }
        }
        return false;
    }

    private Found found(MergeCursor at) {
        return at.hasRow() ? new Found(at.key(), shown(at.cells()), null) : new Found(at.key(), blankRow, at.value());
    }

    private byte[] shown(byte[] stored) {
        return table.projection().shown(stored);
    }

    private List<Found> overRowFiles(List<Found> candidates, RowFilter matching) {
        List<Found> matches = new ArrayList<>();
        for (List<Found> left = candidates; !left.isEmpty(); ) {
            List<Found> all = left;
            var some = portions.next(all.size(), (reader, count) -> {
                List<Key> patched = all.stream()
                        .limit(count)
                        .filter(each -> each.patch() != null)
                        .map(Found::key)
                        .toList();
                return patched.isEmpty()
                        ? Map.<Key, byte[]>of()
                        : node.fileRows().find(reader, FileRows.Source.of(name, table), patched, Lane.PROMPT);
            });
            for (Found each : all.subList(0, some.count())) {
                byte[] inFile = some.rows().get(each.key());
                if (each.patch() == null) {
                    matches.add(each);
                } else if (inFile != null && !matching.matches(each.key().bytes(), shown(inFile))) {
                    byte[] cells = shown(requireNonNull(each.patch().cellsOver(inFile)));
                    if (matching.matches(each.key().bytes(), cells)) {
                        matches.add(new Found(each.key(), cells, null));
                    }
                }
            }
            left = all.subList(some.count(), all.size());
        }
        return matches;
    }
}
