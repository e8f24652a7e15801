package almanac.bench;

import java.util.List;

/** One quantity of a soak, with a value for each window: NaN where it could not be had. */
record Curve(Kind kind, String name, List<Double> values) {
    enum Kind {
        LOOKUP_LATENCY("lookup_p99_ms", "Lookups, p99 in ms", 0),
        EDIT_LATENCY("edit_p99_ms", "Edits, p99 in ms", 0),
        HEAP("heap_mb", "Heap after collection, MB", 16),
        ANONYMOUS("anonymous_mb", "Anonymous resident memory, MB", 16),
        DISK("disk_mb", "Disk, MB", 16),
        FILES("files", "Files", 16);

        final String column;
        final String title;

        /** A rise that is too small to matter, whatever its share of a small total. */
        final double slack;

        Kind(String column, String title, double slack) {
            this.column = column;
            this.title = title;
            this.slack = slack;
        }
    }

    String column() {
        return name + "_" + kind.column;
    }

    boolean isKnown() {
        return values.stream().anyMatch(value -> !value.isNaN());
    }
}
