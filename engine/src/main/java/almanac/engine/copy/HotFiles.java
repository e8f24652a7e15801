package almanac.engine.copy;

import almanac.engine.port.FileMemory;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.Residence;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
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
    private static final int HELD_ADVANTAGE = 2;

    /** Edits wait for this, so it is for files that take about as long to copy. */
    private static final long PREPARE_MILLIS = 20;

    private static final long PREPARED_BYTES = 32 << 20;

    private record Claim(Copy copy, Residence files, double worth) {}

    private final Scheduler scheduler;
    private final FileMemory memory;
    private final Collection<Copy> copies;
    private final Set<Residence> held = new LinkedHashSet<>();
    private final Set<Residence> coming = new HashSet<>();
    private boolean wasScarce;
    private Tally tally = Tally.NONE;

    HotFiles(Scheduler scheduler, FileMemory memory, Collection<Copy> copies) {
        this.scheduler = scheduler;
        this.memory = memory;
        this.copies = copies;
    }

    void start() {
        scheduler.start("hold busy tables", () -> {
            while (true) {
                long endMillis = scheduler.monotonicMillis() + Heat.ROUND_MILLIS;
                move(endMillis);
                while (scheduler.monotonicMillis() < endMillis) {
                    scheduler.sleep(LOOK_MILLIS);
                    if (wasScarce != memory.isScarce()) {
                        move(endMillis);
                    }
                }
                tally = scheduler.computed(() -> {
                    copies.forEach(copy -> copy.heat.endRound());
                    return Tally.of(copies);
                });
            }
        });
    }

    /** As of the last round. */
    Tally tally() {
        return tally;
    }

    /** Holds the small files among a hot copy's next, before lookups meet them. The next round counts them. */
    void prepare(Copy copy, List<Copy.Part> next) {
        if (!wasScarce || !copy.heat.isSteady() || copy.isOnDisk()) {
            return;
        }
        List<CompletableFuture<?>> holds = new ArrayList<>();
        for (Copy.Part part : next) {
            if (part.layerBytes() <= PREPARED_BYTES && isLacking(part.files())) {
                holds.add(hold(part.files(), true));
            }
        }
        scheduler.awaitDone(CompletableFuture.allOf(holds.toArray(CompletableFuture<?>[]::new)), PREPARE_MILLIS);
    }

    private void move(long endMillis) {
        wasScarce = memory.isScarce();
        Set<Residence> gone = new LinkedHashSet<>(held);
        List<Claim> chosen = wasScarce ? scheduler.computed(this::choose) : List.of();
        chosen.forEach(claim -> gone.remove(claim.files()));
        gone.forEach(Residence::letGo);
        gone.forEach(held::remove);
        for (Claim claim : chosen) {
            if (isLacking(claim.files()) && scheduler.monotonicMillis() <= endMillis) {
                scheduler.troubles().attempt("hold a table in memory", () -> hold(claim));
            }
        }
    }

    /** The worthiest first. On another thread, since it goes over all copies. */
    private List<Claim> choose() {
        List<Claim> claims = new ArrayList<>();
        for (Copy copy : copies) {
            for (Copy.Part part : copy.parts()) {
                boolean isHeld = part.files().place() == Residence.Place.HELD;
                if (isHeld || copy.heat.isSteady()) {
                    double worth = (isHeld ? HELD_ADVANTAGE : 1) * copy.heat.recent() / part.layerBytes();
                    claims.add(new Claim(copy, part.files(), worth));
                }
            }
        }
        claims.sort(Comparator.comparingDouble(Claim::worth).reversed());
        List<Claim> chosen = new ArrayList<>();
        long room = memory.holdableBytes();
        for (Claim claim : claims) {
            if (claim.files().bytes() <= room) {
                room -= claim.files().bytes();
                chosen.add(claim);
            }
        }
        return chosen;
    }

    private void hold(Claim claim) {
        try {
            scheduler.await(hold(claim.files(), false));
        } catch (RuntimeException e) {
            if (claim.copy().parts().stream().anyMatch(part -> part.files().equals(claim.files()))) {
                // So that one with a bad sector doesn't keep the others waiting.
                claim.copy().heat.cool();
                throw e;
            }
        }
    }

    private boolean isLacking(Residence files) {
        return !held.contains(files) && !coming.contains(files);
    }

    private CompletableFuture<?> hold(Residence files, boolean isNew) {
        coming.add(files);
        return scheduler.spawn(() -> {
            try {
                scheduler.await(files.hold(isNew));
                return held.add(files);
            } finally {
                coming.remove(files);
            }
        });
    }
}
