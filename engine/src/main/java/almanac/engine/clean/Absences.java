package almanac.engine.clean;

import almanac.engine.catalog.Membership;
import almanac.engine.core.Role;
import almanac.engine.node.Node;
import almanac.engine.port.StoreNodes;

/**
 * A store node that was away brings back what was deleted meanwhile, and its peers copy that. The cleaner knows purged rows among
 * it only by their erasures' records, so those must outlast every absence. Tasks only.
 */
final class Absences {
    /** The first may have begun before the last node was back. */
    private static final int PASSES_AFTER = 2;

    private static final long MOST_LAG_MILLIS = 60_000;

    private final Node node;
    private int passesWithAll;

    Absences(Node node) {
        this.node = node;
    }

    /** Call it at the end of each pass over the store. It asks the store nodes only if the answer is wanted. */
    void notePass(boolean isWanted) {
        passesWithAll = isWanted && areAllBack() ? Math.min(passesWithAll + 1, PASSES_AFTER + 1) : 0;
    }

    /** Whether the cleaner has seen all that any member holds. */
    boolean areOver() {
        return node.store().nodes() == null || passesWithAll > PASSES_AFTER;
    }

    private boolean areAllBack() {
        StoreNodes stores = node.store().nodes();
        Membership members = Membership.of(node.catalog());
        return stores != null
                && members != null
                && members.stores().isSettled()
                && members.remaining(Role.STORE).stream()
                        .allMatch(member -> members.stores().ids().contains(member.id()))
                && node.await(stores.repairLagMillis(members.stores())
                        .handle((millis, failure) -> failure == null && millis < MOST_LAG_MILLIS));
    }
}
