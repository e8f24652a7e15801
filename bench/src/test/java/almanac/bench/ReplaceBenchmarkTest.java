package almanac.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** On real processes. */
class ReplaceBenchmarkTest {
    @Test
    void aSmallRunFindsNothingWrongEndsWithItsHeadlineAndLeavesNothingBehind(@TempDir Path dir) {
        String options = "replace --seed 1 --rows 5k --wide-columns 1 --tenants 5 --tables 20 --serving 2 --edits 100"
                + " --hot-edits 50 --keys 5k --sample 2k --parts 2 --pace 1 --replaces 2 --pause 0 --warm-up 0 --window 1";

        String output = run(options, dir);

        assertThat(output.lines()).last().asString().matches("replace_live_seconds=\\d+\\.\\d\\d");
        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void nightsOnAnAgedTableAreCheckedAndFetchLittle(@TempDir Path dir) {
        String output = run(
                "replace --seed 1 --rows 400k --changed 0.01 --shuffled --nights 2 --aged 12k --tables 1 --serving 1"
                        + " --edits 20 --hot-edits 20 --keys 2k --sample 20k --pause 0 --warm-up 0 --window 1",
                dir);

        assertThat(output).contains("12,000 standing edits", "night 2", "stored as a difference");
        String fetched =
                output.substring(output.indexOf("night_copy_fetched_percent=")).split("[=\n]", -1)[1];
        assertThat(Double.parseDouble(fetched)).as(output).isBetween(0.5, 30.0);
    }

    @Test
    void midnightChecksItsLargeAndSmallUploads(@TempDir Path dir) {
        String output = run(
                "midnight --seed 1 --rows 20k --large 3 --mixed --rate 10 --before 1 --tenants 5 --tables 40 --serving 1 --builders 1 --edits 50 --hot-edits 20 --keys 2k --sample 2k --warm-up 0 --window 1",
                dir);
        assertThat(output).contains("3 tables of 20,000 rows, live after", " 0 wrong or lost");
        assertThat(output.lines()).last().asString().startsWith("midnight_live_seconds=");
    }

    @Test
    void enrichedEventsAreCheckedBesideHollow(@TempDir Path dir) {
        String output = run("enrich --seed 1 --tenants 8 --edits 100 --rounds 1 --seconds 1 --threads 2", dir);

        assertThat(output).contains("even_times_hollow=", " 0 wrong or lost");
    }

    @Test
    void mixedBatchesAreCheckedInEveryStyleBesideValkey(@TempDir Path dir) {
        assumeTrue(System.getenv("CI") != null
                || Stream.of(System.getenv("PATH").split(":"))
                        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "valkey-server"))));
        String output = run("mixed --seed 1 --rows 2k --tables 30 --edits 20 --threads 1 --rounds 1 --duration 1", dir);

        assertThat(output).contains("http_times_valkey=", "client_own_ns_per_key=", " 0 wrong or lost");
        assertThat(output.lines()).last().asString().startsWith("mget_times_valkey=");
    }

    private static String run(String options, Path dir) {
        StringWriter output = new StringWriter();

        int exitCode = new CommandLine(new BenchCommand())
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute((options.replace(' ', '\n') + "\n--dir=" + dir + "\n--csv-dir=" + dir).split("\n"));

        assertThat(exitCode).as(output.toString()).isZero();
        return output.toString();
    }
}
