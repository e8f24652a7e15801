package almanac.engine.copy;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.TableName;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.Scheduler;
import almanac.engine.port.Shelf;
import almanac.engine.task.Permits;
import almanac.engine.task.Signal;
import almanac.engine.task.Tasks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves idle small copies from the heap to the node's own disk, and back. A copy is dormant only at the mirror's pointer, since any
 * change to its table's records wakes it, and waking needs no other node. See journal/dormant-copies.md. Tasks only.
 */
final class Dormancy {
    /** So many stay awake however idle, since they take little. */
    static final int FEW_COPIES = 1000;

    /** A wake takes a read of the disk, so with room on the heap only a table this idle should pay for one. */
    private static final int IDLE_ROUNDS = 300;

    /** Longer than any lookup waits. */
    private static final int LEAST_IDLE_ROUNDS = 3;

    private static final long ROUND_MILLIS = 5000;
    private static final long CROWDED_MILLIS = 200;
    private static final long ROOM_MILLIS = 1000;
    private static final int MOST_REMEMBERED_READS = 20_000;
    private static final int WAKES_AT_ONCE = 16;

    /**
     * All that the heap has of a dormant copy.
     *
     * @param floor its version, or 0 if it is inherited, since an earlier process may have forwarded a later one
     */
    record Sleeper(long generation, long floor, long slot) {}

    /** The copies from the {@link Reserve} that may not stay dormant, by {@linkplain Bundles.Waking when} they must wake. */
    record Restless(List<TableName> atOnce, List<TableName> soon) {}

    private record Idle(Copy copy, int rounds) {}

    private record Choice(List<Idle> idle, int sleepless) {}

    private final Scheduler scheduler;
    private final MappedFiles disk;
    private final CopyFiles files;
    private final HeldCopies copies;
    private final Standstills standstills;
    private final Shelving shelving;

    /** Inherited copies that are short of their pointers, until they are roused. */
    private final Set<TableName> laggards = new HashSet<>();

    private final Permits wakes;
    private final Signal changed = new Signal();

    /** By the very strings that the mirror has. */
    private Map<String, Sleeper> sleepers = new HashMap<>();

    private final Set<TableName> readBeforeSleep = new LinkedHashSet<>();
    private int mostAwake = Integer.MAX_VALUE;

    /** The copies that were too large to sleep, or loading, at the last look. */
    private int sleepless;

    Dormancy(MappedFiles disk, CopyFiles files, HeldCopies copies, Standstills standstills) {
        this.standstills = standstills;
        this.scheduler = files.scheduler();
        this.disk = disk;
        this.files = files;
        this.copies = copies;
        this.shelving = new Shelving(scheduler, disk, standstills);
        this.wakes = new Permits(scheduler, WAKES_AT_ONCE);
    }

    private void keepPuttingAway() {
        Tasks.repeat(scheduler, "put idle copies away", CROWDED_MILLIS, () -> {
            changed.awaitUntil(scheduler, () -> excess() > 0, ROUND_MILLIS);
            if (copies.all().size() > Math.min(FEW_COPIES, mostAwake)) {
                int leastRounds = excess() > 0 ? 0 : IDLE_ROUNDS;
                putAway(scheduler.computed(() -> choose(leastRounds)));
            }
        });
    }

    /**
     * Takes over the copies that were dormant when the node stopped, and erases those that are no longer current. Only then does
     * it put others away.
     *
     * @param tables about how many this node should have
     * @param wanted gives the pointer at which this node should have a table, if it should
     */
    Restless start(int tables, Function<String, @Nullable Versioned<Pointer>> wanted) {
        Restless restless = new Restless(new ArrayList<>(), new ArrayList<>());
        sleepers = HashMap.newHashMap(tables);
        Tasks.attempt("read the idle copies", () -> {
            for (List<Shelf.Kept> some = scheduler.await(disk.shelf().inherit()); !some.isEmpty(); ) {
                CompletableFuture<List<Shelf.Kept>> next = disk.shelf().inherit();
                inherit(some, name -> isAwake(name) ? null : wanted.apply(name), restless);
                some = scheduler.await(next);
            }
        });
        keepPuttingAway();
        return restless;
    }

    private boolean isAwake(String name) {
        return !copies.all().isEmpty() && copies.get(TableName.parse(name)) != null;
    }

    private void inherit(
            List<Shelf.Kept> some, Function<String, @Nullable Versioned<Pointer>> wanted, Restless restless) {
        for (Shelf.Kept kept : some) {
            Bundles.Current current = Bundles.ifCurrent(kept.thing(), wanted);
            if (current == null || !takeOver(current, kept.slot(), restless)) {
                disk.shelf().erase(kept.slot());
            }
        }
    }

    private boolean takeOver(Bundles.Current current, long slot, Restless restless) {
        String table = current.pointer().name();
        boolean lags = current.generation() != current.pointer().generation();
        if ((lags && !standstills.stoodAt(TableName.parse(table), current.generation()))
                || sleepers.putIfAbsent(table, new Sleeper(current.generation(), 0, slot)) != null) {
            return false;
        }
        if (lags) {
            laggards.add(TableName.parse(table));
        }
        if (lags || current.waking() == Bundles.Waking.AT_ONCE) {
            restless.atOnce().add(TableName.parse(table));
        } else if (current.waking() == Bundles.Waking.SOON) {
            restless.soon().add(TableName.parse(table));
        }
        return true;
    }

    /** Waits until the shelf has checked what it inherited, and gives the dormant copies whose bytes it has lost. */
    List<TableName> awaitLost() {
        Set<Long> slots = scheduler.await(disk.shelf().lost());
        return slots.isEmpty()
                ? List.of()
                : sleepers.entrySet().stream()
                        .filter(sleeper -> slots.contains(sleeper.getValue().slot()))
                        .map(sleeper -> TableName.parse(sleeper.getKey()))
                        .toList();
    }

    /** After the first loads, which it would only hold up. */
    void keepReserve(Catalog catalog) {
        new Reserve(shelving, files, copies, catalog).start();
    }

    int count() {
        return sleepers.size();
    }

    boolean has(TableName name) {
        return !sleepers.isEmpty() && sleepers.containsKey(name.toString());
    }

    boolean has(String name) {
        return sleepers.containsKey(name);
    }

    /** The tables that fell asleep before {@link Traffic} could tell of their lookups. Each is given once. */
    List<TableName> takeRead() {
        List<TableName> read = List.copyOf(readBeforeSleep);
        readBeforeSleep.clear();
        return read;
    }

    void noteRead(TableName name) {
        if (readBeforeSleep.size() < MOST_REMEMBERED_READS) {
            readBeforeSleep.add(name);
        }
    }

    /** Past so many, the least recently used sleep within seconds. */
    void keepAwake(int most) {
        mostAwake = Math.max(0, most);
        changed.raise();
    }

    /** For when copies that were loading may have become able to sleep. */
    void lookAgain() {
        sleepless = 0;
        changed.raise();
    }

    /** Holds up what is about to bring more copies to a heap that has far too many. */
    void awaitRoom() {
        changed.raise();
        changed.awaitUntil(scheduler, () -> excess() <= Math.max(FEW_COPIES, mostAwake / 4), ROOM_MILLIS);
    }

    /** If the table is dormant, makes an empty copy of it, which {@link #restore} must follow. */
    @Nullable
    Copy rouse(TableName name) {
        Sleeper sleeper = sleepers.isEmpty() ? null : sleepers.remove(name.toString());
        if (sleeper == null) {
            return null;
        }
        Copy copy = copies.getOrMake(name);
        copy.sleeper = sleeper;
        copy.noteRelayed(sleeper.floor());
        if (!laggards.remove(name)) {
            copy.setCurrentAsOf(Copy.CURRENT);
        }
        return copy;
    }

    /** Gives a roused copy what it had. If the disk has lost that, it stays empty, and is loaded like a new one. */
    void restore(Copy copy) {
        Sleeper sleeper = requireNonNull(copy.sleeper);
        if (!(copy.state() instanceof CopyState.Withdrawn)) {
            wakes.with(() -> Tasks.attempt("wake a copy", () -> {
                byte[] bundle = scheduler.await(disk.shelf().read(sleeper.slot()));
                CopyState.Loaded loaded = new Bundles(files).open(bundle);
                copy.publish(loaded);
                files.moveOn(null, loaded, List.of());
            }));
        }
        if (copy.view() != null && copy.wanted != null && copy.wanted.generation() == sleeper.generation()) {
            copy.shelveAt(new Shelving.Place(disk.shelf(), sleeper.slot(), sleeper.generation(), null));
        } else {
            disk.shelf().erase(sleeper.slot());
        }
        copy.sleeper = null;
        copy.published.raise();
    }

    private int excess() {
        return copies.all().size() - Math.max(sleepless, mostAwake);
    }

    /** The longest idle first. On another thread. */
    private Choice choose(int leastRounds) {
        List<Idle> idle = new ArrayList<>();
        int large = 0;
        for (Copy copy : copies.all()) {
            if (copy.heat.idleRounds() < leastRounds) {
                // Those that can't sleep are all counted once the heap seems short.
                continue;
            }
            CopyState.Loaded loaded = copy.loaded();
            if (loaded == null || !Bundles.fits(loaded)) {
                large++;
            } else if (isIdle(copy) && copy.heat.idleRounds() >= leastRounds) {
                idle.add(new Idle(copy, copy.heat.idleRounds()));
            }
        }
        idle.sort(Comparator.comparingInt(Idle::rounds).reversed());
        return new Choice(idle, large);
    }

    private void putAway(Choice choice) {
        sleepless = choice.sleepless();
        changed.raise();
        // A little more than is needed, so that a steady trickle of wakes doesn't keep it going over all copies.
        int needed = excess() > 0 ? excess() + mostAwake / 16 : 0;
        int allowed = Math.max(needed, copies.all().size() - FEW_COPIES);
        Iterator<Copy> leaving = IntStream.range(
                        0, Math.min(allowed, choice.idle().size()))
                .takeWhile(index -> index < needed || choice.idle().get(index).rounds() >= IDLE_ROUNDS)
                .mapToObj(index -> choice.idle().get(index).copy())
                .iterator();
        while (leaving.hasNext()) {
            shelving.putSome(leaving, Dormancy::maySleep).stream()
                    .filter(copy -> copy.isShelved() && maySleep(copy))
                    .forEach(this::putToSleep);
            changed.raise();
            // Those that were on the shelf already made it wait for nothing.
            scheduler.sleep(1);
        }
    }

    private void putToSleep(Copy copy) {
        Versioned<Pointer> pointer = requireNonNull(copy.wanted);
        sleepers.put(
                pointer.name(), new Sleeper(pointer.generation(), pointer.get().version(), copy.giveUpSlot()));
        if (copy.wasRead) {
            noteRead(copy.name);
        }
        copies.forget(copy);
        copy.wanted = null;
        files.unload(copy);
    }

    private static boolean maySleep(Copy copy) {
        CopyState.Loaded loaded = copy.loaded();
        return loaded != null
                && copy.currentAsOfMillis() == Copy.CURRENT
                && copy.relayedVersion() <= loaded.view().version()
                && isIdle(copy)
                && Bundles.fits(loaded);
    }

    private static boolean isIdle(Copy copy) {
        copy.collectCounts();
        return copy.heat.idleRounds() >= LEAST_IDLE_ROUNDS || copy.heat.isUnused();
    }
}
