package almanac.engine.copy;

/** How busy a copy has been lately. It counts lookups and not keys, so that a scan in large batches counts for little. */
final class Heat {
    static final long ROUND_MILLIS = 1000;

    /** Each round forgets one part in so many. */
    private static final int REMEMBERED_ROUNDS = 10;

    /** A burst, or a scan that passes through, doesn't repay reading a table. */
    private static final int LEAST_ROUNDS = 3;

    /** A table that is silent for so many times its usual gap has gone out of use, and starts afresh. */
    private static final int SILENT_GAPS = 8;

    private static final int LEAST_SILENT_ROUNDS = 32;
    private static final int MOST_SILENT_ROUNDS = 600;

    /** So many keys without one that comes again are a scan. */
    private static final int SCAN_KEYS = 2000;

    /** A scan gets the memory that others have hardly any use for. */
    private static final int SCAN_DISCOUNT = 64;

    /** Since the last round. Any thread adds to it without a lock, so it is rough. */
    int lookups;

    /** The keys that were lately read from the disk since the row cache last had one. It is as rough. */
    int freshKeys;

    private float recent;

    /** In how many rounds it was looked up, as far as that matters, and how many usually lie between them. */
    private int rounds;

    private float gapRounds;
    private int silentRounds;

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
        freshKeys -= freshKeys / REMEMBERED_ROUNDS;
        recent += counted - recent / REMEMBERED_ROUNDS;
        silentRounds++;
        if (counted > 0) {
            gapRounds = rounds == 0 ? MOST_SILENT_ROUNDS : gapRounds + (silentRounds - gapRounds) / rounds;
            rounds = Math.min(rounds + 1, REMEMBERED_ROUNDS);
            silentRounds = 0;
        } else if (silentRounds > Math.clamp(SILENT_GAPS * gapRounds, LEAST_SILENT_ROUNDS, MOST_SILENT_ROUNDS)) {
            cool();
        }
    }

    /** About how many lookups a round it has. The last few rounds say little of a table that is asked for seldom. */
    double rate() {
        double bySpacing = rounds == 0 ? 0 : 1.0 / Math.max(gapRounds, silentRounds);
        double rate = Math.max(bySpacing, (recent - LEAST_ROUNDS) / REMEMBERED_ROUNDS);
        return isScanned() ? rate / SCAN_DISCOUNT : rate;
    }

    boolean isSteady() {
        return rounds >= LEAST_ROUNDS;
    }

    boolean isScanned() {
        return freshKeys > SCAN_KEYS;
    }

    void cool() {
        recent = 0;
        rounds = 0;
    }
}
