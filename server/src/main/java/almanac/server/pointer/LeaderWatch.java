package almanac.server.pointer;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a leader's dead and missing connections, which Ratis would wait out. One thread uses it. */
final class LeaderWatch {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderWatch.class);
    private static final int ELECTIONS_OF_PATIENCE = 5;
    /** Ratis takes up to 6 s to close a peer's connections. */
    private static final long RECONNECT_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final RaftServer server;
    private final RaftServer.Division division;
    private final long patienceMillis;
    private final Map<RaftPeerId, Long> reconnectAtNanos = new HashMap<>();
    private long allFedAtNanos = System.nanoTime();
    private boolean wasLacking;

    LeaderWatch(RaftServer server, RaftServer.Division division, RaftSettings settings) {
        this.server = server;
        this.division = division;
        this.patienceMillis = ELECTIONS_OF_PATIENCE * settings.electionMillis();
    }

    /**
     * When a change of voters fails or races, Ratis can drop its sender to a voter, and makes none for the rest of the
     * term. A new term has them all.
     */
    void stepDownIfAVoterGetsNothing() throws IOException {
        List<RaftPeerId> fed = division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
                .map(follower -> RaftPeerId.valueOf(follower.getId().getId()))
                .toList();
        boolean allFed = division.getRaftConf().getCurrentPeers().stream()
                .map(RaftPeer::getId)
                .allMatch(voter -> voter.equals(server.getId()) || fed.contains(voter));
        long now = System.nanoTime();
        boolean lacks = !allFed && division.getInfo().isLeader();
        // A new leader has no senders for a moment, and the last look may be long ago.
        boolean stillLacks = lacks && wasLacking;
        wasLacking = lacks;
        if (!stillLacks) {
            allFedAtNanos = now;
        } else if (now - allFedAtNanos > TimeUnit.MILLISECONDS.toNanos(patienceMillis)) {
            allFedAtNanos = now;
            LOG.warn("pointer member {} steps down: it has stopped sending to a voter", server.getId());
            server.transferLeadershipAsync(new TransferLeadershipRequest(
                    ClientId.randomId(), server.getId(), division.getMemberId().getGroupId(), 0, null, patienceMillis));
        }
    }

    /**
     * Ratis never gives up a connection that is only silent, and after a cut TCP retries up to two minutes apart. Does
     * nothing on a follower. {@code unready} are the members that run in this group and say they aren't ready.
     */
    void reconnectToSilent(List<String> unready) {
        if (unready.isEmpty() || !division.getInfo().isLeader()) {
            reconnectAtNanos.clear();
            return;
        }
        long now = System.nanoTime();
        for (ServerRpcProto follower :
                division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList()) {
            RaftPeerId id = RaftPeerId.valueOf(follower.getId().getId());
            if (!unready.contains(id.toString()) || follower.getLastRpcElapsedTimeMs() < patienceMillis) {
                reconnectAtNanos.remove(id);
                continue;
            }
            // A member that has only just come back gets time to answer.
            long dueNanos =
                    reconnectAtNanos.computeIfAbsent(id, _ -> now + TimeUnit.MILLISECONDS.toNanos(patienceMillis));
            if (now - dueNanos > 0) {
                reconnectAtNanos.put(id, now + RECONNECT_PAUSE_NANOS);
                Thread.ofPlatform()
                        .name("pointer-reconnect")
                        .daemon()
                        .start(() -> server.getServerRpc().handleException(id, new IOException("it is silent"), true));
            }
        }
    }
}
