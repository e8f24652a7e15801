package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.terminal.Exit;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Table;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Which runs of {@code almanac upload} carry on an earlier one, and which are new uploads. */
@Order(SharedCluster.LAST)
@ExtendWith(SharedCluster.Resolver.class)
class RerunTest {
    private final SharedCluster cluster;
    private final Installation almanac;
    private final Path state;

    RerunTest(SharedCluster cluster, @TempDir Path state) throws IOException {
        this.cluster = cluster;
        this.almanac = cluster.almanac();
        this.state = state;
        almanac.write("rerun-a.csv", "sku,note\nk1,a\n");
        almanac.write("rerun-b.csv", "sku,note\nk2,b\n");
    }

    @Test
    void theSameBytesAreANewUploadAfterAnOutcomeOrAnotherFile() throws Exception {
        String first = "acme/nightly rerun-a.csv";
        loseReply(first);
        assertThat(versionOf(first)).isEqualTo(1);
        loseReply(first);
        assertThat(versionOf("acme/nightly rerun-b.csv --expect-rows 1")).isEqualTo(3);
        assertThat(versionOf(first)).isEqualTo(4);
    }

    @Test
    void neitherAMergeNorARefusedFileNorADryRunMakesTheRerunANewUpload() throws Exception {
        String first = "acme/own-merge rerun-a.csv";
        loseReply(first);
        assertThat(versionOf("acme/own-merge rerun-b.csv --merge")).isEqualTo(2);
        upload("acme/own-merge rerun-b.csv --expect-rows 7").expect(Exit.REFUSED);
        upload(first + " --dry-run").expect(Exit.OK);

        assertThat(upload(first).expect(Exit.OK).err()).contains("committed as version 1", "merged into");
        assertThat(cluster.client().table("acme/own-merge").info().version()).isEqualTo(2);
    }

    @Test
    void aMergeIsANewUploadAfterOtherChangesInItsOwnFileButNotInAnother() throws Exception {
        String merge = "acme/queued rerun-a.csv --merge";
        loseReply(merge);
        assertThat(versionOf("acme/queued rerun-b.csv --merge")).isEqualTo(2);
        assertThat(versionOf(merge)).isEqualTo(1);

        loseReply(merge);
        almanac.write("rerun-a.csv", "sku,note\nk1,other\n");
        assertThat(versionOf(merge)).isEqualTo(4);
        almanac.write("rerun-a.csv", "sku,note\nk1,a\n");
        assertThat(versionOf(merge)).isEqualTo(5);
    }

    @Test
    void aJobThatStartsOverMergesItsChangesAgainOverItsWholeFile() throws Exception {
        String merge = "acme/two-steps rerun-b.csv --merge";
        loseReply(merge);
        assertThat(versionOf("acme/two-steps rerun-a.csv")).isEqualTo(2);
        assertThat(versionOf(merge)).isEqualTo(3);
    }

    @Test
    void filesThatAreWrittenAgainWithTheSameBytesGetTheOutcomeThoughTheirBaseIsOld() throws Exception {
        Table table = cluster.client().table("acme/dumped-again");
        table.replace(Csv.of("sku,note\nk1,old\n"));
        String command = "acme/dumped-again rerun-a.csv rerun-b.csv --base 1";
        loseReply(command);
        Installation.await("the commit has landed", () -> table.info().version() == 2);
        almanac.write("rerun-a.csv", "sku,note\nk1,a\n");

        assertThat(versionOf(command)).isEqualTo(2);
    }

    @Test
    void aFileThatIsSentWhileItIsFingerprintedIsKnownByItsBytesToo() throws Exception {
        String large = IntStream.range(0, 700)
                .mapToObj(row -> "k" + row + "," + "x".repeat(50_000) + "\n")
                .collect(Collectors.joining("", "sku,note\n", ""));
        almanac.write("rerun-large.csv", large);
        loseReply("acme/fingerprinted rerun-large.csv");
        almanac.write("rerun-large.csv", large);

        assertThat(upload("acme/fingerprinted rerun-large.csv").expect(Exit.OK).err())
                .contains("Carrying on");
        assertThat(cluster.client().table("acme/fingerprinted").info().version())
                .isEqualTo(1);
    }

    @Test
    void aCommandThatPrintsOtherBytesIsANewUpload() throws Exception {
        Table table = cluster.client().table("acme/printed");
        table.replace(Csv.of("sku,note\nk1,old\n"));
        String command = "acme/printed --from 'cat rerun-a.csv'";
        loseReply(command);
        Installation.await("the commit has landed", () -> table.info().version() == 2);
        almanac.write("rerun-a.csv", "sku,note\nk1,A\n");

        assertThat(table.get("k1", versionOf(command)).row()).contains(Map.of("sku", "k1", "note", "A"));
    }

    @Test
    void aRerunThatReachesNoClusterDoesNotSayThatNothingWasWritten() throws Exception {
        String command = "acme/unreached rerun-a.csv";
        upload(command + " --dir nowhere").expect(Exit.UNAVAILABLE);
        loseReply(command);
        upload(command + " --dir nowhere").expect(Exit.OUTCOME_UNKNOWN);
    }

    @Test
    void anOutcomeThatTheClusterMayHaveForgottenStaysOpenUntilARestart() throws Exception {
        String command = "acme/forgotten rerun-a.csv";
        loseReply(command);
        Path file;
        try (Stream<Path> files = Files.list(state.resolve("almanac/uploads-2"))) {
            file = files.filter(path -> !path.endsWith("lock")).findAny().orElseThrow();
        }
        String saved = Files.readString(file);
        String recovered = saved.replaceFirst("\"line\":\"", "$0other");
        String old = saved.replaceFirst("(\"begunMillis\":)\\d+", "$1" + (System.currentTimeMillis() - 86_400_000));
        for (String text : List.of(recovered, saved.substring(0, 20), old)) {
            Files.writeString(file, text);
            assertThat(upload(command).expect(Exit.OUTCOME_UNKNOWN).err()).contains("--restart");
            assertThat(file).hasContent(text);
        }

        assertThat(versionOf(command + " --restart")).isEqualTo(2);
        assertThat(file).doesNotExist();
    }

    @Test
    void aRerunIsNotSavedInTheNextTenantOfThatName() throws Exception {
        String command = "remade/prices rerun-a.csv rerun-b.csv";
        try (Almanac admin = cluster.client()) {
            admin.createTenant("remade");
            loseReply(command);
            admin.deleteTenant("remade");
            admin.createTenant("remade");
        }

        assertThat(upload(command).expect(Exit.OUTCOME_UNKNOWN).err()).contains("add --restart");
        assertThat(versionOf(command + " --restart")).isPositive();
    }

    private void loseReply(String arguments) throws Exception {
        URI node = cluster.nodes().config().node("build-1").url();
        try (CutLink link =
                new CutLink(node, "POST \\S+/(replace|merge|commit)(?!\\S*same_as)", CutLink.Point.BEFORE_REPLY)) {
            upload(arguments + " --token-file data/admin.token --url " + link.url())
                    .expect(Exit.OUTCOME_UNKNOWN);
        }
    }

    private long versionOf(String arguments) throws Exception {
        return upload(arguments + " --json")
                .expect(Exit.OK)
                .json()
                .required("version")
                .asLong();
    }

    private Installation.Result upload(String arguments) throws Exception {
        return almanac.start(Map.of("XDG_STATE_HOME", state.toString()), "upload " + arguments)
                .finish();
    }
}
