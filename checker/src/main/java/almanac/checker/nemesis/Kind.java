package almanac.checker.nemesis;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** What can be done to a local cluster: faults first, then an operator's commands. */
public enum Kind {
    KILL,
    PAUSE,
    LONG_PAUSE,
    EMPTY,
    ROLL_BACK,
    FLIP,
    DAMAGE_COPY,
    DAMAGE_STORE,
    DAMAGE_POINTER,
    DISK_ERROR,
    FAILING_DISK,
    BAD_SECTOR,
    DISK_ERROR_AT_START,
    DISK_ERROR_IN_ELECTION,
    KILL_AT_COMMIT,
    PAUSE_AT_COMMIT,
    KILL_IN_FOLD,
    STREAM_KILL_BUILDERS,
    STREAM_KILL_STORE,
    STREAM_KILL_COPY,
    STREAM_NEW_COPY,
    STREAM_PAUSE,
    FAULT_IN_INDEX,
    FAULT_IN_REBASE,
    STREAM_DAMAGE_COPY,
    STREAM_DAMAGE_BUILDER,
    SLOW,
    KILL_MOST,
    BESIDE_LOST,
    RESTART_IN_OUTAGE,
    KILL_ALL,
    POINTERS_DOWN,
    POINTERS_FROZEN,
    POINTERS_FORMATTED,
    POINTERS_ROLLED_BACK,
    POINTER_ALONE,
    STORES_DOWN,
    S3_DOWN,
    S3_FROZEN,
    S3_CUTS,
    S3_THROTTLED,
    HEAVY_TENANT,
    SURGE,
    PURGE,
    DELETE_TENANT,
    POWER_CUT,
    POWER_CUT_ROLE,
    POWER_CUT_ALL,
    POWER_CUT_AT_COMMIT,
    FORCED_START,
    DRAIN,
    REPLACE_SERVE,
    REPLACE_WORKER,
    REPLACE_STORE,
    GROW_STORES,
    SHRINK_STORES,
    REPLACE_POINTER,
    REPLACE_POINTER_UNDER_FAULTS,
    STOP,
    INTERRUPTED_STOP,
    STOP_UNDER_FAULT,
    ROLLING_RESTART,
    RESTART_UNDER_FAULTS,
    UPGRADE,
    UPGRADE_UNDER_FAULTS,
    LOSE_ZONE,
    LOSE_POINTER,
    LOSE_STORE,
    BACKUP,
    BACKUP_KILLED,
    BACKUP_PAUSED,
    BACKUP_UNDER_FAULT,
    BACKUP_IN_OUTAGE,
    BACKUP_OVER_DAMAGE,
    BACKUP_UNDER_WRONG_CLOCK,
    RECOVER,
    INTERRUPTED_RECOVER;

    /** A round of all kinds that can be mixed and that one release is enough for, in which the quick ones come more often. */
    public static final List<Kind> ROUND = Stream.of(
                    Stream.of(values())
                            .filter(kind -> !kind.needsNextRelease() && !kind.needsOwnRun())
                            .toList(),
                    List.of(KILL, KILL, KILL, PAUSE, PAUSE, PAUSE, PAUSE, EMPTY, EMPTY, ROLL_BACK, ROLL_BACK),
                    List.of(FLIP, DAMAGE_COPY, KILL_AT_COMMIT, KILL_AT_COMMIT, STOP, STOP))
            .flatMap(List::stream)
            .toList();

    /** What makes a cluster meet this kind's damage soon: quick replacements, a quick scrubber, or frequent snapshots. */
    public List<String> settings() {
        if (this == LOSE_POINTER || this == LOSE_STORE) {
            return List.of("replace_after_seconds=" + LostNode.REPLACE_AFTER_SECONDS);
        }
        if (damagesStore() || this == BACKUP_UNDER_FAULT) {
            return List.of("store_scrub_pause_millis=4000", "store_scrub_mib_per_second=256");
        }
        return this == DAMAGE_POINTER ? List.of("pointer_snapshot_bytes=262144") : List.of();
    }

    public boolean failsDisk() {
        return compareTo(DISK_ERROR) >= 0 && compareTo(DISK_ERROR_IN_ELECTION) <= 0;
    }

    public boolean needsNightlyFiles() {
        return this == KILL_IN_FOLD || holdsUpload();
    }

    boolean holdsUpload() {
        return compareTo(STREAM_KILL_BUILDERS) >= 0 && compareTo(STREAM_DAMAGE_BUILDER) <= 0;
    }

    private boolean needsNextRelease() {
        return this == UPGRADE || this == UPGRADE_UNDER_FAULTS;
    }

    /** Other faults move the folders that a power cut has made mount points, and a forced start ends the workload. */
    private boolean needsOwnRun() {
        return compareTo(POWER_CUT) >= 0 && compareTo(FORCED_START) <= 0;
    }

    boolean erases() {
        return this == PURGE || this == DELETE_TENANT;
    }

    boolean damagesStore() {
        return this == FLIP || this == DAMAGE_STORE;
    }

    boolean appliesTo(LocalCluster local) {
        return switch (this) {
            case DAMAGE_STORE, STREAM_KILL_STORE, STORES_DOWN, REPLACE_STORE, LOSE_STORE ->
                !local.cluster().withRole("store").isEmpty();
            case GROW_STORES, SHRINK_STORES ->
                local.cluster().nodes().stream().anyMatch(node -> node.roles().equals(List.of("store")));
            case UPGRADE, UPGRADE_UNDER_FAULTS -> Upgrade.nextRelease().isPresent();
            case LOSE_ZONE -> !local.cluster().nodes().getFirst().zone().isEmpty();
            case BACKUP_UNDER_WRONG_CLOCK -> Backups.fakeTime().isPresent();
            case S3_DOWN, S3_FROZEN, S3_CUTS, S3_THROTTLED -> local.s3().isPresent();
            default -> true;
        };
    }

    boolean isOperation() {
        return compareTo(DRAIN) >= 0;
    }

    String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
