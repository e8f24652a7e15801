package almanac.server.pointer;

import static java.util.Objects.requireNonNull;

import almanac.server.config.NodeConfig;
import almanac.server.net.Sockets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;

/** Carries the messages of one Ratis server over {@linkplain RaftLink plain sockets}. See journal/raft-transport.md. */
final class RaftTransport implements RaftServerRpc {
    private static final Executor AFTER_A_SECOND =
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run);

    /** Ratis makes it from its name. */
    static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(name(), Factory.class);
        }
    }

    record Factory(NodeConfig node, Sockets sockets, RaftGate gate) implements ServerFactory {
        Parameters asParameters() {
            Parameters parameters = new Parameters();
            parameters.put(getRpcType().name(), this, Factory.class);
            return parameters;
        }

        @Override
        public RpcType getRpcType() {
            return new Type();
        }

        @Override
        public RaftServerRpc newRaftServerRpc(RaftServer server) {
            return new RaftTransport(this, server);
        }

        @Override
        public LogAppender newLogAppender(RaftServer.Division leader, LeaderState state, FollowerInfo follower) {
            RaftTransport transport = (RaftTransport) leader.getRaftServer().getServerRpc();
            return new Appender(leader, state, follower, () -> transport.linkTo(follower.getPeer()));
        }
    }

    private final Factory factory;
    private final RaftServer server;
    private final InetSocketAddress address;
    private final Map<RaftPeerId, RaftPeer> peers = new ConcurrentHashMap<>();

    /** Links that have only just been answered. So an election's two rounds and its first append share one handshake. */
    private final Map<RaftPeerId, RaftLink> spare = new ConcurrentHashMap<>();

    private volatile @Nullable RaftPort port;

    private RaftTransport(Factory factory, RaftServer server) {
        this.factory = factory;
        this.server = server;
        this.address = new InetSocketAddress(
                factory.node().listenHost(), requireNonNull(factory.node().raftPort()));
    }

    @Override
    public void start() throws IOException {
        port = new RaftPort(address, factory.sockets(), factory.gate(), new SyncedAppends(server));
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        return call(request.getServerRequest(), request, RequestVoteReplyProto.class);
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return call(request.getServerRequest(), request, StartLeaderElectionReplyProto.class);
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        return call(request.getServerRequest(), request, AppendEntriesReplyProto.class);
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return call(request.getServerRequest(), request, InstallSnapshotReplyProto.class);
    }

    private <A extends Message> A call(RaftRpcRequestProto header, Message request, Class<A> kind) throws IOException {
        RaftPeerId id = RaftPeerId.valueOf(header.getReplyId());
        RaftPeer peer = peers.get(id);
        if (peer == null) {
            throw new IOException("the address of " + id + " is unknown");
        }
        RaftLink link = linkTo(peer);
        boolean isKept = false;
        try {
            A answer = link.call(request, kind);
            isKept = spare.putIfAbsent(id, link) == null;
            AFTER_A_SECOND.execute(() -> {
                if (spare.remove(id, link)) {
                    link.close();
                }
            });
            return answer;
        } finally {
            if (!isKept) {
                link.close();
            }
        }
    }

    private RaftLink linkTo(RaftPeer peer) throws IOException {
        RaftLink kept = spare.remove(peer.getId());
        if (kept != null) {
            return kept;
        }
        String hostAndPort = peer.getAddress();
        int colon = hostAndPort.lastIndexOf(':');
        int port = Integer.parseInt(hostAndPort.substring(colon + 1));
        RaftLink link =
                new RaftLink(factory.sockets().connect(hostAndPort.substring(0, colon), port, RaftLink.ANSWER_MILLIS));
        try {
            link.greet(factory.gate().group().toByteString());
            return link;
        } catch (IOException e) {
            link.close();
            throw e;
        }
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> added) {
        added.forEach(peer -> peers.put(peer.getId(), peer));
    }

    /** A link that fails or falls silent has already been closed by its user. */
    @Override
    public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return address;
    }

    @Override
    public RpcType getRpcType() {
        return factory.getRpcType();
    }

    @Override
    public void close() throws IOException {
        RaftPort listening = port;
        if (listening != null) {
            listening.close();
        }
    }
}
