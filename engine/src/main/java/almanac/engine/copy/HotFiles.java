package almanac.engine.copy;

import almanac.engine.port.FileMemory;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.Residence;
import almanac.engine.task.Tasks;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * While a node's files don't fit its memory, holds those with the most lookups for their size. A table's edits and its index
 * are smaller than its rows, and so come first. See journal/more-than-memory.md. Tasks only.
 */
final class HotFiles {
    /** A large upload can turn the system's cache over within a round, so it looks this often whether all still fits. */
    private static final long LOOK_MILLIS = 50;

    /** What is held gives way only to what is so many times as busy. */
    static final int HELD_ADVANTAGE = 2;

    /** Edits wait for this, so it is for files that take about as long to copy. */
    private static final long PREPARE_MILLIS = 20;

    private static final long PREPARED_BYTES = 32 << 20;

    /** A part of a table spares some reads, but only the whole takes its lookups off the disk. */
    private static final int WHOLE_ADVANTAGE = 4;

    /** A lookup a round for each GiB. With fewer, hours would pass before they had read as much as holding does. */
    private static final double LEAST_WORTH = 1.0 / (1 << 30);

    /** More is held only while one part in so many stays free, since the room changes a little all the time. */
    private static final int SLACK_PARTS = 64;

    private static final int HOLDS_AT_ONCE = 128;
    private static final long BYTES_AT_ONCE = 16 << 20;

    private record Claim(Copy copy, Residence files, double worth, boolean isForAll) {}

    /** To hold so many of the first files. */
    private record Grant(Copy copy, Residence files, int count) {}

    /** A tally meets several cache misses for each copy, so one of more copies than these is made less often. */
    private static final int TALLIED_PER_ROUND = 10_000;

    private final Scheduler scheduler;
    private final FileMemory memory;
    private final Collection<Copy> copies;
    private final KeyCounts counts;
    private final Set<Residence> held = new LinkedHashSet<>();
    private final Set<Residence> coming = new HashSet<>();
    private boolean wasScarce;
    private Tally tally = Tally.NONE;

    HotFiles(Scheduler scheduler, FileMemory memory, HeldCopies copies) {
        this.scheduler = scheduler;
        this.memory = memory;
        this.copies = copies.all();
        this.counts = copies.counts;
    }

    void start() {
        Tasks.repeat(scheduler, "hold busy tables", Heat.ROUND_MILLIS, () -> {
            for (long round = 0; ; round++) {
                boolean isTallied = round % (1 + copies.size() / TALLIED_PER_ROUND) == 0;
                long endMillis = scheduler.monotonicMillis() + Heat.ROUND_MILLIS;
                move();
                while (scheduler.monotonicMillis() < endMillis) {
                    scheduler.sleep(LOOK_MILLIS);
                    if (wasScarce != memory.isScarce()) {
                        move();
                    }
                }
                tally = scheduler.computed(() -> {
                    for (Copy copy : copies) {
                        copy.collectCounts();
                        copy.heat.endRound();
                    }
                    return isTallied ? Tally.of(copies) : tally;
                });
                scheduler.troubles().ended("hold busy tables", "");
                counts.endRound();
            }
        });
    }

    /** As of the last round. */
    Tally tally() {
        return tally;
    }

    /** Holds the small files among a busy copy's next, before lookups meet them. The next round counts them. */
    void prepare(Copy copy, List<Copy.Part> next) {
        CopyState.Loaded now = copy.loaded();
        if (!wasScarce || !copy.heat.isSteady() || now == null || now.isOnDisk(false)) {
            return;
        }
        boolean holdsBase = !now.isOnDisk(true);
        List<CompletableFuture<?>> holds = new ArrayList<>();
        for (Copy.Part part : next) {
            if ((holdsBase || !part.isBase())
                    && part.layerBytes() <= PREPARED_BYTES
                    && !held.contains(part.files())
                    && !coming.contains(part.files())) {
                holds.add(hold(part.files(), part.files().filesWithin(PREPARED_BYTES), true));
            }
        }
        scheduler.awaitDone(CompletableFuture.allOf(holds.toArray(CompletableFuture<?>[]::new)), PREPARE_MILLIS);
    }

    private void move() {
        wasScarce = memory.isScarce();
        Set<Residence> gone = new LinkedHashSet<>(held);
        List<Grant> chosen = wasScarce ? scheduler.computed(this::choose) : List.of();
        for (Grant grant : chosen) {
            if (gone.remove(grant.files()) && grant.count() < grant.files().heldFiles()) {
                grant.files().letGo(grant.count());
            }
        }
        gone.forEach(files -> files.letGo(0));
        gone.forEach(held::remove);
        // An overloaded node needs this most, so it gets its time however long the choice took.
        long endMillis = scheduler.monotonicMillis() + Heat.ROUND_MILLIS;
        Iterator<Grant> left = chosen.iterator();
        while (left.hasNext() && scheduler.monotonicMillis() <= endMillis) {
            holdSome(left);
        }
    }

    /** Together, since each wait of a task is long while lookups queue for the disk. */
    private void holdSome(Iterator<Grant> left) {
        Map<Grant, CompletableFuture<?>> holds = new LinkedHashMap<>();
        for (long bytes = 0; left.hasNext() && bytes < BYTES_AT_ONCE && holds.size() < HOLDS_AT_ONCE; ) {
            Grant grant = left.next();
            if (isLacking(grant)) {
                holds.put(grant, hold(grant.files(), grant.count(), false));
                bytes += grant.files().bytesOfFirst(grant.count());
            }
        }
        holds.forEach(
                (grant, hold) -> scheduler.troubles().attempt("hold a table in memory", () -> await(grant, hold)));
    }

    /** The worthiest first. On another thread, since it goes over all copies. */
    private List<Grant> choose() {
        Queue<Claim> claims = claims();
        List<Grant> chosen = new ArrayList<>();
        long room = memory.holdableBytes();
        long slack = room / SLACK_PARTS;
        for (Claim claim = claims.poll(); claim != null; claim = claims.poll()) {
            Residence files = claim.files();
            long mostBytes = Math.min(room, Math.max(room - slack, files.bytesOfFirst(files.heldFiles())));
            int count = files.filesWithin(mostBytes);
            if (files.bytes() <= mostBytes || (count > 0 && !claim.isForAll())) {
                room -= files.bytesOfFirst(count);
                chosen.add(new Grant(claim.copy(), files, count));
            } else if (count > 0) {
                claims.add(new Claim(claim.copy(), files, claim.worth() / WHOLE_ADVANTAGE, false));
            }
        }
        return chosen;
    }

    private Queue<Claim> claims() {
        Queue<Claim> claims =
                new PriorityQueue<>(Comparator.comparingDouble(Claim::worth).reversed());
        for (Copy copy : copies) {
            for (Copy.Part part : copy.parts()) {
                boolean isHeld = part.files().heldFiles() > 0;
                double worth = copy.heat.rate() / part.layerBytes();
                if (isHeld || (copy.heat.isSteady() && worth >= LEAST_WORTH)) {
                    claims.add(new Claim(copy, part.files(), (isHeld ? HELD_ADVANTAGE : 1) * worth, true));
                }
            }
        }
        return claims;
    }

    private void await(Grant grant, CompletableFuture<?> hold) {
        try {
            scheduler.await(hold);
        } catch (RuntimeException e) {
            if (grant.copy().parts().stream().anyMatch(part -> part.files().equals(grant.files()))) {
                // So that one with a bad sector doesn't keep the others waiting.
                grant.copy().heat.cool();
                throw e;
            }
        }
    }

    private boolean isLacking(Grant grant) {
        return (!held.contains(grant.files()) || grant.files().heldFiles() < grant.count())
                && !coming.contains(grant.files());
    }

    private CompletableFuture<?> hold(Residence files, int count, boolean isNew) {
        coming.add(files);
        return scheduler.spawn(() -> {
            try {
                scheduler.await(files.hold(count, isNew));
                return held.add(files);
            } finally {
                coming.remove(files);
            }
        });
    }
}
