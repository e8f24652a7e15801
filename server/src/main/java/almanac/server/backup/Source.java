package almanac.server.backup;

import almanac.engine.port.ObjectStore;
import almanac.server.config.ClusterConfig;
import almanac.server.config.TlsFiles;
import almanac.server.identity.Rebuff;
import almanac.server.net.PeerNetwork;
import almanac.server.node.OperatorMap;
import almanac.server.s3.ObjectStores;
import almanac.server.store.ClosableObjectStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.Optional;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;

/** A follower's connections to its cluster. It runs for months, so they follow the files in the cluster's folder. One thread. */
final class Source implements AutoCloseable {
    /** All that is read when a connection is made. The secret is read for each call. */
    private record Given(ClusterConfig cluster, String authorities) {
        static Given of(ClusterConfig cluster) throws IOException {
            return new Given(
                    cluster,
                    cluster.usesTls()
                            ? Files.readString(TlsFiles.authoritiesOf(cluster), StandardCharsets.ISO_8859_1)
                            : "");
        }
    }

    private static final class Connections implements AutoCloseable {
        final OperatorMap map;
        final ClosableObjectStore store;
        boolean followsMembers;

        Connections(ClusterConfig cluster) {
            PeerNetwork network = PeerNetwork.forOperator(cluster);
            map = new OperatorMap(cluster, network);
            try {
                store = ObjectStores.openMarked(cluster, network);
            } catch (RuntimeException e) {
                map.close();
                throw e;
            }
        }

        @Override
        public void close() {
            try (map) {
                store.close();
            }
        }
    }

    private Given given;
    private Connections connections;

    Source(ClusterConfig cluster) throws IOException {
        given = Given.of(cluster);
        connections = new Connections(cluster);
    }

    /** Connects anew if the files have changed, and then tells of the store that replaces the last. */
    void connect(Consumer<ObjectStore> listener) {
        Given now = readFiles();
        if (!now.equals(given)) {
            Connections next = new Connections(now.cluster());
            connections.close();
            connections = next;
            given = now;
            listener.accept(store());
        }
        if (!connections.followsMembers) {
            connections.map.followMembers(connections.store::learn);
            connections.followsMembers = true;
        }
    }

    private Given readFiles() {
        try {
            return Given.of(ClusterConfig.read(given.cluster().folder().resolve(ClusterConfig.FILE)));
        } catch (IOException | JacksonException | IllegalArgumentException _) {
            // They are being copied over, and the last ones still hold.
            return given;
        }
    }

    OperatorMap map() {
        return connections.map;
    }

    ObjectStore store() {
        return connections.store;
    }

    Contents read() {
        return new Contents(given.cluster(), map().read());
    }

    /** Empty if the files have changed, since the new ones are still to be tried. */
    Optional<Rebuff> rebuff() {
        return map().rebuff().filter(_ -> readFiles().equals(given));
    }

    @Override
    public void close() {
        connections.close();
    }
}
