package almanac.engine.tenant;

import almanac.format.snapshot.Table;
import java.util.EnumMap;
import java.util.Map;

/** What a commit can add to a tenant's use. */
public enum Growth {
    TABLES,
    BYTES,
    /** Names that have never been tables, and have records only for the outcomes of their writes. */
    NAMES;

    /** Only amounts above 0. Edits and restores always go on, so they count as nothing. */
    public static Map<Growth, Long> of(boolean hadPointer, Table before, Table after) {
        if (after.snapshot().commit().kind().isOfEdits()) {
            return Map.of();
        }
        Map<Growth, Long> amounts = new EnumMap<>(Growth.class);
        if (!hadPointer && after.version() == 0) {
            amounts.put(NAMES, 1L);
        }
        if (after.version() > before.version()) {
            long padding = after.paddingBytes() - before.paddingBytes();
            amounts.putAll(
                    switch (after.snapshot().commit().kind()) {
                        case CREATE, REPLACE ->
                            Map.of(
                                    TABLES,
                                    before.exists() ? 0L : 1L,
                                    BYTES,
                                    after.base().file().bytes() - before.bytes() + padding);
                        case COLUMNS -> Map.of(BYTES, padding);
                        case EDIT, EXPIRY, RESTORE, DROP, RECOVER -> Map.of();
                    });
        }
        amounts.values().removeIf(amount -> amount <= 0);
        return amounts;
    }
}
