package almanac.server.pointer;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a leader step down where Ratis would leave it in office, though it can't do its work. One thread uses it. */
final class LeaderWatch {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderWatch.class);
    private static final int ELECTIONS_OF_PATIENCE = 5;

    private final RaftServer server;
    private final RaftServer.Division division;
    private final long patienceMillis;
    private long soundAtNanos = System.nanoTime();
    private boolean wasLacking;

    LeaderWatch(RaftServer server, RaftServer.Division division, RaftSettings settings) {
        this.server = server;
        this.division = division;
        this.patienceMillis = ELECTIONS_OF_PATIENCE * settings.electionMillis();
    }

    /**
     * When a change of voters fails or races, Ratis can drop its sender to a voter, and makes none for the rest of the
     * term. A new term has them all.
     *
     * <p>And Ratis looks for its majority only while nothing is appended. Voters that have restarted would try to join a busy
     * leader for ever, in place of a cold start.
     *
     * @param hasRunningQuorum by the members' reports. Voters that run and are merely slow get their time
     */
    void stepDownIfCutOff(boolean hasRunningQuorum, long slack) throws IOException {
        Map<RaftPeerId, Long> silentMillis = new HashMap<>(Map.of(server.getId(), 0L));
        division.getInfo()
                .getRoleInfoProto()
                .getLeaderInfo()
                .getFollowerInfoList()
                .forEach(follower -> silentMillis.put(
                        RaftPeerId.valueOf(follower.getId().getId()), follower.getLastRpcElapsedTimeMs()));
        RaftConfiguration voters = division.getRaftConf();
        boolean allFed = voters.getCurrentPeers().stream().map(RaftPeer::getId).allMatch(silentMillis::containsKey);
        boolean hasMajority = hasRunningQuorum
                || Stream.of(voters.getCurrentPeers(), voters.getPreviousPeers())
                        .allMatch(peers -> peers.isEmpty() || mostAnswer(peers, silentMillis, slack));
        long now = System.nanoTime();
        boolean lacks = !(allFed && hasMajority) && division.getInfo().isLeader();
        // A new leader has no senders for a moment, and the last look may be long ago.
        boolean stillLacks = lacks && wasLacking;
        wasLacking = lacks;
        if (!stillLacks) {
            soundAtNanos = now;
        } else if (now - soundAtNanos > TimeUnit.MILLISECONDS.toNanos(slack * patienceMillis)) {
            soundAtNanos = now;
            LOG.warn(
                    "pointer member {} steps down: {}",
                    server.getId(),
                    allFed ? "no majority answers" : "it has stopped sending to a voter");
            server.transferLeadershipAsync(new TransferLeadershipRequest(
                    ClientId.randomId(), server.getId(), division.getMemberId().getGroupId(), 0, null, patienceMillis));
        }
    }

    private boolean mostAnswer(Collection<RaftPeer> voters, Map<RaftPeerId, Long> silentMillis, long slack) {
        long answering = voters.stream()
                .filter(voter -> silentMillis.getOrDefault(voter.getId(), Long.MAX_VALUE) < slack * patienceMillis)
                .count();
        return 2 * answering > voters.size();
    }
}
