package almanac.client;

import java.util.function.LongSupplier;

/**
 * The time by which local tables age: milliseconds on a clock that never goes back. The system's steady clock stands still while the
 * machine is suspended, so whatever the time of day gains on it counts too. A folder needs the time of day instead. Thread-safe.
 */
final class LocalClock {
    static final long NEVER = Long.MIN_VALUE / 4;
    static final long FOREVER = Long.MAX_VALUE / 4;

    /** After this long without being known to be current, a table is stale. */
    static final long STALE_MILLIS = 5000;

    /** The two clocks may differ by this much because of when they were read. */
    private static final long SLACK_MILLIS = 100;

    private static final LocalClock SYSTEM =
            new LocalClock(() -> Math.floorDiv(System.nanoTime(), 1_000_000), System::currentTimeMillis);

    /** @param steadyToWall how far the time of day was last found to be ahead of the steady clock */
    private record Offsets(long steadyToWall, long gainedMillis) {}

    private final LongSupplier steady;
    private final LongSupplier wall;
    private volatile Offsets offsets;

    LocalClock(LongSupplier steady, LongSupplier wall) {
        this.steady = steady;
        this.wall = wall;
        this.offsets = new Offsets(steadyToWall(), 0);
    }

    static long now() {
        return SYSTEM.millis();
    }

    /** What to add to a time of this clock to get the time of day. */
    static long toWall() {
        return System.currentTimeMillis() - now();
    }

    long millis() {
        Offsets known = offsets;
        long steadyMillis = steady.getAsLong();
        return Math.abs(wall.getAsLong() - steadyMillis - known.steadyToWall()) <= SLACK_MILLIS
                ? steadyMillis + known.gainedMillis()
                : afterJump();
    }

    private synchronized long afterJump() {
        long jump = steadyToWall() - offsets.steadyToWall();
        if (Math.abs(jump) > SLACK_MILLIS / 2) {
            offsets = new Offsets(offsets.steadyToWall() + jump, offsets.gainedMillis() + Math.max(0, jump));
        }
        return steady.getAsLong() + offsets.gainedMillis();
    }

    /** A pause of this thread between two readings isn't taken for a jump. */
    private long steadyToWall() {
        while (true) {
            long before = steady.getAsLong();
            long wallMillis = wall.getAsLong();
            if (steady.getAsLong() - before <= 1) {
                return wallMillis - before;
            }
        }
    }
}
