package almanac.server.pointer;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.AwaitForSignal;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's entries to one follower. Ratis would follow each commit with a message of its own, which costs nearly as much
 * as the entry did. Here that news goes with the next entry, or by itself once none has come for a moment.
 */
final class Appender extends GrpcLogAppender {
    private static final long NEWS_DELAY_MILLIS = 10;

    /** Ratis's own loses a signal that comes between the appender's look at the log and its wait. */
    private static final class KeptSignal extends AwaitForSignal {
        private final Semaphore signals = new Semaphore(0);

        KeptSignal() {
            super("appender");
        }

        @Override
        public void signal() {
            signals.release();
        }

        @Override
        public boolean await(long time, TimeUnit unit) throws InterruptedException {
            boolean signalled = signals.tryAcquire(time, unit);
            signals.drainPermits();
            return signalled;
        }
    }

    private final KeptSignal signal = new KeptSignal();

    /** Set while its thread sleeps for no longer than news may wait. */
    private volatile boolean wakesSoon;

    private boolean hasSentEntries;

    Appender(RaftServer.Division leader, LeaderState state, FollowerInfo follower) {
        super(leader, state, follower);
    }

    @Override
    public AwaitForSignal getEventAwaitForSignal() {
        return signal;
    }

    @Override
    public void notifyLogAppender() {
        if (!wakesSoon || shouldSendAppendEntries()) {
            signal.signal();
        }
    }

    @Override
    public long getWaitTimeMs() {
        boolean mayHaveNews = wakesSoon;
        wakesSoon = hasSentEntries;
        hasSentEntries = false;
        // After a short sleep it looks once more, for a commit that has just passed unsignalled.
        return Math.min(super.getWaitTimeMs(), wakesSoon || mayHaveNews ? NEWS_DELAY_MILLIS : Long.MAX_VALUE);
    }

    /** A leader's own log counts toward a commit, and a follower may hear of that before the leader applies it. */
    @Override
    public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
            throws RaftLogIOException {
        AppendEntriesRequestProto request = super.newAppendEntriesRequest(callId, heartbeat);
        if (request != null) {
            hasSentEntries = request.getEntriesCount() > 0;
            Pledge pledge = ((MapStateMachine) getServer().getStateMachine()).pledge();
            pledge.enter(request.getLeaderTerm());
            TermIndex committed = getRaftLog().getTermIndex(request.getLeaderCommit());
            if (committed != null) {
                pledge.hold(committed.getTerm(), committed.getIndex());
            }
        }
        return request;
    }
}
