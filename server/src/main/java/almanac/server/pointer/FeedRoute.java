package almanac.server.pointer;

import almanac.engine.catalog.Placement;
import almanac.engine.port.PointerStore.Changes;
import almanac.format.bytes.Decoder;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import io.vertx.core.Future;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Reads the feed from the leader, or under heavy traffic from a follower, which leaves the leader to the swaps. A follower
 * learns of a commit only with the next entry, so in light traffic its news would be late. Whenever it has no prompt news
 * the leader answers, so one that is frozen, cut off or behind costs a reader one short wait. Used only on the calls'
 * event loop.
 */
final class FeedRoute {
    private static final long PATIENCE_MILLIS = 50;
    private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** A silent feed is how a node learns that it has lost the leader, so a follower mustn't hide that for long. */
    private static final long LEADER_HEARD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long RATE_SPAN_MILLIS = 500;
    /** Swaps a second, times the nodes that mirror them. */
    private static final long LEADER_FEED_RATE = 150_000;

    private final Supplier<ClusterConfig> cluster;
    private final MemberCalls calls;
    private final LeaderRoute route;
    private int turn = ThreadLocalRandom.current().nextInt();
    private long shunUntilNanos = System.nanoTime();
    private long committedRevision;
    private long spanStartNanos = System.nanoTime();
    private long spanStartRevision = Long.MAX_VALUE;
    private boolean heavy;

    FeedRoute(Supplier<ClusterConfig> cluster, MemberCalls calls, LeaderRoute route) {
        this.cluster = cluster;
        this.heavy = isHeavy(0);
        this.calls = calls;
        this.route = route;
    }

    /** A follower has to reach this revision before it answers, which shows up one that lags. */
    void noteCommitted(long revision) {
        committedRevision = Math.max(committedRevision, revision);
    }

    /** An answer marked complete holds no changes: see {@link Feed#changesAfter}. */
    Future<Changes> changesAfter(long revision, String shareQuery) {
        String uri = Wire.CHANGES + "?after=" + revision + shareQuery;
        long deadlineNanos = LeaderRoute.deadlineFromNow();
        Supplier<Future<Changes>> fromLeader =
                () -> route.call(uri, MemberCalls.EMPTY, deadlineNanos).map(FeedRoute::read);
        Report leader = route.leaderHeardWithin(LEADER_HEARD_NANOS);
        measureTraffic(revision);
        if (!heavy || leader == null || System.nanoTime() - shunUntilNanos < 0) {
            return fromLeader.get();
        }
        return fromFollower(leader, uri).recover(_ -> {
            shunUntilNanos = System.nanoTime() + SHUN_NANOS;
            turn++;
            return fromLeader.get();
        });
    }

    private void measureTraffic(long revision) {
        long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - spanStartNanos);
        if (millis >= RATE_SPAN_MILLIS) {
            heavy = isHeavy(Math.max(0, revision - spanStartRevision) * 1000 / millis);
            spanStartNanos = System.nanoTime();
            spanStartRevision = revision;
        }
    }

    private boolean isHeavy(long swapsPerSecond) {
        ClusterConfig config = cluster.get();
        long wholeMirrors = config.nodes().stream()
                .filter(node -> !config.followsShare(node))
                .count();
        long mirrors = wholeMirrors + Math.min(config.nodes().size() - wholeMirrors, Placement.DEFAULT.copies());
        return swapsPerSecond * mirrors >= config.setting("pointer_leader_feed_rate", LEADER_FEED_RATE);
    }

    private Future<Changes> fromFollower(Report leader, String uri) {
        List<NodeConfig> followers = cluster.get().named(leader.voters()).stream()
                .filter(member -> !member.id().equals(leader.id()))
                .toList();
        if (followers.isEmpty()) {
            return Future.failedFuture("there is no follower");
        }
        return calls.post(
                        followers.get(Math.floorMod(turn, followers.size())),
                        uri + "&least=" + committedRevision + "&group="
                                + leader.position().groupId(),
                        MemberCalls.EMPTY,
                        MemberCalls.ANSWER_MILLIS)
                .timeout(PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .map(FeedRoute::read)
                // The leader may remember changes that a follower which has just joined doesn't.
                .expecting(changes -> !changes.complete());
    }

    private static Changes read(byte[] bytes) {
        return Wire.readChanges(new Decoder(bytes));
    }
}
