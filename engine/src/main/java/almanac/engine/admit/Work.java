package almanac.engine.admit;

/**
 * The classes of short requests. Each has a queue of its own in the {@link Admission}. Long polls, exports and large uploads are in
 * none: they last as long as their clients like, and the {@link Budget} bounds them.
 */
public enum Work {
    /** Its event loop's time is what runs short, so it has {@link LookupRounds} in place of a window. */
    LOOKUP(0, 2000),

    /** With the way to the copies, this delay keeps an edit within the 100 ms in which it should be visible. */
    EDIT(25, 10_000),

    /** Listings, pages of rows and the like. */
    READ(500, 10_000),

    /** A small file in one request. */
    UPLOAD(500, 10_000);

    /** How long its work may queue behind other work that has begun. */
    final long delayMillis;

    /** The longest that it waits to begin. */
    final long patienceMillis;

    Work(long delayMillis, long patienceMillis) {
        this.delayMillis = delayMillis;
        this.patienceMillis = patienceMillis;
    }
}
