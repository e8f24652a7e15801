package almanac.engine.storage;

import almanac.engine.port.FileMemory;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.Residence.Place;
import almanac.engine.task.Signal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides which row sets are in memory. While all of the node's files fit, that is the system's cache. Once they don't, the
 * sets with the most lookups for their size are held, and the rest are read from the disk. See journal/more-than-memory.md.
 * Tasks only.
 */
public final class Residences {
    private static final long ROUND_MILLIS = 1000;

    /** Each round forgets one part in so many, so that the heat is about the keys of as many seconds. */
    private static final int REMEMBERED_ROUNDS = 10;

    /** Fewer keys don't repay reading a whole set. */
    private static final long LEAST_HEAT = 100;

    /** A set that is held gives way only to one that is so many times as busy. */
    private static final int HELD_ADVANTAGE = 2;

    /** After a restart, files that are still in the system's cache are loaded sooner than lookups would fetch them. */
    private static final long FIRST_LOADS_MILLIS = 2000;

    private record Ranked(Residence set, double worth) {}

    private final Scheduler scheduler;
    private final FileMemory memory;
    private final Set<Residence> open = new LinkedHashSet<>();
    private final Signal changed = new Signal();
    private long firstLoadsEndMillis = Long.MAX_VALUE;
    private boolean hasNews;
    private boolean wasScarce;

    Residences(Scheduler scheduler, FileMemory memory) {
        this.scheduler = scheduler;
        this.memory = memory;
    }

    public long bytesIn(Place place) {
        return open.stream()
                .filter(set -> set.place() == place)
                .mapToLong(Residence::bytes)
                .sum();
    }

    void start() {
        scheduler.start("place rows in memory", () -> {
            while (true) {
                long endMillis = scheduler.monotonicMillis() + ROUND_MILLIS;
                do {
                    hasNews = false;
                    move(endMillis);
                } while (changed.awaitUntil(scheduler, () -> hasNews, endMillis - scheduler.monotonicMillis())
                        && scheduler.monotonicMillis() < endMillis);
                open.forEach(set -> set.heat -= Math.ceilDiv(set.heat, REMEMBERED_ROUNDS));
            }
        });
    }

    /** Takes a set that has all its files. */
    void add(Residence set) {
        open.add(set);
        if (memory.isScarce()) {
            set.leaveIn(Place.ON_DISK);
        } else if (set.mappings().stream().allMatch(memory::cameLoaded)) {
            set.leaveIn(Place.CACHED);
        } else {
            set.leaveIn(Place.ON_DISK);
            wake();
            long now = scheduler.monotonicMillis();
            firstLoadsEndMillis = Math.min(firstLoadsEndMillis, now + FIRST_LOADS_MILLIS);
            changed.awaitUntil(scheduler, () -> !set.isOnDisk(), firstLoadsEndMillis - now);
        }
    }

    /** A large upload can turn the cache over within a round, so the busy sets are held as soon as it doesn't fit. */
    void noteNewFile() {
        if (memory.isScarce() && !wasScarce) {
            wake();
        }
    }

    void remove(Residence set) {
        open.remove(set);
        if (set.place() == Place.HELD) {
            set.leaveIn(Place.ON_DISK);
        }
    }

    private void wake() {
        hasNews = true;
        changed.raise();
    }

    private void move(long endMillis) {
        boolean scarce = memory.isScarce();
        wasScarce = scarce;
        if (!scarce && open.stream().allMatch(set -> set.place() == Place.CACHED)) {
            return;
        }
        List<Residence> wanted = new ArrayList<>();
        long room = memory.holdableBytes();
        for (Residence set : worthiestFirst()) {
            boolean isHeld = set.place() == Place.HELD;
            boolean stays = set.bytes() <= room && (isHeld || (scarce && set.heat >= LEAST_HEAT));
            room -= stays ? set.bytes() : 0;
            if (!stays && (scarce || isHeld)) {
                set.leaveIn(Place.ON_DISK);
            }
            if (scarce ? stays && !isHeld : set.isOnDisk()) {
                wanted.add(set);
            }
        }
        for (Residence set : wanted) {
            if (open.contains(set) && scheduler.monotonicMillis() <= endMillis) {
                scheduler.troubles().attempt("read a table into memory", () -> bringIn(set, scarce));
            }
        }
    }

    private List<Residence> worthiestFirst() {
        return open.stream()
                .map(set ->
                        new Ranked(set, (set.place() == Place.HELD ? HELD_ADVANTAGE : 1.0) * set.heat / set.bytes()))
                .sorted(Comparator.comparingDouble(Ranked::worth).reversed())
                .map(Ranked::set)
                .toList();
    }

    private void bringIn(Residence set, boolean scarce) {
        try {
            if (scarce) {
                set.hold(scheduler.await(memory.hold(set.mappings())));
            } else {
                scheduler.await(memory.load(set.mappings()));
                set.leaveIn(Place.CACHED);
            }
        } catch (RuntimeException e) {
            // So that one with a bad sector doesn't keep the others waiting.
            set.heat = 0;
            if (open.contains(set)) {
                throw e;
            }
        }
        if (!open.contains(set)) {
            remove(set);
        }
        changed.raise();
    }
}
