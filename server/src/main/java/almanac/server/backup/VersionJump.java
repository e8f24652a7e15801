package almanac.server.backup;

/**
 * Chooses the version at which a recovered cluster goes on. Nothing tells how far the lost cluster got, so it is the
 * time in microseconds: no table commits a million times a second, so no cluster catches up with the clock.
 */
final class VersionJump {
    /** More commits than a table makes in three years at 10,000 a second. */
    static final long BLIND_JUMP = 1L << 40;

    /** Leaves room below 2^53, up to which JSON numbers are exact. The clock gets here in the year 2246. */
    static final long LIMIT = (1L << 53) - (1L << 48);

    private VersionJump() {}

    /** @param known the highest version or revision that is known to have been used */
    static long choose(long nowMillis, long backupMillis, long known) {
        long now = nowMillis * 1000;
        long reached = Math.max(backupMillis * 1000, known);
        // A clock that reads earlier than what is known to have happened says nothing of the time since.
        long version = now > reached ? now : reached + BLIND_JUMP;
        if (version > LIMIT) {
            throw new BackupException("the next version would be " + version + ", too near 2^53. Check the clock");
        }
        return version;
    }
}
