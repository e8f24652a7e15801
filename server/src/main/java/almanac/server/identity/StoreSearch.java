package almanac.server.identity;

import almanac.engine.catalog.Membership;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.PointerStore.Changes;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.config.Roster;
import almanac.server.store.ClosableObjectStore;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the store nodes, and the latest map on them, for a forced start. Its disk may be from before they changed.
 *
 * @param membersKnownTo fails if the node doesn't answer
 * @param storeOfAnyEra opens a cluster's store for a reader that names no era, whom store nodes of all eras answer
 */
public record StoreSearch(
        Roster roster,
        Witnesses witnesses,
        Function<NodeConfig, CompletableFuture<Optional<Membership>>> membersKnownTo,
        Function<ClusterConfig, ClosableObjectStore> storeOfAnyEra) {
    /**
     * @param map a later one of the same line
     * @param members the latest, if they have other store nodes than the map to go on from
     */
    record Found(@Nullable Changes map, @Nullable Membership members) {
        static final Found NOTHING = new Found(null, null);
    }

    /** Blocks, and fails with {@code UNAVAILABLE} if silent nodes may hide something. */
    Found after(Changes own, Point end) {
        Membership members = Membership.of(own);
        Changes last = own;
        while (true) {
            members = latestHeardFrom(members, end);
            try (ClosableObjectStore store = storeOfAnyEra.apply(roster.file().under(members))) {
                last = new Folders(store)
                        .mapAfter(last.revision())
                        .filter(later -> isOfLine(Point.of(later), end))
                        .orElse(last);
            }
            Membership named = Membership.of(last);
            if (!isAfter(named, members)) {
                boolean haveMoved = members != null
                        && named != null
                        && !members.stores().lists().equals(named.stores().lists());
                return new Found(last.revision() > own.revision() ? last : null, haveMoved ? members : null);
            }
            members = named;
        }
    }

    /** The store nodes change only with the knowledge of a majority of them, so enough of each list must answer. */
    private @Nullable Membership latestHeardFrom(@Nullable Membership known, Point end) {
        ClusterConfig cluster = roster.file().beside(known);
        Map<String, Optional<Membership>> answers = new ConcurrentHashMap<>();
        CompletableFuture.allOf(cluster.nodes().stream()
                        .map(node -> ask(node, end).thenAccept(answer -> answers.put(node.id(), answer)))
                        .toArray(CompletableFuture[]::new))
                .exceptionally(_ -> null)
                .join();
        Membership latest = known;
        for (Optional<Membership> answer : answers.values()) {
            latest = isAfter(answer.orElse(null), latest) ? answer.orElseThrow() : latest;
        }
        if (isAfter(latest, known)) {
            return latestHeardFrom(latest, end);
        }
        if (!cluster.stores().isCoveredBy(answers.keySet())) {
            TreeSet<String> silent = new TreeSet<>(cluster.stores().ids());
            silent.removeAll(answers.keySet());
            throw ErrorCode.UNAVAILABLE.because("objects may lie only on the store nodes " + silent + "; start those");
        }
        return known;
    }

    /** What a node of another line knows counts for nothing. */
    private CompletableFuture<Optional<Membership>> ask(NodeConfig node, Point end) {
        return witnesses
                .callPatiently(node, Witnesses.ASK, null)
                .thenCompose(word -> word == null
                        ? CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.because("That node doesn't answer."))
                        : isOfLine(word.seen(), end)
                                ? membersKnownTo.apply(node)
                                : CompletableFuture.completedFuture(Optional.empty()));
    }

    static boolean isOfLine(@Nullable Point point, Point end) {
        return point != null && point.identity().isOfLine(end.identity());
    }

    private static boolean isAfter(@Nullable Membership members, @Nullable Membership other) {
        return members != null && (other == null || members.epoch() > other.epoch());
    }
}
