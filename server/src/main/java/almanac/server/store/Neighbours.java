package almanac.server.store;

import almanac.engine.port.ObjectStore;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Function;

/** Downloads the files that other serving nodes have, so that the store needn't send one to every copy. */
public interface Neighbours {
    /** On a serving node's HTTP port, followed by an object's name. The answer is the bare content. */
    String PATH = "/internal/file/";

    /** Blocks. Nothing has checked the bytes, and after any failure the caller turns to the store. */
    void stream(String node, String name, int length, ObjectStore.Sink sink) throws IOException;

    static Neighbours overHttp(Function<String, NodeConfig> nodes, PeerNetwork network) {
        long silenceMillis = 2000;
        Line line = new Line(
                PeerNetwork.eventLoops(1),
                ObjectStore.Lane.BULK,
                network,
                node -> node.url().getPort());
        return (node, name, length, sink) -> {
            Line.Download download = line.download(nodes.apply(node), PATH + name, millis -> millis > silenceMillis)
                    .join();
            try {
                if (download.status() != 200) {
                    throw new IOException(node + " answered " + download.status());
                }
                ByteBuffer piece = SealedReader.PIECE.get();
                for (int position = 0; position < length; position += piece.capacity()) {
                    download.body().fill(piece.clear().limit(Math.min(piece.capacity(), length - position)));
                    sink.accept(position, piece.flip());
                }
            } finally {
                download.body().abort();
            }
        };
    }
}
