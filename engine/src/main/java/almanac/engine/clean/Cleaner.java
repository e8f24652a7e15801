package almanac.engine.clean;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Hold;
import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Recovered;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.history.Remnant;
import almanac.engine.maintain.OldUndos;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.port.Troubles;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadHead;
import almanac.engine.protocol.Writes;
import almanac.engine.storage.Deed;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.PackShares;
import almanac.engine.storage.ShareList;
import almanac.engine.task.Tasks;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes what no retained snapshot, open upload or writer in flight can name. Age is never the proof:
 *
 * <ul>
 *   <li>An owner that was listed, and then had no claim or upload record at a barrier, can bring in nothing more.
 *   <li>If no table or pin named its objects at that barrier, only snapshots from before it do.
 *   <li>Data files and parts then go at once, because a base lists the earlier ones that history keeps. Segments and
 *       runs go once the history's horizon has passed that barrier.
 *   <li>A run that a merge replaced goes sooner, if a remnant stands in for it: see {@link Thinning}.
 *   <li>What a table wrote before its purge goes without that wait: see {@link Eraser}.
 *   <li>While a forced start could go back before the barrier, only parts and replaced runs go: see {@link OlderMaps}.
 *   <li>Nothing else goes before the store has a map that no longer names it: see {@link StoredMaps}.
 * </ul>
 *
 * <p>A round looks at one {@link Window} of the segments, runs, data files and parts. It goes on to the next ones, for no longer than its
 * pause, while an erasure or a sweep that is due needs them. So it does in its first pass, or frequent restarts would keep it
 * from the last windows.
 *
 * <p>Garbage stays garbage, so two cleaners at once, or one that was paused, do no harm.
 */
public final class Cleaner {
    private static final int OWNERS_PER_SWEEP = 10_000;
    /** What an object of a listing takes of the heap. */
    private static final int LISTED_BYTES = 128;
    /** What one of each kind takes in a window, with all that a round keeps for their owners. */
    private static final int WINDOWED_BYTES = 5 << 10;

    private static final int LEAST_WINDOW = 64;

    private static final String RUNS = ObjectNames.prefix(Address.Kind.RUN);
    private static final String BASES = ObjectNames.prefix(Address.Kind.BASE);
    private static final String PARTS = ObjectNames.prefix(Address.Kind.PART);
    private static final List<String> WINDOWED =
            List.of(ObjectNames.SEGMENTS, RUNS, Remnant.PREFIX, BASES, Deed.PREFIX, PARTS, ShareList.PREFIX);
    /** Each is a commit, so this many add about a quarter to a load of 4,000 edits a second. */
    private static final int RELOCATIONS_AT_ONCE = 8;
    /** While commits are so slow that rounds leave some undone. They then begin a millisecond apart, which is no more load. */
    private static final int MOST_RELOCATIONS_AT_ONCE = 64;

    /** What was seen beside a window. The erasures were recorded before the listings. The pointers are those that were due. */
    private record Look(
            Map<Long, List<Listed>> packs,
            boolean hasAllPacks,
            Horizon horizon,
            Set<Long> open,
            Marks.Live live,
            List<Versioned<Pointer>> pointers,
            List<Versioned<Erasure>> erasures,
            boolean onHold) {}

    private final Node node;
    private final Writes writes;
    private final Strays strays;
    private final Folder folder;
    private final Thinning thinning;
    private final Eraser eraser;
    private final Mender mender;
    private final OldUndos oldUndos;
    private final Suspects suspects = new Suspects();
    private final Suspects suspectsOfKept = new Suspects();
    private final Clearances clearances = new Clearances();
    private final Absences absences;
    private final OlderMaps olderMaps;
    private Marks marks;
    private long horizonGeneration = -1;
    private long horizonAtMillis;
    private Window.Start nextWindow = Window.Start.OF_PASS;
    private boolean isInFirstPass = true;
    private int relocationsAtOnce = RELOCATIONS_AT_ONCE;

    public Cleaner(Node node, Writes writes) {
        this.node = node;
        this.writes = writes;
        this.strays = new Strays(node, writes);
        this.thinning = new Thinning(node);
        this.folder = new Folder(node);
        this.absences = new Absences(node, new PointerLogs(node, strays));
        this.olderMaps = new OlderMaps(node);
        this.eraser = new Eraser(node.scheduler(), node.store(), node.catalog(), node.workspace(), absences);
        this.mender = new Mender(node);
        this.oldUndos = new OldUndos(node, writes);
        this.marks = new Marks(node);
    }

    public void start() {
        olderMaps.start();
        node.catalog().onChange(key -> marks.due.note(key));
        Tasks.repeat(node.scheduler(), "clean", node.settings().cleaningMillis(), () -> {
            if (isOnDuty()) {
                round();
            } else {
                marks = new Marks(node);
            }
        });
    }

    /** One builder at a time does the upkeep, as far as the builders agree on who is alive. */
    public boolean isOnDuty() {
        return node.members().ranked(Role.BUILD, "cleaner").getFirst().equals(node.id());
    }

    public ToLongFunction<String> tableBytes() {
        return marks::copyBytes;
    }

    private void round() {
        long deadline = node.nowMillis() + node.settings().cleaningMillis();
        Look look;
        do {
            look = cleanWindow();
        } while (look != null
                && (isInFirstPass || clearances.wantMore() || isSweepDue(look))
                && node.nowMillis() < deadline);
        if (look != null) {
            finishRound(look);
        }
    }

    /** The pass must come round to its owners, so the round goes on up to the pass's end. */
    private boolean isSweepDue(Look look) {
        long expiredBefore = look.horizon().history().expiredBefore();
        return nextWindow.owner() > 0
                && !look.onHold()
                && node.catalog().list(Sweep.FAMILY, "").stream()
                        .anyMatch(sweep -> sweep.get().revision() <= expiredBefore);
    }

    /** Null if another cleaner got in the way. */
    private @Nullable Look cleanWindow() {
        // Each step is safe without the others, so none that fails holds up the next.
        Troubles troubles = node.scheduler().troubles();
        troubles.attempt("close the claims on purged rows", strays::closeThoseHoldingUpErasures);
        if (absences.hasStoreReturned()) {
            clearances.startOver();
        }
        long listedAfter = node.catalog().revision();
        // Packs pile up while no cleaner runs. A fold lists those of its claim again.
        long mostPacks = node.settings().cacheBytes() / 4 / LISTED_BYTES;
        Map<Long, List<Listed>> packs = Listings.byOwner(node.scheduler(), node.store(), ObjectNames.PACKS, mostPacks);
        boolean hasAllPacks = packs.values().stream().mapToLong(List::size).sum() < mostPacks;
        Window window = new Window(node.scheduler(), node.store(), WINDOWED, nextWindow, mostOfAKind());
        Map<Long, List<Listed>> remnants = window.of(Remnant.PREFIX);
        thinning.learn(remnants, window.of(RUNS), window::covers);
        Map<Long, List<Listed>> runs = joined(List.of(remnants, window.of(RUNS)));
        Map<Long, List<Listed>> lasting =
                joined(List.of(window.of(ObjectNames.SEGMENTS), packs, runs, window.of(ShareList.PREFIX)));
        Map<Long, List<Listed>> bases = window.of(BASES);
        Map<Long, List<Listed>> parts = window.of(PARTS);
        if (!advanceHorizon()) {
            return null;
        }

        // Nothing waits between these reads, so they are of one revision.
        Catalog catalog = node.catalog();
        long revision = catalog.revision();
        Horizon horizon = Horizon.of(catalog);
        Set<Long> open = openOwners();
        List<Versioned<Sweep>> sweeps = catalog.list(Sweep.FAMILY, "");
        List<Versioned<Pointer>> pointers = marks.due.read();
        List<Versioned<Erasure>> erasures = catalog.list(Erasure.FAMILY, "");
        boolean isBackingUp = !Hold.ofBackups(catalog).isEmpty();
        Versioned<Recovered> lastLoss = catalog.read(Recovered.FAMILY, "");
        boolean followsForcedStart = Hold.followsForcedStart(catalog);
        List<FileRef> pins = catalog.stream(Claims.Claim.FAMILY, "", "")
                .map(claim -> claim.get().pinned())
                .filter(Objects::nonNull)
                .toList();
        Set<String> claimed = strays.holdingUpErasures().stream()
                .map(claim -> Objects.requireNonNull(claim.get().source()).table())
                .collect(Collectors.toCollection(HashSet::new));
        claimed.addAll(withEarlierMerges(erasures));

        Marks.Live live = marks.mark(pointers, pins, horizon);
        boolean onHold = isBackingUp || olderMaps.mayReturn(lastLoss, erasures);
        Consumer<List<Listed>> delete = garbage -> olderMaps.delete(garbage, revision, lastLoss);
        // A purge may keep a table's file, so what it left is known only while the table can be read.
        erasures.stream()
                .filter(erasure -> marks.hasRead(erasure.name()))
                .forEach(erasure -> live.ofOneTable().addAll(erasure.get().formerOwners()));
        Set<Long> spared = suspects.among(
                Stream.concat(lasting.keySet().stream(), bases.keySet().stream())
                        .collect(Collectors.toSet()),
                window.endsPass(),
                live.unreadable(),
                live.ofOneTable());
        nextWindow = window.next();
        isInFirstPass &= !window.endsPass();
        if (window.endsPass()) {
            absences.notePass(!onHold && erasures.stream().anyMatch(erasure -> Eraser.hasExpired(erasure, horizon)));
        }
        Deeds deeds = new Deeds(node, window.of(Deed.PREFIX));
        Predicate<String> mayHaveSparedFiles = deeds.narrow(spared, open, bases, live);
        spared.addAll(open);
        Set<Long> unnamed = new TreeSet<>(lasting.keySet());
        unnamed.removeIf(owner -> spared.contains(owner) || live.owners().contains(owner));
        // A kept version may share a run with its table's present one, so no owner is ruled out for serving a table.
        unnamed.removeAll(suspectsOfKept.among(lasting.keySet(), window.endsPass(), live.unreadableKept(), Set.of()));

        boolean partsAreGone = troubles.attempt(
                "delete parts", () -> Listings.delete(node, ownedBy(parts, owner -> !open.contains(owner))));
        if (!isBackingUp) {
            troubles.attempt("delete merged runs", () -> thinning.delete(unnamed));
        }
        boolean isClean = false;
        if (!onHold) {
            boolean filesAreGone =
                    troubles.attempt("delete data files", () -> delete.accept(unnamedDataFiles(bases, spared, live)));
            troubles.attempt("note whose the data files are", () -> deeds.match(bases.keySet(), open, marks));
            troubles.attempt("sweep", () -> sweep(sweeps, horizon, window, lasting, unnamed, delete));
            LongPredicate needed =
                    owner -> open.contains(owner) || live.owners().contains(owner);
            boolean runsAreGone =
                    troubles.attempt("delete purged runs", () -> eraser.deletePurged(runs, erasures, needed, delete));
            isClean = partsAreGone && filesAreGone && runsAreGone;
        }
        List<Versioned<Erasure>> recorded = erasures.stream()
                .filter(erasure -> erasure.generation() <= listedAfter)
                .toList();
        Predicate<Versioned<Erasure>> wasNotSpared = erasure -> !claimed.contains(erasure.name())
                && !mayHaveSparedFiles.test(erasure.name())
                && erasure.get().formerOwners().stream()
                        .filter(spared::contains)
                        .flatMap(owner -> bases.getOrDefault(owner, List.of()).stream())
                        .allMatch(object -> live.keepsDataFile(object.name()));
        clearances.note(
                window,
                recorded.stream().filter(erasure -> !erasure.get().isDone()).toList(),
                isClean ? wasNotSpared : _ -> false);
        if (!followsForcedStart) {
            troubles.attempt("condemn", () -> condemn(revision, sweeps, unnamed));
        }
        return new Look(
                packs,
                hasAllPacks,
                horizon,
                open,
                live,
                pointers.stream().filter(pointer -> pointer.value() != null).toList(),
                recorded,
                onHold);
    }

    /**
     * The tables whose erasures wait for a merge that was open at the purge, since its parts may have erased cells. It reads the
     * uploads before it first waits.
     */
    private List<String> withEarlierMerges(List<Versioned<Erasure>> erasures) {
        Set<String> pending = erasures.stream()
                .filter(erasure -> !erasure.get().isDone())
                .map(Versioned::name)
                .collect(Collectors.toSet());
        List<Upload> open = UploadHead.all(node.catalog()).stream()
                .filter(head -> pending.contains(head.table().toString()))
                .map(head -> head.record(node.catalog()).get())
                .filter(Upload::outlastsPurges)
                .toList();
        return open.stream()
                .filter(this::mayPrecedePurge)
                .map(upload -> upload.table().toString())
                .toList();
    }

    private boolean mayPrecedePurge(Upload merge) {
        boolean[] precedes = {true};
        Tasks.attempt("read a purged table", () -> precedes[0] = merge.hasOutlastedPurge(node.table(merge.table())));
        return precedes[0];
    }

    private long mostOfAKind() {
        return Math.max(LEAST_WINDOW, node.settings().cacheBytes() / WINDOWED_BYTES);
    }

    /** What is done once a round, however many windows it had. {@link Strays} tells time by that. */
    private void finishRound(Look look) {
        Troubles troubles = node.scheduler().troubles();
        if (!look.onHold()) {
            troubles.attempt("erase", () -> erase(look));
        }
        PackShares.Choice purged = Eraser.sharesOf(look.erasures());
        long lastToErase = look.erasures().stream()
                .filter(erasure -> !look.onHold() && !erasure.get().isDone())
                .map(erasure -> erasure.get().revision())
                .reduce(-1L, Math::max);
        for (long claim : folder.due(look.packs())) {
            if (!look.open().contains(claim)) {
                troubles.attempt(
                        "fold packs",
                        ObjectNames.packsOf(claim),
                        () -> folder.fold(claim, claim <= lastToErase ? purged : null));
            }
        }
        troubles.attempt("close strays", strays::close);
        troubles.attempt("release the holders of failed uploads", () -> strays.unplace(look.pointers()));
        strays.vacate(look.pointers().stream()
                .filter(pointer -> marks.isVacant(pointer, look.horizon()))
                .toList());
        strays.forget(look.pointers(), look.horizon());
        oldUndos.keep(marks.withUnlistedUploads(look.horizon()));
        relocate(Math.max(look.horizon().relocation().expiredBefore(), mender.claimsToLeave()));
    }

    private static Map<Long, List<Listed>> joined(List<Map<Long, List<Listed>>> listings) {
        Map<Long, List<Listed>> all = new TreeMap<>();
        listings.forEach(listing -> listing.forEach((owner, objects) ->
                all.computeIfAbsent(owner, _ -> new ArrayList<>(objects.size())).addAll(objects)));
        return all;
    }

    private void erase(Look look) {
        List<Versioned<Erasure>> erasures = look.erasures();
        // A claim is numbered by the revision that opened it, and one that still has packs may have purged rows in
        // them.
        long firstWithPacks = folder.firstAwaited(look.packs());
        List<Listed> stuckPacks = new ArrayList<>(folder.stuck(look.packs()));
        stuckPacks.addAll(eraser.eraseLeftOut(erasures, folder.leftOut(look.packs())));
        eraser.eraseShares(
                erasures,
                mostOfAKind(),
                stuckPacks,
                erasure -> look.hasAllPacks() && erasure.get().revision() < firstWithPacks && clearances.has(erasure),
                2 * node.settings().cleaningMillis(),
                claims -> mender.mend(
                        claims,
                        claim -> !look.open().contains(claim) && !look.live().mayName(claim),
                        claim -> marks.using(claim, look.live(), look.pointers()),
                        Eraser.sharesOf(erasures)));
        if (absences.areOver()) {
            eraser.forget(erasures, look.horizon());
        }
    }

    /** One by one, since an upload's objects include those of its attempts that failed. */
    private static List<Listed> unnamedDataFiles(Map<Long, List<Listed>> bases, Set<Long> spared, Marks.Live live) {
        return bases.entrySet().stream()
                .filter(owned -> !spared.contains(owned.getKey()))
                .flatMap(owned -> owned.getValue().stream())
                .filter(object -> !live.keepsDataFile(object.name()))
                .toList();
    }

    /** Adds the time that this cleaner saw pass since the last round, be that its own or another's. The swap is also the round's barrier. */
    private boolean advanceHorizon() {
        Catalog catalog = node.catalog();
        catalog.sync();
        Versioned<Horizon> record = catalog.read(Horizon.FAMILY, "");
        long inTouchMillis = node.nowMillis() - catalog.outageMillis();
        long passedMillis = record.generation() == horizonGeneration
                ? inTouchMillis - horizonAtMillis
                : node.clock().millis() - Horizon.of(catalog).elapsedMillis();
        long revision = catalog.revision();
        Horizon next = Horizon.of(catalog).advance(passedMillis, revision, node.settings());
        horizonAtMillis = inTouchMillis;
        horizonGeneration = -1;
        boolean applied = catalog.swap(new Transaction().replace(record, next));
        Versioned<Horizon> written = catalog.read(Horizon.FAMILY, "");
        horizonGeneration = next.equals(written.value()) ? written.generation() : -1;
        // A conflict may be with this very swap.
        return applied || horizonGeneration >= 0;
    }

    private Set<Long> openOwners() {
        Set<Long> open = new HashSet<>();
        node.catalog().list(Claims.Claim.FAMILY, "").forEach(claim -> open.add(claim.generation()));
        UploadHead.all(node.catalog()).forEach(upload -> open.add(upload.id()));
        return open;
    }

    /** Carries out the sweeps that history has passed, for the window's owners. What a pin still names is spared, and condemned anew later. */
    private void sweep(
            List<Versioned<Sweep>> sweeps,
            Horizon horizon,
            Window window,
            Map<Long, List<Listed>> objects,
            Set<Long> unnamed,
            Consumer<List<Listed>> delete) {
        for (Versioned<Sweep> sweep : sweeps) {
            if (sweep.get().revision() <= horizon.history().expiredBefore()
                    && sweep.get().owners().stream().anyMatch(window::covers)) {
                Set<Long> owners =
                        sweep.get().owners().stream().filter(window::covers).collect(Collectors.toSet());
                delete.accept(ownedBy(objects, owner -> owners.contains(owner) && unnamed.contains(owner)));
                List<Long> rest = sweep.get().owners().stream()
                        .filter(owner -> !window.covers(owner))
                        .toList();
                node.catalog()
                        .swap(new Transaction()
                                .replace(
                                        sweep,
                                        rest.isEmpty()
                                                ? null
                                                : new Sweep(sweep.get().revision(), rest)));
            }
        }
    }

    private void condemn(long revision, List<Versioned<Sweep>> sweeps, Set<Long> unnamed) {
        Set<Long> condemned = new HashSet<>();
        sweeps.forEach(
                sweep -> sweep.get().owners().stream().filter(unnamed::contains).forEach(condemned::add));
        List<Long> owners = unnamed.stream()
                .filter(owner -> !condemned.contains(owner))
                .limit(OWNERS_PER_SWEEP)
                .toList();
        if (!owners.isEmpty()) {
            Versioned<Sweep> record = node.catalog().read(Sweep.FAMILY, Ids.text(revision));
            node.catalog().swap(new Transaction().replace(record, new Sweep(revision, owners)));
        }
    }

    /** Moves quiet tables out of old segments, for no longer than a round's pause at a time. */
    private void relocate(long claimsBefore) {
        List<TableName> tables = node.compute(() -> marks.needing(claimsBefore));
        long start = node.nowMillis();
        long deadline = start + node.settings().cleaningMillis();
        boolean isBehind = relocationsAtOnce > RELOCATIONS_AT_ONCE;
        Tasks.forEach(node.scheduler(), tables.size(), relocationsAtOnce, index -> {
            long earlyMillis = Math.min(start + index, deadline) - node.nowMillis();
            if (isBehind && earlyMillis > 0) {
                node.scheduler().sleep(earlyMillis);
            }
            if (node.nowMillis() < deadline) {
                TableName table = tables.get(index);
                node.scheduler()
                        .troubles()
                        .attempt(
                                "move out of old segments",
                                table,
                                () -> writes.send(table, new Operation.Relocate(claimsBefore)));
            }
        });
        relocationsAtOnce = node.nowMillis() < deadline ? RELOCATIONS_AT_ONCE : MOST_RELOCATIONS_AT_ONCE;
    }

    private static List<Listed> ownedBy(Map<Long, List<Listed>> objects, LongPredicate owners) {
        return objects.entrySet().stream()
                .filter(owned -> owners.test(owned.getKey()))
                .flatMap(owned -> owned.getValue().stream())
                .toList();
    }
}
