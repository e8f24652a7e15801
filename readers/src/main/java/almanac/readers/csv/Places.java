package almanac.readers.csv;

import almanac.engine.port.CsvLayout;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Names;
import almanac.format.cells.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** For each column of a table's key and each stored cell, its place in a file's rows.
 *
 * @param doubtsRanges whether a key that is a single address may be only the start of its range
 */
public record Places(
        List<String> names,
        int[] key,
        int[] cells,
        @Nullable KeyKind kind,
        boolean doubtsRanges) {
    public static Places of(List<String> names, Schema schema, CsvLayout layout) {
        if (!schema.hasColumns(names)) {
            throw new IllegalArgumentException("the schema's columns are not the header's");
        }
        return new Places(
                names,
                placesOf(schema.key(), names),
                placesOf(schema.cellNames(), names),
                schema.kind(),
                schema.match() == KeyKind.Match.CIDR && !layout.statesRanges());
    }

    private static int[] placesOf(List<String> columns, List<String> names) {
        return columns.stream().mapToInt(Names.of(names)::find).toArray();
    }
}
