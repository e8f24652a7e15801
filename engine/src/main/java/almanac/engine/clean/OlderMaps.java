package almanac.engine.clean;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Recovered;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.node.Node;
import almanac.engine.task.Tasks;

/**
 * A forced start goes on from whichever pointer disk is left, and needs all that its map names. That may be any voter's. It may
 * also be that of the third voter of three, which loses its vote after some minutes even if no spare can take it. Such a one counts
 * for the history's length, so that a node which never returns doesn't fill the store. Tasks only.
 */
final class OlderMaps {
    /** A member's vote and its state change in separate steps, less than this apart. */
    private static final long STEP_MILLIS = 10_000;

    private static final String WORK = "free room and erase purged rows";
    private static final long LOOK_MILLIS = 1000;

    private final Node node;
    private boolean isTrouble;
    private long membersGeneration;
    private long membersSinceMillis;

    OlderMaps(Node node) {
        this.node = node;
    }

    /** Ends the trouble soon after its cause, and not only at the next round, which another builder may make. */
    void start() {
        Tasks.repeat(node.scheduler(), "look for absent voters", LOOK_MILLIS, () -> {
            if (isTrouble
                    && Tasks.attempt(WORK, () -> requireNone(node.catalog().read(Recovered.FAMILY, "")))) {
                isTrouble = false;
                node.scheduler().troubles().ended(WORK, "");
            }
        });
    }

    /** Whether a forced start could take the map back before the moment at which that record was read, or has done so since. */
    boolean mayReturn(Versioned<Recovered> lastLoss) {
        isTrouble = !node.scheduler().troubles().attempt(WORK, () -> requireNone(lastLoss));
        return isTrouble;
    }

    private void requireNone(Versioned<Recovered> lastLoss) {
        Catalog catalog = node.catalog();
        catalog.syncWithAllVoters();
        if (!catalog.holds(lastLoss.unchanged())) {
            throw ErrorCode.UNAVAILABLE.because("The cluster has just been forced to start.");
        }
        Versioned<Membership> members = catalog.read(Membership.FAMILY, "");
        if (members.value() != null
                && members.get().voters().size() == Membership.FEWEST - 1
                && members.generation() >= Horizon.of(catalog).history().expiredBefore()) {
            requireNoFormerVoter(members);
        }
    }

    private void requireNoFormerVoter(Versioned<Membership> members) {
        if (membersGeneration != members.generation()) {
            membersGeneration = members.generation();
            membersSinceMillis = node.nowMillis();
        }
        boolean mayBeBetweenSteps = node.nowMillis() - membersSinceMillis < STEP_MILLIS;
        for (Membership.Entry member : members.get().remaining(Role.POINTER)) {
            if (!members.get().voters().contains(member.id())
                    && (mayBeBetweenSteps || member.state() == Membership.State.REPLACED)) {
                throw ErrorCode.UNAVAILABLE.because(
                        "Pointer node " + member.id()
                                + " has lost its vote, and a forced start from it would need the old files. Start, replace or remove it.");
            }
        }
    }
}
