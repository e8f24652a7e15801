package almanac.server.pointer;

import almanac.engine.core.AlmanacException;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.net.ConnectException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the right follower stand for election as soon as the leader is gone. Ratis looks at its timer only once in each
 * timeout, so it notices after one to two of them, and whichever follower is first may lack the log to win. Here the
 * followers compare their silences, and once a majority has lost the leader, the one with the longest log stands. That is
 * an ordinary election, so safety rests on none of this, and Ratis's own timers remain behind it.
 */
final class Succession implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Succession.class);
    private static final int LOOKS_IN_AN_ELECTION = 15;

    /** A vote crosses three threads, and each may meet a pause. */
    private static final int PAUSES_IN_AN_ELECTION = 3;

    private static final int MOST_SLACK = 10;

    /** Counts recent terms. Where one election follows another, all members are slow, and a silent leader gets more time. */
    static final class Unrest {
        private static final long RECENT_MILLIS = 20_000;

        private final Deque<Long> beganAtMillis = new ArrayDeque<>();
        private long term = -1;

        long after(long presentTerm, long nowMillis) {
            if (presentTerm != term && term >= 0) {
                beganAtMillis.add(nowMillis);
            }
            term = presentTerm;
            beganAtMillis.removeIf(millis -> nowMillis - millis > RECENT_MILLIS);
            return Math.min(beganAtMillis.size(), RaftSettings.LONGEST_TIMEOUT_FACTOR);
        }
    }

    private final Supplier<@Nullable RaftRun> run;
    private final Supplier<List<NodeConfig>> members;
    private final MemberCalls calls;
    private final long electionMillis;
    private final long lookMillis;
    private final Unrest unrest = new Unrest();
    private final Pauses pauses = new Pauses();
    private long lastSilenceMillis;
    private long lullEndedMillis = nowMillis();
    private volatile long pauseMillis;
    private volatile long slack = 1;
    private volatile boolean closed;

    Succession(
            Supplier<@Nullable RaftRun> run,
            Supplier<List<NodeConfig>> members,
            MemberCalls calls,
            long electionMillis) {
        this.run = run;
        this.members = members;
        this.calls = calls;
        this.electionMillis = electionMillis;
        this.lookMillis = Math.ceilDiv(electionMillis, LOOKS_IN_AN_ELECTION);
    }

    void start() {
        Thread.ofPlatform().name("pointer-succession").daemon().start(() -> {
            while (!closed) {
                try {
                    RaftRun running = run.get();
                    if (running != null) {
                        look(running);
                    }
                } catch (IOException | RuntimeException e) {
                    LOG.debug("Ratis is closing, or changing its role", e);
                }
                long dueMillis = nowMillis() + lookMillis;
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(lookMillis));
                pauseMillis = pauses.after(nowMillis() - dueMillis, nowMillis());
            }
        });
    }

    /** How many times as long as usual to wait for other members: more after several elections, and while this process is starved. Any thread. */
    long slack() {
        return slack;
    }

    /** Such a member is no better a leader than a slow one. Any thread. */
    boolean isStarved() {
        return pauseMillis > electionMillis / 2;
    }

    private static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    /** An idle leader speaks twice in an election's time, and a busy one at every look. One whose port is closed is dead, and gets no more than that. */
    private void look(RaftRun running) throws IOException {
        String leader = running.followedLeader();
        Silence own = running.silence();
        if (own.millis() < lastSilenceMillis && lastSilenceMillis >= 4 * lookMillis) {
            lullEndedMillis = nowMillis();
        }
        lastSilenceMillis = own.millis();
        boolean wasBusy = nowMillis() - lullEndedMillis > 3 * electionMillis;
        long heartbeatMillis = lookMillis + (wasBusy ? lookMillis : electionMillis / 2);
        List<String> voters = running.voters();
        long elections = unrest.after(own.term(), nowMillis());
        slack = Math.clamp(Math.max(elections, PAUSES_IN_AN_ELECTION * pauseMillis / electionMillis), 1, MOST_SLACK);
        running.timers()
                .setLongestTimeout(
                        electionMillis * Math.max(RaftSettings.LONGEST_TIMEOUT_FACTOR, PAUSES_IN_AN_ELECTION * slack));
        if (leader == null || own.millis() < heartbeatMillis || !voters.contains(own.id())) {
            return;
        }
        Map<String, CompletableFuture<Silence>> asked = members.get().stream()
                .filter(member -> voters.contains(member.id()) && !member.id().equals(own.id()))
                .collect(Collectors.toMap(NodeConfig::id, calls::silence));
        var _ = CompletableFuture.allOf(asked.values().toArray(CompletableFuture<?>[]::new))
                .exceptionally(_ -> null)
                .completeOnTimeout(null, 2 * lookMillis * slack, TimeUnit.MILLISECONDS)
                .join();
        long patienceMillis = isRefused(asked.get(leader)) ? heartbeatMillis : electionMillis * slack;
        List<Silence> others = asked.values().stream()
                .filter(answer -> answer.state() == CompletableFuture.State.SUCCESS)
                .map(CompletableFuture::resultNow)
                .toList();
        Silence now = running.silence();
        if (shouldStand(now, others, voters.size(), patienceMillis)) {
            LOG.info(
                    "pointer member {} stands for election: {} has been silent for {} ms",
                    now.id(),
                    leader,
                    now.millis());
            running.standInPlaceOf(leader);
        }
    }

    static boolean shouldStand(Silence own, List<Silence> others, int voters, long patienceMillis) {
        List<Silence> deserted = others.stream()
                .filter(other -> other.logEnd().groupId() == own.logEnd().groupId())
                .filter(other -> other.term() == own.term() && other.millis() >= patienceMillis)
                .toList();
        return own.millis() >= patienceMillis
                && deserted.size() + 1 > voters / 2
                && deserted.stream().allMatch(own::standsBefore);
    }

    private static boolean isRefused(@Nullable CompletableFuture<Silence> answer) {
        return answer != null
                && answer.state() == CompletableFuture.State.FAILED
                && AlmanacException.unwrap(answer.exceptionNow()) instanceof ConnectException;
    }

    @Override
    public void close() {
        closed = true;
    }
}
