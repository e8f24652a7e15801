package almanac.engine.admit;

/**
 * Tells overload from a burst or a pause. A {@link FairQueue} is overloaded once its backlog has stayed long, and hardly shrunk from its longest, through
 * two seconds in which work kept ending. It stays so until a second passes without a refusal.
 *
 * <p>A refusal costs an event loop nearly as much as an answer, and frees its connection for the next request. So where the loops are the
 * bottleneck, prompt refusals would take the place of answers, and the queue would move back into the sockets. They are therefore paced,
 * and come the faster the more punctual the loops are. Its queue's lock guards it.
 */
final class StandingQueue {
    /** Under overload, work that has waited this long is refused. */
    static final long PATIENCE_MILLIS = 30;

    /** Fewer requests than this are no long backlog unless they wait for seconds. It is more than one Java client has under way. */
    private static final int MANY_REQUESTS = 1536;

    private static final long GRACE_MILLIS = 2000;

    /** So many requests, for this long, are no burst. The {@link Window} then holds back more, though nothing is refused yet. */
    static final int CROWD = 1024;

    private static final long CROWDED_MILLIS = 300;
    private static final long CALM_MILLIS = 1000;

    /** A gap between two events counts as no more than this. So a failover or a collection adds little. */
    private static final long LONGEST_GAP_MILLIS = 100;

    /** A loop whose timer is this late has no time to spare. */
    private static final long LATE_MILLIS = 4;

    private static final double FEWEST_REFUSALS_PER_ANSWER = 0.05;
    private static final double MOST_REFUSALS_PER_ANSWER = 32;

    private final long graceMillis;
    private long endedAtMillis;
    private long workedMillis;
    private long stoodMillis;
    private long crowdedMillis;
    private int mostRequests;
    private boolean isOn;
    private long refusedAtMillis;
    private long rangAtMillis;
    private long lateAtMillis = Long.MIN_VALUE / 2;
    private double refusalsPerAnswer;
    private double affordable;

    StandingQueue() {
        this(GRACE_MILLIS);
    }

    private StandingQueue(long graceMillis) {
        this.graceMillis = graceMillis;
    }

    /** For a queue that refuses only what has waited for all of its patience. */
    static StandingQueue never() {
        return new StandingQueue(Long.MAX_VALUE);
    }

    boolean isOn() {
        return isOn;
    }

    boolean isCrowded() {
        return isOn || crowdedMillis >= CROWDED_MILLIS;
    }

    /** Whether the node's own processors have just been short, which no wider window would mend. Known only in a crowd. */
    boolean isStarved(long nowMillis) {
        return nowMillis - lateAtMillis < CALM_MILLIS;
    }

    /** Under overload, the client of work that has waited so long has most likely given up. */
    boolean isStale(long waitedMillis) {
        return isOn && waitedMillis > CALM_MILLIS;
    }

    /** A clock that runs only while work keeps ending. */
    long workedMillis() {
        return workedMillis;
    }

    /** Whether the whole grace has passed on that clock. */
    boolean hasWorkedLongSince(long earlierWorkedMillis) {
        return workedMillis - earlierWorkedMillis >= graceMillis;
    }

    /** Call it before the others. */
    void endIfCalm(long nowMillis) {
        isOn &= nowMillis - refusedAtMillis < CALM_MILLIS;
    }

    /**
     * Some work has ended.
     *
     * @param requests that are in hand or wait
     * @param longestWaitMillis of those that wait
     */
    void ended(long nowMillis, int requests, long longestWaitMillis) {
        long gapMillis = Math.min(nowMillis - endedAtMillis, LONGEST_GAP_MILLIS);
        endedAtMillis = nowMillis;
        workedMillis += gapMillis;
        // The count dips whenever a round's answers have left and their clients' next requests are still unread.
        crowdedMillis = Math.clamp(crowdedMillis + (requests < CROWD ? -gapMillis : gapMillis), 0, 2 * CROWDED_MILLIS);
        if (isOn) {
            // What isn't used is kept for about one window's worth of answers.
            affordable = Math.min(affordable + refusalsPerAnswer, 256 * refusalsPerAnswer);
        } else if (requests < MANY_REQUESTS && longestWaitMillis < GRACE_MILLIS) {
            stoodMillis = 0;
        } else {
            mostRequests = stoodMillis == 0 ? requests : Math.max(mostRequests, requests);
            stoodMillis += gapMillis;
            if (stoodMillis >= graceMillis) {
                isOn = requests >= 0.8 * mostRequests;
                stoodMillis = 0;
                refusedAtMillis = nowMillis;
                refusalsPerAnswer = 1;
            }
        }
    }

    /** The queue's timer, which runs on an event loop, has rung. */
    void rang(long dueMillis, long nowMillis) {
        long gapMillis = Math.min(nowMillis - rangAtMillis, LONGEST_GAP_MILLIS);
        rangAtMillis = nowMillis;
        boolean isLate = nowMillis - dueMillis >= LATE_MILLIS;
        lateAtMillis = isLate ? nowMillis : lateAtMillis;
        double factor = isLate ? 0.7 : 1 + (double) gapMillis / LONGEST_GAP_MILLIS;
        refusalsPerAnswer =
                Math.clamp(factor * refusalsPerAnswer, FEWEST_REFUSALS_PER_ANSWER, MOST_REFUSALS_PER_ANSWER);
    }

    /** For work that has waited for longer than {@link #PATIENCE_MILLIS}. False if its refusal must come later. */
    boolean tryRefuse(long nowMillis) {
        refusedAtMillis = nowMillis;
        if (affordable < 1) {
            return false;
        }
        affordable--;
        return true;
    }
}
