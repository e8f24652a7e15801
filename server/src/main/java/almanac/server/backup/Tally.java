package almanac.server.backup;

import java.util.concurrent.atomic.AtomicLong;

/** How far a backup or a recovery has come. Any thread. */
public final class Tally {
    private final AtomicLong tables = new AtomicLong();
    private final AtomicLong bytes = new AtomicLong();

    public long tables() {
        return tables.get();
    }

    public long bytes() {
        return bytes.get();
    }

    void addTable() {
        tables.incrementAndGet();
    }

    void addBytes(long more) {
        bytes.addAndGet(more);
    }
}
