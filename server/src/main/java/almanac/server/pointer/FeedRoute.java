package almanac.server.pointer;

import almanac.engine.port.PointerStore.Changes;
import almanac.format.Decoder;
import almanac.server.config.NodeConfig;
import io.vertx.core.Future;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Reads the feed from a follower while that has prompt news, which leaves the leader to the swaps. Whenever it hasn't,
 * the leader answers. So a follower that is frozen, cut off or behind costs a reader one short wait. Used only on the
 * calls' event loop.
 */
final class FeedRoute {
    private static final long PATIENCE_MILLIS = 50;
    private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** A silent feed is how a node learns that it has lost the leader, so a follower mustn't hide that for long. */
    private static final long LEADER_HEARD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Supplier<List<NodeConfig>> members;
    private final MemberCalls calls;
    private final LeaderRoute route;
    private int turn = ThreadLocalRandom.current().nextInt();
    private long shunUntilNanos = System.nanoTime();
    private long committedRevision;

    FeedRoute(Supplier<List<NodeConfig>> members, MemberCalls calls, LeaderRoute route) {
        this.members = members;
        this.calls = calls;
        this.route = route;
    }

    /** A follower has to reach this revision before it answers, which shows up one that lags. */
    void noteCommitted(long revision) {
        committedRevision = Math.max(committedRevision, revision);
    }

    /** An answer marked complete holds no changes: see {@link Feed#changesAfter}. */
    Future<Changes> changesAfter(long revision) {
        String uri = Wire.CHANGES + "?after=" + revision;
        long deadlineNanos = LeaderRoute.deadlineFromNow();
        Supplier<Future<Changes>> fromLeader =
                () -> route.call(uri, MemberCalls.EMPTY, deadlineNanos).map(FeedRoute::read);
        Report leader = route.leaderHeardWithin(LEADER_HEARD_NANOS);
        List<NodeConfig> listed = members.get();
        if (leader == null || listed.size() == 1 || System.nanoTime() - shunUntilNanos < 0) {
            return fromLeader.get();
        }
        return fromFollower(listed, leader, uri).recover(_ -> {
            shunUntilNanos = System.nanoTime() + SHUN_NANOS;
            turn++;
            return fromLeader.get();
        });
    }

    private Future<Changes> fromFollower(List<NodeConfig> listed, Report leader, String uri) {
        List<NodeConfig> followers = listed.stream()
                .filter(member -> !member.id().equals(leader.id()))
                .toList();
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
