package almanac.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class FailedRunTest {
    @Test
    void lastLineNamesTheFolderThatKeepsTheReason(@TempDir Path dir) {
        StringWriter output = new StringWriter();

        int exitCode = new CommandLine(new BenchCommand())
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute("edits", "--dir=" + dir, "--cluster=" + dir.resolve("absent/cluster.json"));

        assertThat(exitCode).isEqualTo(Benchmark.INCOMPLETE);
        String last = output.toString().lines().toList().getLast();
        assertThat(Path.of(last.substring(last.indexOf(dir.toString())), "findings.txt"))
                .content()
                .contains("FAILED", "absent");
    }
}
