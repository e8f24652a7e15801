package almanac.engine.copy;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.OpenFiles;
import almanac.engine.storage.OpenRowSets;
import almanac.format.bytes.Address;
import almanac.format.cells.KeyHash;
import almanac.format.cells.KeyKind;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.Layer;
import almanac.format.keyed.OpenLayer;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.RowSet;
import almanac.format.rows.StripeSet;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import almanac.format.view.TableView;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes a copy to the snapshot that its pointer names. The diff between two snapshots is the files that one has and the
 * other lacks, so a copy jumps over any number of versions, and repeats and reordering can't happen. Each large file is
 * a checkpoint of its own on the node's disk: after a crash, only those that are missing are fetched.
 */
final class PropagationWorkflow {
    /** Thousands of copies read ahead at once, so each may take only this much for its snapshot, its base and its files. */
    private static final int READ_AHEAD_BYTES = 4 << 10;

    enum Step {
        PLAN,
        FETCH,
        APPLY
    }

    final Copy copy;
    final Pointer target;

    private final CopyFiles from;
    private final Scheduler scheduler;
    private final OpenFiles openFiles;
    private final OpenRowSets sets;
    private final HotFiles hot;
    private final long generation;
    private final long asOfMillis;
    private final boolean takesShare;
    private final CopyState.@Nullable Loaded held;
    private final HeldFiles heldFiles;
    private final Map<FileRef, CompletableFuture<KeyedFile>> fetches = new LinkedHashMap<>();
    /** The commits whose bytes are at hand. */
    private List<CommitBytes> fresh = List.of();

    private byte @Nullable [] snapshotBytes;
    private @Nullable Plan plan;
    private @Nullable Next prepared;
    /** The prepared view with its filter, if that was light work too. */
    private @Nullable TableView filtered;

    private boolean putsOffShards;

    /** {@code baseBytes} is null if the copy has that base already. */
    private record Plan(Table table, byte @Nullable [] baseBytes) {}

    /** {@code unsure} are the held files that it may not need. */
    private record Next(HeldBase base, TableView view, HeldFiles files, List<FileRef> unsure) {}

    /** The target was the table's pointer at {@code asOfMillis} or later. */
    PropagationWorkflow(CopyFiles from, HotFiles hot, Copy copy, Versioned<Pointer> target, long asOfMillis) {
        this.hot = hot;
        this.from = from;
        this.scheduler = from.scheduler();
        this.openFiles = from.keyed();
        this.sets = from.sets();
        this.copy = copy;
        this.target = target.get();
        this.generation = target.generation();
        this.asOfMillis = asOfMillis;
        copy.step = Step.PLAN;
        takesShare = copy.hasNewShare;
        copy.hasNewShare = false;
        held = copy.held();
        heldFiles = held == null ? HeldFiles.NONE : held.files();
    }

    /**
     * Does all that takes no task, on the thread that has read the commits that lead to the target. After commits of edits,
     * {@link #run} is then left only to publish the view.
     */
    void prepare(List<CommitBytes> commits) {
        try {
            fresh = commits;
            byte[] stored = fromFresh(target.snapshot());
            if (stored == null) {
                return;
            }
            Snapshot.Start snapshot = Snapshot.Start.decode(stored);
            Base known = held == null || takesShare ? null : held.base().getIfSound(snapshot.base());
            prepared = known == null
                            || snapshot.seed()
                                    != requireNonNull(held).view().hash().seed()
                    ? null
                    : fromWhatIsAtHand(snapshot, known, requireNonNull(held));
            snapshotBytes = stored;
        } catch (RuntimeException | Error _) {
            // It is read again alone, which reports the failure if it lasts.
        }
    }

    /** Null unless each layer is held already, or is one fresh file for which the heap has room. */
    private @Nullable Next fromWhatIsAtHand(Snapshot.Start snapshot, Base base, CopyState.Loaded same) {
        List<Layer> layers = Table.layers(snapshot.edits(), base.file());
        HeldFiles.Overlap overlap = heldFiles.overlapWith(layers);
        List<OpenLayer> open = new ArrayList<>(layers.size());
        for (Layer layer : layers) {
            OpenLayer kept = overlap.kept()[open.size()];
            if (kept == null) {
                FileRef file = layer.files().files().getFirst();
                byte[] bytes = layer.files().partitionBits() == 0 && openFiles.editsFitOnHeap(file.length())
                        ? fromFresh(file)
                        : null;
                if (bytes == null) {
                    return null;
                }
                kept = new OpenLayer(layer.kind(), new KeyedFile[] {KeyedFile.of(bytes)});
            }
            open.add(kept);
        }
        Next next = next(
                snapshot.version(),
                same.view().hash(),
                same.base(),
                layers,
                open,
                same.view().rows(),
                overlap);
        if (same.base().match != KeyKind.Match.CIDR) {
            filtered = from.ranges().completeIfLight(next.view(), same.view());
        }
        return next;
    }

    void run() {
        publish(prepared != null ? prepared : fetch());
    }

    private Next fetch() {
        Plan planned = plan != null ? plan : scheduler.await(readSnapshot().thenCompose(this::plan));
        Table table = planned.table();
        copy.step = Step.FETCH;
        List<Layer> layers = table.layers();
        RowSet set = table.base().file().rowSet();
        IndexedRows heldRows = held == null ? null : held.view().rows();
        boolean isSameSet = heldRows != null && heldRows.set().equals(set);
        StripeSet stripes =
                set.isEmpty() || (isSameSet && !takesShare) ? StripeSet.NONE : stripesToLoad(table, isSameSet);
        // Edits never wait for other shards of the same file: see Reshares.
        boolean bringsRows = !set.isEmpty()
                && (!isSameSet
                        || (takesShare
                                && !requireNonNull(heldRows).stripes().equals(stripes)
                                && sets.isOpen(set, stripes)));
        Map<FileRef, KeyedFile> files = heldFiles.byName();
        if (copy.outgrewDisk()) {
            List<FileRef> lacking = layers.stream()
                    .flatMap(layer -> layer.files().files().stream())
                    .filter(file -> !files.containsKey(file))
                    .toList();
            scheduler.await(openFiles.requireRoomFor(
                    lacking, bringsRows && !sets.isOpen(set, stripes) ? stripes.partOf(set.copyBytes()) : 0));
        }
        CompletableFuture<IndexedRows> opening = bringsRows
                ? sets.acquire(
                        set,
                        stripes,
                        table.hash(),
                        OpenRowSets.Partners.NONE,
                        () -> from.routes().plan(copy.name, set.files()))
                : null;
        IndexedRows rows;
        HeldBase base;
        try {
            copy.isHeldUp |= opening != null && !opening.isDone();
            fetchAndVerify(layers, files, /* areEdits= */ planned.baseBytes() == null);
            rows = opening != null ? scheduler.await(opening) : set.isEmpty() ? null : heldRows;
            if (held != null && opening != null && !isSameSet && !stripes.isAll()) {
                from.share()
                        .awaitZone(
                                copy.name,
                                set,
                                () -> from.elsewhere().areHeld(FileRows.Source.of(copy.name, table), StripeSet.ALL));
            }
            base = planned.baseBytes() == null
                    ? requireNonNull(held).base()
                    : HeldBase.of(scheduler, openFiles, table, planned.baseBytes());
        } catch (RuntimeException e) {
            // Kept a while for the next try, unless other tables need the room.
            boolean full = MappedFiles.isFull(e);
            scheduler.start("release", () -> {
                scheduler.sleep(full ? 0 : Loads.RETRY_MILLIS * 50);
                fetches.keySet().forEach(openFiles::release);
                if (bringsRows) {
                    sets.release(set, stripes);
                }
            });
            throw e;
        }
        HeldFiles.Overlap overlap = heldFiles.overlapWith(layers);
        List<OpenLayer> open = new ArrayList<>(layers.size());
        for (Layer layer : layers) {
            OpenLayer kept = overlap.kept()[open.size()];
            open.add(kept != null ? kept : OpenLayer.of(layer, file -> requireNonNull(files.get(file))));
        }
        if (heldRows != null && !isSameSet) {
            from.share().keepForLaggards(copy.name, heldRows, generation);
        }
        return next(table.version(), table.hash(), base, layers, open, rows, overlap);
    }

    /** Whether the copy has moved on without its shards of a new file, which {@link Reshares} must then load. */
    boolean hasPutOffShards() {
        return putsOffShards;
    }

    /** A copy that is late with its shards asks their other holders meanwhile, so that it holds up neither the file nor the edits. */
    private StripeSet stripesToLoad(Table table, boolean isSameSet) {
        RowSet set = table.base().file().rowSet();
        StripeSet own = from.share().of(copy.name, set, table.schema().match());
        putsOffShards = held != null
                && !from.share().isRemote()
                && !isSameSet
                && !own.isEmpty()
                && !own.isAll()
                && !sets.isOpen(set, own)
                && from.elsewhere().areHeld(FileRows.Source.of(copy.name, table), own);
        return putsOffShards ? StripeSet.NONE : own;
    }

    /** For an empty copy with a few bytes, all in packs, fetches them with no task, and says so: {@link #run} won't wait for the store. */
    CompletableFuture<Boolean> readAhead() {
        if (target.freshBytes() + target.snapshot().length() > READ_AHEAD_BYTES) {
            return CompletableFuture.completedFuture(false);
        }
        return readSnapshot()
                .thenCompose(snapshot -> snapshot.base().length() > READ_AHEAD_BYTES
                        ? CompletableFuture.completedFuture(false)
                        : plan(snapshot).thenCompose(this::readAhead));
    }

    private CompletableFuture<Boolean> readAhead(Plan planned) {
        List<FileRef> files = planned.table().layers().stream()
                .flatMap(layer -> layer.files().files().stream())
                .toList();
        if (planned.table().baseHeapBytes() > READ_AHEAD_BYTES
                || planned.table().base().file().hasRowFiles()
                || files.stream().anyMatch(file -> file.address() instanceof Address.Stored)
                || files.stream().mapToLong(FileRef::length).sum() > READ_AHEAD_BYTES) {
            return CompletableFuture.completedFuture(false);
        }
        plan = planned;
        files.stream()
                .filter(file -> commitWith(file) == null)
                .forEach(file -> fetches.put(file, openFiles.read(file)));
        return CompletableFuture.allOf(fetches.values().toArray(CompletableFuture[]::new))
                .thenApply(_ -> true);
    }

    /** What follows it runs on whichever thread ends a read, and so leaves the copy alone. */
    private CompletableFuture<Snapshot> readSnapshot() {
        if (snapshotBytes != null) {
            return CompletableFuture.completedFuture(Snapshot.decode(snapshotBytes));
        }
        FileRef stored = target.snapshot();
        int before = target.freshBytes();
        return from.store()
                .range(stored, -before, before + stored.length(), ObjectStore.Lane.PROMPT)
                .thenApply(bytes -> {
                    fresh = List.of(new CommitBytes(target, bytes, 0));
                    snapshotBytes = requireNonNull(fromFresh(stored));
                    return Snapshot.decode(snapshotBytes);
                });
    }

    private CompletableFuture<Plan> plan(Snapshot snapshot) {
        Base known = held == null ? null : held.base().getIfSound(snapshot.base());
        return known != null
                ? CompletableFuture.completedFuture(new Plan(new Table(snapshot, known), null))
                : readBase(snapshot.base()).thenApply(base -> new Plan(new Table(snapshot, Base.decode(base)), base));
    }

    private CompletableFuture<byte[]> readBase(FileRef file) {
        byte[] bytes = fromFresh(file);
        return bytes != null
                ? CompletableFuture.completedFuture(bytes)
                : from.store().readOnce(file, ObjectStore.Lane.PROMPT);
    }

    /** Adds the files that are not among those held. */
    private void fetchAndVerify(List<Layer> layers, Map<FileRef, KeyedFile> files, boolean areEdits) {
        List<FileRef> lacking = new ArrayList<>();
        for (Layer layer : layers) {
            for (FileRef file : layer.files().files()) {
                if (files.containsKey(file)) {
                    continue;
                }
                byte[] bytes = fromFresh(file);
                if (bytes != null) {
                    fetches.put(file, areEdits ? openFiles.keepEdits(bytes) : openFiles.keep(bytes));
                } else if (areEdits && file.address() instanceof Address.Packed) {
                    fetches.computeIfAbsent(file, openFiles::readEdits);
                } else {
                    lacking.add(file);
                }
            }
        }
        if (!lacking.isEmpty()) {
            from.routes()
                    .plan(copy.name, lacking)
                    .forEach((file, route) -> fetches.computeIfAbsent(file, _ -> openFiles.acquire(file, route)));
        }
        fetches.forEach((file, fetch) -> {
            copy.isHeldUp |= file.address() instanceof Address.Stored && !fetch.isDone();
            files.put(file, scheduler.await(fetch));
        });
    }

    private static Next next(
            long version,
            KeyHash hash,
            HeldBase base,
            List<Layer> layers,
            List<OpenLayer> open,
            @Nullable IndexedRows rows,
            HeldFiles.Overlap overlap) {
        TableView view = new TableView(version, base::schema, base.projection, hash, open, rows);
        return new Next(base, view, new HeldFiles(layers, overlap.names(), open), overlap.others());
    }

    private void publish(Next made) {
        copy.step = Step.APPLY;
        TableView view = filtered != null ? filtered : from.ranges().complete(made.view(), copy.view());
        CopyState.Loaded next = from.loaded(generation, view, made.base(), made.files());
        hot.prepare(copy, next.parts());
        copy.publish(next);
        if (copy.shown != null) {
            copy.shown = new FollowedCopies.Shown(generation, Snapshot.decode(requireNonNull(snapshotBytes)));
        }
        from.moveOn(held, next, made.unsure());
        copy.setCurrentAsOf(asOfMillis);
        copy.published.raise();
    }

    private byte @Nullable [] fromFresh(FileRef file) {
        CommitBytes commit = commitWith(file);
        return commit == null ? null : commit.copyOf(file);
    }

    private @Nullable CommitBytes commitWith(FileRef file) {
        for (CommitBytes commit : fresh) {
            if (commit.has(file)) {
                return commit;
            }
        }
        return null;
    }
}
