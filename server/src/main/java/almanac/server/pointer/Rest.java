package almanac.server.pointer;

import java.util.concurrent.TimeUnit;

/**
 * Lets a follower that commits don't wait for take its entries in batches, which spares it most of its syncs. It is called back
 * as soon as commits stall. This only ever delays a message, which Raft allows. Any thread.
 */
final class Rest {
    /** The first entry after this goes to all followers at once, so a quicker one wins its place back. */
    static final long LEAST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    static final long MOST_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    /** Commits have stalled if an entry is still open after so long. */
    static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private boolean resting;
    private long sentNanos;
    private long lastIndex;
    private long watchedIndex;
    private long watchedNanos;

    Rest(long nowNanos) {
        this.sentNanos = nowNanos;
        this.watchedNanos = nowNanos;
    }

    /** {@code matchIndices} are those of all followers, from before this acknowledgement counts. */
    synchronized void acknowledged(long index, long[] matchIndices) {
        int ahead = 0;
        for (long match : matchIndices) {
            ahead += match >= index ? 1 : 0;
        }
        resting = ahead >= (matchIndices.length + 1) / 2;
    }

    synchronized void sent(long nowNanos) {
        sentNanos = nowNanos;
    }

    /** While it says so, ask again with each new entry, and within {@link #STALL_NANOS}. */
    synchronized boolean goesOn(long nowNanos, long lastInLog, long committed) {
        if (nowNanos - sentNanos >= (lastInLog > lastIndex ? LEAST_NANOS : MOST_NANOS)) {
            resting = false;
        }
        lastIndex = Math.max(lastIndex, lastInLog);
        if (committed >= watchedIndex) {
            watchedIndex = lastIndex;
            watchedNanos = nowNanos;
        } else if (nowNanos - watchedNanos >= STALL_NANOS) {
            resting = false;
        }
        return resting;
    }
}
