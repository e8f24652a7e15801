package almanac.engine.storage;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Ids;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.MappedFiles.Route;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Tasks;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.rows.IndexLayout;
import almanac.format.rows.IndexWriter;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.RowGroups;
import almanac.format.rows.RowHasher;
import almanac.format.rows.RowHashes;
import almanac.format.rows.RowSet;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The row sets that a node has at hand: their files unpacked, and the index that it has made of them. A file is hashed as
 * it arrives, so little is left to do after a set's last. Tasks only.
 */
public final class OpenRowSets {
    private record Hashed(String name, IndexWriter.Hashes hashes) {}

    /**
     * The other serving nodes with which this one shares the making of an index.
     *
     * @param place this node's among them all, which says at which file it starts
     */
    public record Partners(List<String> others, int place) {
        public static final Partners NONE = new Partners(List.of(), 0);
    }

    private record Kept(RowSet set, long untilMillis) {}

    private final Scheduler scheduler;
    private final MappedFiles disk;
    private final Shared<FileRef, RowGroups> unpacked;
    private final Shared<FileRef, Hashed> hashed;
    private final Shared<Long, IndexedRows> indexed;

    /** The sets that nobody may be using, the one that was used longest ago first. */
    private final SequencedMap<Long, Kept> kept = new LinkedHashMap<>();

    private final Queue<RowHasher.Scratch> scratch = new ConcurrentLinkedQueue<>();

    public OpenRowSets(Scheduler scheduler, MappedFiles disk) {
        this.scheduler = scheduler;
        this.disk = disk;
        unpacked = new Shared<>(scheduler, (file, _) -> disk.release(file));
        hashed = new Shared<>(scheduler, (file, made) -> {
            disk.release(made.name());
            unpacked.release(file);
        });
        indexed = new Shared<>(scheduler, (_, rows) -> {
            indexNames(rows.set()).forEach(disk::release);
            rows.set().files().forEach(unpacked::release);
        });
    }

    public void start() {
        Tasks.repeat(scheduler, "let go of row files", 1000, () -> {
            List.copyOf(kept.values()).stream()
                    .filter(held -> held.untilMillis() <= scheduler.monotonicMillis())
                    .forEach(held -> forget(held.set()));
            if (hashed.size() == 0) {
                scratch.clear();
            }
        });
    }

    /** Gets one file of a set ready. Each call is matched by one {@link #releaseFile}, even if the future fails. */
    public CompletableFuture<?> acquireFile(FileRef file, KeyHash hash, Route route) {
        return hashed.acquire(file, () -> hash(file, route, hash));
    }

    public void releaseFile(FileRef file) {
        hashed.release(file);
    }

    /**
     * Each call is matched by one {@link #release}, even if the future fails.
     *
     * @param routes for all its files, in the order in which to fetch those that aren't here
     */
    public CompletableFuture<IndexedRows> acquire(
            RowSet set, KeyHash hash, Partners partners, Supplier<Map<FileRef, Route>> routes) {
        return indexed.acquire(set.id(), () -> scheduler.spawn(() -> open(set, hash, partners, routes.get())));
    }

    /** As {@link #acquire}, from the store, after making room among the sets that are only kept. */
    public CompletableFuture<IndexedRows> acquire(RowSet set, KeyHash hash) {
        return acquire(set, hash, Partners.NONE, () -> {
            long keptBytes =
                    kept.values().stream().mapToLong(held -> held.set().bytes()).sum();
            long roomBytes = (disk.usableBytes() + keptBytes) / 2;
            while (!kept.isEmpty() && keptBytes + set.bytes() > roomBytes) {
                keptBytes -= kept.firstEntry().getValue().set().bytes();
                forget(kept.firstEntry().getValue().set());
            }
            Map<FileRef, Route> routes = new LinkedHashMap<>();
            set.files().forEach(file -> routes.put(file, Route.STORE));
            return routes;
        });
    }

    /** Null, with nothing to release, unless the set is open now. */
    public @Nullable IndexedRows acquireIfOpen(long id) {
        IndexedRows rows = indexed.peek(id);
        if (rows != null) {
            indexed.acquire(id, CompletableFuture::new);
        }
        return rows;
    }

    public boolean isOpen(RowSet set) {
        return indexed.peek(set.id()) != null;
    }

    public void release(RowSet set) {
        indexed.release(set.id());
    }

    /** Keeps a set that is open for at least so long, unless the disk is needed for another. */
    public void keep(RowSet set, long millis) {
        Kept before = kept.remove(set.id());
        if (before != null || acquireIfOpen(set.id()) != null) {
            long untilMillis = scheduler.monotonicMillis() + millis;
            kept.putLast(
                    set.id(),
                    new Kept(set, before == null ? untilMillis : Math.max(untilMillis, before.untilMillis())));
        }
    }

    /** Ends a {@link #keep}. */
    public void forget(RowSet set) {
        if (kept.remove(set.id()) != null) {
            release(set);
        }
    }

    private IndexedRows open(RowSet set, KeyHash hash, Partners partners, Map<FileRef, Route> routes) {
        List<String> names = indexNames(set);
        List<CompletableFuture<MemorySegment>> index =
                new ArrayList<>(names.stream().map(disk::find).toList());
        boolean isMade = settle(index);
        Map<FileRef, CompletableFuture<RowGroups>> groups = new HashMap<>();
        Map<FileRef, CompletableFuture<Hashed>> hashes = new LinkedHashMap<>();
        routes.forEach((file, route) -> {
            if (!isMade) {
                hashes.put(file, hashed.acquire(file, () -> hash(file, route, hash)));
            }
            groups.put(file, unpack(file, route, RowGroups.RowVisitor.NONE));
        });
        try {
            IndexLayout layout = new IndexLayout(set, awaitEach(set, groups));
            if (!isMade) {
                List<IndexWriter.Hashes> sources =
                        awaitEach(set, hashes).stream().map(Hashed::hashes).toList();
                int first = names.size() * partners.place() / (partners.others().size() + 1);
                for (int turn = 0; turn < names.size(); turn++) {
                    int file = (first + turn) % names.size();
                    if (index.get(file).isCompletedExceptionally()) {
                        index.set(
                                file,
                                disk.makeWith(
                                        partners.others(),
                                        names.get(file),
                                        layout.fileBytes(),
                                        output -> new IndexWriter(layout, hash, sources).write(file, output)));
                    }
                }
                if (!settle(index)) {
                    // Damaged hashes that a staging holds open would fail every later try too.
                    hashes.keySet().forEach(hashed::discard);
                }
            }
            return new IndexedRows(
                    set, layout, index.stream().map(scheduler::await).toList());
        } catch (RuntimeException | Error e) {
            IntStream.range(0, names.size())
                    .filter(file -> !index.get(file).isCompletedExceptionally())
                    .forEach(file -> disk.release(names.get(file)));

            set.files().forEach(unpacked::release);
            throw e;
        } finally {
            hashes.keySet().forEach(hashed::release);
        }
    }

    private CompletableFuture<RowGroups> unpack(FileRef file, Route route, RowGroups.RowVisitor visitor) {
        return unpacked.acquire(file, () -> disk.openRows(file, route, visitor));
    }

    /** The hashes keep their file open. */
    private CompletableFuture<Hashed> hash(FileRef file, Route route, KeyHash hash) {
        RowHasher hasher = new RowHasher(file, hash, scratch);
        CompletableFuture<RowGroups> opening = unpack(file, route, hasher);
        return scheduler.spawn(() -> {
            try {
                RowGroups groups = scheduler.await(opening);
                String name = "hashes/" + Ids.text(Ids.next(scheduler));
                CompletableFuture<RowHashes> hashes = new CompletableFuture<>();
                MemorySegment written = scheduler.await(disk.make(
                        name, RowHashes.bytes(file), output -> hashes.complete(hasher.finish(groups, output))));
                return new Hashed(name, new IndexWriter.Hashes(hashes.resultNow(), written));
            } catch (RuntimeException | Error e) {
                unpacked.release(file);
                throw e;
            }
        });
    }

    private <T> List<T> awaitEach(RowSet set, Map<FileRef, CompletableFuture<T>> futures) {
        return set.files().stream()
                .map(file -> scheduler.await(requireNonNull(futures.get(file))))
                .toList();
    }

    /** Waits for all, and returns whether all succeeded. */
    private boolean settle(List<? extends CompletableFuture<?>> futures) {
        return scheduler.await(CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .handle((_, failure) -> failure == null));
    }

    private static List<String> indexNames(RowSet set) {
        return IntStream.range(0, IndexLayout.files(set))
                .mapToObj(file -> "index/" + HexFormat.of().toHexDigits(set.id()) + "/" + file)
                .toList();
    }
}
