package almanac.bench;

import java.util.Locale;

/** What is timed, with the bounds that it is held to in its worst window. */
enum Series {
    LOOKUP_REPLACED("lookup, replaced", 5, Series.UNBOUNDED),
    LOOKUP_OTHERS("lookup, others", 5, Series.UNBOUNDED),
    ACKNOWLEDGED_REPLACED("edit acknowledged, replaced", Series.UNBOUNDED, Series.UNBOUNDED),
    ACKNOWLEDGED_OTHERS("edit acknowledged, others", Series.UNBOUNDED, Series.UNBOUNDED),
    VISIBLE_REPLACED("edit visible, replaced", 100, 2000),
    VISIBLE_OTHERS("edit visible, others", 100, 2000),
    UPLOAD_ACKNOWLEDGED("small upload acknowledged", Series.UNBOUNDED, Series.UNBOUNDED),
    UPLOAD_LIVE("upload acknowledged to live", Series.UNBOUNDED, 1000),
    /** From due to sent. It is part of the lookups' and edits' times, and tells how much of them is not the cluster's. */
    LATENESS("generator's own lateness", 5, Series.UNBOUNDED);

    static final int UNBOUNDED = Integer.MAX_VALUE;

    final String label;
    final int p99BoundMillis;
    final int maxBoundMillis;

    Series(String label, int p99BoundMillis, int maxBoundMillis) {
        this.label = label;
        this.p99BoundMillis = p99BoundMillis;
        this.maxBoundMillis = maxBoundMillis;
    }

    String key() {
        return name().toLowerCase(Locale.ROOT);
    }
}
