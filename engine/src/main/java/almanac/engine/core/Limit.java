package almanac.engine.core;

import java.util.Locale;

/** What is limited for each tenant. A rate counts the requests that one node receives; a quota, the whole cluster. */
public enum Limit {
    EDITS_PER_SECOND(1, 1_000_000),
    KEYS_PER_SECOND(1, 50_000_000),
    STORAGE_BYTES(0, 1L << 40),
    TABLES(0, 100_000);

    private final long least;
    private final long standard;

    Limit(long least, long standard) {
        this.least = least;
        this.standard = standard;
    }

    /** The name as clients see it. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** The name of the setting that holds the cluster's default. */
    public String setting() {
        return "tenant_" + label();
    }

    public long least() {
        return least;
    }

    /** The default of that setting. */
    public long standard() {
        return standard;
    }
}
