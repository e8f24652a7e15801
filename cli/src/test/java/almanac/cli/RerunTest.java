package almanac.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import almanac.cli.terminal.Exit;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Outcome;
import almanac.client.Table;
import almanac.client.Upload;
import almanac.client.UploadOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which runs of {@code almanac upload} carry on an earlier one, and which are new uploads. */
@Order(SharedCluster.LAST)
@ExtendWith(SharedCluster.Resolver.class)
class RerunTest {
    private static final String COMMIT = "POST \\S+/(replace|merge|commit)(?!\\S*same_as)";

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

    @ParameterizedTest
    @ValueSource(strings = {"", " --restart"})
    void anUploadThatWroteNothingDoesNotMakeTheRerunANewOne(String restart) throws Exception {
        Table table = cluster.client().table("acme", "outage" + restart.length());
        String first = table.name() + " rerun-a.csv";
        loseReply(first);
        cut(table.name() + " rerun-b.csv" + restart, COMMIT, CutLink.Point.BEFORE_REQUEST)
                .expect(Exit.OUTCOME_UNKNOWN);
        table.merge(Csv.of("sku,note\nk1,merged\n"));

        assertThat(versionOf(first)).isEqualTo(1);
        assertThat(table.info().version()).isEqualTo(2);
    }

    @Test
    void aRerunAfterAnUploadThatMayHaveReplacedItAsksWhatIsMeant() throws Exception {
        String first = "acme/two-lost rerun-a.csv";
        loseReply(first);
        loseReply("acme/two-lost rerun-b.csv");

        assertThat(upload(first).expect(Exit.OUTCOME_UNKNOWN).err()).contains("version 1", "--restart");
        assertThat(versionOf("acme/two-lost rerun-b.csv")).isEqualTo(2);
        assertThat(versionOf(first)).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anotherSizeOfPartsMakesNoNewUpload(boolean isWrittenAgain) throws Exception {
        String file = "sku,note\n" + rows(40);
        String command = "acme/resized-" + isWrittenAgain + " rerun-resized.csv --part-size ";
        almanac.write("rerun-resized.csv", file);
        loseReply(command + 4);
        if (isWrittenAgain) {
            almanac.write("rerun-resized.csv", file);
        }
        assertThat(versionOf(command + 1)).isEqualTo(1);
    }

    @Test
    void aCommandThatWasCutOffLeavesNoPartsOpenAndItsRerunHasOneOutcome() throws Exception {
        Table table = cluster.client().table("acme/cut-pipe");
        table.replace(Csv.of("sku,note\nk1,old\n"));
        String command = "acme/cut-pipe --from 'cat rerun-a.csv'";
        cut(command, "PUT \\S+/parts/", CutLink.Point.BEFORE_REQUEST).expect(Exit.UNAVAILABLE);
        table.merge(Csv.of("sku,note\nk9,merged\n"));
        loseReply(command);

        assertThat(versionOf(command)).isEqualTo(3);
        assertThat(table.get("k9", 3).row()).isPresent();
        assertThat(table.uploads()).noneMatch(upload -> upload.state().equals("open"));
    }

    @ParameterizedTest
    @CsvSource({
        "cut-clash, --from 'cat rerun-a.csv' --on-clash file, ''",
        "cut-edits, - --whole --overwrite-edits < <(cat rerun-a.csv), ''",
        "cut-setting, - --whole < <(cat rerun-a.csv), overwrite_edits",
        "cut-hours, --from 'cat rerun-a.csv', merge_hours"
    })
    void aPipeThatWasCutOffOverwritesLaterWritesOnlyIfItRestarts(String name, String way, String setting)
            throws Exception {
        Table table = cluster.client().table("acme", name);
        table.replace(Csv.of("sku,note\nk1,old\n"));
        if (!setting.isEmpty()) {
            table.configure(Map.of(setting, setting.equals("merge_hours") ? (Object) 0 : true));
        }
        String command = table.name() + " " + way;
        cut(command, "PUT \\S+/parts/", CutLink.Point.BEFORE_REQUEST).expect(Exit.UNAVAILABLE);
        if (setting.equals("merge_hours")) {
            table.merge(Csv.of("sku,note\nk1,later\n"));
        } else {
            table.patch("k1", Map.of("note", "later"));
        }

        assertThat(upload(command).expect(Exit.OUTCOME_UNKNOWN).err()).contains("was cut off", "--restart");
        assertThat(table.get("k1", versionOf(command + " --restart")).row()).contains(Map.of("sku", "k1", "note", "a"));
        assertThat(versionOf(command)).isEqualTo(4);
    }

    @Test
    void aCommandsRerunErasesNoLaterMergeThoughARunInBetweenWasCutOff() throws Exception {
        Table table = cluster.client().table("acme/twice-stopped");
        String command = "acme/twice-stopped --merge --from 'cat twice-stopped'";
        almanac.write("twice-stopped", "sku,note\nk1,5\" a\nk2,b\n");
        loseReply(command);
        almanac.write("twice-stopped", "sku,note\nk2,b\nk1,5\" a\n");
        cut(command, COMMIT, CutLink.Point.BEFORE_REQUEST).expect(Exit.OUTCOME_UNKNOWN);
        table.merge(Csv.of("sku,note\nk1,later\n"));
        almanac.write("twice-stopped", "sku,note\nk2,b\nk1,5\" a\n\n");

        assertThat(upload(command).expect(Exit.OUTCOME_UNKNOWN).err()).contains("may have been saved", "--restart");
        assertThat(table.info().version()).isEqualTo(2);
        assertThat(versionOf(command + " --restart")).isEqualTo(3);
        assertThat(versionOf(command)).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({
        "back-path, back-path, OK",
        "back-from, --from 'cat back-from', OK",
        "back-pipe, - < <(cat back-pipe), OUTCOME_UNKNOWN"
    })
    void aValueThatChangesBackIsNotDroppedAfterTwoRunsWithoutAnOutcome(String name, String way, Exit exit)
            throws Exception {
        Table table = cluster.client().table("acme", name);
        table.replace(Csv.of("sku,note\nk1,old\n"));
        String command = table.name() + " --merge " + way;
        almanac.write(name, "sku,note\nk1,a\n");
        cut(command, COMMIT, CutLink.Point.BEFORE_REQUEST).expect(Exit.OUTCOME_UNKNOWN);
        almanac.write(name, "sku,note\nk1,b\n");
        loseReply(command);
        Installation.await("the commit has landed", () -> table.info().version() == 2);
        almanac.write(name, "sku,note\nk1,a\n");

        upload(command).expect(exit);
        if (exit != Exit.OK) {
            upload(command + " --restart").expect(Exit.OK);
        }
        assertThat(table.info().version()).isEqualTo(3);
        assertThat(table.get("k1", 3).row()).contains(Map.of("sku", "k1", "note", "a"));
    }

    @Test
    void aRefusedFileAtTheSamePathDoesNotMakeTheRerunANewUpload() throws Exception {
        Table table = cluster.client().table("acme/bad-download");
        String command = "acme/bad-download bad-download --merge";
        almanac.write("bad-download", "sku,note\nk1,a\n");
        loseReply(command);
        table.merge(Csv.of("sku,note\nk1,later\n"));
        almanac.write("bad-download", "");
        upload(command).expect(Exit.REFUSED);
        almanac.write("bad-download", "sku,note\nk1,a\n");

        assertThat(versionOf(command)).isEqualTo(1);
        assertThat(table.info().version()).isEqualTo(2);
    }

    @Test
    void aReorderedRerunDoesNotOvertakeAMergeThatIsStillOpen() throws Exception {
        Table table = cluster.client().table("acme/still-open");
        String command = loseReplyThenReorder(table);
        Upload later = table.openMerge(UploadOptions.DEFAULT);
        later.putPart(1, Csv.of("sku,note\nk1,later\n"));

        assertThat(upload(command).expect(Exit.OUTCOME_UNKNOWN).err()).contains("--restart");
        assertThat(table.get("k1", later.commit(1).version()).row()).contains(Map.of("sku", "k1", "note", "later"));
    }

    @Test
    void aReorderedRerunDoesNotOvertakeAMergeThatHasOnlyFixedItsBase() throws Exception {
        Table table = cluster.client().table("acme/only-begun");
        String command = loseReplyThenReorder(table);
        UploadOptions begun = table.beginMerge(UploadOptions.DEFAULT);

        assertThat(upload(command).expect(Exit.OUTCOME_UNKNOWN).err()).contains("--restart");
        assertThat(table.merge(Csv.of("sku,note\nk1,later\n"), begun).supersededRows())
                .isZero();
    }

    @Test
    void aReorderedRerunIsNotHeldUpByEarlierOrRefusedMergesOrItsOwnFailedRun() throws Exception {
        Table table = cluster.client().table("acme/not-held");
        var _ = table.beginMerge(UploadOptions.DEFAULT);
        String command = loseReplyThenReorder(table);
        assertThat(Outcome.of(() -> table.merge(Csv.of("sku,note\nk1,later\n"), UploadOptions.DEFAULT.expectRows(9))))
                .isInstanceOf(Outcome.Refused.class);
        almanac.write("acme-not-held", "");
        upload(command).expect(Exit.REFUSED);
        almanac.write("acme-not-held", "sku,note\nk2,b\nk1,a\n");

        assertThat(versionOf(command)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"age", "recovery"})
    void aReorderedRerunErasesNoMergeThoughTheClusterMayHaveForgottenTheFirstRun(String cause) throws Exception {
        Table table = cluster.client().table("acme", "forgotten-by-" + cause);
        String command = loseReplyThenReorder(table);
        if (cause.equals("age")) {
            table.merge(Csv.of("sku,note\nk1,later\n"));
            ageRecords();
        } else {
            // The versions of another line say nothing of what was written.
            Files.writeString(stateFile(), Files.readString(stateFile()).replaceFirst("\"line\":\"", "$0other"));
        }
        long before = table.info().version();

        assertThat(upload(command).expect(Exit.OUTCOME_UNKNOWN).err()).contains("--restart");
        assertThat(versionOf(command + " --restart")).isEqualTo(before + 1);
    }

    @Test
    void aPipeThatWasCutOffADayAgoStillOverwritesNoLaterEdit() throws Exception {
        Table table = cluster.client().table("acme/cut-long-ago");
        table.replace(Csv.of("sku,note\nk1,old\n"));
        String command = "acme/cut-long-ago --from 'cat rerun-a.csv' --overwrite-edits";
        cut(command, "PUT \\S+/parts/", CutLink.Point.BEFORE_REQUEST).expect(Exit.UNAVAILABLE);
        table.patch("k1", Map.of("note", "later"));
        ageRecords();

        assertThat(upload(command).expect(Exit.OUTCOME_UNKNOWN).err()).contains("was cut off", "--restart");
    }

    @Test
    void aColleaguesMergeIsNotTakenForTheCommitOfARunThatWasRefused() throws Exception {
        Table table = cluster.client().table("acme/lost-refusal");
        table.replace(Csv.of("sku,note\nk1,old\n"));
        String command = "acme/lost-refusal --from 'cat lost-refusal' --format jsonl --overwrite-merges";
        String row = "{\"sku\":\"k1\",\"note\":\"%s\"}\n";
        almanac.write("lost-refusal", row.formatted("a") + row.formatted("b"));
        cut(command, COMMIT, CutLink.Point.BEFORE_REFUSAL).expect(Exit.OUTCOME_UNKNOWN);
        table.merge(Csv.of("sku,note\nk1,later\n"));
        almanac.write("lost-refusal", row.formatted("a"));

        assertThat(upload(command).expect(Exit.OUTCOME_UNKNOWN).err()).contains("--restart");
        assertThat(table.info().version()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({
        "own-pipe, - --overwrite-edits < <(cat own-pipe)",
        "own-from, --from 'cat own-from'",
        "own-daily, --from 'cat own-daily'"
    })
    void aJobThatLosesRepliesGoesOnWhileNobodyElseWrites(String name, String way) throws Exception {
        String command = "acme/" + name + " --merge " + way;
        for (int run = 1; run <= 4; run++) {
            almanac.write(name, "sku,note\nk1," + run + "\n");
            if (run <= 2) {
                loseReply(command);
                if (name.equals("own-daily")) {
                    ageRecords();
                }
            } else {
                assertThat(versionOf(command)).isEqualTo(run);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"BEFORE_REQUEST, open, OUTCOME_UNKNOWN", "BEFORE_REPLY, shut, OK"})
    void aJobsNewestValueIsNotDroppedThoughARunGaveUpAfterTheNextHadCommitted(
            CutLink.Point point, String newest, Exit exit) throws Exception {
        Table table = cluster.client().table("acme", "overlap-" + newest);
        table.replace(Csv.of("sku,note\nk1,old\n"));
        String command = table.name() + " --merge --from 'cat overlap'";
        almanac.write("overlap", "sku,note\nk1,open\n");
        FutureTask<Long> next = new FutureTask<>(() -> {
            almanac.write("overlap", "sku,note\nk1,closed\n");
            return versionOf(command);
        });
        // Every try of the commit waits for that one run.
        Runnable awaitNext = () -> {
            next.run();
            assertDoesNotThrow(() -> next.get());
        };
        URI node = cluster.nodes().config().node("build-1").url();
        try (CutLink dead = new CutLink(node, COMMIT, point);
                CutLink slow = CutLink.holding(dead.url(), COMMIT, awaitNext)) {
            upload(command + " --token-file data/admin.token --url " + slow.url())
                    .expect(Exit.OUTCOME_UNKNOWN);
        }
        assertThat(next.resultNow()).isEqualTo(2);
        almanac.write("overlap", "sku,note\nk1," + newest + "\n");

        upload(command).expect(exit);
        if (exit != Exit.OK) {
            upload(command + " --restart").expect(Exit.OK);
        }
        assertThat(table.get("k1", table.info().version()).row()).contains(Map.of("sku", "k1", "note", newest));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " --idempotency-key cut"})
    void aPipeThatStopsInsideALineIsNotMerged(String key) throws Exception {
        Table table = cluster.client().table("acme", "cut-cell" + key.length());
        table.replace(Csv.of("sku,note\nk1,1200\n"));
        String command = table.name() + " - --merge < <(printf 'sku,note\\nk1,12' | gzip)";
        assertThat(upload(command + key).expect(Exit.REFUSED).err()).contains("stops inside a line");
        String escaped = table.name() + " - --merge --escape backslash < <(printf 'sku,note\\nk1,12\\\\\\n')";
        assertThat(upload(escaped + key).expect(Exit.REFUSED).err()).contains("stops inside a line");
        assertThat(versionOf(command + " --whole")).isEqualTo(2);
    }

    @Test
    void aPipeThatIsCutInItsLastCellIsNotSavedThoughItsRowsAreCounted() throws Exception {
        Table table = cluster.client().table("acme", "cut-counted");
        table.replace(Csv.of("sku,note\nk1,1200\n"));

        upload(table.name() + " - --expect-rows 1 < <(printf 'sku,note\\nk1,12'; exit 1)")
                .expect(Exit.REFUSED);

        assertThat(versionOf(table.name() + " - --expect-rows 1 --whole < <(printf 'sku,note\\nk1,12')"))
                .isEqualTo(2);
    }

    @Test
    void aPipeThatIsCutInItsLastCellMakesNoTable() throws Exception {
        String command = "acme/cut-first - < <(printf 'sku,note\\nk1,12')";

        assertThat(upload(command).expect(Exit.REFUSED).err()).contains("stops inside a line");
        assertThat(versionOf(command + " --whole")).isEqualTo(1);
    }

    @Test
    void aPipeThatMadeItsTableGetsThatOutcomeUnderItsKey() throws Exception {
        String command = "acme/pipe-made - < <(cat rerun-a.csv) --idempotency-key ";
        assertThat(List.of(versionOf(command + "made"), versionOf(command + "made")))
                .containsOnly(1L);
        upload(command + "other").expect(Exit.USAGE);
    }

    @Test
    void aDeltaTablesFolderIsNotTakenForAnExport() throws Exception {
        Files.createDirectories(almanac.home().resolve("delta/_delta_log"));
        almanac.write("delta/1.csv", "sku,note\nk1,deleted\n");
        assertThat(upload("acme/delta delta").expect(Exit.USAGE).err()).contains("Delta table");
    }

    @Test
    void theBaseIsFixedBeforeAFileIsComparedWithTheExportThatItIsNamedAfter() throws Exception {
        Table table = whereMergesDontStand("acme/offered", "sku,note\nk1,old\n");
        almanac.write("offered.v1.csv", "sku,note\nk1,a\n");
        String command = "acme/offered offered.v1.csv --idempotency-key offered";
        assertThat(cut(command, "POST \\S+dry_run", CutLink.Point.BEFORE_REQUEST)
                        .exit())
                .isNotZero();
        table.merge(Csv.of("sku,note\nk9,merged\n"));

        assertThat(table.get("k9", versionOf(command)).row()).isPresent();
    }

    @Test
    void aCommandDoesNotTakeTheKeyOfOneThatIsStillRunning() throws Exception {
        Table table = cluster.client().table("acme/two-pipes");
        table.replace(Csv.of("sku,note\nk1,old\n"));
        String command =
                "acme/two-pipes --merge --from 'cat rerun-a.csv; until [ -z \"$SLOW\" -o -e two-pipes.go ]; do sleep 0.05; done'";
        Installation.Running slow =
                almanac.start(Map.of("XDG_STATE_HOME", state.toString(), "SLOW", "yes"), "upload " + command);
        try {
            Installation.await("its upload is open", () -> table.uploads().size() == 2);
            assertThat(upload(command).expect(Exit.OK).err()).doesNotContain("Carrying on");
        } finally {
            almanac.write("two-pipes.go", "");
        }
        slow.finish().expect(Exit.OK);
    }

    @Test
    void aKeyGivesSeveralFilesOneOutcomeWithoutTheStateFolder(@TempDir Path elsewhere) throws Exception {
        String command = "acme/keyed-files rerun-a.csv rerun-b.csv --idempotency-key night";
        Map<String, String> fresh = Map.of("XDG_STATE_HOME", elsewhere.toString());
        loseReply(command);
        Table table = cluster.client().table("acme/keyed-files");
        Installation.await("the commit has landed", () -> Outcome.of(table::info) instanceof Outcome.Committed);
        table.merge(Csv.of("sku,note\nk1,merged\n"));
        assertThat(almanac.ok(fresh, "upload " + command).out()).contains("version 1");

        almanac.write("rerun-c.csv", "sku,note\nk2,c\n");
        for (String others : List.of("rerun-a.csv rerun-c.csv", "rerun-a.csv rerun-b.csv rerun-c.csv", "rerun-a.csv")) {
            assertThat(upload("acme/keyed-files " + others + " --idempotency-key night --json")
                            .expect(Exit.REFUSED)
                            .out())
                    .contains("idempotency_key_reused");
        }
        assertThat(table.info().version()).isEqualTo(2);
    }

    @Test
    void aFileThatIsAddedToTheFolderDuringTheUploadKeepsItFromCommitting() throws Exception {
        Files.createDirectory(almanac.home().resolve("growing"));
        almanac.write("growing/1.csv", "sku,note\nk1,a\n");
        almanac.write("growing/2.csv", "sku,note\nk2,a\n");
        assertThat(uploadWhile("acme/growing growing", () -> almanac.write("growing/3.csv", "sku,note\nk3,a\n"))
                        .expect(Exit.FAILED)
                        .err())
                .contains("added to the folder");
        assertThat(Outcome.of(cluster.client().table("acme/growing")::info)).isInstanceOf(Outcome.Refused.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " --idempotency-key input"})
    void aFileOnStandardInputThatGrowsIsNotCommitted(String way) throws Exception {
        almanac.write("input.csv", "sku,note\nk1,a\n");
        Executable append = () -> Files.writeString(almanac.home().resolve("input.csv"), "k2,a\n", APPEND);
        assertThat(uploadWhile("acme/input -" + way + " < input.csv", append)
                        .expect(Exit.FAILED)
                        .err())
                .contains("changed while it was being read");
        assertThat(Outcome.of(cluster.client().table("acme/input")::info)).isInstanceOf(Outcome.Refused.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " --idempotency-key lone"})
    void aFileThatIsAddedWhileTheOnlyFileOfAFolderIsSentKeepsItFromCommitting(String key) throws Exception {
        Files.deleteIfExists(
                Files.createDirectories(almanac.home().resolve("lone")).resolve("2.csv"));
        almanac.write("lone/1.csv", "sku,note\nk1,a\n");
        Runnable add = () -> assertDoesNotThrow(() -> almanac.write("lone/2.csv", "sku,note\nk2,a\n"));
        URI node = cluster.nodes().config().node("build-1").url();
        try (CutLink link = CutLink.holding(node, COMMIT + "|PUT \\S+/parts/", add)) {
            assertThat(upload("acme/lone-file lone" + key + " --token-file data/admin.token --url " + link.url())
                            .expect(Exit.FAILED)
                            .err())
                    .contains("added to the folder");
        }
    }

    @ParameterizedTest
    @CsvSource({"only,only/1.csv", "only/1.csv,only"})
    void aFoldersOnlyFileHasOneOutcomeUnderEitherName(String first, String again) throws Exception {
        Table table = cluster.client().table("acme", "only-" + first.length());
        Files.createDirectories(almanac.home().resolve("only"));
        almanac.write("only/1.csv", "sku,note\nk1,a\n");
        loseReply(table.name() + " " + first);
        almanac.write("only/1.csv", "sku,note\nk1,a\n");

        assertThat(versionOf(table.name() + " " + again)).isEqualTo(1);
        assertThat(table.uploads())
                .filteredOn(upload -> upload.result().isPresent())
                .hasSize(1);
    }

    @Test
    void aPipeThatDiffersOnlyBeyondWhatACutOneBroughtDoesNotTakeItsBase() throws Exception {
        Table table = cluster.client().table("acme/alike-pipe");
        table.replace(Csv.of("sku,note\nlast,old\n"));
        almanac.write("alike.csv", "sku,note\n" + rows(120));
        String command = "acme/alike-pipe - --merge --part-size 1 --parallel 1 < <(cat alike.csv; echo last,%s)";
        cut(command.formatted("cut"), "PUT \\S+/parts/", CutLink.Point.BEFORE_REQUEST)
                .expect(Exit.UNAVAILABLE);
        table.merge(Csv.of("sku,note\nlast,merged\n"));

        assertThat(table.get("last", versionOf(command.formatted("new"))).row())
                .contains(Map.of("sku", "last", "note", "new"));
    }

    @Test
    void anotherProgramsPipeDoesNotTakeTheBaseOfOneThatWasCutOff() throws Exception {
        Table table = cluster.client().table("acme/next-pipe");
        table.replace(Csv.of("sku,note\nk1,old\n"));
        cut("acme/next-pipe - --merge < <(cat rerun-b.csv)", "PUT \\S+/parts/", CutLink.Point.BEFORE_REQUEST)
                .expect(Exit.UNAVAILABLE);
        table.merge(Csv.of("sku,note\nk1,merged\n"));

        long version = versionOf("acme/next-pipe - --merge < <(cat rerun-a.csv)");
        assertThat(table.get("k1", version).row()).contains(Map.of("sku", "k1", "note", "a"));
    }

    @Test
    void aRerunWithNeitherAKeyNorItsStateFolderKeepsLaterMerges(@TempDir Path elsewhere) throws Exception {
        Table table = cluster.client().table("acme/fresh-container");
        loseReply("acme/fresh-container rerun-a.csv");
        table.merge(Csv.of("sku,note\nk1,merged\n"));

        almanac.ok(Map.of("XDG_STATE_HOME", elsewhere.toString()), "upload acme/fresh-container rerun-a.csv");

        assertThat(table.get("k1", 3).row()).contains(Map.of("sku", "k1", "note", "merged"));
    }

    @Test
    void aRerunUnderItsOwnKeyIsNotSavedInTheNextTenantOfThatName() throws Exception {
        String command = "keyed-remade/prices rerun-a.csv --idempotency-key night";
        try (Almanac admin = cluster.client()) {
            admin.createTenant("keyed-remade");
            loseReply(command);
            admin.deleteTenant("keyed-remade");
        }
        Installation.Result resting = almanac.run("tenant create keyed-remade");
        assertThat(resting.exit()).isNotZero();
        assertThat(resting.err()).contains("--reuse-name");
        assertThat(upload(command).exit()).isNotZero();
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

    @ParameterizedTest
    @CsvSource({"flaps-merged, %s --merge", "flaps-whole, %s", "flaps-piped, - --merge < <(cat %s)"})
    void theNextFileWithTheBytesOfAnUnsettledOneIsNotCalledSaved(String name, String way) throws Exception {
        almanac.write("rerun-c.csv", "sku,note\nk1,a\n");
        String command = "acme/" + name + " " + way;
        loseReply(command.replace("%s", "rerun-a.csv"));
        assertThat(versionOf("acme/" + name + " rerun-b.csv --merge")).isEqualTo(2);

        String next = command.replace("%s", "rerun-c.csv");
        assertThat(upload(next).expect(Exit.OUTCOME_UNKNOWN).err()).contains("as version 1", "--restart");
        assertThat(versionOf(next + " --restart")).isEqualTo(3);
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
        String large = "sku,note\n" + rows(700);
        almanac.write("rerun-large.csv", large);
        loseReply("acme/fingerprinted rerun-large.csv");
        almanac.write("rerun-large.csv", large);

        assertThat(upload("acme/fingerprinted rerun-large.csv").expect(Exit.OK).err())
                .contains("Carrying on");
        assertThat(cluster.client().table("acme/fingerprinted").info().version())
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "--merge", "--format jsonl"})
    void aCommandsNextRunIsLoadedThoughTheLastOneLostItsReply(String option) throws Exception {
        Table table = cluster.client().table("acme", "printed" + option.length());
        table.replace(Csv.of("sku,note\nk1,old\n"));
        String output = option.endsWith("jsonl") ? "{\"sku\":\"k1\",\"note\":\"NOTE\"}\n" : "sku,note\nk1,NOTE\n";
        String command = table.name() + " --from 'cat printed' " + option;
        almanac.write("printed", output.replace("NOTE", "monday"));
        loseReply(command);
        almanac.write("printed", output.replace("NOTE", "tuesday"));

        assertThat(upload(command).expect(Exit.OK).err()).contains("may have been saved", "a new upload");

        assertThat(table.info().version()).isEqualTo(3);
        assertThat(table.get("k1", 3).row()).contains(Map.of("sku", "k1", "note", "tuesday"));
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
        Path file = stateFile();
        String saved = Files.readString(file);
        String recovered = saved.replaceFirst("\"line\":\"", "$0other");
        for (String text : List.of(recovered, saved.substring(0, 20), aDayOlder(saved))) {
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
            admin.createTenantReusingName("remade");
        }

        assertThat(upload(command).expect(Exit.OUTCOME_UNKNOWN).err()).contains("add --restart");
        assertThat(versionOf(command + " --restart")).isPositive();
    }

    /** Holds the run at the lock of its state folder, which it takes once it has opened its files. */
    private Installation.Result uploadWhile(String arguments, Executable change) throws Exception {
        Path lock = Files.createDirectories(state.resolve("almanac/uploads-2")).resolve("lock");
        Installation.Running run;
        try (FileChannel channel = FileChannel.open(lock, CREATE, WRITE);
                FileLock _ = channel.lock()) {
            run = almanac.start(Map.of("XDG_STATE_HOME", state.toString()), "upload " + arguments);
            Pattern waits = Pattern.compile("-> POSIX .*:" + Files.getAttribute(lock, "unix:ino") + " ");
            Installation.await(
                    "it waits for the lock",
                    () -> waits.matcher(Files.readString(Path.of("/proc/locks")))
                            .find());
            assertDoesNotThrow(change);
        }
        return run.finish();
    }

    /** Returns the command, which has made the table. */
    private String loseReplyThenReorder(Table table) throws Exception {
        String file = table.name().toString().replace('/', '-');
        String command = table.name() + " --merge --from 'cat " + file + "'";
        almanac.write(file, "sku,note\nk1,a\nk2,b\n");
        loseReply(command);
        Installation.await("the commit has landed", () -> Outcome.of(table::info) instanceof Outcome.Committed);
        almanac.write(file, "sku,note\nk2,b\nk1,a\n");
        return command;
    }

    private Path stateFile() throws IOException {
        try (Stream<Path> files = Files.list(state.resolve("almanac/uploads-2"))) {
            return files.filter(path -> !path.endsWith("lock") && !path.endsWith("running"))
                    .findAny()
                    .orElseThrow();
        }
    }

    private void ageRecords() throws IOException {
        Files.writeString(stateFile(), aDayOlder(Files.readString(stateFile())));
    }

    private static String aDayOlder(String records) {
        return Pattern.compile("(?<=\"begunMillis\":)\\d+")
                .matcher(records)
                .replaceAll(millis -> Long.toString(Long.parseLong(millis.group()) - 86_400_000));
    }

    private void loseReply(String arguments) throws Exception {
        cut(arguments, COMMIT, CutLink.Point.BEFORE_REPLY).expect(Exit.OUTCOME_UNKNOWN);
    }

    private Installation.Result cut(String arguments, String request, CutLink.Point point) throws Exception {
        URI node = cluster.nodes().config().node("build-1").url();
        try (CutLink link = new CutLink(node, request, point)) {
            return upload(arguments + " --token-file data/admin.token --url " + link.url());
        }
    }

    private static String rows(int count) {
        return IntStream.range(0, count)
                .mapToObj(row -> "k" + row + "," + "x".repeat(50_000) + "\n")
                .collect(Collectors.joining());
    }

    /** Then a replace keeps a merge only if its base is older. */
    private Table whereMergesDontStand(String name, String csv) {
        Table table = cluster.client().table(name);
        table.replace(Csv.of(csv));
        table.setMergeHours(0);
        return table;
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
