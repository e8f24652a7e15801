package almanac.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.server.net.PeerNetwork;
import io.vertx.core.Vertx;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UncaughtErrorsTest {
    /** Would run for good, as a node does. */
    public static final class Failing {
        public static void main(String[] arguments) throws InterruptedException {
            NodeMain.haltOnUncaughtErrors();
            Runnable failing = () -> {
                throw new LinkageError("for a test");
            };
            if (arguments[0].equals("thread")) {
                Thread.ofPlatform().name("thread").start(failing);
            } else {
                new TaskScheduler(1).startVital("task", failing);
            }
            new CountDownLatch(1).await();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"thread", "task"})
    void processEndsWithTheErrorInItsLog(String kind, @TempDir Path folder) throws Exception {
        Path log = folder.resolve("log");
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process process = new ProcessBuilder(
                        java, "-cp", System.getProperty("java.class.path"), Failing.class.getName(), kind)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            assertThat(process.waitFor(60, TimeUnit.SECONDS)).isTrue();
            assertThat(process.exitValue()).isEqualTo(1);
            assertThat(Files.readString(log)).contains("The node exits, since the thread " + kind, "for a test");
        } finally {
            process.destroyForcibly();
        }
    }

    /** This is why they need not go through {@code Rounds}. */
    @Test
    void periodicTimersOfVertxOutlastAnError() throws Exception {
        Vertx vertx = PeerNetwork.eventLoops(1);
        CountDownLatch rounds = new CountDownLatch(2);
        vertx.setPeriodic(1, _ -> {
            rounds.countDown();
            if (rounds.getCount() > 0) {
                throw new LinkageError("for a test");
            }
        });

        assertThat(rounds.await(60, TimeUnit.SECONDS)).isTrue();
        PeerNetwork.close(vertx, Duration.ofSeconds(1));
    }
}
