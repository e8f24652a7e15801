package almanac.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.port.Troubles;
import almanac.server.store.Frames;
import almanac.server.store.StoreCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NeedsTest {
    @TempDir
    Path folder;

    /** A process of its own, since a native library is loaded only once. */
    public static void main(String[] arguments) {
        Needs.proveZstd(Path.of(arguments[0]));
        System.out.println(Frames.compress(new byte[1000]).length < 1000 ? "compressed" : "as it was");
    }

    @Test
    void zstdIsLoadedFromTheNodesFolderIfTheTemporaryOneWontDo() throws IOException {
        assertThat(proveZstd(folder)).endsWith("compressed\n");
        assertThat(proveZstd(folder.resolve("absent")))
                .contains("UnmetNeedException: zstd's native library can't be loaded");
    }

    @Test
    void nodeIsNotReadyUntilItsFoldersCanBeWritten() throws IOException {
        Path scratch = folder.resolve("scratch");
        AtomicInteger failures = new AtomicInteger();
        var watched = new FolderWatch.Folder(scratch, true, _ -> failures.incrementAndGet());
        try (FolderWatch watch = new FolderWatch(List.of(watched), new Troubles(() -> 0), () -> 0)) {
            StoreCluster.await("it has tried again", () -> failures.get() >= 2);
            assertThat(watch.isSound()).isFalse();

            Files.createDirectory(scratch);
            StoreCluster.await("it is sound", watch::isSound);
            assertThat(scratch).isEmptyDirectory();
        }
    }

    @Test
    void diskWithSavedWritesIsLostWhileItFailsOrHangs() throws IOException {
        Path store = folder.resolve("store");
        AtomicLong nowMillis = new AtomicLong();
        CompletableFuture<Boolean> reached = new CompletableFuture<>();
        CompletableFuture<Boolean> thawed = new CompletableFuture<>();
        var hanging = new FolderWatch.Folder(store, true, _ -> {
            reached.complete(true);
            thawed.join();
        });
        try (FolderWatch watch = new FolderWatch(List.of(hanging), new Troubles(() -> 0), nowMillis::get)) {
            reached.join();
            nowMillis.set(5000);
            assertThat(watch.hasLostDisk()).isFalse();
            nowMillis.set(60_000);
            assertThat(watch.hasLostDisk()).isTrue();

            nowMillis.set(0);
            thawed.complete(true);
            StoreCluster.await("it has failed for good", watch::hasLostDisk);
            Files.createDirectory(store);
            StoreCluster.await("it is back", () -> !watch.hasLostDisk());
        }
    }

    private String proveZstd(Path nodeFolder) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-DZstdTempFolder=" + folder.resolve("absent"),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        NeedsTest.class.getName(),
                        nodeFolder.toString())
                .redirectErrorStream(true)
                .start();
        return new String(process.getInputStream().readAllBytes(), UTF_8);
    }
}
