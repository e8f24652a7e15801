package almanac.server.store;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.port.ObjectStore.Lane;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledStreamTest {
    private static final int LARGE = 700_000;

    @Test
    void streamMovesOnFromANodeThatAnswersProbesButNotFromItsDisk(@TempDir Path folder) throws Exception {
        try (StoreCluster cluster = new StoreCluster(folder, 2, Map.of()).startAll()) {
            cluster.client().put("large", new byte[LARGE], Lane.BULK).join();
            int first = cluster.config()
                    .nodes()
                    .indexOf(new Placement(cluster.config(), null)
                            .ranked("large")
                            .getFirst()
                            .node());
            Path file = ((Stored.InFile) cluster.node(first).catalog().find("large")).path();
            // Opening a pipe for reading blocks until it has a writer.
            Files.delete(file);
            assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor())
                    .isZero();
            try {
                AtomicLong received = new AtomicLong();
                cluster.client().stream("large", LARGE, (_, piece) -> received.addAndGet(piece.remaining()))
                        .get(Patience.BULK_MILLIS / 2, TimeUnit.MILLISECONDS);

                assertThat(received).hasValue(LARGE);
            } finally {
                FileChannel.open(Files.move(file, folder.resolve("pipe")), READ, WRITE)
                        .close();
            }
        }
    }
}
