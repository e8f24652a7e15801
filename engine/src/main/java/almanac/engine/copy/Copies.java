package almanac.engine.copy;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Holders;
import almanac.engine.catalog.Pointer;
import almanac.engine.cluster.Calls;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Settings;
import almanac.engine.core.TableName;
import almanac.engine.port.DiskWaits;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.Damage;
import almanac.engine.storage.Residences;
import almanac.engine.task.Tasks;
import almanac.format.bytes.CorruptFileException;
import almanac.format.keyed.FileRef;
import almanac.format.rows.RowSet;
import almanac.format.view.TableView;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A serving node's copies, as lookups and the status see them. {@link Follower} decides which there should be, {@link Loads}
 * takes each there, and {@link CopyState} says what one holds.
 */
public final class Copies {
    private static final Logger LOG = LoggerFactory.getLogger(Copies.class);

    private static final int MOST_STUCK = 1000;

    /** A copy that is behind its pointer, and the step that its workflow is at. */
    public record Lagging(String table, long version, long latest, String step) {}

    private final String self;
    private final long startMillis;
    private final Settings settings;
    private final Scheduler scheduler;
    private final Catalog catalog;
    private final MappedFiles disk;
    private final CopyFiles files;
    private final HeldCopies copies;
    private final Freshness freshness;
    private final Follower follower;
    private final Reshares reshares;
    private final AwaitedVersions awaited;
    private final Readiness readiness;
    private final StagedFiles staged;
    private final Residences residences;
    private final HotFiles hot;
    private final Dormancy dormancy;
    private final CachedRows cached;
    private final NavigableSet<TableName> failedReads =
            new ConcurrentSkipListSet<>(Comparator.comparing(TableName::toString));

    public Copies(
            String self,
            Settings settings,
            Catalog catalog,
            Holders holders,
            MappedFiles disk,
            Residences residences,
            CopyFiles files,
            Standstills standstills,
            FloorNotes floorNotes) {
        this.copies = new HeldCopies(catalog, settings, floorNotes);
        this.residences = residences;
        this.self = self;
        this.settings = settings;
        this.scheduler = files.scheduler();
        this.startMillis = scheduler.monotonicMillis();
        this.catalog = catalog;
        this.disk = disk;
        this.files = files;
        this.freshness = new Freshness(scheduler, catalog);
        this.awaited = new AwaitedVersions(scheduler);
        this.hot = new HotFiles(scheduler, disk.memory(), copies);
        this.cached = new CachedRows(disk.memory().rows());
        Loads loads = new Loads(
                files,
                freshness,
                awaited,
                hot,
                new Damage(scheduler, catalog, files.store()),
                settings.cacheBytes(),
                this::loadShards);
        this.dormancy = new Dormancy(disk, files, copies, standstills);
        this.readiness = new Readiness(disk);
        this.follower = new Follower(self, scheduler, catalog, holders, copies, freshness, loads, dormancy, readiness);
        this.reshares = new Reshares(catalog, copies, files, follower);
        this.staged = new StagedFiles(catalog, files);
    }

    /** {@code beginRun} must succeed once, after the first barrier. */
    public void start(Calls calls, Runnable beginRun) {
        staged.start(calls);
        calls.answer(
                Census.Ask.class,
                new Census(scheduler, settings.sizes().sliceBytes(), this, files.elsewhere())::answer);
        calls.answer(FileReads.Find.class, new FileReads(self, scheduler, this)::answer);

        calls.answer(Holdings.Ask.class, new Holdings(this)::answer);
        calls.answer(Capacity.Ask.class, _ -> capacity());
        reshares.start();
        Traffic traffic = new Traffic(scheduler, copies.all(), dormancy);
        calls.answer(Traffic.Ask.class, traffic::answer);
        calls.answer(Traffic.AskRead.class, traffic::answer);
        follower.start(beginRun);
        hot.start();
        new Outlines(scheduler, disk, copies.all()).start();
        Tasks.repeat(scheduler, "staged files", Loads.RETRY_MILLIS, this::tidy);
        Tasks.repeat(scheduler, "damaged copies", Loads.RETRY_MILLIS, this::reloadDamaged);
    }

    /** For a mirror that is borrowed. The copies are stale until a barrier has passed. */
    public void loadWithoutBarrier() {
        follower.beginLoading();
    }

    /** Whether every copy that the node had at its start is loaded, apart from those of damaged tables. */
    public boolean isReady() {
        return readiness.isReady();
    }

    /** Whether it has done what it can toward that, so that loading no longer holds up lookups. */
    public boolean hasSettled() {
        return readiness.hasSettled();
    }

    /** Tables that it holds, and can't yet answer for, or only with a stale copy. */
    public List<String> loading(int limit) {
        return Stream.concat(
                        follower.behind().stream()
                                .filter(copy -> (copy.view() == null || isStale(copy)) && copy.wanted != null),
                        reshares.lackingShards())
                .distinct()
                .limit(limit)
                .map(copy -> copy.name.toString())
                .toList();
    }

    /** The tables whose copies have yet to take their last purge. One that failed to load anything has nothing to erase. */
    List<String> unerased() {
        if (!readiness.hasDeletedLeftovers()) {
            readiness.noteWaitingErasure();
            throw ErrorCode.UNAVAILABLE.because("The folder of " + self + " still has files of its last run.");
        }
        return follower.behind().stream()
                .filter(copy -> copy.held() != null || copy.setback == null)
                .filter(copy -> copy.generation()
                        < catalog.read(Erasure.FAMILY, copy.name.toString()).generation())
                .map(copy -> copy.name.toString())
                .toList();
    }

    public DiskWaits diskWaits() {
        return disk.waits();
    }

    public boolean isDiskSound() {
        return disk.isSound();
    }

    public Tally tally() {
        return hot.tally();
    }

    public CachedRows cachedRows() {
        return cached;
    }

    /** Whether a read of a copy may have to wait for the disk. Any thread. */
    public boolean isOnDisk(Copy copy) {
        return !residences.areAllCached() && copy.isOnDisk();
    }

    public int count() {
        return copies.all().size() + dormancy.count();
    }

    public int dormantCount() {
        return dormancy.count();
    }

    /** Sets how many copies the heap has room for. The others become dormant. */
    public void keepAwake(int most) {
        dormancy.keepAwake(most);
    }

    /** Whether it is dormant, or on its way back. */
    public boolean needsWaking(TableName name) {
        Copy copy = copies.get(name);
        return copy == null ? dormancy.has(name) : copy.sleeper != null;
    }

    /** Returns once the copy no longer {@link #needsWaking}, or the disk has taken too long. */
    public void wake(TableName name) {
        if (dormancy.has(name)) {
            dormancy.awaitRoom();
            follower.wake(name);
        }
        Copy copy = copies.get(name);
        if (copy != null) {
            copy.heat.touch();
            copy.awaitWaking(scheduler);
        }
    }

    /** How long ago the least fresh of the loaded copies was known to be current. Barriers alone leave up to 0.5 s. */
    public long lagMillis() {
        long asOf = follower.isFollowing() ? freshness.mirrorAsOfMillis() : scheduler.monotonicMillis();
        for (Copy copy : follower.behind()) {
            asOf = copy.view() == null ? asOf : Math.min(asOf, copy.currentAsOfMillis());
        }
        return scheduler.monotonicMillis() - Math.max(asOf, startMillis);
    }

    /** The copies that have been behind the longest. */
    public List<Lagging> lagging(int limit) {
        return follower.behind().stream().limit(limit).map(this::describe).toList();
    }

    /** Null if it is dormant too. Any thread. */
    public @Nullable Copy get(TableName name) {
        return copies.get(name);
    }

    /** Any thread. */
    public Heads heads() {
        return copies.heads;
    }

    /** For {@link Head#isStale}. Any thread. */
    public long staleUntilMillis() {
        return freshness.staleUntilMillis();
    }

    /** Whether no copy {@linkplain #isOnDisk is on the disk}. Any thread. */
    public boolean areAllInMemory() {
        return residences.areAllCached();
    }

    public void reportKeysTo(KeyUsage usage) {
        copies.counts.reportTo(usage);
    }

    /** Tells that listener of the keys that it has yet to hear of. Any thread. */
    public void reportKeys() {
        copies.all().forEach(copies.counts::report);
    }

    public FollowedCopies followed() {
        return new FollowedCopies(files, copies, freshness, dormancy, this::wake, this::reportDamage);
    }

    public Floors floors() {
        return copies.floors;
    }

    /** Waits until the copy has all that was committed up to a revision, and returns whether it has. */
    public boolean awaitRevision(TableName name, long revision, long millis) {
        long deadline = scheduler.monotonicMillis() + millis;
        if (!catalog.awaitUntil(() -> catalog.revision() >= revision, millis)) {
            return false;
        }
        Copy copy = copies.get(name);
        if (copy != null && Math.max(copy.levelAtRevision, copy.generation()) >= revision) {
            return true;
        }
        Pointer pointer = catalog.get(Pointer.FAMILY, name.toString());
        if (pointer == null) {
            return false;
        }
        copy = await(name, pointer.version(), deadline - scheduler.monotonicMillis());
        TableView view = copy == null ? null : copy.view();
        return view != null && view.version() >= pointer.version();
    }

    /** Call this before reading the view that it labels. */
    public boolean isStale(Copy copy) {
        return freshness.isStale(copy);
    }

    /** Waits for a copy to reach a version or to be gone, and returns it as it is then. */
    public @Nullable Copy await(TableName name, long version, long millis) {
        long deadline = scheduler.monotonicMillis() + millis;
        wake(name);
        catalog.awaitUntil(() -> copies.get(name) != null, deadline - scheduler.monotonicMillis());
        Copy copy = copies.get(name);
        if (copy != null) {
            BooleanSupplier reached = () -> {
                TableView view = copy.view();
                return (view != null && view.version() >= version) || !copy.equals(copies.get(name));
            };
            copy.published.awaitUntil(scheduler, reached, deadline - scheduler.monotonicMillis());
        }
        return copies.get(name);
    }

    /** As {@link AwaitedVersions#whileShortOf}. What follows it must be quick. Any thread. */
    public @Nullable CompletableFuture<Boolean> whileShortOf(TableName name, long version, long mostMillis) {
        Copy copy = copies.get(name);
        return copy == null ? null : awaited.whileShortOf(copy, version, mostMillis);
    }

    /** Reads a copy's present view at length, on other threads, while edits may bring the next. */
    public <T> T keepingFiles(Copy copy, TableView view, Supplier<T> read) {
        try {
            return files.keeping(requireNonNull(copy.held()), read);
        } catch (CorruptFileException | CompletionException unreadable) {
            // A mapped page that can't be read is an Error, which comes back from another thread wrapped.
            reportDamage(copy, view);
            throw ErrorCode.UNAVAILABLE.because(
                    "The copy on " + self + " is damaged, and is being loaded again. Try again.");
        }
    }

    /** Any thread may say that a read of a view met damage. Until the reload, reads that meet none are still right. */
    public void reportDamage(Copy copy, TableView view) {
        if (view.equals(copy.view())) {
            failedReads.add(copy.name);
        }
    }

    /** Says that a read of whatever this node has of a table met damage. */
    public void reportDamage(TableName name) {
        failedReads.add(name);
    }

    /** Says that other work of this node met damage somewhere in files that a copy or a staging may hold too. Tasks only. */
    public void reportDamage(Set<FileRef> keyed, RowSet rows) {
        staged.drop(rows);
        for (Copy copy : copies.all()) {
            CopyState.Loaded held = copy.held();
            if (held != null && held.hasAnyOf(keyed, rows)) {
                failedReads.add(copy.name);
            }
        }
    }

    /** Loading verifies every file whole, so it finds all the damage, and fetches only the files that have some. */
    private void reloadDamaged() {
        for (TableName name = failedReads.pollFirst(); name != null; name = failedReads.pollFirst()) {
            Copy copy = copies.get(name);
            if (copy != null && copy.view() != null) {
                LOG.warn("A file of the copy of {} is damaged, and will be fetched again", name);
                // A file that stays open for its staging would come back unverified.
                staged.drop(name);
                follower.reload(copy);
            }
        }
    }

    private Capacity capacity() {
        Stream<TableName> unloaded = follower.behind().stream()
                .filter(copy -> copy.outgrewDisk() || ((copy.setback != null || isStale(copy)) && !disk.isSound()))
                .map(copy -> copy.name);
        return new Capacity(
                disk.isSound() ? disk.usableBytes() : 0,
                disk.memory().holdableBytes(),
                tally().bytes(),
                Stream.concat(reshares.tooLarge().stream(), unloaded)
                        .limit(MOST_STUCK)
                        .map(TableName::toString)
                        .toList());
    }

    private void loadShards(Copy copy) {
        reshares.begin(copy);
    }

    private void tidy() {
        staged.tidy((table, generation) -> {
            Copy copy = copies.get(table);
            // A table that is edited without pause is always a little behind, but soon past the swap that ended the
            // record.
            return copy != null
                    && follower.behind().contains(copy)
                    && copy.generation() < generation
                    && !copy.outgrewDisk();
        });
        if (follower.hasListed()) {
            readiness.advance(follower.behind(), follower.hasClaimedFiles(), scheduler.monotonicMillis());
        }
    }

    private Lagging describe(Copy copy) {
        TableView view = copy.view();
        Pointer pointer = catalog.get(Pointer.FAMILY, copy.name.toString());
        return new Lagging(
                copy.name.toString(),
                view == null ? 0 : view.version(),
                pointer == null ? 0 : pointer.version(),
                copy.step == null ? "queued" : copy.step.name().toLowerCase(Locale.ROOT));
    }
}
