package almanac.bench;

/**
 * The hot table's files when each is much like the last: file 0, and one for each of {@code count} nights. A file has a
 * fixed number of slots, and each slot takes its turn to change once in {@code 1 / changed} nights. Nine in ten slots then
 * get new values. The tenth loses its row for good, and gains one with a new key.
 *
 * @param fleeting whether those of the first night gain one every night instead, so that each night removes what the last added
 */
record Nights(double changed, boolean shuffled, int count, boolean fleeting) {
    static final int MOST = 1000;

    private static final int SLOTS_PER_CHURN = 10;

    Nights(double changed, boolean shuffled, int count) {
        this(changed, shuffled, count, false);
    }

    /** How often the slot has changed by that night. */
    int changes(long seed, int slot, int night) {
        double turn = (Dataset.mix(~seed ^ slot) >>> 11) * 0x1p-53;
        return fleeting && churns(slot) ? night * (int) (turn + changed) : (int) (turn + night * changed);
    }

    /** No slot changes more often. */
    int mostChanges() {
        return fleeting ? count : (int) Math.ceil(count * changed);
    }

    long keyLimit(int rows) {
        return rows + (long) mostChanges() * churning(rows);
    }

    /** Whether the slot's changes are of its key rather than of its values. */
    static boolean churns(int slot) {
        return slot % SLOTS_PER_CHURN == 0;
    }

    /** A slot's first key is its own number, and later ones come after all of those. */
    static int key(int slot, int changes, int rows) {
        return changes == 0 || !churns(slot) ? slot : rows + (changes - 1) * churning(rows) + slot / SLOTS_PER_CHURN;
    }

    static int slotOf(int key, int rows) {
        return key < rows ? key : (key - rows) % churning(rows) * SLOTS_PER_CHURN;
    }

    /** The slot on a line of a night's file. A shuffle mixes the line's bits reversibly until they fall below {@code rows}. */
    int slotAt(long seed, int line, int rows, int night) {
        if (!shuffled || night == 0) {
            return line;
        }
        int bits = Long.SIZE - Long.numberOfLeadingZeros(rows);
        long salt = Dataset.mix(seed + night);
        long slot = line;
        do {
            for (int round = 0; round < 3; round++) {
                slot = (slot * 0x9E3779B97F4A7C15L + (salt >>> 16 * round)) & ((1L << bits) - 1);
                slot ^= slot >>> (bits + 1) / 2;
            }
        } while (slot >= rows);
        return (int) slot;
    }

    private static int churning(int rows) {
        return Math.ceilDiv(rows, SLOTS_PER_CHURN);
    }
}
