package almanac.engine.catalog;

/**
 * While there is one of these, the cleaner deletes nothing that a snapshot has named since it was written. Its holder,
 * a backup, writes it again every few seconds, so that the hold of a backup that died lapses.
 */
public record Hold(long sinceMillis) {
    public static final Family<Hold> FAMILY = Family.of("hold/", Hold.class);

    /** Rounds of the cleaner without a renewal: ten minutes with the default history. */
    public static final int LAPSES_AFTER_ROUNDS = 20;
}
