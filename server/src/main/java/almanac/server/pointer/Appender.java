package almanac.server.pointer;

import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * Carries a leader's entries to one follower, and tells Ratis the answers. Ratis makes the requests, and decides what is committed.
 *
 * <p>Ratis's thread sends entries, and a second one reads their answers. A third sends heartbeats on a link of its own, so that
 * they wait behind nothing. Ratis notifies and stops an appender while it holds its server's lock, so neither takes this one's.
 */
final class Appender extends LogAppenderBase {
    /** Where a test may fail the sender. */
    static final String STARTS = "Appender.run";

    static final String SENDS = "Appender.send";

    private static final int MOST_IN_FLIGHT = 8;

    /** The news of a commit goes with the next entry, or by itself once none has come for so long. */
    private static final long NEWS_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int MOST_PATIENCE_MILLIS = 32 * RaftLink.ANSWER_MILLIS;

    private final Redial answers;
    private final Redial heartbeats;
    private final Rest rest = new Rest(System.nanoTime());
    private final Semaphore signals = new Semaphore(0);
    private final AtomicLong nextCall = new AtomicLong();

    /** The first index of each unanswered call that has entries. This object's lock guards it, and the next five. */
    private final SequencedMap<Long, Long> inFlight = new LinkedHashMap<>();

    private @Nullable RaftLink link;

    /** Until the follower has taken entries at the place from which they are sent, they go one call at a time. */
    private boolean fits;

    /** Earlier calls were made before the last step back, so their refusals are no news. */
    private long firstValidCall;

    private int refusals;
    private long notBeforeNanos = System.nanoTime();

    /** The sending thread's own. */
    private long sentNanos = System.nanoTime();

    /** The reading thread's own. It doubles while the follower is silent, so that a slow disk or network gets to finish. */
    private int patienceMillis = RaftLink.ANSWER_MILLIS;

    Appender(RaftServer.Division leader, LeaderState state, FollowerInfo follower, Redial.Dialer dialer) {
        super(leader, state, follower);
        this.answers = new Redial("raft-answers", dialer, this::readAnswers);
        this.heartbeats = new Redial("raft-heartbeats", dialer, this::beat);
    }

    @Override
    public void run() throws InterruptedException, IOException {
        try {
            CodeInjectionForTesting.execute(STARTS, getServer().getId(), getFollowerId());
            answers.start();
            heartbeats.start();
            while (isRunning()) {
                if (signals.tryAcquire(sendWhatIsDue(), TimeUnit.NANOSECONDS)) {
                    signals.drainPermits();
                }
                if (isNewcomer()) {
                    // This only has Ratis see how far it is, and give it up if it is silent. A busy leader would never
                    // look.
                    getLeaderState().onFollowerSuccessAppendEntries(getFollower());
                }
            }
        } finally {
            hangUp();
        }
    }

    @Override
    public void notifyLogAppender() {
        if (hasAppendEntries() && !rests()) {
            signals.release();
        }
    }

    private boolean isNewcomer() {
        return getServer().getRaftConf().getPeer(getFollowerId()) == null
                && getLeaderState().isFollowerBootstrapping(getFollower());
    }

    /** A newcomer that answers but takes no entries counts as silent, or Ratis would wait for it for ever. */
    private void noteAnswer(boolean isProgress) {
        if (isProgress || !isNewcomer()) {
            getFollower().updateLastRpcResponseTime();
        }
    }

    private boolean rests() {
        RaftLog log = getRaftLog();
        return rest.goesOn(System.nanoTime(), log.getNextIndex() - 1, log.getLastCommittedIndex());
    }

    /** Returns how long there is nothing more to do, unless a signal comes. */
    private long sendWhatIsDue() throws RaftLogIOException {
        if (rests()) {
            return Rest.STALL_NANOS;
        }
        RaftLink to;
        AppendEntriesRequestProto request;
        synchronized (this) {
            to = link;
            long now = System.nanoTime();
            if (now - notBeforeNanos < 0) {
                return notBeforeNanos - now;
            }
            if (to == null
                    || inFlight.size() >= (fits ? MOST_IN_FLIGHT : 1)
                    || shouldNotifyToInstallSnapshot() != null) {
                return IDLE_NANOS;
            }
            boolean newsIsDue = now - sentNanos >= NEWS_DELAY_NANOS
                    && inFlight.isEmpty()
                    && getFollower().getCommitIndex() < getRaftLog().getLastCommittedIndex();
            request = hasAppendEntries() ? takeEntries() : newsIsDue ? heartbeat() : null;
        }
        if (request == null) {
            return getFollower().getCommitIndex() + 1 < getRaftLog().getNextIndex() ? NEWS_DELAY_NANOS : IDLE_NANOS;
        }
        CodeInjectionForTesting.execute(SENDS, getServer().getId(), getFollowerId());
        sentNanos = System.nanoTime();
        getFollower().updateLastRpcSendTime(false);
        try {
            to.ask(request);
        } catch (IOException _) {
            // Its reader then takes back what was sent.
            to.close();
        }
        return hasAppendEntries() ? 0 : NEWS_DELAY_NANOS;
    }

    private synchronized @Nullable AppendEntriesRequestProto takeEntries() throws RaftLogIOException {
        long call = nextCall.getAndIncrement();
        AppendEntriesRequestProto request = newAppendEntriesRequest(call, false);
        if (request == null || request.getEntriesCount() == 0) {
            return null;
        }
        inFlight.put(call, request.getEntries(0).getIndex());
        getFollower().increaseNextIndex(request.getEntriesList().getLast().getIndex() + 1);
        rest.sent(System.nanoTime());
        return pledged(admitting(request));
    }

    private synchronized AppendEntriesRequestProto heartbeat() throws RaftLogIOException {
        return pledged(admitting(newAppendEntriesRequest(nextCall.getAndIncrement(), true)));
    }

    /** Once it has replaced a failed sender, Ratis tells even a voter that it is still joining. A new one would never vote. */
    private AppendEntriesRequestProto admitting(AppendEntriesRequestProto request) {
        return request.getInitializing() && getServer().getRaftConf().getPeer(getFollowerId()) != null
                ? request.toBuilder().setInitializing(false).build()
                : request;
    }

    /** A leader's own log counts toward a commit, and a follower may hear of that before the leader applies it. */
    private AppendEntriesRequestProto pledged(AppendEntriesRequestProto request) {
        Pledge pledge = ((MapStateMachine) getServer().getStateMachine()).pledge();
        pledge.enter(request.getLeaderTerm());
        TermIndex committed = getRaftLog().getTermIndex(request.getLeaderCommit());
        if (committed != null) {
            pledge.hold(committed.getTerm(), committed.getIndex());
        }
        return request;
    }

    private void readAnswers(RaftLink dialed) throws IOException {
        use(dialed);
        try {
            while (isRunning()) {
                onAnswer(dialed.awaitAnswer(AppendEntriesReplyProto.class, patienceMillis));
                patienceMillis = Math.max(RaftLink.ANSWER_MILLIS, patienceMillis - patienceMillis / 8);
            }
        } catch (SocketTimeoutException _) {
            patienceMillis = Math.min(2 * patienceMillis, MOST_PATIENCE_MILLIS);
        } finally {
            use(null);
        }
    }

    /** What the last link left unanswered is sent again. */
    private synchronized void use(@Nullable RaftLink next) {
        link = next;
        stepBackTo(
                inFlight.isEmpty()
                        ? getFollower().getNextIndex()
                        : inFlight.firstEntry().getValue());
    }

    private synchronized void stepBackTo(long index) {
        inFlight.clear();
        fits = false;
        firstValidCall = nextCall.get();
        getFollower().setNextIndex(index);
        signals.release();
    }

    private void beat(RaftLink dialed) throws IOException {
        try {
            while (isRunning()) {
                long waitMillis = super.getHeartbeatWaitTimeMs();
                if (waitMillis > 0) {
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(waitMillis));
                    continue;
                }
                TermIndex firstInLog = shouldNotifyToInstallSnapshot();
                if (firstInLog != null) {
                    onAnswer(dialed.call(
                            newInstallSnapshotNotificationRequest(firstInLog), InstallSnapshotReplyProto.class));
                }
                resetHeartbeatTrigger();
                getFollower().updateLastRpcSendTime(true);
                onAnswer(dialed.call(heartbeat(), AppendEntriesReplyProto.class));
            }
        } catch (SocketTimeoutException _) {
            // After a cut, TCP would try the other link only minutes apart.
            answers.hangUp();
        }
    }

    private void onAnswer(AppendEntriesReplyProto answer) throws ProtocolException {
        noteAnswer(answer.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS && !answer.getIsHearbeat());
        long call = answer.getServerReply().getCallId();
        switch (answer.getResult()) {
            case SUCCESS -> {
                if (!answer.getIsHearbeat()) {
                    onTaken(call, answer.getMatchIndex());
                }
                getLeaderState().onFollowerCommitIndex(getFollower(), answer.getFollowerCommit());
            }
            case INCONSISTENCY -> onRefused(call, answer.getNextIndex());
            case NOT_LEADER -> {
                onFollowerTerm(answer.getTerm());
                // Ratis ignores the term of a member that is still joining.
                onRefused(call, getFollower().getMatchIndex() + 1);
            }
            case UNRECOGNIZED -> throw new ProtocolException("the answer has no result");
        }
        getLeaderState().onAppendEntriesReply(this, answer);
    }

    /** A member that lacks what precedes the leader's log fetches an image, and comes back in a new run. */
    private void onAnswer(InstallSnapshotReplyProto answer) {
        FollowerInfo follower = getFollower();
        noteAnswer(answer.getResult() == InstallSnapshotResult.ALREADY_INSTALLED);
        switch (answer.getResult()) {
            case ALREADY_INSTALLED -> {
                synchronized (this) {
                    follower.setSnapshotIndex(answer.getSnapshotIndex());
                    follower.setAttemptedToInstallSnapshot();
                    stepBackTo(answer.getSnapshotIndex() + 1);
                }
                getLeaderState().onFollowerCommitIndex(follower, answer.getSnapshotIndex());
            }
            case NOT_LEADER -> onFollowerTerm(answer.getTerm());
            default -> {}
        }
    }

    private void onTaken(long call, long matchIndex) {
        long[] before = getServer().getInfo().getFollowerMatchIndices();
        if (getFollower().updateMatchIndex(matchIndex)) {
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
            if (before != null) {
                rest.acknowledged(matchIndex, before);
            }
        }
        boolean wasFull = false;
        synchronized (this) {
            if (inFlight.remove(call) != null) {
                wasFull = !fits || inFlight.size() == MOST_IN_FLIGHT - 1;
                fits = true;
                refusals = 0;
            }
        }
        // During a rest, the sending thread watches for a stall.
        if (wasFull || rests()) {
            signals.release();
        }
    }

    private synchronized void onRefused(long call, long wantedIndex) {
        if (call >= firstValidCall) {
            long refusedIndex = Objects.requireNonNullElse(inFlight.get(call), RaftLog.INVALID_LOG_INDEX);
            notBeforeNanos = System.nanoTime() + Redial.pauseNanos(++refusals);
            stepBackTo(getNextIndexForInconsistency(refusedIndex, wantedIndex));
        }
    }

    /** Ratis gathers entries only while no heartbeat is due, but here those have their own thread. */
    @Override
    public long getHeartbeatWaitTimeMs() {
        return RaftLink.ANSWER_MILLIS;
    }

    @Override
    public synchronized boolean hasPendingDataRequests() {
        return !inFlight.isEmpty();
    }

    @Override
    public long getCallId() {
        return nextCall.get();
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return Comparator.naturalOrder();
    }

    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        hangUp();
        return super.stopAsync();
    }

    private void hangUp() {
        answers.close();
        heartbeats.close();
    }
}
