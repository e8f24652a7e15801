package almanac.engine.storage;

import almanac.engine.catalog.Ids;
import almanac.engine.port.FileMemory;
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
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The row files that a node has on its disk, each whole or as an {@link Excerpt} of some stripes. Tasks only. */
final class OpenRowFiles {
    private static final Logger LOG = LoggerFactory.getLogger(OpenRowFiles.class);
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

        private int inCommon(Kept other) {
            return stripes.intersection(other.stripes).count();
        }

        private String name() {
            return "excerpt/" + ObjectNames.of((Address.Stored) file.address()) + "/" + Ids.text(stripes.id());
        }
    }

    /** A mapping that is read in long stretches. On the disk, each of their pages would be a wait of its own. */
    private record Paged(MemorySegment mapping, FileMemory memory) implements Source {
        @Override
        public long size() {
            return mapping.byteSize();
        }

        @Override
        public int expect(long offset, int length) {
            return 0;
        }

        @Override
        public void copy(long offset, byte[] target, int at, int length) {
            if (memory.isScarce()) {
                memory.request(mapping, offset, length);
                memory.await(mapping, offset, length);
            }
            MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, offset, target, at, length);
        }
    }

    private final Scheduler scheduler;
    private final MappedFiles disk;
    private final ObjectStore store;
    private final Gateways gateways;
    private final Shared<Kept, MemorySegment> mapped;
    /** Each file's stripes, once for each user of their mapping. */
    private final Map<FileRef, List<StripeSet>> used = new HashMap<>();

    private final Permits excerpts;
    private final Permits thinExcerpts;

    OpenRowFiles(Scheduler scheduler, MappedFiles disk, ObjectStore store, Gateways gateways) {
        this.gateways = gateways;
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
        used.computeIfAbsent(kept.file(), _ -> new ArrayList<>(2)).add(kept.stripes());
        return mapped.acquire(
                kept,
                () -> kept.stripes().isAll()
                        ? openWhole(kept.file(), hash, route)
                        : scheduler.spawn(() -> foundOrFetched(kept, hash, route)));
    }

    private CompletableFuture<MemorySegment> openWhole(FileRef file, KeyHash hash, MappedFiles.Route route) {
        return route.gateway() == null || disk.wasLeft(file) || RowFile.needsUpgrade(file)
                ? disk.openRows(file, hash, route)
                : scheduler.spawn(() -> scheduler.await(
                        disk.openRows(file, hash, gateways.prepare(file, StripeSet.ALL, hash.seed(), route))));
    }

    void release(Kept kept) {
        used.computeIfPresent(kept.file(), (_, all) -> all.remove(kept.stripes()) && all.isEmpty() ? null : all);
        mapped.release(kept);
    }

    private MemorySegment foundOrFetched(Kept kept, KeyHash hash, MappedFiles.Route route) {
        Kept like = mostLike(kept);
        // A neighbour sends all of an excerpt.
        boolean isMostlyHere =
                like != null && 2 * like.inCommon(kept) >= kept.stripes().count();
        MemorySegment found = find(kept, isMostlyHere ? List.of() : route.neighbours());
        if (found == null && like == null && route.gateway() != null) {
            found = find(
                    kept,
                    gateways.prepare(kept.file(), kept.stripes(), hash.seed(), route)
                            .neighbours());
        }
        Permits turns = kept.stripes().count() <= THIN_STRIPES ? thinExcerpts : excerpts;
        return found != null ? found : turns.with(() -> cutOrFetch(kept));
    }

    private @Nullable MemorySegment find(Kept kept, List<String> neighbours) {
        return scheduler.await(disk.find(
                        kept.name(),
                        neighbours,
                        kept.stripes().partOf(kept.file().length()))
                .exceptionally(_ -> null));
    }

    /** What is open of the same file, with the most of these stripes. Null if none of them is here. */
    private @Nullable Kept mostLike(Kept wanted) {
        return used.getOrDefault(wanted.file(), List.of()).stream()
                .map(stripes -> new Kept(wanted.file(), stripes))
                .filter(other -> other.inCommon(wanted) > 0 && mapped.peek(other) != null)
                .max(Comparator.comparingInt(wanted::inCommon))
                .orElse(null);
    }

    private MemorySegment cutOrFetch(Kept kept) {
        Kept like = mostLike(kept);
        if (like != null) {
            MemorySegment mapping = mapped.acquire(like, CompletableFuture::new).resultNow();
            try {
                return fetch(kept, scheduler.computed(() -> like.over(new Paged(mapping, disk.memory()))));
            } catch (RuntimeException e) {
                if (MappedFiles.isFull(e)) {
                    throw e;
                }
                LOG.info(
                        "Fetching all of {}, since it couldn't be cut from this node's rows: {}",
                        kept.name(),
                        e.toString());
            } finally {
                mapped.release(like);
            }
        }
        return fetch(kept, null);
    }

    private MemorySegment fetch(Kept kept, @Nullable Source held) {
        String object = ObjectNames.of((Address.Stored) kept.file().address());
        ExcerptWriter.Store ranges = stretches -> stretches.stream()
                .map(stretch -> store.get(object, stretch.start(), stretch.length(), ObjectStore.Lane.BULK))
                .toList()
                .stream()
                .map(scheduler::await)
                .toList();
        Supplier<ExcerptWriter> plan = () -> new ExcerptWriter(
                kept.file(), kept.stripes(), ranges, store.isDear() ? DEAR_GAP_BYTES : GAP_BYTES, held);
        ExcerptWriter excerpt = held == null
                ? StoredFiles.checked(kept.file(), () -> plan.get().fetchRows())
                : scheduler.computed(plan).fetchRows();
        return scheduler.await(disk.makeWith(List.of(), kept.name(), excerpt.bytes(), excerpt::write));
    }
}
