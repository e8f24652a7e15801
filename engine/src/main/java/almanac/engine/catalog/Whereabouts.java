package almanac.engine.catalog;

import almanac.engine.core.TableName;
import java.util.List;

/** Whether a table exists, and which serving nodes hold it if so. */
public record Whereabouts(boolean exists, List<String> holders) {
    public static final Whereabouts NOWHERE = new Whereabouts(false, List.of());

    static Whereabouts in(Catalog catalog, TableName table) {
        Pointer pointer = catalog.get(Pointer.FAMILY, table.toString());
        if (pointer == null || !pointer.exists()) {
            return NOWHERE;
        }
        Placement placement = catalog.get(Placement.FAMILY, table.toString());
        return new Whereabouts(
                true, placement == null ? List.of() : placement.present().holders());
    }
}
