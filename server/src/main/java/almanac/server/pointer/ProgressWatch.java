package almanac.server.pointer;

import java.util.concurrent.TimeUnit;

/**
 * Notices that a member applies nothing although it should, whatever the cause: Ratis can lose a thread or a connection
 * and still call itself alive. One thread uses it.
 */
final class ProgressWatch {
    private static final int ELECTIONS_WITHOUT_LEADER = 10;

    /** Longer, since a disk that is slow for a moment looks the same, and so does the first election of a cold process. */
    private static final int ELECTIONS_OTHERWISE = 30;

    private static final int MOST_DOUBLINGS = 4;

    private final long electionNanos;
    private Position applied = Position.NONE;
    private long checkedAtNanos = System.nanoTime();
    private long stalledNanos;
    private long term;
    private int doublings;
    private boolean hasSeenLeader;

    ProgressWatch(RaftSettings settings) {
        electionNanos = TimeUnit.MILLISECONDS.toNanos(settings.electionMillis());
    }

    /** A new run gets the whole of its patience. */
    void startOver() {
        stalledNanos = 0;
        checkedAtNanos = System.nanoTime();
    }

    /** Its patience doubles each time that it says so in vain, so that a group that is merely slow gets to finish. See also {@link Succession#slack}. */
    boolean isStuck(Census census, boolean hasEntriesToApply, long slack) {
        long now = System.nanoTime();
        // A pause of this process is no time in which it could have got on.
        long passedNanos = Math.min(now - checkedAtNanos, 2 * electionNanos);
        checkedAtNanos = now;
        hasSeenLeader |= census.leader().isPresent();
        Position position = census.self().position();
        if (!position.equals(applied)) {
            applied = position;
            stalledNanos = 0;
            doublings = 0;
            return false;
        }
        if (census.self().term() != term) {
            // An election has reached a majority, so Ratis works. Starting it anew would only take more processor time.
            term = census.self().term();
            stalledNanos = 0;
        }
        boolean hasWork = hasEntriesToApply
                || census.leader()
                        .map(leader -> leader.position().isAfter(position))
                        .orElse(true);
        stalledNanos = hasWork && census.selfIsInRunningQuorum() ? stalledNanos + passedNanos : 0;
        int elections = hasSeenLeader && census.leader().isEmpty() ? ELECTIONS_WITHOUT_LEADER : ELECTIONS_OTHERWISE;
        if (stalledNanos < (slack * elections * electionNanos) << doublings) {
            return false;
        }
        doublings = Math.min(doublings + 1, MOST_DOUBLINGS);
        return true;
    }
}
