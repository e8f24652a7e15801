package almanac.server.pointer;

import java.lang.reflect.Field;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/** Sets times of a running Ratis, which has no call for that. No safety rests on them. Any thread. */
record RatisTimers(RaftServer.Division division) {
    /** For how long a candidate may wait for its votes, a leader for its followers, and a follower for a leader. */
    void setLongestTimeout(long millis) {
        if (division.properties().maxRpcTimeoutMs() != millis) {
            set(division.properties(), "rpcTimeoutMax", millis);
        }
    }

    /** For how long a leader that has lost its followers doesn't stand again. The option for this also deposes one that pauses as long. */
    void setWaitAfterSteppingDown(long millis) {
        set(division, "leaderStepDownWaitTime", millis);
    }

    private static void set(Object owner, String name, long millis) {
        try {
            Field field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            field.set(owner, TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This release of Ratis keeps " + name + " elsewhere", e);
        }
    }
}
