package almanac.engine.lookup;

/**
 * A lookup's times, all counted from its arrival.
 *
 * @param waitEndMillis until when it waits for its version
 * @param barrierEndMillis until when it waits for the pointer service
 * @param endMillis by when a copy must have been reached
 */
record Deadline(long arrivalMillis, long waitEndMillis, long barrierEndMillis, long endMillis) {
    /** Even a lookup that waits for no version needs the time for one barrier. */
    private static final long BARRIER_MILLIS = 500;

    static Deadline of(long arrivalMillis, long waitMillis) {
        long millis = Math.min(waitMillis, Lookups.MAX_WAIT_MILLIS);
        return new Deadline(
                arrivalMillis,
                arrivalMillis + millis,
                arrivalMillis + Math.max(millis, BARRIER_MILLIS),
                arrivalMillis + Lookups.MAX_WAIT_MILLIS);
    }

    Deadline withBarrierFrom(long nowMillis) {
        return new Deadline(arrivalMillis, waitEndMillis, Math.min(nowMillis + BARRIER_MILLIS, endMillis), endMillis);
    }
}
