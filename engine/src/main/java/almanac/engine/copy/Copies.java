package almanac.engine.copy;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.DiskWaits;
import almanac.engine.port.MappedFiles;
import almanac.engine.storage.Damage;
import almanac.engine.storage.OpenFiles;
import almanac.engine.storage.OpenRowSets;
import almanac.engine.task.Permits;
import almanac.engine.task.Tasks;
import almanac.engine.tenant.Tenant;
import almanac.format.bytes.Address;
import almanac.format.bytes.CorruptFileException;
import almanac.format.keyed.FileRef;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.RowSet;
import almanac.format.view.TableView;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a serving node's copies level with its mirror. It loads nothing before the mirror has passed a barrier, and the
 * mirror only moves forward; so no copy moves backward, whatever disk the node came back with.
 */
public final class Copies {
    static final long RETRY_MILLIS = 200;
    private static final Logger LOG = LoggerFactory.getLogger(Copies.class);
    private static final long STALE_MILLIS = 5000;
    private static final long BARRIER_MILLIS = 1000;
    private static final int MAX_FLOORS = 20_000;
    private static final int MIN_LOADS_AT_ONCE = 16;
    private static final int MAX_LOADS_AT_ONCE = 256;
    /** About what the load of a small table with the longest header takes of the heap. */
    private static final int LOAD_BYTES = 2 << 20;

    private static final String PROPAGATE = "load a copy";

    /** A copy that is behind its pointer, and the step that its workflow is at. */
    public record Lagging(String table, long version, long latest, String step) {}

    private final Node node;
    private final MappedFiles disk;
    private final OpenFiles openFiles;
    private final Permits firstLoads;
    private final Map<TableName, Copy> copies = new ConcurrentHashMap<>();
    /** For tables without a copy here, the newest version that this node has answered with. The oldest entry goes first. */
    private final SequencedMap<TableName, Long> floors = new LinkedHashMap<>();

    /** Tables that are placed here but don't exist, as after a drop. No other needs a new copy when its pointer moves. */
    private final Set<TableName> vacant = new HashSet<>();

    private final Set<Copy> behind = new LinkedHashSet<>();
    private final Set<Copy> failedAtStart = new HashSet<>();
    private final NavigableSet<TableName> failedReads =
            new ConcurrentSkipListSet<>(Comparator.comparing(TableName::toString));
    private final OpenRowSets sets;
    private final StagedFiles staged;
    /** Copies whose files the store has lost. For a moment it looks the same when the mirror is behind the cleaner. */
    private final Map<Copy, Long> lostSinceMillis = new HashMap<>();

    /** When the last barrier that the mirror has passed was asked for. */
    private volatile long mirrorAsOfMillis = Long.MIN_VALUE / 2;

    private volatile boolean ready;
    private volatile boolean settled;
    private boolean following;
    private boolean hasDeletedLeftovers;
    /** Whether every copy that the node had at its start is loaded or behind. */
    private boolean listed;

    public Copies(Node node, MappedFiles disk, OpenFiles openFiles, OpenRowSets sets) {
        this.node = node;
        this.disk = disk;
        this.openFiles = openFiles;
        this.sets = sets;
        this.staged = new StagedFiles(node, openFiles, sets);
        this.firstLoads = new Permits(
                node.scheduler(),
                Math.clamp(node.settings().cacheBytes() / LOAD_BYTES, MIN_LOADS_AT_ONCE, MAX_LOADS_AT_ONCE));
    }

    public void start() {
        node.catalog().onChange(this::changed);
        node.catalog().followClosely();
        staged.start();
        node.calls().answer(Census.Ask.class, new Census(node, this)::answer);
        node.calls().answer(CopiedFile.Find.class, find -> CopiedFile.answer(node, this, find));
        node.calls().answer(Traffic.Ask.class, new Traffic(node, copies.values())::answer);
        Tasks.repeat(node.scheduler(), "freshness", BARRIER_MILLIS / 2, this::passBarrier);
        Tasks.repeat(node.scheduler(), "staged files", RETRY_MILLIS, this::tidy);
        Tasks.repeat(node.scheduler(), "damaged copies", RETRY_MILLIS, this::reloadDamaged);
    }

    /** Whether every copy that the node had at its start is loaded, apart from those of damaged tables. */
    public boolean isReady() {
        return ready;
    }

    /** Whether it has done what it can toward that, so that loading no longer holds up lookups. */
    public boolean hasSettled() {
        return settled;
    }

    /** Tables that it holds, and can't yet answer for, or only with a stale copy. */
    public List<String> loading(int limit) {
        return behind.stream()
                .filter(copy -> (copy.view == null || isStale(copy)) && copy.wanted != null)
                .limit(limit)
                .map(copy -> copy.name.toString())
                .toList();
    }

    public DiskWaits diskWaits() {
        return disk.waits();
    }

    public int count() {
        return copies.size();
    }

    /** How long ago the least fresh of the loaded copies was known to be current. Barriers alone leave up to 0.5 s. */
    public long lagMillis() {
        long asOf = following ? mirrorAsOfMillis : node.nowMillis();
        for (Copy copy : behind) {
            asOf = copy.view == null ? asOf : Math.min(asOf, copy.currentAsOfMillis);
        }
        return node.nowMillis() - asOf;
    }

    /** The copies that have been behind the longest. */
    public List<Lagging> lagging(int limit) {
        return behind.stream().limit(limit).map(this::describe).toList();
    }

    public @Nullable Copy get(TableName name) {
        return copies.get(name);
    }

    /** Any thread may say that a read of a view met damage. Until the reload, reads that meet none are still right. */
    public void reportDamage(Copy copy, TableView view) {
        if (view.equals(copy.view)) {
            failedReads.add(copy.name);
        }
    }

    /** Reads a copy's present view at length, on other threads, while edits may bring the next. */
    public <T> T keepingFiles(Copy copy, TableView view, Supplier<T> read) {
        List<FileRef> held = copy.files.keySet().stream()
                .filter(file -> file.address() instanceof Address.Stored)
                .toList();
        held.forEach(file -> openFiles.acquire(file, MappedFiles.Route.STORE));
        IndexedRows rows =
                copy.rows == null ? null : sets.acquireIfOpen(copy.rows.set().id());
        try {
            return read.get();
        } catch (CorruptFileException | CompletionException unreadable) {
            // A mapped page that can't be read is an Error, which comes back from another thread wrapped.
            reportDamage(copy, view);
            throw ErrorCode.UNAVAILABLE.because(
                    "The copy on " + node.id() + " is damaged, and is being loaded again. Try again.");
        } finally {
            held.forEach(openFiles::release);
            if (rows != null) {
                sets.release(rows.set());
            }
        }
    }

    /** Says that a read of whatever this node has of a table met damage. */
    public void reportDamage(TableName name) {
        failedReads.add(name);
    }

    /** Says that other work of this node met damage somewhere in files that a copy may hold too. */
    public void reportDamage(Set<FileRef> keyed, RowSet rows) {
        for (Copy copy : copies.values()) {
            if (!Collections.disjoint(keyed, copy.files.keySet())
                    || (copy.rows != null && copy.rows.set().id() == rows.id())) {
                failedReads.add(copy.name);
            }
        }
    }

    /** The version below which this node shouldn't answer, since it has given that one from another copy or a former one. */
    public long floor(TableName name) {
        Copy copy = copies.get(name);
        return copy != null ? copy.relayedVersion : floors.getOrDefault(name, 0L);
    }

    public void noteAnswered(TableName name, long version) {
        Copy copy = copies.get(name);
        if (copy != null) {
            copy.relayedVersion = Math.max(copy.relayedVersion, version);
            return;
        }
        floors.putLast(name, Math.max(floor(name), version));
        if (floors.size() > MAX_FLOORS) {
            floors.pollFirstEntry();
        }
    }

    /** Call this before reading the view that it labels. */
    public boolean isStale(Copy copy) {
        long mirror = mirrorAsOfMillis;
        return node.nowMillis() - Math.min(mirror, copy.currentAsOfMillis) > STALE_MILLIS;
    }

    /** Waits for a copy to reach a version or to be gone, and returns it as it is then. */
    public @Nullable Copy await(TableName name, long version, long millis) {
        long deadline = node.nowMillis() + millis;
        node.catalog().awaitUntil(() -> copies.containsKey(name), millis);
        Copy copy = copies.get(name);
        if (copy != null) {
            BooleanSupplier reached = () -> {
                TableView view = copy.view;
                return (view != null && view.version() >= version) || !copy.equals(copies.get(name));
            };
            copy.published.awaitUntil(node.scheduler(), reached, deadline - node.nowMillis());
        }
        return copies.get(name);
    }

    private void passBarrier() {
        long askedAt = node.nowMillis();
        node.catalog().sync();
        mirrorAsOfMillis = askedAt;
        if (!following) {
            following = true;
            node.scheduler().start("first loads", this::loadAll);
        }
    }

    /** The listing is lazy, so that reading the mirror and reading the store overlap. */
    private void loadAll() {
        Iterator<Copy> all = node.catalog().stream(Placement.FAMILY, "", "")
                .filter(placed -> placed.get().holders().contains(node.id()))
                .map(placed -> TableName.parse(placed.name()))
                .filter(name -> !copies.containsKey(name))
                .map(name -> fallBehind(name, true))
                .filter(Objects::nonNull)
                .iterator();
        FirstLoads.run(node, all, this::startWorkflow, this::carryOn);
        listed = true;
    }

    private void changed(String key) {
        boolean placed = key.startsWith(Placement.FAMILY.prefix());
        if (following && (placed || key.startsWith(Pointer.FAMILY.prefix()))) {
            follow(TableName.parse(key.substring(key.indexOf('/') + 1)), placed);
        }
    }

    private void follow(TableName name) {
        follow(name, true);
    }

    /** Every commit comes through here, so it reads the mirror as little as it can. */
    private void follow(TableName name, boolean placementChanged) {
        Copy copy = copies.get(name);
        if (copy == null && !placementChanged && listed && !vacant.contains(name)) {
            return;
        }
        boolean holds = (!placementChanged && copy != null && copy.wanted != null)
                || node.placement(name).holders().contains(node.id());
        Copy lagging = fallBehind(name, holds);
        if (lagging != null) {
            carryOn(lagging);
        }
    }

    /** Notes what the copy should be at, and returns it unless somebody is already taking it there. */
    private @Nullable Copy fallBehind(TableName name, boolean holds) {
        Versioned<Pointer> wanted = holds ? existing(name) : null;
        if (holds && wanted == null) {
            vacant.add(name);
        } else {
            vacant.remove(name);
        }
        Copy copy = wanted == null ? copies.get(name) : copies.computeIfAbsent(name, this::newCopy);
        if (copy == null) {
            return null;
        }
        if (wanted == null || isOfFormerTenant(copy)) {
            TableView last = copy.view;
            noteAnswered(name, last == null ? 0 : last.version());
            copy.discard();
        }
        copy.wanted = wanted;
        if (!behind.add(copy)) {
            return null;
        }
        copy.behindSinceMillis = node.nowMillis();
        copy.currentAsOfMillis = Math.min(copy.currentAsOfMillis, mirrorAsOfMillis);
        return copy;
    }

    /** A mirror that lags may jump over a tenant's deletion, straight to the tables of the next one with that name. */
    private boolean isOfFormerTenant(Copy copy) {
        return copy.wanted != null && copy.wanted.generation() < Tenant.generation(node.catalog(), copy.name.tenant());
    }

    private void carryOn(Copy copy) {
        if (!copy.discarded && copy.wanted != null && copy.wanted.generation() == copy.generation) {
            // Nothing is left that waits.
            catchUp(copy);
        } else {
            node.scheduler().start("propagate", () -> catchUp(copy));
        }
    }

    private @Nullable Versioned<Pointer> existing(TableName name) {
        Versioned<Pointer> pointer = node.pointer(name);
        return pointer.value() != null && pointer.get().exists() ? pointer : null;
    }

    private Copy newCopy(TableName name) {
        Copy copy = new Copy(name);
        copy.relayedVersion = floors.getOrDefault(name, 0L);
        return copy;
    }

    private void catchUp(Copy copy) {
        for (Versioned<Pointer> target = copy.wanted; ; target = copy.wanted) {
            if (target == null) {
                copies.remove(copy.name);
                lostSinceMillis.remove(copy);
                node.scheduler().troubles().ended(PROPAGATE, copy.name);
                noteAnswered(copy.name, copy.relayedVersion);
                unload(copy);
                break;
            }
            if (copy.discarded) {
                copy.discarded = false;
                unload(copy);
            }
            if (target.generation() == copy.generation) {
                copy.currentAsOfMillis = Copy.CURRENT;
                break;
            }
            boolean done = copy.view == null ? firstLoads.with(() -> propagate(copy)) : propagate(copy);
            if (!done) {
                if (!settled) {
                    failedAtStart.add(copy);
                }
                node.scheduler().sleep(RETRY_MILLIS);
            }
        }
        copy.step = null;
        behind.remove(copy);
    }

    private boolean propagate(Copy copy) {
        return copy.wanted == null
                || node.scheduler().troubles().attempt(PROPAGATE, copy.name, () -> {
                    try {
                        startWorkflow(copy).run();
                        lostSinceMillis.remove(copy);
                        copy.damagedGeneration = 0;
                    } catch (RuntimeException e) {
                        if (Damage.isLoss(e)) {
                            lostSinceMillis.putIfAbsent(copy, node.nowMillis());
                            confirmDamage(copy);
                        } else {
                            copy.damagedGeneration = 0;
                        }
                        throw e;
                    }
                });
    }

    /** A failed load doesn't tell: the mirror may be behind the cleaner, or this node's own disk at fault. */
    private void confirmDamage(Copy copy) {
        if (copy.view == null && !copy.isDamaged(0)) {
            Damage.Loss loss = node.damage().survey(copy.name);
            copy.damagedGeneration = loss == null ? 0 : loss.pointer().generation();
        }
    }

    private PropagationWorkflow startWorkflow(Copy copy) {
        return new PropagationWorkflow(node, openFiles, sets, copy, requireNonNull(copy.wanted), mirrorAsOfMillis);
    }

    private void unload(Copy copy) {
        copy.view = null;
        copy.files.keySet().forEach(openFiles::release);
        copy.files = Map.of();
        copy.base = null;
        openFiles.countOnHeap(-copy.heapBytes);
        copy.heapBytes = 0;
        if (copy.rows != null) {
            sets.forget(copy.rows.set());
            sets.release(copy.rows.set());
            copy.rows = null;
        }
        copy.generation = 0;
        copy.published.raise();
    }

    private void tidy() {
        staged.tidy((table, generation) -> {
            Copy copy = copies.get(table);
            // A table that is edited without pause is always a little behind, but soon past the swap that ended the
            // record.
            return copy != null && behind.contains(copy) && copy.generation < generation && !copy.outgrewDisk;
        });
        if (listed && !settled) {
            settled = behind.stream().allMatch(copy -> copy.view != null || failedAtStart.contains(copy));
            if (settled) {
                failedAtStart.clear();
            }
        }
        if (listed && !ready && behind.stream().allMatch(copy -> copy.view != null || isLost(copy))) {
            ready = true;
        }
        // They may be what keeps a copy from fitting. One that fails for another reason may yet need some of them.
        if (!hasDeletedLeftovers && (ready || (settled && behind.stream().anyMatch(copy -> copy.outgrewDisk)))) {
            hasDeletedLeftovers = true;
            disk.deleteLeftovers();
        }
    }

    private boolean isLost(Copy copy) {
        return node.nowMillis() - lostSinceMillis.getOrDefault(copy, node.nowMillis()) > STALE_MILLIS;
    }

    /** Loading verifies every file whole, so it finds all the damage, and fetches only the files that have some. */
    private void reloadDamaged() {
        for (TableName name = failedReads.pollFirst(); name != null; name = failedReads.pollFirst()) {
            Copy copy = copies.get(name);
            if (copy != null && copy.view != null) {
                LOG.warn("A file of the copy of {} is damaged, and will be fetched again", name);
                // A file that stays open for its staging would come back unverified.
                staged.drop(name);
                copy.discard();
                follow(name);
            }
        }
    }

    private Lagging describe(Copy copy) {
        TableView view = copy.view;
        Pointer pointer = node.pointer(copy.name).value();
        return new Lagging(
                copy.name.toString(),
                view == null ? 0 : view.version(),
                pointer == null ? 0 : pointer.version(),
                copy.step == null ? "queued" : copy.step.name().toLowerCase(Locale.ROOT));
    }
}
