package almanac.engine.history;

import almanac.engine.core.TableName;
import almanac.engine.port.Scheduler;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Keeps the versions that had to be rebuilt for a page, since the next page will want them too. Tasks only. */
final class PagedVersions {
    private static final int MOST_KEPT = 16;

    /** @param base tells the version after a purge from the one before, whose files are erased */
    private record Id(TableName name, long version, FileRef base) {
        Id(TableName name, Table stored) {
            this(name, stored.version(), stored.snapshot().base());
        }
    }

    private static final class Kept {
        final CompletableFuture<History.Pinned> pinned;
        int readers;
        long usedAtMillis;

        Kept(CompletableFuture<History.Pinned> pinned) {
            this.pinned = pinned;
        }
    }

    private final Scheduler scheduler;
    private final long idleMillis;
    private final Map<Id, Kept> kept = new HashMap<>();

    PagedVersions(Scheduler scheduler, long idleMillis) {
        this.scheduler = scheduler;
        this.idleMillis = idleMillis;
    }

    boolean has(TableName name, Table stored) {
        return kept.containsKey(new Id(name, stored));
    }

    <T> T read(TableName name, Table stored, Supplier<History.Pinned> pin, Function<Table, T> read) {
        Id id = new Id(name, stored);
        if (!kept.containsKey(id) && kept.size() >= MOST_KEPT) {
            try (History.Pinned pinned = pin.get()) {
                return read.apply(pinned.table());
            }
        }
        Kept entry = kept.computeIfAbsent(id, _ -> {
            Kept fresh = new Kept(scheduler.spawn(pin));
            scheduler.start("keep a version", () -> closeWhenIdle(id, fresh));
            return fresh;
        });
        entry.readers++;
        try {
            return read.apply(scheduler.await(entry.pinned).table());
        } catch (RuntimeException e) {
            if (entry.pinned.isCompletedExceptionally()) {
                kept.remove(id, entry);
            }
            throw e;
        } finally {
            entry.readers--;
            entry.usedAtMillis = scheduler.monotonicMillis();
        }
    }

    private void closeWhenIdle(Id id, Kept entry) {
        do {
            scheduler.sleep(idleMillis);
        } while (entry.readers > 0 || scheduler.monotonicMillis() - entry.usedAtMillis < idleMillis);
        if (kept.remove(id, entry)) {
            scheduler.await(entry.pinned).close();
        }
    }
}
