package almanac.engine.admit;

/**
 * What the {@link Admission} knows of a request. Its memory is charged to the {@link Budget}
 * beforehand, which bounds the queues in bytes.
 *
 * @param bytes about the size of what it asks for
 * @param deadlineMillis see {@link Deadlines}
 * @param readsRows whether it is an edit that needs its row, and so may have to wait for a copy of its table
 */
public record Ticket(String tenant, Work work, long bytes, long deadlineMillis, boolean readsRows) {
    private static final int BYTES_PER_WEIGHT = 1024;

    public Ticket(String tenant, Work work, long bytes, long deadlineMillis) {
        this(tenant, work, bytes, deadlineMillis, false);
    }

    /** In units of the smallest request. Even the largest leaves room for a few beside it, which the budget bounds. */
    long weight() {
        return Math.min(1 + bytes / BYTES_PER_WEIGHT, Window.QUIET);
    }
}
