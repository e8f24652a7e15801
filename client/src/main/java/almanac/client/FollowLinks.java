package almanac.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Finds a node for each thing that is followed, and another when that one fails, lacks it or falls behind. On the local tables' thread. */
final class FollowLinks {
    private static final long FIRST_PAUSE_MILLIS = 100;
    private static final long LONGEST_DIAL_PAUSE_MILLIS = 1600;
    private static final long LONGEST_PAUSE_MILLIS = 25_600;

    /** What has not been current for this long moves, so that it seldom gets stale. */
    private static final long BEHIND_MILLIS = 2500;

    /** Events may name any number of tenants, and a node answers a link in order. So this many of their lists are asked for at a time. */
    private static final int MOST_OPEN_LISTS = 512;

    private record Pause(long untilMillis, int failures) {}

    private final LocalTables owner;
    private final Routes routes;
    private final Transport transport;
    private final Loop loop;
    private final Map<Routes.Target, FollowLink> open = new HashMap<>();
    private final Map<Routes.Target, Pause> paused = new HashMap<>();
    private final Set<Followed> waiting = new LinkedHashSet<>();
    private final List<Followed> openLists = new ArrayList<>();

    /** Whether anything has happened for which those that wait should be looked at before the next tick. */
    private boolean hasNews;

    FollowLinks(LocalTables owner, Routes routes, Transport transport, Loop loop) {
        this.owner = owner;
        this.routes = routes;
        this.transport = transport;
        this.loop = loop;
    }

    /** Follows it, unless it is followed already, at the next {@link #placeWaiting}. */
    void follow(Followed one) {
        hasNews |= one.link == null && waiting.add(one);
    }

    void unfollow(Followed one) {
        waiting.remove(one);
        if (one.link != null) {
            one.link.unfollow(one);
        }
    }

    boolean follows(Followed one) {
        return one.link != null || waiting.contains(one);
    }

    /** Whether any node has lately been current. */
    boolean reachesCurrentNode(long nowMillis) {
        return open.values().stream().anyMatch(link -> isCurrent(link, nowMillis));
    }

    void tick(long nowMillis) {
        List.copyOf(open.values()).forEach(link -> link.tick(nowMillis));
        hasNews = true;
        placeWaiting();
    }

    void placeWaiting() {
        if (!hasNews) {
            return;
        }
        hasNews = false;
        long nowMillis = LocalClock.now();
        openLists.removeIf(one -> one.link == null || one.isInStep);
        for (Followed one : List.copyOf(waiting)) {
            boolean mayWait = one instanceof LocalTenant tenant && !tenant.isKept && tenant.listing == null;
            boolean waits = one.notBeforeMillis > nowMillis || (mayWait && openLists.size() >= MOST_OPEN_LISTS);
            FollowLink link = waits ? null : linkFor(one, nowMillis);
            if (link != null && link.isReady() && waiting.remove(one)) {
                one.notBeforeMillis = nowMillis + BEHIND_MILLIS;
                one.needsCurrentNode = false;
                link.follow(one);
                if (mayWait) {
                    openLists.add(one);
                }
            }
        }
    }

    /** Moves it if it is behind, and another node is current. If all are behind, as when the pointer service is down, nothing moves. */
    void moveIfBehind(Followed one, long nowMillis) {
        FollowLink link = one.link;
        if (nowMillis - one.currentAsOfMillis < BEHIND_MILLIS) {
            one.attempts = one.isInStep ? 0 : one.attempts;
        } else if (link != null
                && nowMillis > one.notBeforeMillis
                && (nowMillis - link.loadedAtMillis > BEHIND_MILLIS || (one.isInStep && !isCurrent(link, nowMillis)))) {
            for (Routes.Target target : candidates(one, 1)) {
                FollowLink other = target.equals(link.target) ? null : dial(target, nowMillis);
                if (other != null && isCurrent(other, nowMillis)) {
                    link.unfollow(one);
                    one.notBeforeMillis = nowMillis + BEHIND_MILLIS + pause(++one.attempts, LONGEST_PAUSE_MILLIS);
                    other.follow(one);
                    return;
                }
            }
        }
    }

    void closeAll() {
        List.copyOf(open.values()).forEach(FollowLink::close);
    }

    void greeted(FollowLink link, String identity, long tokenExpiresAtMillis) {
        paused.remove(link.target);
        hasNews = true;
        if (owner.greeted(identity, tokenExpiresAtMillis)) {
            open.values().stream().filter(other -> !other.equals(link)).toList().forEach(FollowLink::close);
        }
    }

    void heardOfFreshness() {
        owner.completeRequests();
    }

    void closed(FollowLink link, List<Followed> orphans) {
        open.remove(link.target);
        Pause last = paused.get(link.target);
        int failures = last == null ? 1 : last.failures() + 1;
        paused.put(link.target, new Pause(LocalClock.now() + pause(failures, LONGEST_DIAL_PAUSE_MILLIS), failures));
        routes.doubtAddresses();
        for (Followed one : orphans) {
            one.notBeforeMillis = LocalClock.NEVER;
            follow(one);
        }
    }

    /** Of a whole connection. */
    void refused(Problem problem) {
        owner.noteRefusal(problem);
    }

    void refused(Followed one, FollowFrame.Refusal refusal) {
        if (one.refused(refusal)) {
            boolean isSentOn =
                    !refusal.holders().isEmpty() && !refusal.holders().equals(one.holders);
            one.holders = refusal.holders();
            if (isSentOn) {
                routes.doubt(one.routeName());
            }
            one.notBeforeMillis = isSentOn && one.attempts == 0
                    ? LocalClock.NEVER
                    : LocalClock.now() + pause(one.attempts, LONGEST_PAUSE_MILLIS);
            one.attempts += isSentOn && one.attempts == 0 ? 0 : 1;
            follow(one);
        }
    }

    /** Null if each node that could have it has just failed. */
    private @Nullable FollowLink linkFor(Followed one, long nowMillis) {
        FollowLink first = null;
        for (Iterator<Routes.Target> targets = candidates(one, one.attempts).iterator(); targets.hasNext(); ) {
            Routes.Target target = targets.next();
            FollowLink link = dial(target, nowMillis);
            if (link != null && one.needsCurrentNode && !isCurrent(link, nowMillis)) {
                continue;
            }
            // One that failed last time may be frozen, and take long to fail again.
            if (link != null && (link.isReady() || !paused.containsKey(target))) {
                return link;
            }
            first = first == null ? link : first;
        }
        return first;
    }

    /**
     * The nodes that it was sent to come first, and then its copies by the placement, since either may be the newer word. Among those, the one
     * that its lookups go to comes first, unless some are to be passed over.
     */
    private List<Routes.Target> candidates(Followed one, int passedOver) {
        Route route = routes.of(one.routeName());
        Set<Routes.Target> targets = new LinkedHashSet<>();
        if (!one.holders.isEmpty()) {
            targets.addAll(inOrder(routes.throughAnyNode(one.routeName()), passedOver));
            targets.removeIf(target -> !one.holders.contains(target.node()));
        }
        if (targets.isEmpty() || !route.holders.isEmpty()) {
            targets.addAll(inOrder(route, passedOver));
        }
        return List.copyOf(targets);
    }

    private static List<Routes.Target> inOrder(Route route, int passedOver) {
        List<Routes.Target> targets = new ArrayList<>();
        int first = route.preferred();
        for (int rank = 0; rank < route.targets.size(); rank++) {
            targets.add(route.target(first, (rank + passedOver) % route.targets.size()));
        }
        return targets;
    }

    private @Nullable FollowLink dial(Routes.Target target, long nowMillis) {
        Pause pause = paused.get(target);
        if (!open.containsKey(target) && (pause == null || pause.untilMillis() <= nowMillis)) {
            FollowLink link = new FollowLink(this, loop, target, transport.token());
            open.put(target, link);
            var connecting = Dialer.connect(target, loop, transport.options().tls(), link);
            link.open(connecting.channel());
            connecting.addListener(done -> {
                if (!done.isSuccess()) {
                    loop.guard(link::close);
                }
            });
        }
        return open.get(target);
    }

    private static boolean isCurrent(FollowLink link, long nowMillis) {
        return link.isReady() && nowMillis - link.currentAsOfMillis < BEHIND_MILLIS;
    }

    /** At random, so that a thousand clients don't come back together. */
    private static long pause(int failures, long mostMillis) {
        long millis = Math.min(mostMillis, FIRST_PAUSE_MILLIS << Math.min(failures, 10));
        return ThreadLocalRandom.current().nextLong(millis / 2, millis + 1);
    }
}
