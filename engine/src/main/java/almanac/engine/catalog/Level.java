package almanac.engine.catalog;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Levels;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's level, by which writers, senders and rules go. It only rises, and only to one that every member speaks. So a node
 * whose mirror lags may still write the level before, which the others still read, but none writes what another can't read.
 *
 * <p>Every release must be able to read this record, so its shape never changes.
 */
public record Level(int number) {
    public static final Family<Level> FAMILY = Family.of("level", Level.class);

    /** By node: what it spoke at its last start. */
    public static final Family<Levels> SPOKEN = Family.of("spoken-levels/", Levels.class);

    /** As the mirror has it. Any thread. */
    public static int of(Catalog catalog) {
        Level known = catalog.get(FAMILY, "");
        return known == null ? catalog.levels().lowest() : known.number;
    }

    /**
     * The level at which a release with those levels starts a map. A new cluster gets the highest, and one from before there were
     * levels the lowest.
     */
    public static Level atColdStart(@Nullable Level recorded, boolean isNew, Levels own) {
        return recorded != null ? recorded : new Level(isNew ? own.highest() : own.lowest());
    }

    /** Refuses a request for a feature that came with that level, unless the cluster has reached it. Any task. */
    public static void require(Catalog catalog, int level, String feature) {
        if (of(catalog) < level) {
            catalog.sync();
        }
        int now = of(catalog);
        if (now < level) {
            throw ErrorCode.UPGRADE_UNFINISHED.because(
                    "%s needs level %d, and the cluster is at %d. Its operator raises that with `almanac cluster upgrade --finish`."
                            .formatted(feature, level, now));
        }
    }
}
