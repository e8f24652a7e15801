package almanac.engine.storage;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Ids;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.MappedFiles.Route;
import almanac.engine.port.ObjectStore;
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
import almanac.format.rows.StripeSet;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The row sets that a node has at hand: their files, and the index that it has made of them. It may hold a set for
 * several choices of stripes at once, as while a shard moves. Tasks only.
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

        /** Whom to ask for a piece, before making it. */
        record Turn(int piece, List<String> asked) {}

        /** Each of so many pieces once: this node's own, and then its partners', in the order in which they make them. */
        List<Turn> turns(int pieces) {
            int nodes = others.size() + 1;
            return IntStream.range(0, pieces)
                    .mapToObj(piece -> {
                        List<String> asked = new ArrayList<>(others);
                        Collections.rotate(asked, 1 - Math.floorMod(piece - place, nodes));
                        return new Turn(piece, asked);
                    })
                    .sorted(Comparator.comparing(turn -> turn.piece() % nodes != place))
                    .toList();
        }
    }

    private record Holding(RowSet set, StripeSet stripes) {
        static Holding of(IndexedRows rows) {
            return new Holding(rows.set(), rows.stripes());
        }

        /** A copy that only follows the edits needs none. */
        List<OpenRowFiles.Kept> files() {
            return stripes.isEmpty()
                    ? List.of()
                    : set.files().stream()
                            .map(file -> new OpenRowFiles.Kept(file, stripes))
                            .toList();
        }

        long bytes() {
            return stripes.partOf(set.copyBytes());
        }
    }

    private record Open(IndexedRows rows, Residence files, Residence index) {}

    private final Scheduler scheduler;
    private final MappedFiles disk;
    private final OpenRowFiles mapped;

    /** The files that are held ahead of their set. Each counts as one user of its mapping. */
    private final Shared<OpenRowFiles.Kept, MemorySegment> staged;

    private final Shared<Holding, Open> indexed;

    /** Those that are open, by their sets' ids. */
    private final Map<Long, List<IndexedRows>> byId = new HashMap<>();

    private final Residences residences;
    private final Consumer<RowSet> onDamage;

    /** The sets that nobody may be using, the one that was used longest ago first, each with the time until which it is kept. */
    private final SequencedMap<Holding, Long> kept = new LinkedHashMap<>();

    /**
     * @param onDamage has the users of a set that may be damaged let go of it
     */
    public OpenRowSets(
            Scheduler scheduler,
            MappedFiles disk,
            Residences residences,
            ObjectStore store,
            Gateways gateways,
            Consumer<RowSet> onDamage) {
        this.onDamage = onDamage;
        this.scheduler = scheduler;
        this.disk = disk;
        this.residences = residences;
        mapped = new OpenRowFiles(scheduler, disk, store, gateways);
        staged = new Shared<>(scheduler, (file, _) -> {
            mapped.release(file);
        });
        indexed = new Shared<>(scheduler, (holding, open) -> {
            byId.computeIfPresent(
                    holding.set().id(), (_, all) -> all.remove(open.rows()) && all.isEmpty() ? null : all);
            residences.remove(open.files());
            residences.remove(open.index());
            indexNames(holding, open.rows().layout()).forEach(disk::release);
            holding.files().forEach(mapped::release);
        });
    }

    public void start() {
        Tasks.repeat(
                scheduler,
                "let go of row files",
                1000,
                () -> forgetIf(holding -> requireNonNull(kept.get(holding)) <= scheduler.monotonicMillis()));
    }

    /** Gets one file of a set ready. Each call is matched by one {@link #releaseFile}, even if the future fails. */
    public CompletableFuture<?> acquireFile(FileRef file, StripeSet stripes, KeyHash hash, Route route) {
        OpenRowFiles.Kept wanted = new OpenRowFiles.Kept(file, stripes);
        return staged.acquire(wanted, () -> stage(wanted, hash, route));
    }

    public void releaseFile(FileRef file, StripeSet stripes) {
        staged.release(new OpenRowFiles.Kept(file, stripes));
    }

    /**
     * Each call is matched by one {@link #release}, even if the future fails.
     *
     * @param stripes whole shards of the set
     * @param routes for all its files, in the order in which to fetch those that aren't here
     */
    public CompletableFuture<IndexedRows> acquire(
            RowSet set, StripeSet stripes, KeyHash hash, Partners partners, Supplier<Map<FileRef, Route>> routes) {
        Holding holding = new Holding(set, stripes);
        return indexed.acquire(
                        holding,
                        () -> scheduler.spawn(
                                () -> open(holding, hash, partners, stripes.isEmpty() ? Map.of() : routes.get())))
                .thenApply(Open::rows);
    }

    /** As {@link #acquire}, from the store, after making room among the sets that are only kept. */
    public CompletableFuture<IndexedRows> acquire(RowSet set, StripeSet stripes, KeyHash hash) {
        return acquire(set, stripes, hash, Partners.NONE, () -> {
            long keptBytes = kept.keySet().stream().mapToLong(Holding::bytes).sum();
            long roomBytes = (disk.usableBytes() + keptBytes) / 2;
            while (!kept.isEmpty() && keptBytes + stripes.partOf(set.copyBytes()) > roomBytes) {
                Holding oldest = kept.pollFirstEntry().getKey();
                keptBytes -= oldest.bytes();
                indexed.release(oldest);
            }
            Map<FileRef, Route> routes = new LinkedHashMap<>();
            set.files().forEach(file -> routes.put(file, Route.STORE));
            return routes;
        });
    }

    /** Null, with nothing to release, unless the set is open now with at least these stripes. */
    public @Nullable IndexedRows acquireIfOpen(long id, StripeSet needed) {
        for (IndexedRows rows : byId.getOrDefault(id, List.of())) {
            if (rows.stripes().holdsAll(needed) && isOpen(rows.set(), rows.stripes())) {
                acquireAgain(rows);
                return rows;
            }
        }
        return null;
    }

    /** For rows that the caller has acquired. It is matched by one more {@link #release}. */
    public void acquireAgain(IndexedRows rows) {
        indexed.acquire(Holding.of(rows), CompletableFuture::new);
    }

    /** Of rows that the caller has acquired. */
    public Residence residenceOf(IndexedRows rows) {
        return requireNonNull(indexed.peek(Holding.of(rows))).files();
    }

    /** The same for their index. */
    public Residence residenceOfIndex(IndexedRows rows) {
        return requireNonNull(indexed.peek(Holding.of(rows))).index();
    }

    public boolean isOpen(RowSet set, StripeSet stripes) {
        return indexed.peek(new Holding(set, stripes)) != null;
    }

    public void release(RowSet set, StripeSet stripes) {
        indexed.release(new Holding(set, stripes));
    }

    public void release(IndexedRows rows) {
        indexed.release(Holding.of(rows));
    }

    /** Keeps rows that the caller has acquired for at least so long, unless the disk is needed for others. */
    public void keep(IndexedRows rows, long millis) {
        Long before = kept.remove(Holding.of(rows));
        if (before == null) {
            acquireAgain(rows);
        }
        long untilMillis = scheduler.monotonicMillis() + millis;
        kept.putLast(Holding.of(rows), before == null ? untilMillis : Math.max(untilMillis, before));
    }

    /** Ends every {@link #keep} of a set. */
    public void forget(RowSet set) {
        forgetIf(holding -> holding.set().equals(set));
    }

    private void forgetIf(Predicate<Holding> isOver) {
        for (Holding holding : kept.keySet().stream().filter(isOver).toList()) {
            kept.remove(holding);
            indexed.release(holding);
        }
    }

    private Open open(Holding holding, KeyHash hash, Partners partners, Map<FileRef, Route> routes) {
        RowSet set = holding.set();
        Map<FileRef, CompletableFuture<MemorySegment>> files = new HashMap<>();
        routes.forEach((file, route) ->
                files.put(file, map(new OpenRowFiles.Kept(file, holding.stripes()), hash, route)));
        List<OpenRowFiles.Kept> wanted = holding.files();
        try {
            Residence residence = residences.create();
            Residence ofIndex = residences.create();
            List<Source> mappings = awaitEach(
                    residence,
                    wanted.stream()
                            .map(kept -> requireNonNull(files.get(kept.file())))
                            .toList());
            try {
                OpenRows unindexed = scheduler.computed(() -> new OpenRows(
                        set,
                        hash,
                        IntStream.range(0, wanted.size())
                                .mapToObj(file -> wanted.get(file).over(mappings.get(file)))
                                .toList()));
                IndexedRows rows = index(unindexed, holding.stripes(), partners, ofIndex);
                residences.add(ofIndex);
                residences.add(residence);
                byId.computeIfAbsent(set.id(), _ -> new ArrayList<>()).add(rows);
                return new Open(rows, residence, ofIndex);
            } catch (RuntimeException | Error e) {
                // A damaged file that a staging holds open would fail every later try too.
                wanted.forEach(staged::discard);
                if (e instanceof CorruptFileException) {
                    suspectAllThatShare(set);
                    throw ErrorCode.UNAVAILABLE.because(
                            "A node's own copy of the table's files is damaged: " + e.getMessage() + ". Try again.");
                }
                throw e;
            }
        } catch (RuntimeException | Error e) {
            wanted.forEach(mapped::release);
            throw e;
        }
    }

    private IndexedRows index(OpenRows rows, StripeSet stripes, Partners partners, Residence residence) {
        long startMillis = scheduler.monotonicMillis();
        IndexLayout layout = new IndexLayout(rows);
        List<Integer> numbers = stripes.shards(layout.files());
        List<String> names = indexNames(new Holding(rows.set(), stripes), layout);
        List<CompletableFuture<MemorySegment>> index =
                new ArrayList<>(names.stream().map(disk::find).toList());
        settle(index);
        AtomicInteger made = new AtomicInteger();
        AtomicBoolean metDamage = new AtomicBoolean();
        for (Partners.Turn turn : partners.turns(names.size())) {
            int place = turn.piece();
            if (index.get(place).isCompletedExceptionally()) {
                index.set(place, disk.makeWith(turn.asked(), names.get(place), layout.fileBytes(), output -> {
                    try {
                        made.incrementAndGet();
                        IndexWriter.write(rows, layout, numbers.get(place), output);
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
                    "The index of {} rows took {} ms. Of its {} files {} were made here",
                    rows.set().rows(),
                    scheduler.monotonicMillis() - startMillis,
                    names.size(),
                    made.get());
        }
        try {
            return new IndexedRows(rows, layout, stripes, awaitEach(residence, index));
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

    private CompletableFuture<MemorySegment> map(OpenRowFiles.Kept file, KeyHash hash, Route route) {
        return mapped.acquire(file, hash, route);
    }

    private CompletableFuture<MemorySegment> stage(OpenRowFiles.Kept file, KeyHash hash, Route route) {
        CompletableFuture<MemorySegment> opening = map(file, hash, route);
        return scheduler.spawn(() -> {
            try {
                return scheduler.await(opening);
            } catch (RuntimeException | Error e) {
                mapped.release(file);
                throw e;
            }
        });
    }

    private List<Source> awaitEach(Residence residence, List<CompletableFuture<MemorySegment>> files) {
        return files.stream()
                .map(file -> residence.addRows(scheduler.await(file)))
                .toList();
    }

    /** Waits for all, whether or not they succeed. */
    private void settle(List<? extends CompletableFuture<?>> futures) {
        scheduler.await(CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .handle((_, _) -> true));
    }

    /** A name is open only once, so it has the stripes too, though a file's bytes don't depend on them. */
    private static List<String> indexNames(Holding holding, IndexLayout layout) {
        StripeSet stripes = holding.stripes();
        String prefix = "index/" + Ids.text(holding.set().id()) + "/" + Ids.text(layout.id()) + "/"
                + (stripes.isAll() ? "" : Ids.text(stripes.id()) + "/");
        return stripes.shards(layout.files()).stream()
                .map(file -> prefix + file)
                .toList();
    }
}
