package almanac.engine.copy;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Holders;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.TableName;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Permits;
import almanac.engine.task.Tasks;
import almanac.engine.tenant.Tenant;
import almanac.format.bytes.Address;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a serving node's copies level with its mirror. It loads nothing before the mirror {@linkplain Catalog#servesLookups is known not to be old}, and the
 * mirror only moves forward; so no copy moves backward, whatever disk the node came back with. Tasks only.
 */
final class Follower {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final long ROOM_MILLIS = 20;

    /** Of copies that nobody has asked for. */
    private static final int WAKES_AT_ONCE = 4;

    /** How far it is with the copies that the node had at its start. */
    private enum Phase {
        BEFORE_BARRIER,
        LISTING,
        LISTED,
        /** And no dormant copy has mapped files. */
        WOKEN
    }

    private final String self;
    private final Scheduler scheduler;
    private final Catalog catalog;
    private final Holders holders;
    private final HeldCopies copies;
    private final Freshness freshness;
    private final Loads loads;
    private final Dormancy dormancy;
    private final Readiness readiness;
    /** Tables that are placed here but don't exist, as after a drop. No other needs a new copy when its pointer moves. */
    private final Set<TableName> vacant = new HashSet<>();

    private final Set<Copy> behind = new LinkedHashSet<>();
    private final PackReads packReads;
    private final CommitQueues queues;
    private final Permits counting;
    private Phase phase = Phase.BEFORE_BARRIER;
    private boolean hasBegunRun;

    Follower(
            String self,
            Scheduler scheduler,
            Catalog catalog,
            Holders holders,
            HeldCopies copies,
            Freshness freshness,
            Loads loads,
            Dormancy dormancy,
            Readiness readiness) {
        this.readiness = readiness;
        this.dormancy = dormancy;
        this.self = self;
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.holders = holders;
        this.copies = copies;
        this.freshness = freshness;
        this.loads = loads;
        this.packReads = loads.packReads(begun -> catchUp(begun.copy, begun));
        this.queues = loads.queues(packReads);
        this.counting = new Permits(scheduler, 1);
    }

    /** {@code beginRun} comes between the first barrier and the loads that rest on it. */
    void start(Runnable beginRun) {
        catalog.onChange(this::changed);
        catalog.onOvertaken(this::overtaken);
        catalog.followClosely();
        Tasks.repeat(scheduler, "freshness", Freshness.BARRIER_MILLIS, () -> passBarrier(beginRun));
    }

    boolean isFollowing() {
        return phase != Phase.BEFORE_BARRIER;
    }

    /** Whether every copy that the node had at its start is loaded, dormant or behind. */
    boolean hasListed() {
        return phase == Phase.LISTED || phase == Phase.WOKEN;
    }

    /** Whether each file that the node had at its start, and still needs, is now that of a copy which is loaded or behind. */
    boolean hasClaimedFiles() {
        return phase == Phase.WOKEN;
    }

    /** The copies that are behind their pointers, the longest so first. */
    Collection<Copy> behind() {
        return Collections.unmodifiableCollection(behind);
    }

    /** Stops the copy answering, and loads it from nothing. */
    void reload(Copy copy) {
        copy.withdraw();
        follow(copy.name, true);
    }

    /** Has the copy take on its new share of shards. */
    void revisit(Copy copy) {
        follow(copy.name, true);
    }

    /** Begins to bring a copy back, if it is dormant. */
    void wake(TableName name) {
        if (dormancy.has(name)) {
            follow(name, false);
        }
    }

    private void passBarrier(Runnable beginRun) {
        freshness.passBarrier();
        if (!hasBegunRun) {
            beginRun.run();
            hasBegunRun = true;
        }
        beginLoading();
    }

    void beginLoading() {
        if (phase == Phase.BEFORE_BARRIER) {
            phase = Phase.LISTING;
            scheduler.start("first loads", this::loadAll);
        }
    }

    /** The listing is lazy, so that reading the mirror and reading the store overlap. */
    private void loadAll() {
        long startMillis = scheduler.monotonicMillis();
        Dormancy.Restless restless =
                dormancy.start(catalog.tableRecords() / 2, name -> holders.has(self, name) ? existing(name) : null);
        restless.atOnce().forEach(this::wake);
        // A table in shards may take longer than all the small ones together.
        Iterator<Copy> all = Stream.concat(
                        holders.tablesOf(self, holders::isSharded), holders.tablesOf(self, name -> !dormancy.has(name)))
                .filter(name -> copies.get(name) == null && !dormancy.has(name))
                .map(name -> fallBehind(name, true))
                .filter(Objects::nonNull)
                .iterator();
        FirstLoads.run(scheduler, all, loads.mostReadAhead, this::awaitRoom, loads::begin, this::carryOn);
        phase = Phase.LISTED;
        LOG.info(
                "After {} ms of loading, {} copies are dormant, and {} have yet to catch up",
                scheduler.monotonicMillis() - startMillis,
                dormancy.count(),
                behind.size());
        readiness.require(restless.atOnce());
        dormancy.keepReserve(catalog);
        dormancy.lookAgain();
        wakeOnceSettled(restless.soon());
        phase = Phase.WOKEN;
        // Such a wake fails, and loads the copy from the store, which may be down by the time that somebody asks.
        wakeOnceSettled(dormancy.awaitLost());
    }

    private void wakeOnceSettled(List<TableName> names) {
        while (!names.isEmpty() && !readiness.hasSettled()) {
            scheduler.sleep(ROOM_MILLIS);
        }
        Tasks.forEach(scheduler, names.size(), WAKES_AT_ONCE, index -> {
            wake(names.get(index));
            Copy copy = copies.get(names.get(index));
            if (copy != null) {
                copy.awaitWaking(scheduler);
            }
        });
    }

    /** A copy that waits for its first load takes as much of the heap as one that is loaded. */
    private void awaitRoom() {
        // One batch does the counting for all.
        counting.with(() -> {
            long most = 2L * loads.mostReadAhead;
            while (behind.size() > most
                    && behind.stream()
                                    .filter(copy -> copy.view() == null && copy.setback == null)
                                    .count()
                            > most) {
                scheduler.sleep(ROOM_MILLIS);
            }
            return true;
        });
        dormancy.awaitRoom();
    }

    private void changed(String key) {
        boolean placed = key.startsWith(Placement.FAMILY.prefix());
        if (isFollowing() && (placed || key.startsWith(Pointer.FAMILY.prefix()))) {
            follow(TableName.parse(key.substring(key.indexOf('/') + 1)), placed);
        }
    }

    private void overtaken(String key) {
        if (key.startsWith(Pointer.FAMILY.prefix())) {
            String name = key.substring(key.indexOf('/') + 1);
            enqueue(copies.get(TableName.parse(name)), existing(name));
        }
    }

    private void enqueue(@Nullable Copy copy, @Nullable Versioned<Pointer> pointer) {
        if (copy != null && pointer != null && takesCommits(copy)) {
            queues.add(copy, pointer, freshness.mirrorAsOfMillis());
        }
    }

    private static boolean takesCommits(Copy copy) {
        return copy.loaded() != null && copy.sleeper == null && copy.floors.isInMirror(copy.name);
    }

    /** Every commit comes through here, so it reads the mirror as little as it can. */
    private void follow(TableName name, boolean placementChanged) {
        Copy copy = copies.get(name);
        copy = copy != null ? copy : dormancy.rouse(name);
        if (copy == null && !placementChanged && hasListed() && !vacant.contains(name)) {
            return;
        }
        boolean holds = (!placementChanged && copy != null && copy.wanted != null)
                || holders.all(name).contains(self);
        Copy lagging = fallBehind(name, holds);
        if (copy != null && (lagging == null ? behind.contains(copy) : queues.has(copy))) {
            enqueue(copy, copy.wanted);
        }
        if (lagging != null) {
            lagging.heat.touch();
            carryOn(lagging);
        }
    }

    /** Notes what the copy should be at, and returns it unless somebody is already taking it there. */
    private @Nullable Copy fallBehind(TableName name, boolean holds) {
        Versioned<Pointer> wanted = holds ? existing(name.toString()) : null;
        if (holds && wanted == null) {
            vacant.add(name);
        } else {
            vacant.remove(name);
        }
        Copy copy = wanted == null ? copies.get(name) : copies.getOrMake(name);
        if (copy == null) {
            return null;
        }
        if (isOfFormerTenant(copy)) {
            copy.withdraw();
            copies.counts.renew(copy);
        } else if (wanted == null) {
            copy.withdraw();
            copies.counts.report(copy);
        }
        copy.wanted = wanted;
        if (!behind.add(copy)) {
            return null;
        }
        if (copy.view() != null) {
            copy.levelAtRevision = freshness.barrierRevision();
        }
        copy.behindSinceMillis = scheduler.monotonicMillis();
        copy.setCurrentAsOf(Math.min(copy.currentAsOfMillis(), freshness.mirrorAsOfMillis()));
        return copy;
    }

    /** A mirror that lags may jump over a tenant's deletion, straight to the tables of the next one with that name. */
    private boolean isOfFormerTenant(Copy copy) {
        long generation = copy.wanted != null
                ? copy.wanted.generation()
                : copy.sleeper != null ? copy.sleeper.generation() : Long.MAX_VALUE;
        // A new copy spares the start the decoding of its tenant.
        return generation != Long.MAX_VALUE && generation < Tenant.generation(catalog, copy.name.tenant());
    }

    private @Nullable Versioned<Pointer> existing(String name) {
        Versioned<Pointer> pointer = catalog.read(Pointer.FAMILY, name);
        return pointer.value() != null && pointer.get().exists() ? pointer : null;
    }

    private void carryOn(Copy copy) {
        if (copy.state() instanceof CopyState.Loaded loaded
                && copy.wanted != null
                && !copy.hasNewShare
                && copy.wanted.generation() == loaded.generation()) {
            // Nothing is left that waits.
            catchUp(copy, null);
        } else if (copy.wanted != null
                && copy.wanted.get().snapshot().address() instanceof Address.Packed
                && takesCommits(copy)
                && !queues.has(copy)) {
            packReads.add(loads.begin(copy));
        } else {
            scheduler.start("propagate", () -> catchUp(copy, null));
        }
    }

    private void catchUp(Copy copy, @Nullable PropagationWorkflow begun) {
        if (copy.sleeper != null) {
            dormancy.restore(copy);
        }
        loads.catchUp(copy, begun, queues);
        queues.forget(copy);
        if (copy.wanted == null) {
            copies.remove(copy);
        }
        behind.remove(copy);
    }
}
