package almanac.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.port.Troubles;
import almanac.server.store.Trash;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappingsTest {
    private final CompletableFuture<Boolean> hangs = new CompletableFuture<>();
    private final CompletableFuture<Boolean> thawed = new CompletableFuture<>();

    @Test
    void whatTasksCallWaitsForNoDiscardOnAHungDisk(@TempDir Path folder) throws IOException {
        try (Trash trash = new Trash(folder, 1, new Troubles(() -> 0));
                ScheduledExecutorService threads = Executors.newScheduledThreadPool(2)) {
            CopyDisk disk = new CopyDisk(folder, 0, trash);
            Mappings mappings = new Mappings(disk, new CopyMemory(), threads, 10);
            Path old = onAHungDisk(Files.createFile(folder.resolve("old")));
            try {
                threads.execute(() -> mappings.discardIfUnused(old));
                hangs.join();

                assertThat(threads.submit(() -> {
                            mappings.enter(folder.resolve("new"));
                            return disk.usableBytes();
                        }))
                        .succeedsWithin(Duration.ofMinutes(1));
            } finally {
                thawed.complete(true);
            }
        }
    }

    /** Every operation on a file first asks its path for the file system. */
    private Path onAHungDisk(Path file) {
        return (Path) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Path.class}, (_, method, arguments) -> {
                    if (method.getName().equals("getFileSystem")) {
                        hangs.complete(true);
                        thawed.join();
                    }
                    return method.invoke(file, arguments);
                });
    }
}
