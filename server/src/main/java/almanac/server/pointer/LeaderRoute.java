package almanac.server.pointer;

import almanac.engine.ErrorCode;
import almanac.server.config.NodeConfig;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets calls to the leader. While any call has failed or is slow it asks all members who leads, and sends the call again
 * as soon as another does, so a frozen leader costs no more than a dead one. Used only on the calls' event loop.
 */
final class LeaderRoute {
    static final long GIVE_UP_MILLIS = 3000;
    private static final long TICK_MILLIS = 25;
    /** Longer than the feed holds a call that has no news. */
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(Feed.HOLD_MILLIS + 100);

    /** An election is over by then. A longer outage is a cold start, which a crowd of askers would only slow down. */
    private static final long EAGER_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final int TICKS_WHEN_NOT_EAGER = 12;

    private static final class Call {
        final String uri;
        final byte[] body;
        final long deadlineNanos;
        final Promise<byte[]> answer = Promise.promise();

        @Nullable
        Report sentTo;

        long sentNanos;
        String lastFailure = "no leader answers";

        Call(String uri, byte[] body, long deadlineNanos) {
            this.uri = uri;
            this.body = body;
            this.deadlineNanos = deadlineNanos;
        }
    }

    private final Supplier<List<NodeConfig>> members;
    private final MemberCalls calls;
    private final Set<Call> open = new LinkedHashSet<>();
    private final Set<NodeConfig> beingAsked = new HashSet<>();
    /** Voters that this node's cluster.json doesn't list, as others have named them. */
    private final Map<String, NodeConfig> unlisted = new HashMap<>();

    private @Nullable Report leader;
    private @Nullable NodeConfig leaderNode;
    private long eagerUntilNanos = System.nanoTime();
    private long heardNanos;
    private int ticksUntilSearch;

    LeaderRoute(Supplier<List<NodeConfig>> members, MemberCalls calls) {
        this.members = members;
        this.calls = calls;
        calls.context().runOnContext(_ -> calls.context().owner().setPeriodic(TICK_MILLIS, _ -> tick()));
    }

    static long deadlineFromNow() {
        return System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(GIVE_UP_MILLIS);
    }

    /** Fails with {@code UNAVAILABLE} at the deadline. */
    Future<byte[]> call(String uri, byte[] body, long deadlineNanos) {
        Call call = new Call(uri, body, deadlineNanos);
        open.add(call);
        send(call);
        return call.answer.future();
    }

    /** The leader, if it has answered a call that lately. */
    @Nullable
    Report leaderHeardWithin(long nanos) {
        return System.nanoTime() - heardNanos < nanos ? leader : null;
    }

    private void send(Call call) {
        Report target = leader;
        if (target == null || leaderNode == null) {
            return;
        }
        call.sentTo = target;
        call.sentNanos = System.nanoTime();
        calls.post(leaderNode, call.uri, call.body, GIVE_UP_MILLIS).onComplete(result -> {
            if (result.succeeded()) {
                heardNanos = System.nanoTime();
                eagerUntilNanos = heardNanos + EAGER_NANOS;
                open.remove(call);
                call.answer.tryComplete(result.result());
                return;
            }
            call.lastFailure = String.valueOf(result.cause().getMessage());
            if (target.equals(call.sentTo)) {
                call.sentTo = null;
                if (target.equals(leader) && open.contains(call)) {
                    leader = null;
                }
            }
        });
    }

    private void tick() {
        long now = System.nanoTime();
        boolean search = false;
        for (Call call : List.copyOf(open)) {
            if (now - call.deadlineNanos > 0) {
                open.remove(call);
                call.answer.tryFail(ErrorCode.UNAVAILABLE.because("the pointer service is unavailable ("
                        + call.lastFailure + "); retry, and check that its nodes are up"));
            } else {
                search |= call.sentTo == null || now - call.sentNanos > SLOW_NANOS;
            }
        }
        if (!search) {
            ticksUntilSearch = 0;
        } else if (--ticksUntilSearch <= 0) {
            ticksUntilSearch = now - eagerUntilNanos < 0 ? 1 : TICKS_WHEN_NOT_EAGER;
            members.get().forEach(this::ask);
            unlisted.keySet().removeIf(this::isListed);
            List.copyOf(unlisted.values()).forEach(this::ask);
        }
    }

    private void ask(NodeConfig member) {
        if (beingAsked.add(member)) {
            calls.post(member, Wire.REPORT, MemberCalls.EMPTY, MemberCalls.ANSWER_MILLIS)
                    .map(Report::read)
                    .onComplete(_ -> beingAsked.remove(member))
                    .onSuccess(report -> consider(member, report));
        }
    }

    private boolean isListed(String id) {
        return members.get().stream().anyMatch(member -> member.id().equals(id));
    }

    /** While a new cluster.json is handed out, the leader may be a member that only the others know. */
    private void learnVoters(NodeConfig member, Report report) {
        List<String> strangers = report.voters().stream()
                .filter(id -> report.listed().contains(id) && !isListed(id) && !unlisted.containsKey(id))
                .toList();
        if (report.ready() && !strangers.isEmpty()) {
            calls.post(member, Wire.MEMBERS, MemberCalls.EMPTY, MemberCalls.ANSWER_MILLIS)
                    .map(Roll::read)
                    .onSuccess(roll -> roll.members().stream()
                            .filter(voter -> strangers.contains(voter.id()))
                            .forEach(voter -> unlisted.put(voter.id(), voter)));
        }
    }

    private void consider(NodeConfig member, Report report) {
        learnVoters(member, report);
        // A machine that was restored from when it was the only member leads a group of its own, whose swaps would be
        // lost.
        if (!report.leads() || (report.listed().size() == 1 && members.get().size() > 1)) {
            return;
        }
        if (leader == null || report.outranks(leader)) {
            leader = report;
            leaderNode = member;
        }
        for (Call call : List.copyOf(open)) {
            if (call.sentTo == null || report.outranks(call.sentTo)) {
                send(call);
            }
        }
    }
}
