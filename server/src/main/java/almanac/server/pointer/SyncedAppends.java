package almanac.server.pointer;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.util.ProtoUtils;

/**
 * Keeps a follower from acknowledging entries that it hasn't synced. Ratis answers at once for those that it already
 * holds in memory, and keeps replies in order only within one stream, so a resend on a new stream would overtake the
 * sync. Here the order holds across streams, which delays no reply while there is only one.
 *
 * <p>Each vote, acknowledgement and word of a commit also enters the {@link Pledge} here, before it leaves.
 */
final class SyncedAppends {
    /** gRPC with this in front of the server. Ratis makes it from its name. */
    static final class Transport implements RpcType {
        @Override
        public String name() {
            return Transport.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return new GrpcFactory(parameters) {
                @Override
                public GrpcServices newRaftServerRpc(RaftServer server) {
                    return super.newRaftServerRpc(new SyncedAppends(server).asServer());
                }

                @Override
                public LogAppender newLogAppender(
                        RaftServer.Division leader, LeaderState state, FollowerInfo follower) {
                    return new Appender(leader, state, follower);
                }
            };
        }
    }

    private final RaftServer server;
    /** Completes once every append so far has been synced, or has failed. */
    private CompletableFuture<?> settled = CompletableFuture.completedFuture(true);

    private SyncedAppends(RaftServer server) {
        this.server = server;
    }

    private RaftServer asServer() {
        Class<?>[] types = {RaftServer.class};
        return (RaftServer) Proxy.newProxyInstance(types[0].getClassLoader(), types, (_, method, arguments) -> {
            if (method.getName().equals("appendEntriesAsync")
                    && arguments[0] instanceof AppendEntriesRequestProto request
                    && request.getEntriesCount() > 0) {
                return append(request);
            }
            try {
                Object result = method.invoke(server, arguments);
                if (result instanceof RequestVoteReplyProto vote) {
                    machineOf(divisionOf(vote.getServerReply().getRaftGroupId()))
                            .pledge()
                            .enter(vote.getTerm());
                }
                return result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }

    /** The flush index alone won't do: until a waiting truncation has run, it counts the entries that are to go. */
    private synchronized CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request)
            throws IOException {
        CompletableFuture<AppendEntriesReplyProto> reply = server.appendEntriesAsync(request);
        settled = CompletableFuture.allOf(settled, reply).handle((_, _) -> true);
        return settled.thenCompose(_ -> reply).thenApply(answer -> {
            if (answer.getResult() == AppendResult.SUCCESS) {
                acknowledge(request, answer.getMatchIndex());
            }
            return answer;
        });
    }

    /** The first attempt's write may have failed. A refusal ends the stream, and the leader sends the entries again. */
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
