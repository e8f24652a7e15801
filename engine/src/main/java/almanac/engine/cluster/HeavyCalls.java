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
            if (answers(members, node)) {
                return null;
            }
            throw ErrorCode.UNAVAILABLE.because(
                    "Node " + node + " stopped while it had this large request in hand, so no"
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
