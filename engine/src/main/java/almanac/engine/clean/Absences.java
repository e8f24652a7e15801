package almanac.engine.clean;

import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Level;
import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Versioned;
import almanac.engine.copy.Unerased;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Role;
import almanac.engine.node.Node;
import almanac.engine.port.StoreNodes;
import almanac.engine.task.Tasks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A node that is away keeps purged rows in its folder, so no erasure ends without it. A store node also brings back what was
 * deleted meanwhile, and its peers may copy that. The cleaner knows purged rows among it only by their erasures' records, so those
 * must outlast every absence. Tasks only.
 */
final class Absences {
    /** The first may have begun before the last node was back. */
    private static final int PASSES_AFTER = 2;

    private static final long MOST_EXTRA_LAG_MILLIS = 60_000;
    private static final long ASK_MILLIS = 5000;
    private static final int NODES_AT_ONCE = 64;

    private final Node node;
    private final PointerLogs pointerLogs;
    private int passesWithAll;
    private boolean isStoreAway;

    Absences(Node node, PointerLogs pointerLogs) {
        this.node = node;
        this.pointerLogs = pointerLogs;
    }

    /** Call it before each listing. True means that what earlier listings have shown may be incomplete. */
    boolean hasStoreReturned() {
        boolean wasAway = isStoreAway;
        isStoreAway = node.catalog().stream(Erasure.FAMILY, "", "")
                        .anyMatch(erasure -> !erasure.get().isDone())
                && !areStoresBack();
        return wasAway && !isStoreAway;
    }

    /** Of the erasures that have nothing left in the last listings, those of which no node keeps anything either. */
    List<Versioned<Erasure>> unheld(List<Versioned<Erasure>> erasures) {
        if (erasures.isEmpty()) {
            return erasures;
        }
        // One that has left since the listings may have missed their deletions.
        isStoreAway = isStoreAway || !areStoresBack();
        if (isStoreAway) {
            return List.of();
        }
        List<String> nodes = Stream.of(Role.SERVE, Role.BUILD)
                .flatMap(role -> node.members().with(role).stream())
                .distinct()
                .toList();
        if (Level.of(node.catalog()) < Unerased.LEVEL) {
            return nodes.stream().allMatch(node.members()::isReachable) ? erasures : List.of();
        }
        Unerased.Ask ask = new Unerased.Ask(node.catalog().revision());
        Set<String> held = new HashSet<>();
        List<String> silent = new ArrayList<>();
        Tasks.forEach(node.scheduler(), nodes.size(), NODES_AT_ONCE, index -> {
            try {
                held.addAll(
                        node.members().call(nodes.get(index), ask, ASK_MILLIS).tables());
            } catch (AlmanacException _) {
                silent.add(nodes.get(index));
            }
        });
        return pointerLogs.without(erasures.stream()
                .filter(erasure -> silent.isEmpty() && !held.contains(erasure.name()))
                .toList());
    }

    /** Call it at the end of each pass over the store. It asks the store nodes only if the answer is wanted. */
    void notePass(boolean isWanted) {
        passesWithAll = isWanted && areStoresBack() ? Math.min(passesWithAll + 1, PASSES_AFTER + 1) : 0;
    }

    /** Whether the cleaner has seen all that any member holds. */
    boolean areOver() {
        return node.store().nodes() == null || passesWithAll > PASSES_AFTER;
    }

    private boolean areStoresBack() {
        StoreNodes stores = node.store().nodes();
        if (stores == null) {
            return true;
        }
        Membership members = Membership.of(node.catalog());
        if (members == null
                || !members.stores().isSettled()
                || !members.remaining(Role.STORE).stream()
                        .allMatch(member -> members.stores().ids().contains(member.id()))) {
            return false;
        }
        // A node that has no room only has to answer. A majority of the holders have then copied what it has, so that
        // every listing
        // shows it, and have told it of their deletions.
        CompletableFuture<Boolean> isLevel = stores.repairLags(members.stores())
                .handle((lags, failure) -> failure == null
                        && StoreNodes.haveMajorities(
                                lags.keySet().stream()
                                        .filter(id -> lags.getOrDefault(id, Long.MAX_VALUE)
                                                < stores.usualLagMillis() + MOST_EXTRA_LAG_MILLIS)
                                        .collect(Collectors.toSet()),
                                members.stores().list()));
        return node.scheduler().awaitDone(isLevel, ASK_MILLIS) && node.await(isLevel);
    }
}
