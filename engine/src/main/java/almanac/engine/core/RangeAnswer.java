package almanac.engine.core;

import almanac.format.cells.Schema;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a table's last replace with {@code range_end} or {@code range_prefix} said of keys that have no length. If it names
 * no column, they are single addresses.
 *
 * @param columns a fingerprint of the table's columns then. Another column may be a range's end, so it puts the question anew
 * @param since the version from which the table has had this answer, or 0 in an upload's own
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record RangeAnswer(@Nullable String end, @Nullable String prefix, long columns, long since) {
    public static RangeAnswer of(@Nullable String end, @Nullable String prefix, List<String> columns) {
        return new RangeAnswer(end, prefix, fingerprint(columns), 0);
    }

    /** As a table keeps it that gets it at this version, and whose columns last changed at that one. */
    public RangeAnswer after(@Nullable RangeAnswer last, long version, long columnsChangedAt) {
        return last != null
                        && last.since >= columnsChangedAt
                        && last.equals(new RangeAnswer(end, prefix, columns, last.since))
                ? last
                : new RangeAnswer(end, prefix, columns, version);
    }

    public boolean holdsFor(List<String> others) {
        return columns == fingerprint(others);
    }

    public boolean namesColumn() {
        return end != null || prefix != null;
    }

    private static long fingerprint(List<String> columns) {
        return Cbor.fingerprint(columns.stream().map(Schema::fold).sorted().toList());
    }
}
