package almanac.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServer;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileAnswerTest {
    @Test
    void peerThatHasGoneIsNoBugAndItsFileIsClosed(@TempDir Path folder) throws Exception {
        Vertx loops = Vertx.vertx();
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        try (FileChannel file = FileChannel.open(Files.write(folder.resolve("file"), new byte[100]))) {
            HttpServer server = loops.exceptionHandler(failure::complete)
                    .createHttpServer()
                    .requestHandler(request -> request.connection()
                            .closeHandler(_ -> loops.runOnContext(
                                    _ -> FileAnswer.send(request, file).onFailure(failure::complete))))
                    .listen(0, "127.0.0.1")
                    .await();
            try (Socket peer = new Socket(InetAddress.getLoopbackAddress(), server.actualPort())) {
                peer.getOutputStream().write("GET / HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            }

            assertThat(failure.get(60, TimeUnit.SECONDS)).hasMessage("the peer is gone");
            assertThat(file.isOpen()).isFalse();
        } finally {
            loops.close().await();
        }
    }
}
