package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.Installation;
import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.node.NodeMain;
import almanac.server.pointer.PointerService;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PointerThreadsTest {
    /** A node in which, once Raft runs, a thread of Ratis's kind fails, and then another. */
    public static final class Failing {
        public static void main(String[] arguments) throws InterruptedException {
            Thread.ofPlatform().start(() -> NodeMain.main(arguments));
            while (Thread.getAllStackTraces().keySet().stream()
                    .noneMatch(thread ->
                            thread instanceof Daemon && thread.getName().endsWith("StateMachineUpdater"))) {
                Thread.sleep(100);
            }
            Runnable failing = () -> {
                throw new IllegalStateException("for a test");
            };
            Thread ofRatis =
                    Daemon.newBuilder().setName("raft").setRunnable(failing).build();
            ofRatis.start();
            ofRatis.join();
            Thread.ofPlatform().name("own").start(failing);
        }
    }

    @Test
    void pointerNodeOutlastsAThreadOfRatisButNotOneOfItsOwn(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        almanac.ok(
                Map.of(),
                "cluster init --dir data --port " + FreePorts.find() + " 127.0.0.1=pointer,store,commit,build,serve");
        ClusterConfig config = LocalCluster.open(almanac.home().resolve("data")).config();
        NodeConfig node = config.nodes().getFirst();
        PointerService.format(config, node);
        Path log = home.resolve("log");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx512m",
                        "-cp",
                        System.getProperty("java.class.path")
                                + File.pathSeparator
                                + Path.of(Failing.class
                                        .getProtectionDomain()
                                        .getCodeSource()
                                        .getLocation()
                                        .toURI()),
                        Failing.class.getName(),
                        config.folder().resolve(ClusterConfig.FILE).toString(),
                        node.id())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            boolean hasEnded = process.waitFor(90, TimeUnit.SECONDS);

            assertThat(Files.readString(log))
                    .contains("Ratis's thread raft has failed", "The node exits, since the thread own has failed");
            assertThat(hasEnded).isTrue();
            assertThat(process.exitValue()).isEqualTo(1);
        } finally {
            process.destroyForcibly();
        }
    }
}
