package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.Installation.Running;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoTest {
    @Test
    void theDemoPassesAndLeavesNothingBehind(@TempDir Path home) throws Exception {
        assertThat(Installation.in(home).ok("demo --rows 100000").out()).contains("The demo passed");
        assertNothingIsLeft(home);
    }

    @Test
    void aDemoThatIsInterruptedStopsItsCluster(@TempDir Path home) throws Exception {
        Running demo = Installation.in(home).start("demo");
        Installation.await(
                "some nodes run",
                () -> nodesIn(home).size() > 2 || !demo.process().isAlive());
        demo.process().destroy();
        demo.finish();
        assertNothingIsLeft(home);
    }

    private static void assertNothingIsLeft(Path home) {
        assertThat(nodesIn(home)).isEmpty();
        assertThat(home.resolve("tmp")).isDirectoryNotContaining("glob:**/almanac-demo-*");
    }

    private static List<ProcessHandle> nodesIn(Path home) {
        return ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains(home + "/tmp/almanac-demo-"))
                .toList();
    }
}
