package almanac.engine.lookup;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.LostVersions;
import almanac.engine.core.TableName;

/** Refuses lookups for writes that a recovery lost. Any thread. */
public final class Losses {
    private final Catalog catalog;
    /** No version from here on is lost. A recovery makes a new cluster, so this holds for the life of the process. */
    private volatile long intactFrom = Long.MAX_VALUE;

    Losses(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Says nothing before the mirror's first barrier, and neither does a copy. */
    public void refuse(TableName table, long minVersion) {
        if (minVersion > 0 && minVersion < intactFrom && catalog.servesLookups()) {
            LostVersions others =
                    requireNonNullElse(catalog.get(LostVersions.FAMILY, LostVersions.OTHER_TABLES), LostVersions.NONE);
            intactFrom = others.end();
            requireNonNullElse(catalog.get(LostVersions.FAMILY, table.toString()), others)
                    .refuse(table, minVersion);
        }
    }
}
