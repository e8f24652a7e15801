package almanac.server.pointer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.net.ProtocolException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.apache.ratis.util.ProtoUtils;

/**
 * Keeps a follower from acknowledging entries that it hasn't synced. Ratis answers at once for those that it already
 * holds in memory, so a resend would overtake the sync. Here each answer waits for all earlier appends, on whichever link they came.
 *
 * <p>Each vote, acknowledgement and word of a commit also enters the {@link Pledge} here, before it leaves.
 */
final class SyncedAppends {
    private final RaftServer server;
    /** Completes once every append so far has been synced, or has failed. */
    private volatile CompletableFuture<?> settled = CompletableFuture.completedFuture(true);

    SyncedAppends(RaftServer server) {
        this.server = server;
    }

    CompletableFuture<? extends Message> answer(Message request) throws IOException {
        return switch (request) {
            case AppendEntriesRequestProto entries when entries.getEntriesCount() > 0 -> append(entries);
            case AppendEntriesRequestProto heartbeat -> server.appendEntriesAsync(heartbeat);
            case RequestVoteRequestProto candidate -> completedFuture(vote(candidate));
            case InstallSnapshotRequestProto notice -> completedFuture(server.installSnapshot(notice));
            case StartLeaderElectionRequestProto handOver -> completedFuture(server.startLeaderElection(handOver));
            default -> throw new ProtocolException("that is no request");
        };
    }

    private RequestVoteReplyProto vote(RequestVoteRequestProto candidate) throws IOException {
        RequestVoteReplyProto vote = server.requestVote(candidate);
        machineOf(divisionOf(vote.getServerReply().getRaftGroupId())).pledge().enter(vote.getTerm());
        return vote;
    }

    /** The flush index alone won't do: until a waiting truncation has run, it counts the entries that are to go. */
    private synchronized CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request)
            throws IOException {
        RaftServer.Division division = divisionOf(request.getServerRequest().getRaftGroupId());
        CompletableFuture<AppendEntriesReplyProto> reply = appendInOneStep(division, request);
        settled = CompletableFuture.allOf(settled, reply).handle((_, _) -> true);
        MapStateMachine machine = machineOf(division);
        if (machine.mayBeAheadOfDisk()) {
            long count = machine.truncations();
            // The entries that come before this append has settled may be applied too early as well.
            var _ = settled.thenCompose(_ -> settled).thenRun(() -> machine.truncationsAreSynced(count));
        }
        return settled.thenCompose(_ -> reply).thenApply(answer -> {
            if (answer.getResult() == AppendResult.SUCCESS) {
                acknowledge(request, answer.getMatchIndex());
            }
            return answer;
        });
    }

    /**
     * Ratis checks the leader's term under its lock, and appends after leaving it. A vote in between would compare a log that
     * lacks entries which are then acknowledged, and a member that had come to lead would have its own entries overwritten.
     * So that lock is held throughout. The sync still comes after it.
     */
    private CompletableFuture<AppendEntriesReplyProto> appendInOneStep(
            RaftServer.Division division, AppendEntriesRequestProto request) throws IOException {
        // To become a follower, Ratis waits for threads that need the lock.
        if (!division.getInfo().isFollower()) {
            AppendEntriesReplyProto answer =
                    server.appendEntries(request.toBuilder().clearEntries().build());
            if (answer.getResult() == AppendResult.NOT_LEADER) {
                return completedFuture(answer);
            }
        }
        synchronized (division) {
            if (!division.getInfo().isFollower()) {
                throw new IOException("it has just begun an election");
            }
            return ((RaftServerAsynchronousProtocol) division).appendEntriesAsync(request);
        }
    }

    /** The first attempt's write may have failed. A refusal ends the link, and the leader sends the entries again. */
    private void acknowledge(AppendEntriesRequestProto request, long index) {
        try {
            RaftServer.Division division = divisionOf(request.getServerRequest().getRaftGroupId());
            MapStateMachine machine = machineOf(division);
            if (division.getRaftLog().getFlushIndex() < index || machine.logFailure() != null) {
                throw new IOException("entry " + index + " is not synced");
            }
            LogEntryProto last = request.getEntriesList().getLast();
            machine.pledge().enter(request.getLeaderTerm());
            machine.pledge().hold(last.getTerm(), last.getIndex());
        } catch (IOException e) {
            throw new CompletionException(e);
        }
    }

    private RaftServer.Division divisionOf(RaftGroupIdProto group) throws IOException {
        return server.getDivision(ProtoUtils.toRaftGroupId(group));
    }

    private static MapStateMachine machineOf(RaftServer.Division division) {
        return (MapStateMachine) division.getStateMachine();
    }
}
