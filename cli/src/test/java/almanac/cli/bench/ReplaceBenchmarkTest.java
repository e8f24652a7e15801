package almanac.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** On real processes. */
class ReplaceBenchmarkTest {
    @Test
    void aSmallRunFindsNothingWrongEndsWithItsHeadlineAndLeavesNothingBehind(@TempDir Path dir) {
        String options = "replace --seed 1 --rows 5k --wide-columns 1 --tenants 5 --tables 20 --serving 2 --edits 100"
                + " --hot-edits 50 --keys 5k --sample 2k --parts 2 --pace 1 --replaces 2 --pause 0 --warm-up 0 --window 1";
        StringWriter output = new StringWriter();

        int exitCode = new CommandLine(new BenchCommand())
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute((options.replace(' ', '\n') + "\n--dir=" + dir + "\n--csv-dir=" + dir).split("\n"));

        assertThat(exitCode).as(output.toString()).isZero();
        assertThat(output.toString().lines()).last().asString().matches("replace_live_seconds=\\d+\\.\\d\\d");
        assertThat(dir).isEmptyDirectory();
    }
}
