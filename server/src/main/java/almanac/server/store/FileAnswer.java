package almanac.server.store;

import io.vertx.core.Future;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.IOException;
import java.nio.channels.FileChannel;

/** Answers a request with a whole file, by sendfile. */
final class FileAnswer {
    private FileAnswer() {}

    /** On the connection's event loop. It closes the file, and after a failure the connection too. */
    static Future<Void> send(HttpServerRequest request, FileChannel file) {
        // Vert.x writes the head without a promise, and dereferences that if a closed connection cancels the write.
        boolean writable = ((ConnectionBase) request.connection()).channel().isWritable()
                && ((ConnectionBase) request.connection()).channel().isActive();
        Future<FileChannel> ready = writable ? Future.succeededFuture(file) : Future.failedFuture("the peer is gone");
        return ready.compose(request.response()::sendFile)
                .onFailure(_ -> request.connection().close())
                .eventually(() -> close(file));
    }

    private static Future<Void> close(FileChannel file) {
        try {
            file.close();
            return Future.succeededFuture();
        } catch (IOException e) {
            return Future.failedFuture(e);
        }
    }
}
