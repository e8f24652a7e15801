package almanac.engine.cluster;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a heavy request from going round the cluster and ending one node after another, should it ever cost more than it
 * was charged. Tasks only.
 */
public final class HeavyCalls {
    private static final long PING_MILLIS = 700;

    /** A node that has ended fails all at once, and one that is only slow gets the time of so many. */
    private static final int LATER_PINGS = 3;

    private HeavyCalls() {}

    /**
     * As {@link Members#call}, but returns null if another node may be asked: this one was down beforehand, or is
     * unavailable and alive. After an exception none may.
     */
    public static <R> @Nullable R callOrPassOn(Members members, String node, Call<R> call, long timeoutMillis) {
        if (!answers(members, node)) {
            return null;
        }
        try {
            return members.call(node, call, timeoutMillis);
        } catch (AlmanacException e) {
            if (e.code() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
            for (int ping = 0; ping < LATER_PINGS; ping++) {
                if (answers(members, node)) {
                    return null;
                }
            }
            throw ErrorCode.UNAVAILABLE.because(
                    "Node " + node + " fell silent with this large request in hand. It is slow or has stopped, so no"
                            + " other was asked. Try again with the same Idempotency-Key, if any; if that recurs, split it.");
        }
    }

    private static boolean answers(Members members, String node) {
        try {
            members.call(node, new Members.Ping(), PING_MILLIS);
            return true;
        } catch (AlmanacException _) {
            return false;
        }
    }
}
