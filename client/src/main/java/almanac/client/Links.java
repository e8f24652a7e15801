package almanac.client;

import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One lane's connections, and the choice among them for a lookup. A link is opened when a lookup first looks for it. Not thread-safe. */
final class Links {
    private final Lane lane;
    private final Loop loop;
    private final Transport transport;
    private final LookupOptions options;
    private final Routes routes;
    private final IdentityHashMap<Routes.Target, Link> byTarget = new IdentityHashMap<>();

    Links(Lane lane, Loop loop, Transport transport, LookupOptions options, Routes routes) {
        this.lane = lane;
        this.loop = loop;
        this.transport = transport;
        this.options = options;
        this.routes = routes;
    }

    List<Link> all() {
        return List.copyOf(byTarget.values());
    }

    /** The link to that target, which may be still connecting, or closed until its next attempt. */
    Link to(Routes.Target target) {
        Link link = byTarget.get(target);
        if (link == null || link.isDueToBeReplaced()) {
            if (link != null) {
                routes.doubtAddresses();
            }
            link = new Link(lane, target, loop, transport, options, link);
            byTarget.put(target, link);
        }
        return link;
    }

    boolean trySend(SubBatch whole) {
        Link link = byTarget.get(whole.target);
        return link != null && link.trySend(whole);
    }

    /** The way of nearly all new lookups, which needs nothing of the table's route. Null if there is any doubt. */
    @Nullable
    Link preferredBy(PendingLookup lookup) {
        Link link = lookup.preferred == null ? null : byTarget.get(lookup.preferred);
        return link != null
                        && link.isSound(lookup.startedAtNanos())
                        && link.rests().of(lookup.tenant) == null
                ? link
                : null;
    }

    /** The first on that route which can be asked now. One that has just come back is the last resort. */
    @Nullable
    Link ready(Route route, PendingLookup lookup) {
        Link lastResort = null;
        int first = route.preferred();
        for (int rank = 0; rank < route.targets.size(); rank++) {
            Link link = to(route.target(first, rank));
            if (link.isReady() && !lookup.isOwedBy(link) && mayAsk(link, lookup)) {
                if (!link.isOnProbation(route)) {
                    return link;
                }
                lastResort = lastResort == null || link.cameBackBefore(lastResort) ? link : lastResort;
            } else if (lookup.lastProblem() == null && link.failure() != null) {
                lookup.trouble().lastProblem = link.failure();
            }
        }
        return lastResort;
    }

    /** Notes a quota that stands in the way. */
    static boolean mayAsk(Carrier carrier, PendingLookup lookup) {
        Problem refusal = carrier.rests().of(lookup.tenant);
        if (refusal != null && Rests.isOverQuota(refusal)) {
            lookup.trouble().overQuota = refusal;
        }
        return refusal == null && !lookup.hasAsked(carrier);
    }

    /** For a lookup that none is ready for: the first whose node is only busy, and in whose backlog it can wait. */
    @Nullable
    Link busy(Route route, PendingLookup lookup, boolean mayBeOverdue) {
        int first = route.preferred();
        for (int rank = 0; rank < route.targets.size(); rank++) {
            Link link = to(route.target(first, rank));
            boolean isBusy = link.isOverdue()
                    ? mayBeOverdue
                    : link.isReady() && link.rests().of(lookup.tenant) != null;
            if (isBusy && !lookup.isOwedBy(link)) {
                return link;
            }
        }
        return null;
    }
}
