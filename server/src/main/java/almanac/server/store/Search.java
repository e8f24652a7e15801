package almanac.server.store;

import almanac.engine.core.ErrorCode;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The search for one object: whom to ask next, and what the answers add up to. It goes on past the object's holders,
 * since after a change of members the object may still lie elsewhere. One thread uses it.
 */
final class Search {
    private final Placement placement;
    private final String name;
    private final List<Replica> ranked;
    private final BitSet asked = new BitSet();
    private int holdersLacking;
    private int corrupt;

    /** Empty and shared for most searches, which end at their first answer. */
    private Set<String> lacking = Set.of();

    Search(Placement placement, String name) {
        this.placement = placement;
        this.name = name;
        this.ranked = new ArrayList<>(placement.nearFirst(name));
    }

    /** The best node not yet asked, preferring responsive ones. The others are asked only if the verdict needs them. */
    @Nullable
    Replica next(Predicate<Replica> responsive) {
        int choice = firstUnasked(responsive);
        if (choice < 0 && !isProvenMissing()) {
            choice = firstUnasked(any -> true);
        }
        if (choice < 0) {
            return null;
        }
        asked.set(choice);
        return ranked.get(choice);
    }

    /** Before the first node is asked. Of the holders that are equally near, those with the lower rank then come first. */
    void prefer(ToIntFunction<Replica> rank) {
        ranked.subList(0, placement.replicas())
                .sort(Comparator.comparing((Replica holder) -> !placement.isNear(holder))
                        .thenComparingInt(rank));
    }

    boolean hasUnasked() {
        return firstUnasked(any -> true) >= 0;
    }

    void record(Replica replica, Wire.Found found) {
        corrupt += found == Wire.Found.CORRUPT ? 1 : 0;
        if (found == Wire.Found.NO) {
            lacking = new HashSet<>(lacking);
            lacking.add(replica.node().id());
            holdersLacking += ranked.indexOf(replica) < placement.replicas() ? 1 : 0;
        }
    }

    boolean isProvenMissing() {
        return corrupt == 0
                && holdersLacking >= placement.provesMissing()
                && placement.areFormerListsCoveredBy(lacking);
    }

    RuntimeException verdict() {
        if (isProvenMissing()) {
            return new MissingObjectException(name);
        }
        if (corrupt > 0 && corrupt + lacking.size() == ranked.size()) {
            return ErrorCode.UNAVAILABLE
                    .because("no store node has a sound copy of " + name)
                    .with(ObjectStore.ALL_CORRUPT, true);
        }
        return ErrorCode.UNAVAILABLE.because(
                corrupt > 0
                        ? "no store node that answers has a sound copy of " + name + "; start the others"
                        : "too few store nodes are ready to find " + name + "; try again");
    }

    private int firstUnasked(Predicate<Replica> acceptable) {
        for (int i = asked.nextClearBit(0); i < ranked.size(); i = asked.nextClearBit(i + 1)) {
            if (acceptable.test(ranked.get(i))) {
                return i;
            }
        }
        return -1;
    }
}
