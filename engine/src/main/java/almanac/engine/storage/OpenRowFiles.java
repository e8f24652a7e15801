package almanac.engine.storage;

import almanac.engine.catalog.Ids;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Permits;
import almanac.format.bytes.Address;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.rows.Excerpt;
import almanac.format.rows.ExcerptWriter;
import almanac.format.rows.RowFile;
import almanac.format.rows.Source;
import almanac.format.rows.StripeSet;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The row files that a node has on its disk, each whole or as an {@link Excerpt} of some stripes. Tasks only. */
final class OpenRowFiles {
    /** Each is on the heap until it is written. */
    private static final int EXCERPTS_AT_ONCE = 4;

    /** Those of a few stripes are mostly round trips, and an edit may be waiting for them. */
    private static final int THIN_EXCERPTS_AT_ONCE = 16;

    private static final int THIN_STRIPES = 4;

    /** What costs as much as a request: to a store node, and to a bucket. */
    private static final int GAP_BYTES = 32 << 10;

    private static final int DEAR_GAP_BYTES = 512 << 10;

    /** What is kept of one file. */
    record Kept(FileRef file, StripeSet stripes) {
        /** A file of an earlier release has no stripes until it is upgraded whole. */
        Kept {
            stripes = RowFile.needsUpgrade(file) ? StripeSet.ALL : stripes;
        }

        /** Reads the mapping as if it were the whole file. */
        Source over(Source mapping) {
            return stripes.isAll() ? mapping : new Excerpt(file, mapping);
        }

        private String name() {
            return "excerpt/" + ObjectNames.of((Address.Stored) file.address()) + "/" + Ids.text(stripes.id());
        }
    }

    private final Scheduler scheduler;
    private final MappedFiles disk;
    private final ObjectStore store;
    private final Shared<Kept, MemorySegment> mapped;
    private final Permits excerpts;
    private final Permits thinExcerpts;

    OpenRowFiles(Scheduler scheduler, MappedFiles disk, ObjectStore store) {
        this.scheduler = scheduler;
        this.disk = disk;
        this.store = store;
        excerpts = new Permits(scheduler, EXCERPTS_AT_ONCE);
        thinExcerpts = new Permits(scheduler, THIN_EXCERPTS_AT_ONCE);
        mapped = new Shared<>(scheduler, (kept, _) -> {
            if (kept.stripes().isAll()) {
                disk.release(kept.file());
            } else {
                disk.release(kept.name());
            }
        });
    }

    /** Each call is matched by one {@link #release}, even if the future fails.  */
    CompletableFuture<MemorySegment> acquire(Kept kept, KeyHash hash, MappedFiles.Route route) {
        return mapped.acquire(
                kept,
                () -> kept.stripes().isAll()
                        ? disk.openRows(kept.file(), hash, route)
                        : scheduler.spawn(() -> foundOrFetched(kept, route)));
    }

    void release(Kept kept) {
        mapped.release(kept);
    }

    private MemorySegment foundOrFetched(Kept kept, MappedFiles.Route route) {
        MemorySegment found = scheduler.await(disk.find(
                        kept.name(),
                        route.neighbours(),
                        kept.stripes().partOf(kept.file().length()))
                .exceptionally(_ -> null));
        Permits turns = kept.stripes().count() <= THIN_STRIPES ? thinExcerpts : excerpts;
        return found != null ? found : turns.with(() -> fetch(kept));
    }

    private MemorySegment fetch(Kept kept) {
        String object = ObjectNames.of((Address.Stored) kept.file().address());
        ExcerptWriter.Store ranges = stretches -> stretches.stream()
                .map(stretch -> store.get(object, stretch.start(), stretch.length(), ObjectStore.Lane.BULK))
                .toList()
                .stream()
                .map(scheduler::await)
                .toList();
        ExcerptWriter excerpt = StoredFiles.checked(
                kept.file(),
                () -> new ExcerptWriter(
                        kept.file(), kept.stripes(), ranges, store.isDear() ? DEAR_GAP_BYTES : GAP_BYTES));
        return scheduler.await(disk.makeWith(List.of(), kept.name(), excerpt.bytes(), excerpt::write));
    }
}
