package almanac.engine.copy;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Pointer;
import almanac.engine.cluster.Call;
import almanac.engine.cluster.Calls;
import almanac.engine.core.TableName;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.PointerStore;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.OpenFiles;
import almanac.engine.storage.OpenRowSets;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.KeyedFile;
import almanac.format.rows.RowSet;
import almanac.format.rows.StripeSet;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * What a serving node has fetched ahead of the swaps that will bring it in. It holds the row files of at most one upload
 * for each table, since an upload may be of any size and never commit.
 */
public final class StagedFiles {
    /** An upload that has sent nothing for this long gives way to another of its table. */
    private static final long YIELD_MILLIS = 3000;

    /** After this long its files go even so. They are fetched again if it does go on. */
    private static final long IDLE_MILLIS = 600_000;

    /** Asks a serving node to fetch a file, or these stripes of a row file, and to keep it until the record that guards it is gone. */
    @JsonTypeName("stage")
    public record Stage(
            TableName table,
            PointerStore.Condition guard,
            long seed,
            FileRef file,
            StripeSet stripes,
            MappedFiles.Route route)
            implements Call<Boolean> {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    /** As {@link Stage}, for all the files of a row set and its index. The reply is false if another upload has the table's turn. */
    @JsonTypeName("index-rows")
    public record Index(TableName table, PointerStore.Condition guard, long seed, RowSet set, StripeSet stripes)
            implements Call<Boolean> {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    /**
     * Asks for all the files of an upload in review, whose row set may be empty. They give way at once to any other upload that
     * needs the table's turn or the room.
     */
    @JsonTypeName("keep-staged")
    public record Keep(Index rows, List<FileRef> keyed) implements Call<Boolean> {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    /** What is held until one record in the pointer service is gone. */
    private static final class Held {
        final TableName table;
        final PointerStore.Condition guard;
        final Set<FileRef> keyed = new LinkedHashSet<>();
        final Map<FileRef, StripeSet> rowFiles = new LinkedHashMap<>();
        final List<Index> sets = new ArrayList<>();
        /** Whether it didn't all fit on the disk. None of it is kept then. */
        boolean outgrewDisk;

        /** See {@link Keep}. */
        boolean givesWay;

        int callsInHand;
        long activeMillis;

        /** Once the record is gone, one more than the generation that the table's pointer had then. */
        long endedBy;

        Held(TableName table, PointerStore.Condition guard) {
            this.table = table;
            this.guard = guard;
        }
    }

    private final Scheduler scheduler;
    private final Catalog catalog;
    private final OpenFiles files;
    private final OpenRowSets sets;
    private final LateRoutes routes;
    private final Map<String, Held> byGuard = new LinkedHashMap<>();

    StagedFiles(Catalog catalog, CopyFiles from) {
        this.scheduler = from.scheduler();
        this.catalog = catalog;
        this.files = from.keyed();
        this.sets = from.sets();
        this.routes = from.routes();
    }

    void start(Calls calls) {
        calls.answer(Stage.class, stage -> beforeReviews(stage.guard(), () -> stage(stage)));
        calls.answer(Index.class, index -> beforeReviews(index.guard(), () -> index(index)));
        calls.answer(Keep.class, this::keep);
    }

    /** Lets go of what has been committed or given up, unless that table's copy may be about to use it. */
    void tidy(BiPredicate<TableName, Long> isBehindRevision) {
        for (Held held : byGuard.values()) {
            if (held.endedBy == 0 && catalog.revision() >= held.guard.generation() && !catalog.has(held.guard.key())) {
                held.endedBy =
                        catalog.read(Pointer.FAMILY, held.table.toString()).generation() + 1;
            }
        }
        // A copy that is cut off, or still on its way to the commit, would have to fetch them again.
        drop(held -> held.endedBy > 0
                ? !isBehindRevision.test(held.table, held.endedBy - 1)
                : catalog.isFollowing() && isQuietFor(held, IDLE_MILLIS));
    }

    void drop(TableName table) {
        drop(held -> held.table.equals(table));
    }

    void drop(RowSet set) {
        drop(held -> held.sets.stream().anyMatch(index -> index.set().equals(set)));
    }

    /** If there is no room for an upload's files, those of uploads in review go, and it tries once more. */
    private boolean beforeReviews(PointerStore.Condition guard, BooleanSupplier fetch) {
        Held own = byGuard.get(guard.key());
        if (own != null) {
            own.givesWay = false;
        }
        try {
            return fetch.getAsBoolean();
        } catch (RuntimeException e) {
            if (!MappedFiles.isFull(e) || byGuard.values().stream().noneMatch(held -> held.givesWay)) {
                throw e;
            }
            drop(held -> held.givesWay || (held.outgrewDisk && held.guard.key().equals(guard.key())));
            return fetch.getAsBoolean();
        }
    }

    private boolean keep(Keep keep) {
        Index index = keep.rows();
        boolean hasRows = !index.set().isEmpty();
        if (hasRows
                && !sets.isOpen(index.set(), index.stripes())
                && byGuard.values().stream().anyMatch(rivalOf(index.table(), index.guard()))) {
            return false;
        }
        Held held = heldFor(index.table(), index.guard());
        held.givesWay = true;
        held.activeMillis = scheduler.monotonicMillis();
        if (held.callsInHand > 0) {
            return false;
        }
        if (hasRows
                && held.sets.stream()
                        .noneMatch(own ->
                                own.set().equals(index.set()) && own.stripes().equals(index.stripes()))) {
            // Any others are of an earlier build of its file, or of shards that have moved.
            release(held);
            acquire(held, index);
        }
        return keep.keyed().stream()
                .allMatch(file -> held.equals(byGuard.get(index.guard().key()))
                        && acquire(held, file, routes.staged(index.table(), file, MappedFiles.Route.STORE)));
    }

    private boolean stage(Stage stage) {
        FileRef file = stage.file();
        if (file.isRowFile() && !takesTurn(stage.table(), stage.guard(), YIELD_MILLIS)) {
            return false;
        }
        Held held = heldFor(stage.table(), stage.guard());
        if (held.outgrewDisk) {
            return false;
        }
        MappedFiles.Route route = routes.staged(stage.table(), file, stage.route());
        if (!file.isRowFile()) {
            return acquire(held, file, route);
        }
        CompletableFuture<?> opening = sets.acquireFile(file, stage.stripes(), new KeyHash(stage.seed()), route);
        StripeSet before = held.rowFiles.put(file, stage.stripes());
        if (before != null) {
            sets.releaseFile(file, before);
        }
        return await(held, opening);
    }

    private boolean acquire(Held held, FileRef keyed, MappedFiles.Route route) {
        CompletableFuture<KeyedFile> opening = files.acquire(keyed, route);
        if (!held.keyed.add(keyed)) {
            files.release(keyed);
        }
        return await(held, opening);
    }

    /** The upload that is ready to commit goes before one that is still arriving. */
    private boolean index(Index index) {
        if (!sets.isOpen(index.set(), index.stripes()) && !takesTurn(index.table(), index.guard(), 0)) {
            return false;
        }
        acquire(heldFor(index.table(), index.guard()), index);
        return true;
    }

    private void acquire(Held held, Index index) {
        if (held.outgrewDisk) {
            // Room may have come free since, or this node's part may have turned out smaller.
            await(
                    held,
                    files.requireRoomFor(
                            List.of(), index.stripes().partOf(index.set().copyBytes())));
            held.outgrewDisk = false;
            if (!held.equals(byGuard.get(held.guard.key()))) {
                return;
            }
        }
        held.sets.add(index);
        await(
                held,
                sets.acquire(
                        index.set(),
                        index.stripes(),
                        new KeyHash(index.seed()),
                        index.stripes().isAll() ? routes.partners(index.table()) : OpenRowSets.Partners.NONE,
                        () -> routes.plan(index.table(), index.set().files())));
        dropRowFiles(held);
    }

    private boolean takesTurn(TableName table, PointerStore.Condition guard, long quietMillis) {
        Predicate<Held> isRival = rivalOf(table, guard);
        drop(isRival.and(held -> held.givesWay));
        drop(isRival.and(held -> held.sets.isEmpty()
                ? quietMillis == 0 || isQuietFor(held, quietMillis)
                : isQuietFor(held, YIELD_MILLIS)));
        return byGuard.values().stream().noneMatch(isRival);
    }

    private Predicate<Held> rivalOf(TableName table, PointerStore.Condition guard) {
        return held -> held.table.equals(table)
                && !held.guard.key().equals(guard.key())
                && !(held.rowFiles.isEmpty() && held.sets.isEmpty())
                && catalog.has(held.guard.key());
    }

    private Held heldFor(TableName table, PointerStore.Condition guard) {
        return byGuard.computeIfAbsent(guard.key(), _ -> new Held(table, guard));
    }

    private boolean await(Held held, CompletableFuture<?> opening) {
        held.callsInHand++;
        try {
            scheduler.await(opening);
            return true;
        } catch (RuntimeException e) {
            if (MappedFiles.isFull(e)) {
                held.outgrewDisk = true;
                release(held);
            }
            throw e;
        } finally {
            held.callsInHand--;
            held.activeMillis = scheduler.monotonicMillis();
        }
    }

    private boolean isQuietFor(Held held, long millis) {
        return held.callsInHand == 0 && scheduler.monotonicMillis() - held.activeMillis >= millis;
    }

    private void drop(Predicate<Held> isOver) {
        byGuard.values().removeIf(held -> {
            boolean over = isOver.test(held);
            if (over) {
                release(held);
            }
            return over;
        });
    }

    private void release(Held held) {
        held.keyed.forEach(files::release);
        held.keyed.clear();
        held.sets.forEach(index -> sets.release(index.set(), index.stripes()));
        held.sets.clear();
        dropRowFiles(held);
    }

    private void dropRowFiles(Held held) {
        held.rowFiles.forEach(sets::releaseFile);
        held.rowFiles.clear();
    }
}
