package almanac.server.backup;

import almanac.engine.catalog.LastBackup;
import almanac.server.config.ClusterConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.node.OperatorMap;
import almanac.server.s3.ObjectStores;
import almanac.server.store.ClosableObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A backup that follows a cluster: a full one, and then a step of its {@link Chain} whenever something has changed. It holds
 * the cleaner back only for the full one, and for a step that the cleaner has overtaken.
 */
public final class Follower {
    private static final Duration PACE = Duration.ofSeconds(2);

    /** Hears how it goes, on the follower's thread. */
    public interface Listener {
        void began(Backup.Result first);

        /** The tables that the newest point lacks, whenever that changes. */
        void lacks(List<String> damaged);

        /** It tries again. */
        void failed(Exception failure);

        /** After a failure. */
        void caughtUp();
    }

    private final ClusterConfig cluster;
    private final BackupFolder folder;
    private final OperatorMap map;
    private final Copier copier;
    private final Tally tally;
    private final Upkeep upkeep;
    private final Listener listener;
    private @Nullable Chain chain;

    private Follower(
            ClusterConfig cluster,
            BackupFolder folder,
            OperatorMap map,
            Copier copier,
            Tally tally,
            int hours,
            Listener listener) {
        this.cluster = cluster;
        this.folder = folder;
        this.map = map;
        this.copier = copier;
        this.tally = tally;
        this.upkeep = new Upkeep(folder, copier, hours);
        this.listener = listener;
    }

    /** Goes on until it is interrupted. It fails only before its first point, or if another backup takes the folder. */
    public static void follow(ClusterConfig cluster, Target into, int hours, Tally tally, Listener listener)
            throws IOException, InterruptedException {
        BackupFolder folder = into.toWrite();
        PeerNetwork network = PeerNetwork.forOperator(cluster);
        try (Closeable _ = folder.vault().lock();
                OperatorMap map = new OperatorMap(cluster, network);
                ClosableObjectStore store = ObjectStores.openMarked(cluster, network)) {
            map.followMembers(store::learn);
            new Follower(cluster, folder, map, new Copier(folder, store, tally), tally, hours, listener).run();
        }
    }

    private void run() throws IOException, InterruptedException {
        boolean isBehind = false;
        for (boolean isFirst = true; ; isFirst = false) {
            long startNanos = System.nanoTime();
            try {
                round();
                if (isBehind) {
                    listener.caughtUp();
                }
                isBehind = false;
            } catch (IOException | RuntimeException e) {
                if (isFirst || e instanceof BackupException.Ousted) {
                    throw e;
                }
                isBehind = true;
                listener.failed(e);
            }
            Thread.sleep(PACE.minusNanos(Math.min(PACE.toNanos(), System.nanoTime() - startNanos)));
        }
    }

    private void round() throws IOException {
        long startMillis = System.currentTimeMillis();
        List<String> lacked = chain == null ? List.of() : chain.damaged();
        if (chain == null || !extend(chain)) {
            chain = begin();
        }
        if (!chain.damaged().equals(lacked)) {
            listener.lacks(chain.damaged());
        }
        // Earlier points may be all that is left of a damaged table.
        if (chain.damaged().isEmpty()) {
            map.set(LastBackup.FAMILY, "", new LastBackup(startMillis));
            upkeep.tend(chain);
        }
    }

    private Chain begin() throws IOException {
        upkeep.awaitIdle();
        try (CleanerHold hold = new CleanerHold(map)) {
            Contents contents = new Contents(cluster, map.read());
            Copier.Copied copied = copier.copy(contents.all(contents.lineage(), hold));
            Chain begun = new Chain(folder, copier, contents, copied);
            listener.began(Backup.Result.of(folder.locate(begun.newest().name()), contents, copied, tally));
            return begun;
        }
    }

    private boolean extend(Chain followed) throws IOException {
        try {
            return followed.extend(new Contents(cluster, map.read()), () -> false);
        } catch (BackupException.Overtaken _) {
            try (CleanerHold hold = new CleanerHold(map)) {
                return followed.extend(new Contents(cluster, map.read()), hold::isUnbroken);
            }
        }
    }
}
