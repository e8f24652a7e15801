package almanac.bench;

import org.jspecify.annotations.Nullable;

/**
 * The acknowledged edits of one key, newest first. At most one more is in flight, so each has a version of its own.
 * {@link TableModel} writes under its lock, and any thread reads without one.
 */
final class KeyHistory {
    static final long NONE_IN_FLIGHT = Long.MAX_VALUE;

    /** The mask of a put or a delete. */
    static final long WHOLE_ROW = -1;

    static final class Edit {
        final long version;
        final long row;

        /** The columns that the edit wrote. */
        final long mask;

        final int second;

        /** True if it sums up the edits up to its version, which have been forgotten. */
        final boolean summary;

        volatile @Nullable Edit previous;

        Edit(long version, long row, long mask, int second, boolean summary, @Nullable Edit previous) {
            this.version = version;
            this.row = row;
            this.mask = mask;
            this.second = second;
            this.summary = summary;
            this.previous = previous;
        }
    }

    final int key;

    /** The edit in flight will get a version above this one. */
    volatile long inFlightAfter = NONE_IN_FLIGHT;

    /** The edit in flight will get no outcome. */
    volatile boolean isAbandoned;

    volatile @Nullable Edit newest;

    /** Counts down to the next look for edits to forget. */
    int editsUntilTrim = 2;

    KeyHistory(int key, @Nullable Edit newest) {
        this.key = key;
        this.newest = newest;
    }
}
