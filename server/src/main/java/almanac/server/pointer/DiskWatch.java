package almanac.server.pointer;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader whose disk has stalled step down, since Ratis commits nothing that the leader hasn't synced, and tells of any stalled log. It has a
 * thread of its own, which never touches the disk.
 */
final class DiskWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);
    private static final int ELECTIONS_OF_PATIENCE = 3;
    private static final int CHECKS_IN_PATIENCE = 10;

    private final RaftServer server;
    private final RaftServer.Division division;
    private final long patienceMillis;
    private long flushedIndex;
    private int stalledChecks;
    private volatile int unsyncedChecks;
    private volatile boolean closed;

    DiskWatch(RaftServer server, RaftServer.Division division, RaftSettings settings) {
        this.server = server;
        this.division = division;
        this.patienceMillis = ELECTIONS_OF_PATIENCE * settings.electionMillis();
    }

    void start() {
        Thread.ofPlatform().name("pointer-disk-watch").daemon().start(() -> {
            while (!closed) {
                try {
                    check();
                } catch (IOException | RuntimeException e) {
                    LOG.debug("Ratis is closing, or changing its role", e);
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(patienceMillis) / CHECKS_IN_PATIENCE);
            }
        });
    }

    boolean isStalled() {
        return unsyncedChecks == CHECKS_IN_PATIENCE;
    }

    /** Stepping down helps only when a majority without the leader has synced more, so a shared disk causes no election. */
    private void check() throws IOException {
        long flushed = division.getRaftLog().getFlushIndex();
        long[] followers = division.getInfo().getFollowerMatchIndices();
        boolean holdsUp = followers != null
                && Arrays.stream(followers).filter(index -> index > flushed).count() > (followers.length + 1) / 2;
        stalledChecks = holdsUp && flushed == flushedIndex ? stalledChecks + 1 : 0;
        TermIndex last = division.getRaftLog().getLastEntryTermIndex();
        boolean waits = last != null && last.getIndex() > flushed && flushed == flushedIndex;
        unsyncedChecks = waits ? Math.min(unsyncedChecks + 1, CHECKS_IN_PATIENCE) : 0;
        flushedIndex = flushed;
        if (stalledChecks == CHECKS_IN_PATIENCE) {
            stalledChecks = 0;
            server.transferLeadershipAsync(new TransferLeadershipRequest(
                    ClientId.randomId(), server.getId(), division.getMemberId().getGroupId(), 0, null, patienceMillis));
            LOG.warn("pointer member {} steps down: its disk has stalled for {} ms", server.getId(), patienceMillis);
        }
    }

    @Override
    public void close() {
        closed = true;
    }
}
