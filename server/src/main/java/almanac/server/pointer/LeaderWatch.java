package almanac.server.pointer;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Notices that a leader has lost its sender to a voter. One thread uses it. */
final class LeaderWatch {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderWatch.class);
    private static final int ELECTIONS_OF_PATIENCE = 5;

    private final RaftServer server;
    private final RaftServer.Division division;
    private final long patienceMillis;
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
    void stepDownIfAVoterGetsNothing(long slack) throws IOException {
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
        } else if (now - allFedAtNanos > TimeUnit.MILLISECONDS.toNanos(slack * patienceMillis)) {
            allFedAtNanos = now;
            LOG.warn("pointer member {} steps down: it has stopped sending to a voter", server.getId());
            server.transferLeadershipAsync(new TransferLeadershipRequest(
                    ClientId.randomId(), server.getId(), division.getMemberId().getGroupId(), 0, null, patienceMillis));
        }
    }
}
