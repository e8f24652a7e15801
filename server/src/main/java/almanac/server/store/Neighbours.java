package almanac.server.store;

import almanac.engine.core.ErrorCode;
import almanac.engine.port.ObjectStore;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Downloads the files that other serving nodes have, so that the store needn't send one to every copy. */
public interface Neighbours {
    /** On a serving node's HTTP port, followed by an object's name. The answer is the file, perhaps compressed. */
    String PATH = "/internal/file/";

    /** Blocks. Nothing has checked the bytes, and after any failure the caller turns elsewhere. */
    void stream(String node, String name, int plainBytes, ObjectStore.Sink sink) throws IOException;

    /** Answers a neighbour. The event loop only hands the open file to the kernel. */
    static void answer(HttpServerRequest request, Function<String, CompletableFuture<FileChannel>> files) {
        Future.fromCompletionStage(files.apply(request.path().substring(PATH.length())), Vertx.currentContext())
                .onFailure(_ -> request.response()
                        .setStatusCode(ErrorCode.NOT_FOUND.status())
                        .end())
                .onSuccess(file -> FileAnswer.send(request, file));
    }

    static Neighbours overHttp(Function<String, NodeConfig> nodes, PeerNetwork network) {
        long silenceMillis = 2000;
        // One loop takes in about 2 GB a second, and most of an index comes this way after an upload's last byte.
        int loopCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 1, 3);
        Vertx loops = PeerNetwork.eventLoops(loopCount);
        List<Line> lines = Stream.generate(() -> new Line(
                        loops,
                        ObjectStore.Lane.BULK,
                        network,
                        node -> node.url().getPort()))
                .limit(loopCount)
                .toList();
        return (node, name, plainBytes, sink) -> {
            Line line = lines.get(Math.floorMod(name.hashCode(), loopCount));
            Line.Download download = line.download(nodes.apply(node), PATH + name, millis -> millis > silenceMillis)
                    .join();
            if (download.status() != 200) {
                // Closing the connection would fail the next call, which the pool may have given it to already.
                download.body().close();
                throw new IOException(node + " answered " + download.status());
            }
            try {
                int length = download.length();
                if (length > plainBytes) {
                    throw new IOException(node + " answered with " + length + " bytes");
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
