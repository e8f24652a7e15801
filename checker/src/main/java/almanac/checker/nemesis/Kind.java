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
    KILL_AT_COMMIT,
    PAUSE_AT_COMMIT,
    KILL_ALL,
    POINTERS_DOWN,
    STORES_DOWN,
    DRAIN,
    REPLACE_SERVE,
    REPLACE_WORKER,
    REPLACE_STORE,
    REPLACE_POINTER,
    ROLLING_RESTART,
    BACKUP,
    RECOVER;

    /** A round of all kinds, in which the quick ones come more often. */
    public static final List<Kind> ROUND = Stream.of(
                    List.of(values()),
                    List.of(KILL, KILL, KILL, PAUSE, PAUSE, PAUSE, PAUSE, EMPTY, EMPTY, ROLL_BACK, ROLL_BACK),
                    List.of(FLIP, DAMAGE_COPY, KILL_AT_COMMIT, KILL_AT_COMMIT))
            .flatMap(List::stream)
            .toList();

    public boolean damagesStore() {
        return this == FLIP || this == DAMAGE_STORE;
    }

    public boolean needsStoreNodes() {
        return this == DAMAGE_STORE || this == STORES_DOWN || this == REPLACE_STORE;
    }

    boolean isOperation() {
        return compareTo(DRAIN) >= 0;
    }

    String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
