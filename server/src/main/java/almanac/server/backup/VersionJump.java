package almanac.server.backup;

import almanac.engine.catalog.Recovered;
import java.time.Instant;
import java.util.OptionalLong;

/**
 * Chooses the version at which a recovered cluster goes on. Nothing tells how far a lost cluster got, so it is far above
 * all that the backups' folder shows, whatever the clock says.
 */
final class VersionJump {
    /** Leaves room below 2^53, up to which JSON numbers are exact. The clock gets here in the year 2246. */
    static final long LIMIT = (1L << 53) - (1L << 48);

    private static final long CLOCK_SKEW_MILLIS = 60_000;

    /** Each that is allowed for puts the versions 38 hours further ahead of the clock, which alone guards recoveries without a note. */
    private static final int FORCED_STARTS = 3;

    /** The time of the latest backup, and the highest version or revision that is known to have been used. */
    record Known(long wallMillis, long version) {}

    private VersionJump() {}

    /** Whether two revisions are so far apart that a recovery must have come between them. */
    static boolean liesBetween(long earlier, long later) {
        return later - earlier > Recovered.LEAST_JUMP / 2;
    }

    /** @param declared the highest version that the operator knows of, which stands in for a clock that is behind */
    static long choose(long nowMillis, Known known, OptionalLong declared) {
        if (nowMillis < known.wallMillis() - CLOCK_SKEW_MILLIS && declared.isEmpty()) {
            throw new BackupException(("this machine's clock reads %s, but a backup was made at %s, so versions could"
                            + " repeat. Set the clock, or give --above-version the version of the last recovery (0 if none)")
                    .formatted(Instant.ofEpochMilli(nowMillis), Instant.ofEpochMilli(known.wallMillis())));
        }
        long used = Math.min(Math.max(known.version(), declared.orElse(0)), LIMIT);
        if (Recovered.above(used, known.wallMillis()).version() == used + Recovered.LEAST_JUMP) {
            // A forced start after the backup would have jumped from the same version, and left no note.
            used += FORCED_STARTS * Recovered.LEAST_JUMP;
        }
        long version =
                Recovered.above(used, Math.max(nowMillis, known.wallMillis())).version();
        if (version > LIMIT) {
            throw new BackupException(
                    "the next version would be " + version + ", too near 2^53. Check the clock, and --above-version");
        }
        return version;
    }
}
