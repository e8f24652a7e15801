package almanac.server.store;

import almanac.engine.port.ObjectStore.Lane;
import java.util.function.LongPredicate;

/** When a call to a store node is given up. */
final class Patience {
    static final long PROMPT_MILLIS = 3000;
    static final long BULK_MILLIS = 60_000;
    private static final long SILENCE_MILLIS = 5000;
    private static final long SLOWEST_BYTES_PER_MILLI = 500;

    private Patience() {}

    /** Bulk work may queue for long, so it waits as long as the node answers probes, up to a generous limit. */
    static boolean isOver(Lane lane, Replica replica, long waitedMillis, long bytes) {
        return waitedMillis > limitMillis(lane, bytes)
                || (lane == Lane.BULK && Math.min(waitedMillis, replica.silentMillis()) > SILENCE_MILLIS);
    }

    static long limitMillis(Lane lane, long bytes) {
        return lane == Lane.PROMPT ? PROMPT_MILLIS : BULK_MILLIS + bytes / SLOWEST_BYTES_PER_MILLI;
    }

    static LongPredicate with(Lane lane, Replica replica) {
        return millis -> isOver(lane, replica, millis, 0);
    }
}
