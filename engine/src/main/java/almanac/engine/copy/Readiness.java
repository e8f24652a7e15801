package almanac.engine.copy;

import almanac.engine.port.MappedFiles;
import java.util.Collection;

/** How far a serving node is with the copies that it had at its start. It only moves forward. Any thread may read it. */
final class Readiness {
    private final MappedFiles disk;
    private volatile boolean ready;
    private volatile boolean settled;
    private boolean hasDeletedLeftovers;

    Readiness(MappedFiles disk) {
        this.disk = disk;
    }

    boolean isReady() {
        return ready;
    }

    boolean hasSettled() {
        return settled;
    }

    /** Every copy that the node had at its start is loaded, or among {@code behind}. Tasks only. */
    void advance(Collection<Copy> behind, long nowMillis) {
        settled = settled || behind.stream().allMatch(copy -> copy.view() != null || copy.setback != null);
        ready = ready || behind.stream().allMatch(copy -> copy.view() != null || isLost(copy, nowMillis));
        // They may be what keeps a copy from fitting. One that fails for another reason may yet need some of them.
        if (!hasDeletedLeftovers && (ready || (settled && behind.stream().anyMatch(Copy::outgrewDisk)))) {
            hasDeletedLeftovers = true;
            disk.deleteLeftovers();
        }
    }

    private static boolean isLost(Copy copy, long nowMillis) {
        return copy.setback != null
                && nowMillis - copy.setback.lostSinceMillis().orElse(nowMillis) > Freshness.STALE_MILLIS;
    }
}
