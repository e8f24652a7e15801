package almanac.checker;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.checker.nemesis.Kind;
import almanac.checker.nemesis.LocalCluster.Layout;
import almanac.checker.record.Recorder;
import almanac.checker.verify.Promise;
import almanac.checker.verify.Report;
import almanac.checker.verify.Verifier;
import almanac.checker.workload.Pace;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class FaultRunTest {
    private static final int PORTS = 20;

    @Test
    void promisesHoldOnRealProcessesUnderFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        List<Kind> kinds = List.of(Kind.KILL, Kind.PAUSE, Kind.ROLL_BACK, Kind.KILL_ALL);
        Path record = Main.runLocally(
                folder.resolve("cluster"),
                Layout.COMBINED,
                List.of("--port=" + freePorts()),
                null,
                1,
                new Pace(1, 1),
                /* onlyNightly= */ false,
                kinds,
                kinds.size(),
                Duration.ofHours(1));

        Report report = Verifier.verify(Recorder.read(record));

        assertThat(report.broken()).as("%s%n%s", record, report).isEmpty();
        assertThat(report.checks(Promise.RECOVERY)).isEqualTo(kinds.size());
        assertThat(List.of(
                        Promise.SAVED, Promise.ONE_HISTORY, Promise.EXACT_LOOKUPS, Promise.FORWARD, Promise.CATCH_UP))
                .allMatch(promise -> report.checks(promise) > 0);
    }

    /** Starts at a place that differs between processes, since a killed node's ports look free to another test. */
    private static int freePorts() {
        int first = 27_000 + (int) (ProcessHandle.current().pid() % 64) * PORTS;
        return IntStream.iterate(first, port -> port < 29_000, port -> port + PORTS)
                .filter(port -> IntStream.range(port, port + PORTS).allMatch(FaultRunTest::isFree))
                .findFirst()
                .orElseThrow();
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException e) {
            return false;
        }
    }
}
