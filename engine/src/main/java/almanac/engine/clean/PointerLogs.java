package almanac.engine.clean;

import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.node.Node;
import almanac.engine.port.PointerStore.Condition;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Records of the map can quote a table's values, as its rules and its parts' headers do. So an erasure's last step is to have every
 * pointer node drop its log. From level 7. Tasks only.
 */
final class PointerLogs {
    private static final long PATIENCE_MILLIS = 5000;
    private static final long PAUSE_MILLIS = 250;

    private final Node node;
    private final Strays strays;

    /** The erasures that wait for {@link #revision}. That stays while any does, so a slow node has no moving target. */
    private Set<Condition> waiting = Set.of();

    private long revision;

    PointerLogs(Node node, Strays strays) {
        this.node = node;
        this.strays = strays;
    }

    /** Of the erasures that have nothing left elsewhere, those of which no pointer node keeps anything. */
    List<Versioned<Erasure>> without(List<Versioned<Erasure>> erasures) {
        if (erasures.isEmpty()) {
            return erasures;
        }
        if (erasures.stream().noneMatch(erasure -> waiting.contains(erasure.unchanged()))) {
            strays.deletePartsOfEndedUploads();
            revision = node.catalog().revision();
            waiting = erasures.stream().map(Versioned::unchanged).collect(Collectors.toSet());
        }
        boolean areDropped = node.scheduler().troubles().attempt("erase the pointer nodes' logs", this::drop);
        return erasures.stream()
                .filter(erasure -> areDropped && waiting.contains(erasure.unchanged()))
                .toList();
    }

    private void drop() {
        Membership members = Membership.of(node.catalog());
        List<String> keeping = members == null
                ? List.of()
                : members.remaining(Role.POINTER).stream()
                        .map(Membership.Entry::id)
                        .toList();
        long deadline = node.nowMillis() + PATIENCE_MILLIS;
        while (true) {
            keeping = node.catalog().forgetThrough(revision, keeping);
            if (keeping.isEmpty()) {
                return;
            }
            if (node.nowMillis() > deadline) {
                throw ErrorCode.UNAVAILABLE.because("The pointer nodes " + keeping
                        + " still have their old logs, which may quote purged values. Start, replace or remove them.");
            }
            node.scheduler().sleep(PAUSE_MILLIS);
        }
    }
}
