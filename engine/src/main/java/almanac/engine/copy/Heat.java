package almanac.engine.copy;

/** How busy a copy has been lately. It counts lookups and not keys, so that a scan in large batches counts for little. */
final class Heat {
    static final long ROUND_MILLIS = 1000;

    /** Each round forgets one part in so many. */
    private static final int REMEMBERED_ROUNDS = 10;

    /** A burst, or a scan that passes through, doesn't repay reading a table. */
    private static final int LEAST_ROUNDS = 3;

    /** Since the last round. Any thread adds to it without a lock, so it is rough. */
    int lookups;

    private float recent;

    /** A bit for each of the last rounds in which it was looked up. */
    private int rounds;

    private volatile boolean isTouched;
    private int idleRounds;
    private boolean wasUsed;

    /** For a use that is no lookup, such as a commit. It keeps the copy awake, and holds nothing in memory. */
    void touch() {
        isTouched = true;
    }

    int idleRounds() {
        return isInUse() ? 0 : idleRounds;
    }

    /** Whether nobody has wanted it since the node started. */
    boolean isUnused() {
        return !isInUse() && !wasUsed;
    }

    private boolean isInUse() {
        return isTouched || lookups > 0;
    }

    void endRound() {
        if (isInUse()) {
            idleRounds = 0;
            wasUsed = true;
            isTouched = false;
        } else {
            idleRounds++;
        }
        int counted = lookups;
        lookups = 0;
        rounds = rounds << 1 | (counted > 0 ? 1 : 0);
        recent = rounds == 0 ? 0 : recent - recent / REMEMBERED_ROUNDS + counted;
    }

    double recent() {
        return recent;
    }

    boolean isSteady() {
        return Integer.bitCount(rounds) >= LEAST_ROUNDS;
    }

    void cool() {
        rounds = 0;
    }
}
