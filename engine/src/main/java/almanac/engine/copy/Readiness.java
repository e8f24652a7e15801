package almanac.engine.copy;

import almanac.engine.core.TableName;
import almanac.engine.port.MappedFiles;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** How far a serving node is with the copies that it had at its start. It only moves forward. Any thread may read it. */
final class Readiness {
    private final MappedFiles disk;
    private volatile boolean ready;
    private volatile boolean settled;
    private Set<TableName> required = Set.of();
    private volatile boolean hasDeletedLeftovers;
    private boolean isErasureWaiting;

    Readiness(MappedFiles disk) {
        this.disk = disk;
    }

    boolean isReady() {
        return ready;
    }

    boolean hasSettled() {
        return settled;
    }

    boolean hasDeletedLeftovers() {
        return hasDeletedLeftovers;
    }

    /** The files of the last run may hold purged rows, so they are no longer kept for a copy that fails to load. Tasks only. */
    void noteWaitingErasure() {
        isErasureWaiting = true;
    }

    /** These must be awake. Any other that is on its way back from the shelf counts as loaded, as it did while it was dormant. */
    void require(List<TableName> awake) {
        required = Set.copyOf(awake);
    }

    /**
     * Every copy that the node had at its start is loaded, dormant, or among {@code behind}. Tasks only.
     *
     * @param hasClaimedFiles whether none that is dormant has mapped files
     */
    void advance(Collection<Copy> behind, boolean hasClaimedFiles, long nowMillis) {
        if (ready && hasDeletedLeftovers) {
            return;
        }
        List<Copy> empty = behind.stream()
                .filter(copy -> copy.view() == null && !isLost(copy, nowMillis))
                .toList();
        settled = settled || empty.stream().allMatch(copy -> isWaking(copy) || copy.setback != null);
        ready = ready || empty.stream().allMatch(this::isWaking);
        // They may be what keeps a copy from fitting. One that fails for another reason may yet need some of them.
        if (!hasDeletedLeftovers
                && hasClaimedFiles
                && empty.stream().allMatch(copy -> copy.setback != null)
                && (empty.isEmpty() || isErasureWaiting || behind.stream().anyMatch(Copy::outgrewDisk))) {
            hasDeletedLeftovers = true;
            disk.deleteLeftovers();
        }
    }

    private boolean isWaking(Copy copy) {
        return copy.sleeper != null && !required.contains(copy.name);
    }

    private static boolean isLost(Copy copy, long nowMillis) {
        return copy.setback != null
                && nowMillis - copy.setback.lostSinceMillis().orElse(nowMillis) > Freshness.STALE_MILLIS;
    }
}
