package almanac.server.pointer;

import almanac.server.config.ClusterConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The pointer service's settings, and every Ratis option that differs from its default. */
record RaftSettings(long electionMillis, long snapshotBytes, long ringBytes) {
    static final int APPEND_BYTES = Wire.MAX_ENTRY_BYTES + (1 << 16);

    static final int LONGEST_TIMEOUT_FACTOR = 6;

    static RaftSettings of(ClusterConfig cluster) {
        return of(cluster, Runtime.getRuntime().maxMemory());
    }

    /** The log since the last snapshot takes heap too, and the node may have other roles. */
    static RaftSettings of(ClusterConfig cluster, long heapBytes) {
        return new RaftSettings(
                cluster.setting("pointer_election_millis", 300),
                cluster.setting("pointer_snapshot_bytes", Math.min(32 << 20, heapBytes / 32)),
                cluster.setting("pointer_feed_bytes", Math.min(64 << 20, heapBytes / 32)));
    }

    RaftProperties properties(Path run) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new RaftTransport.Type());
        RaftServerConfigKeys.setStorageDir(properties, List.of(run.toFile()));

        Rpc.setTimeoutMin(properties, millis(electionMillis));
        // It slows no failover, which the Succession begins. That also lengthens it for starved members.
        Rpc.setTimeoutMax(properties, millis(electionMillis * LONGEST_TIMEOUT_FACTOR));
        Rpc.setFirstElectionTimeoutMax(properties, millis(electionMillis * 3 / 2));
        // A leader would step down after a pause this long, even if nobody has taken its place. See RatisTimers.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
                properties, TimeDuration.valueOf(365, TimeUnit.DAYS));
        // By default a pause of a minute closes the server.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, TimeUnit.DAYS));
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(10_000));

        // A follower appends on the thread that received the entries, which saves two hand-overs.
        Log.setAppendEntriesComposeEnabled(properties, false);
        // Commit marks serve only a log that Ratis reopens, and each costs a further round of syncs.
        Log.setLogMetadataEnabled(properties, false);
        Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(APPEND_BYTES));
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(APPEND_BYTES + 8));
        Log.Appender.setInstallSnapshotEnabled(properties, false);
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(snapshotBytes / 4));
        // The log's writer fills so much with zeros at a time, while every swap waits. The default is 4 MiB.
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf(256 << 10));
        Log.setSegmentCacheNumMax(properties, 2);
        Log.setPurgeGap(properties, 1);
        return properties;
    }

    /** No leader precedes a run's first election, so that starts soon. Its rounds grow longer while it lasts. */
    void lengthenFirstElection(RaftProperties properties, long runMillis) {
        Rpc.setFirstElectionTimeoutMax(
                properties,
                millis(Math.clamp(runMillis / 2, electionMillis * 3 / 2, electionMillis * LONGEST_TIMEOUT_FACTOR)));
    }

    private static TimeDuration millis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
