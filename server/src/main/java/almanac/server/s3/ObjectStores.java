package almanac.server.s3;

import almanac.engine.port.Troubles;
import almanac.server.compress.CompressingStore;
import almanac.server.config.ClusterConfig;
import almanac.server.identity.StoreMarks;
import almanac.server.identity.StoreNodeMarks;
import almanac.server.net.PeerNetwork;
import almanac.server.store.ClosableObjectStore;
import almanac.server.store.ReplicatedObjectStore;

/** Picks where a cluster keeps its objects. */
public final class ObjectStores {
    private ObjectStores() {}

    /** A bucket if any {@code s3_} setting is there, and otherwise the cluster's own store nodes. */
    public static CompressingStore open(ClusterConfig cluster, PeerNetwork network) {
        return open(cluster, network, new Troubles(System::currentTimeMillis), "");
    }

    /** For a node, which shows its troubles in its status too, and has a zone. */
    public static CompressingStore open(ClusterConfig cluster, PeerNetwork network, Troubles troubles, String zone) {
        ClosableObjectStore store = usesS3(cluster)
                ? new S3ObjectStore(S3Settings.of(cluster.settings(), System.getenv()), troubles)
                : new ReplicatedObjectStore(cluster, network, zone);
        return new CompressingStore(store, CompressingStore.isWanted(cluster, usesS3(cluster)));
    }

    /** For a command that reads a running cluster. What a store without a mark lacks, it takes for out of reach, not for lost. */
    public static CompressingStore openMarked(ClusterConfig cluster, PeerNetwork network) {
        CompressingStore store = open(cluster, network);
        network.expectMark(() -> true);
        if (store.plain() instanceof S3ObjectStore bucket) {
            bucket.mark().expect();
        }
        return store;
    }

    /** The marks of a store that {@link #open} gave. */
    public static StoreMarks marksOf(CompressingStore store, StoreNodeMarks ofNodes) {
        return store.plain() instanceof S3ObjectStore bucket ? bucket.mark() : ofNodes;
    }

    public static boolean usesS3(ClusterConfig cluster) {
        return cluster.settings().keySet().stream().anyMatch(name -> name.startsWith("s3_"));
    }
}
