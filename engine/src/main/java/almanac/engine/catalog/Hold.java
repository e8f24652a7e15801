package almanac.engine.catalog;

import java.util.List;

/**
 * While there is one of these, the cleaner deletes nothing that a snapshot has named since it was written. Its holder,
 * a backup, writes it again every few seconds, so that the hold of a backup that died lapses.
 */
public record Hold(long sinceMillis) {
    public static final Family<Hold> FAMILY = Family.of("hold/", Hold.class);

    /** Rounds of the cleaner without a renewal: ten minutes with the default history. */
    public static final int LAPSES_AFTER_ROUNDS = 20;

    /** The mark of a forced start. It never lapses, and only keeps the cleaner from condemning, until a builder has visited every table. */
    public static final String FORCED_START = "forced-start";

    public static boolean followsForcedStart(Catalog catalog) {
        return catalog.has(FAMILY.key(FORCED_START));
    }

    public static List<Versioned<Hold>> ofBackups(Catalog catalog) {
        return catalog.stream(FAMILY, "", "")
                .filter(hold -> !hold.name().equals(FORCED_START))
                .toList();
    }
}
