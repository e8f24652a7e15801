package almanac.engine.storage;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Ids;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.MappedFiles.Route;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Tasks;
import almanac.format.bytes.CorruptFileException;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.rows.IndexLayout;
import almanac.format.rows.IndexWriter;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.OpenRows;
import almanac.format.rows.RowSet;
import almanac.format.rows.Source;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The row sets that a node has at hand: their files, and the index that it has made of them. Tasks only.
 */
public final class OpenRowSets {
    private static final Logger LOG = LoggerFactory.getLogger(OpenRowSets.class);
    private static final long LOGGED_ROWS = 20_000_000;

    /**
     * The other serving nodes with which this one shares the making of an index.
     *
     * @param place this node's among them all, which says at which file it starts
     */
    public record Partners(List<String> others, int place) {
        public static final Partners NONE = new Partners(List.of(), 0);

        /** Where this node's share of so many pieces starts. */
        int firstOf(int pieces) {
            return pieces * place / (others.size() + 1);
        }

        int endOf(int pieces) {
            return pieces * (place + 1) / (others.size() + 1);
        }
    }

    private record Open(IndexedRows rows, Residence residence) {}

    private record Kept(RowSet set, long untilMillis) {}

    private final Scheduler scheduler;
    private final MappedFiles disk;
    private final Shared<FileRef, MemorySegment> mapped;

    /** The files that are held ahead of their set. Each counts as one user of its mapping. */
    private final Shared<FileRef, MemorySegment> staged;

    private final Shared<Long, Open> indexed;
    private final Residences residences;
    private final EarlyHashes early;
    private final Consumer<RowSet> onDamage;

    /** The sets that nobody may be using, the one that was used longest ago first. */
    private final SequencedMap<Long, Kept> kept = new LinkedHashMap<>();

    /**
     * @param earlyHashBytes of the heap, for {@link EarlyHashes}
     * @param onDamage has the users of a set that may be damaged let go of it
     */
    public OpenRowSets(Scheduler scheduler, MappedFiles disk, long earlyHashBytes, Consumer<RowSet> onDamage) {
        this.onDamage = onDamage;
        this.scheduler = scheduler;
        this.disk = disk;
        early = new EarlyHashes(scheduler, disk, earlyHashBytes);
        residences = new Residences(scheduler, disk.memory());
        mapped = new Shared<>(scheduler, (file, _) -> disk.release(file));
        staged = new Shared<>(scheduler, (file, _) -> {
            early.forget(file);
            mapped.release(file);
        });
        indexed = new Shared<>(scheduler, (_, open) -> {
            IndexedRows rows = open.rows();
            residences.remove(open.residence());
            indexNames(rows.set(), rows.layout()).forEach(disk::release);
            rows.set().files().forEach(mapped::release);
        });
    }

    public void start() {
        residences.start();
        Tasks.repeat(
                scheduler,
                "let go of row files",
                1000,
                () -> List.copyOf(kept.values()).stream()
                        .filter(held -> held.untilMillis() <= scheduler.monotonicMillis())
                        .forEach(held -> forget(held.set())));
    }

    /** Gets one file of a set ready. Each call is matched by one {@link #releaseFile}, even if the future fails. */
    public CompletableFuture<?> acquireFile(FileRef file, KeyHash hash, Route route, Partners partners) {
        return staged.acquire(file, () -> stage(file, hash, route, partners));
    }

    public void releaseFile(FileRef file) {
        staged.release(file);
    }

    /**
     * Each call is matched by one {@link #release}, even if the future fails.
     *
     * @param routes for all its files, in the order in which to fetch those that aren't here
     */
    public CompletableFuture<IndexedRows> acquire(
            RowSet set, KeyHash hash, Partners partners, Supplier<Map<FileRef, Route>> routes) {
        return indexed.acquire(set.id(), () -> scheduler.spawn(() -> open(set, hash, partners, routes.get())))
                .thenApply(Open::rows);
    }

    /** As {@link #acquire}, from the store, after making room among the sets that are only kept. */
    public CompletableFuture<IndexedRows> acquire(RowSet set, KeyHash hash) {
        return acquire(set, hash, Partners.NONE, () -> {
            long keptBytes = kept.values().stream()
                    .mapToLong(held -> held.set().copyBytes())
                    .sum();
            long roomBytes = (disk.usableBytes() + keptBytes) / 2;
            while (!kept.isEmpty() && keptBytes + set.copyBytes() > roomBytes) {
                keptBytes -= kept.firstEntry().getValue().set().copyBytes();
                forget(kept.firstEntry().getValue().set());
            }
            Map<FileRef, Route> routes = new LinkedHashMap<>();
            set.files().forEach(file -> routes.put(file, Route.STORE));
            return routes;
        });
    }

    /** Null, with nothing to release, unless the set is open now. */
    public @Nullable IndexedRows acquireIfOpen(long id) {
        Open open = indexed.peek(id);
        if (open == null) {
            return null;
        }
        indexed.acquire(id, CompletableFuture::new);
        return open.rows();
    }

    /** Of rows that the caller has acquired. */
    public Residence residenceOf(IndexedRows rows) {
        return requireNonNull(indexed.peek(rows.set().id())).residence();
    }

    public Residences residences() {
        return residences;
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

    private Open open(RowSet set, KeyHash hash, Partners partners, Map<FileRef, Route> routes) {
        Map<FileRef, CompletableFuture<MemorySegment>> files = new HashMap<>();
        routes.forEach((file, route) -> files.put(file, map(file, hash, route)));
        try {
            Residence residence = new Residence(disk.memory());
            List<Source> sources = awaitEach(
                    residence,
                    set.files().stream()
                            .map(file -> requireNonNull(files.get(file)))
                            .toList());
            try {
                IndexedRows rows =
                        index(scheduler.computed(() -> new OpenRows(set, hash, sources)), partners, residence);
                residences.add(residence);
                return new Open(rows, residence);
            } catch (RuntimeException | Error e) {
                // A damaged file that a staging holds open would fail every later try too.
                set.files().forEach(staged::discard);
                if (e instanceof CorruptFileException) {
                    suspectAllThatShare(set);
                    throw ErrorCode.UNAVAILABLE.because(
                            "A node's own copy of the table's files is damaged: " + e.getMessage() + ". Try again.");
                }
                throw e;
            }
        } catch (RuntimeException | Error e) {
            set.files().forEach(mapped::release);
            throw e;
        }
    }

    private IndexedRows index(OpenRows rows, Partners partners, Residence residence) {
        early.stop(rows.set());
        long startMillis = scheduler.monotonicMillis();
        IndexLayout layout = new IndexLayout(rows);
        List<String> names = indexNames(rows.set(), layout);
        List<CompletableFuture<MemorySegment>> index =
                new ArrayList<>(names.stream().map(disk::find).toList());
        settle(index);
        AtomicInteger made = new AtomicInteger();
        AtomicBoolean metDamage = new AtomicBoolean();
        int first = partners.firstOf(names.size());
        for (int turn = 0; turn < names.size(); turn++) {
            int partition = (first + turn) % names.size();
            if (index.get(partition).isCompletedExceptionally()) {
                index.set(
                        partition,
                        disk.makeWith(partners.others(), names.get(partition), layout.fileBytes(), output -> {
                            try {
                                made.incrementAndGet();
                                IndexWriter.write(rows, layout, partition, early::of, output);
                            } catch (CorruptFileException | InternalError e) {
                                // The error is how Java reports a mapped page that can't be read.
                                metDamage.set(true);
                                throw new CorruptFileException(String.valueOf(e.getMessage()));
                            }
                        }));
            }
        }
        settle(index);
        if (metDamage.get()) {
            suspectAllThatShare(rows.set());
        }
        if (rows.set().rows() >= LOGGED_ROWS) {
            LOG.info(
                    "The index of {} rows took {} ms. Of its {} partitions {} were made here, and of its {} files {} had been hashed",
                    rows.set().rows(),
                    scheduler.monotonicMillis() - startMillis,
                    names.size(),
                    made.get(),
                    rows.set().files().size(),
                    rows.set().files().stream()
                            .filter(file -> early.of(file) != null)
                            .count());
        }
        try {
            return new IndexedRows(rows, layout, awaitEach(residence, index));
        } catch (RuntimeException | Error e) {
            IntStream.range(0, names.size())
                    .filter(file -> !index.get(file).isCompletedExceptionally())
                    .forEach(file -> disk.release(names.get(file)));
            throw e;
        }
    }

    /** Two attempts at an upload in parts share files, and a file is verified again only once nobody has it open. */
    private void suspectAllThatShare(RowSet damaged) {
        Set<FileRef> files = Set.copyOf(damaged.files());
        for (Open open : indexed.values()) {
            RowSet other = open.rows().set();
            if (!Collections.disjoint(files, other.files())) {
                forget(other);
                onDamage.accept(other);
            }
        }
    }

    private CompletableFuture<MemorySegment> map(FileRef file, KeyHash hash, Route route) {
        residences.noteNewFile();
        return mapped.acquire(file, () -> disk.openRows(file, hash, route));
    }

    private CompletableFuture<MemorySegment> stage(FileRef file, KeyHash hash, Route route, Partners partners) {
        CompletableFuture<MemorySegment> opening = map(file, hash, route);
        return scheduler.spawn(() -> {
            try {
                MemorySegment mapping = scheduler.await(opening);
                early.begin(file, mapping, hash, partners);
                return mapping;
            } catch (RuntimeException | Error e) {
                mapped.release(file);
                throw e;
            }
        });
    }

    private List<Source> awaitEach(Residence residence, List<CompletableFuture<MemorySegment>> files) {
        return files.stream().map(file -> residence.add(scheduler.await(file))).toList();
    }

    /** Waits for all, whether or not they succeed. */
    private void settle(List<? extends CompletableFuture<?>> futures) {
        scheduler.await(CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .handle((_, _) -> true));
    }

    private static List<String> indexNames(RowSet set, IndexLayout layout) {
        return IntStream.range(0, layout.partitions())
                .mapToObj(file -> "index/" + Ids.text(set.id()) + "/" + Ids.text(layout.id()) + "/" + file)
                .toList();
    }
}
