package almanac.engine.catalog;

import almanac.engine.core.TableName;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether a table exists, and which serving nodes hold it if so.
 *
 * @param droppedAt as in {@link TableName#notFound(long)}. Null if it exists, before level 7, and if later versions may have been lost
 */
public record Whereabouts(
        boolean exists,
        List<String> holders,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long droppedAt) {
    public static final Whereabouts NOWHERE = new Whereabouts(false, List.of(), null);

    private static final int DROPS_LEVEL = 7;

    Whereabouts(Placement placement) {
        this(true, placement.present().holders(), null);
    }

    static Whereabouts ofMissing(Catalog catalog, @Nullable Pointer pointer) {
        long version = pointer == null ? 0 : pointer.version();
        return Level.of(catalog) < DROPS_LEVEL || Recovered.mayHaveLostAfter(catalog, version)
                ? NOWHERE
                : new Whereabouts(false, List.of(), version);
    }

    static Whereabouts in(Catalog catalog, TableName table) {
        Pointer pointer = catalog.get(Pointer.FAMILY, table.toString());
        if (pointer == null || !pointer.exists()) {
            return ofMissing(catalog, pointer);
        }
        Placement placement = catalog.get(Placement.FAMILY, table.toString());
        return placement == null ? new Whereabouts(true, List.of(), null) : new Whereabouts(placement);
    }
}
