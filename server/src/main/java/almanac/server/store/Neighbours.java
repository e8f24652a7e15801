package almanac.server.store;

import almanac.engine.core.ErrorCode;
import almanac.engine.port.ObjectStore;
import almanac.format.bytes.Reused;
import almanac.server.config.NodeConfig;
import almanac.server.net.Download;
import almanac.server.net.PeerNetwork;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.RequestOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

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
        return (node, name, plainBytes, sink) -> {
            NodeConfig source = nodes.apply(node);
            RequestOptions request =
                    network.request(HttpMethod.GET, source.host(), source.url().getPort(), PATH + name);
            try (Download download = network.download(request, millis -> millis > silenceMillis)) {
                if (download.status() != 200) {
                    throw new IOException(node + " answered " + download.status());
                }
                long length = download.length();
                if (length > plainBytes) {
                    throw new IOException(node + " answered with " + length + " bytes");
                }
                ByteBuffer piece = SealedReader.PIECE.get();
                for (int position = 0; position < length; position += piece.capacity()) {
                    int bytes = (int) Math.min(piece.capacity(), length - position);
                    download.fill(piece.clear().limit(bytes));
                    sink.accept(position, piece.flip());
                    Reused.spoil(piece, bytes);
                }
            }
        };
    }
}
