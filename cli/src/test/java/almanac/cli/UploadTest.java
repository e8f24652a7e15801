package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import almanac.cli.Installation.Result;
import almanac.cli.Installation.Running;
import almanac.cli.terminal.Exit;
import almanac.client.Csv;
import almanac.client.Table;
import almanac.server.disk.AccessLists;
import com.github.luben.zstd.Zstd;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

@Order(SharedCluster.LAST)
@ExtendWith(SharedCluster.Resolver.class)
class UploadTest {
    /** About 8 MB, with two lines a row. */
    private static final int ROWS = 100_000;

    private static final String NOTE = "a, \"quoted\"\nnote " + "x".repeat(50);
    private static final String FILE = IntStream.range(0, ROWS)
            .mapToObj(row -> "k" + row + ",\"" + NOTE.replace("\"", "\"\"") + "\"\r\n")
            .collect(Collectors.joining("", "sku,note\r\n", ""));

    private final SharedCluster cluster;
    private final Installation almanac;

    UploadTest(SharedCluster cluster) {
        this.cluster = cluster;
        this.almanac = cluster.almanac();
    }

    @Test
    void theLastFileIsNotSentAgain() throws Exception {
        String upload = "upload acme/again again.csv --part-size 2";
        almanac.write("again.csv", FILE);
        assertThat(almanac.ok(upload).err()).doesNotContain("not sent");

        almanac.write("again.csv", FILE);
        Result again = almanac.ok(upload);
        assertThat(again.err()).contains("not sent");
        assertThat(again.out()).contains("version 2");

        almanac.write("again.csv", FILE.replace("k99999,", "k9999x,"));
        assertThat(almanac.ok(upload).err()).doesNotContain("not sent");
        almanac.ok("get acme/again k9999x");
    }

    @Test
    void aFileInReviewIsReadAndThenApproved() throws Exception {
        almanac.write("reviewed.csv", "sku,note\nk0,old\n");
        almanac.ok("upload acme/reviewed reviewed.csv");
        almanac.ok("table set acme/reviewed --max-changed-percent 50");
        almanac.write("reviewed.csv", FILE);
        String upload = "upload acme/reviewed reviewed.csv --part-size 2";
        assertThat(almanac.run(upload).expect(Exit.CONFLICT).err()).contains("--review", "--allow-large-change");

        String id = almanac.ok(upload + " --review --json")
                .json()
                .required("upload")
                .asString();
        assertThat(almanac.ok("get acme/reviewed k0 --column note --upload " + id)
                        .out())
                .isEqualTo(NOTE + "\n");
        assertThat(almanac.ok("export acme/reviewed --columns sku --upload " + id)
                        .out())
                .hasLineCount(ROWS + 1);
        assertThat(almanac.ok("get acme/reviewed k0 --column note").out()).isEqualTo("old\n");
        assertThat(almanac.ok("uploads approve acme/reviewed " + id).out()).contains("version 2");
        almanac.ok("table set acme/reviewed --max-changed-percent none");
    }

    @Test
    void aListThatMayBeAReportIsInDoubtUnlessItsTableHasJustThatColumn() throws Exception {
        String accounts = IntStream.range(0, ROWS)
                .mapToObj(row -> "github|octocat" + row + "\n")
                .collect(Collectors.joining("", "Account\nalice\n", ""));
        almanac.write("accounts.csv", accounts);
        almanac.write("logins.csv", accounts.replace("Account", "login"));
        List<String> ways = List.of("whole %s.csv", "parts %s.csv --part-size 1");
        for (String way : ways) {
            String upload = "upload acme/accounts-" + way;
            assertThat(almanac.run(upload.formatted("accounts"))
                            .expect(Exit.REFUSED)
                            .err())
                    .containsPattern("skip.lines.2.*skip.lines.0");
            almanac.write("first.csv", "account\nbob\n");
            almanac.ok(upload.formatted("first"));
            assertThat(almanac.run(upload.formatted("logins"))
                            .expect(Exit.REFUSED)
                            .err())
                    .contains("title");
            JsonNode result =
                    almanac.ok(upload.formatted("accounts") + " --json").json();
            assertThat(result.required("rows").asLong()).isEqualTo(ROWS + 1);
        }
    }

    @Test
    void aGzippedPipeInUtf16ArrivesWhole() throws Exception {
        Files.writeString(almanac.home().resolve("excel.csv"), FILE, StandardCharsets.UTF_16);
        JsonNode result = almanac.ok("upload acme/piped - --part-size 1 --json < <(gzip -1 < excel.csv)")
                .json();
        assertThat(result.required("rows").asLong()).isEqualTo(ROWS);
        assertThat(almanac.ok("get acme/piped k0 k99999 --column note").out()).isEqualTo(NOTE + "\n" + NOTE + "\n");
    }

    @Test
    void aFileInPartsIsReadWithItsOptionsAsItWouldBeWhole() throws Exception {
        String feed = FILE.replace("sku,note\r\n", "Feed\n# notes\n")
                .replace("\"\"", "\\\"")
                .replace(",\"a", " , \"a");
        Files.write(almanac.home().resolve("feed.zst"), Zstd.compress(feed.getBytes(StandardCharsets.UTF_8)));
        String options = " --columns sku,note --skip-lines 1 --comment=# --escape backslash --trim=true --json";
        for (String source : List.of("feed.zst", "- --part-size 1 < feed.zst")) {
            JsonNode result = almanac.ok("upload acme/feed " + source + options).json();
            assertThat(result.required("rows").asLong()).isEqualTo(ROWS);
            assertThat(almanac.ok("get acme/feed k0 k99999 --column note").out())
                    .isEqualTo(NOTE + "\n" + NOTE + "\n");
        }
    }

    @Test
    void skippedLinesHaveTheFilesOwnNumbersHoweverItIsSent() throws Exception {
        String file =
                "Notes\n\n" + FILE.replace("\nk60000,", "\n# half\nk60000,").replace("\nk70000,", "\nsku,note\nk70000,")
                        + "(9 rows)\n";
        for (String source : List.of("told.csv --part-size 1", "told.csv --part-size 1 --allow-shrink", "told.csv")) {
            almanac.write("told.csv", file);
            assertThat(almanac.ok("upload acme/told " + source + " --comment=# --trailing-comments skip")
                            .out())
                    .containsSubsequence(
                            "Left out 4 lines:",
                            "Line 1: above",
                            "Line 120004: a comment",
                            "Line 140005: the header",
                            "Line 200006: an under");
        }
    }

    @Test
    void anErrorInALatePartNamesTheFilesOwnLineAndChangesNothing() throws Exception {
        almanac.write("broken.csv", FILE.replace("\nk70000,", "\nk70000,extra,"));
        Result result =
                almanac.run("upload acme/broken broken.csv --part-size 1").expect(Exit.REFUSED);
        assertThat(result.err()).contains("broken.csv, line 140002: ", "header on line 1 ");
        almanac.run("status acme/broken").expect(Exit.NOT_FOUND);
    }

    @Test
    void aRepeatedKeyNamesBothOfTheFilesOwnLines() throws Exception {
        almanac.write("twice.csv", FILE.replace("\nk9,", "\nk2,other\nk9,"));
        Result result = almanac.run("upload acme/twice twice.csv --part-size 1").expect(Exit.REFUSED);
        assertThat(result.err()).contains("twice.csv, line 20: ", "the one on line 6,");
    }

    @Test
    void aNewTablesKeyIsTheFirstFilesFirstColumnWhicheverFileArrivesFirst() throws Exception {
        almanac.write("large.csv", FILE);
        almanac.write("reordered.csv", "note,sku\n,plain\n");
        JsonNode result = almanac.ok("upload acme/reordered large.csv reordered.csv --json")
                .json();
        assertThat(result.required("key").asString()).isEqualTo("sku");
        assertThat(result.required("rows").asLong()).isEqualTo(ROWS + 1);
    }

    @Test
    void aGzipFileThatWasCutShortIsRefused() throws Exception {
        almanac.write("whole.csv", FILE);
        Result result = almanac.run("upload acme/cut - --part-size 1 < <(gzip < whole.csv | head -c -20000)");
        assertThat(result.expect(Exit.REFUSED).err()).contains("gzip");
        almanac.run("status acme/cut").expect(Exit.NOT_FOUND);
    }

    @Test
    void aRefusalsCureCanBePastedIntoTheCommand() throws Exception {
        almanac.write("empty.csv", "sku,note\n");
        assertThat(almanac.run("upload acme/empty empty.csv")
                        .expect(Exit.REFUSED)
                        .err())
                .contains("--allow-empty=true");
        almanac.ok("upload acme/empty empty.csv --allow-empty=true");
    }

    @Test
    void aKilledUploadResumesWithItsBaseAndSkipsItsSavedParts() throws Exception {
        almanac.ok("table create acme/resumed sku note");
        almanac.write("resumed.csv", FILE);
        try (Valve valve = new Valve(cluster.nodes().config().node("build-1").url())) {
            String upload = interrupt(valve, "acme/resumed resumed.csv");
            almanac.ok("put acme/resumed k5 note=meanwhile");

            valve.open();
            JsonNode result = almanac.ok(upload).json();
            assertThat(valve.parts()).contains(5).doesNotContain(1, 2, 3, 4);
            assertThat(result.required("rows").asLong()).isEqualTo(ROWS);
            assertThat(result.required("rebased_edits").asLong()).isEqualTo(1);
            assertThat(almanac.ok("get acme/resumed k5 k6 --column note").out()).isEqualTo("meanwhile\n" + NOTE + "\n");
        }
    }

    @Test
    void twoRunsOfOneCommandShareTheOutcome() throws Exception {
        almanac.write("twins.csv", FILE);
        try (Valve valve = new Valve(cluster.nodes().config().node("build-1").url())) {
            String upload = "upload acme/twins twins.csv --part-size 1 --parallel 1 --json"
                    + " --token-file data/admin.token --url " + valve.url();
            FutureTask<Result> second = new FutureTask<>(() -> almanac.ok(upload));
            valve.beforePart(5, second);

            JsonNode first = almanac.ok(upload).json();

            assertThat(first.required("rows").asLong()).isEqualTo(ROWS);
            assertThat(second.get().json()).isEqualTo(first);
        }
    }

    @Test
    void runThatComparesItsFileSharesItsUploadAndLeavesNoneOpen() throws Exception {
        try (Valve valve = new Valve(cluster.nodes().config().node("build-1").url())) {
            String upload = inTwoParts(valve, "joined") + " --timeout 600";
            CompletableFuture<Running> first = new CompletableFuture<>();
            FutureTask<Integer> paused = new FutureTask<>(() -> signal(first.get(), "STOP"));
            valve.beforeTheNextComparison(paused);
            first.complete(almanac.start(upload));
            Result second;
            try {
                Installation.await("the first run is paused", paused::isDone);
                assertThat(paused.get()).isZero();
                second = almanac.ok(upload);
            } finally {
                signal(first.get(), "CONT");
            }

            assertThat(first.get().finish().expect(Exit.OK).json()).isEqualTo(second.json());

            Table table = cluster.client().table("acme/joined");
            assertThat(valve.uploads().stream()
                            .map(id -> table.upload(id).status().state()))
                    .containsExactly("committed");
        }
    }

    @ParameterizedTest
    @CsvSource({"cut-digest,same_as=,true,--overwrite-edits,OK", "cut-other,/last-file,false,'',CONFLICT"})
    void runThatIsKilledBeforeItsPartsKeepsItsBase(
            String name, String request, boolean isLast, String options, Exit exit) throws Exception {
        Table table = cluster.client().table("acme/" + name);
        try (Valve valve = new Valve(cluster.nodes().config().node("build-1").url())) {
            String upload = inTwoParts(valve, name) + " " + options;
            if (isLast) {
                almanac.ok(upload);
            }
            killAt(valve, request, upload);
            if (isLast) {
                table.patch("k1", Map.of("note", "later"));
            } else {
                table.replace(Csv.of("sku,note\nk1,later\n"));
            }

            almanac.run(upload).expect(exit);

            assertThat(table.get("k1", table.info().version()).row()).contains(Map.of("sku", "k1", "note", "later"));
        }
    }

    @Test
    void everyRunAtAFullQuotaIsRefused() throws Exception {
        almanac.ok("tenant create full");
        almanac.ok("tenant limits full --set tables=1");
        almanac.write("first.csv", "k,v\na,1\n");
        almanac.ok("upload full/first first.csv");
        almanac.write("second.csv", FILE);

        almanac.run("upload full/second second.csv --part-size 1").expect(Exit.REFUSED);
        almanac.run("upload full/second second.csv --part-size 1").expect(Exit.REFUSED);
    }

    @Test
    void pausedRunLearnsItsTwinsOutcomeAfterAMerge() throws Exception {
        try (Valve valve = new Valve(cluster.nodes().config().node("build-1").url())) {
            String upload = inTwoParts(valve, "overtaken") + " --timeout 600";
            almanac.ok(upload);
            CompletableFuture<Running> first = new CompletableFuture<>();
            FutureTask<Integer> paused = new FutureTask<>(() -> {
                valve.swallow("/last-file");
                return signal(first.get(), "STOP");
            });
            valve.beforeTheNextComparison(paused);
            first.complete(almanac.start(upload));
            try {
                Installation.await("the first run is paused", paused::isDone);
                almanac.ok(upload);
                cluster.client().table("acme/overtaken").merge(Csv.of("sku,note\nk1,merged\n"));
            } finally {
                signal(first.get(), "CONT");
            }

            first.get().finish().expect(Exit.OK);
        }
    }

    /** Writes a file that is just large enough to be known as a table's last, and returns the command that uploads it. */
    private String inTwoParts(Valve valve, String name) throws Exception {
        almanac.write(name + ".csv", FILE.substring(0, FILE.indexOf("k60000,")));
        return "upload acme/%s %s.csv --part-size 3 --json --token-file data/admin.token --url %s"
                .formatted(name, name, valve.url());
    }

    private static int signal(Running run, String name) throws Exception {
        return new ProcessBuilder(
                        "bash", "-c", "kill -" + name + " " + run.process().pid())
                .start()
                .waitFor();
    }

    /** The request never reaches the node. */
    private void killAt(Valve valve, String request, String command) throws Exception {
        valve.swallow(request);
        Running run = almanac.start(command);
        Installation.await(
                "the request is made",
                () -> valve.hasSwallowed() || !run.process().isAlive());
        run.process().destroyForcibly();
        assertThat(run.finish().out()).isEmpty();
    }

    @Test
    void anotherBuildSkipsNoPartSinceItMayCutElsewhere() throws Exception {
        almanac.write("rebuilt.csv", FILE);
        try (Valve valve = new Valve(cluster.nodes().config().node("build-1").url())) {
            String upload = interrupt(valve, "acme/rebuilt rebuilt.csv");
            Files.setLastModifiedTime(almanac.home().resolve("lib/almanac-cli.jar"), FileTime.fromMillis(0));

            valve.open();
            assertThat(almanac.run(upload).expect(Exit.REFUSED).out()).contains("another build");
            assertThat(almanac.ok(upload).json().required("rows").asLong()).isEqualTo(ROWS);
            assertThat(valve.parts()).contains(1, 2, 3, 4, 5);
        }
    }

    @Test
    void buildThatDiffersOnlyInALibrarysBytesSkipsNoPartEither() throws Exception {
        almanac.write("repacked.csv", FILE);
        Files.setLastModifiedTime(almanac.write("lib/almanac-server.jar", "one"), FileTime.fromMillis(0));
        try (Valve valve = new Valve(cluster.nodes().config().node("build-1").url())) {
            String upload = interrupt(valve, "acme/repacked repacked.csv");
            Files.setLastModifiedTime(almanac.write("lib/almanac-server.jar", "two"), FileTime.fromMillis(0));

            valve.open();
            assertThat(almanac.run(upload).expect(Exit.REFUSED).out()).contains("another build");
            assertThat(almanac.ok(upload).json().required("rows").asLong()).isEqualTo(ROWS);
            assertThat(valve.parts()).contains(1, 2, 3, 4, 5);
        }
    }

    @Test
    void aFileThatChangedIsNotResumed() throws Exception {
        Path file = almanac.write("changed.csv", FILE);
        try (Valve valve = new Valve(cluster.nodes().config().node("build-2").url())) {
            String upload = interrupt(valve, "acme/changed changed.csv");
            FileTime modified = Files.getLastModifiedTime(file);
            Files.setLastModifiedTime(Files.writeString(file, FILE.replace("\nk1,", "\nK1,")), modified);

            valve.open();
            almanac.ok(upload);
            almanac.ok("get acme/changed K1");
        }
    }

    @Test
    void oneKeyHasOneOutcomeAndRefusesAnotherFile() throws Exception {
        almanac.write("keyed.csv", FILE);
        String upload = "upload acme/keyed keyed.csv --part-size 2 --idempotency-key nightly --json";
        assertThat(almanac.ok(upload).json()).isEqualTo(almanac.ok(upload).json());
        almanac.write("keyed.csv", FILE.replace("\nk1,", "\nK1,"));
        assertThat(almanac.run(upload)
                        .expect(Exit.REFUSED)
                        .json()
                        .at("/error/code")
                        .asString())
                .isEqualTo("idempotency_key_reused");
    }

    @ParameterizedTest
    @CsvSource({
        "slow,''",
        "lines,--format jsonl",
        "piped-key,--idempotency-key night",
        "merged,--merge --idempotency-key night"
    })
    void anEditThatIsSavedWhileAPipeFillsStays(String name, String options) throws Exception {
        Table table = cluster.client().table("acme/" + name);
        table.replace(Csv.of("sku,note\nk1,old\n"));
        almanac.write(
                name + ".rows",
                options.contains("jsonl") ? "{\"sku\":\"k1\",\"note\":\"file\"}\n" : "sku,note\nk1,file\n");
        Running upload = almanac.start(
                "upload acme/%s - --whole --on-clash file %s < <(until [ -e %s.go ]; do sleep 0.05; done; cat %s.rows)"
                        .formatted(name, options, name, name));
        try {
            Installation.await("the command reads its pipe", () -> isReading(upload));
            table.patch("k1", Map.of("note", "meanwhile"));
        } finally {
            almanac.write(name + ".go", "");
        }
        upload.finish().expect(Exit.OK);
        assertThat(table.get("k1", table.info().version()).row()).contains(Map.of("sku", "k1", "note", "meanwhile"));
    }

    private static boolean isReading(Running command) throws Exception {
        // Linux names the call in which each thread waits. The launcher's shell reads pipes too.
        String waits = "grep -qx java /proc/$0/comm && grep -qs pipe_read /proc/$0/task/*/wchan";
        String pid = Long.toString(command.process().pid());
        return !command.process().isAlive()
                || new ProcessBuilder("bash", "-c", waits, pid).start().waitFor() == 0;
    }

    @Test
    void aPipeWhoseWriterDiesAtALinesEndChangesNothing() throws Exception {
        Table table = cluster.client().table("acme/dying");
        table.replace(Csv.of("sku\na\nb\nc\n"));
        almanac.write("dying.csv", "sku\na\nb\n");
        assertThat(almanac.run("upload acme/dying - < <(cat dying.csv; exit 137)")
                        .expect(Exit.USAGE)
                        .err())
                .contains("--from", "--expect-rows", "--whole");
        almanac.run("upload acme/dying <(cat dying.csv; exit 137) --as-edits --base 1")
                .expect(Exit.USAGE);
        almanac.run("upload acme/dying <(cat dying.csv; exit 137) --expect-rows 3")
                .expect(Exit.REFUSED);
        for (String way : List.of("", " --idempotency-key dying")) {
            assertThat(almanac.run("upload acme/dying --from '(cat dying.csv; exit 137) | gzip'" + way)
                            .expect(Exit.FAILED)
                            .err())
                    .contains("exited with 137");
        }
        assertThat(table.info().version()).isEqualTo(1);

        almanac.ok("upload acme/dying --from 'cat dying.csv | gzip'");
        assertThat(table.get("c", 2).row()).isEmpty();
    }

    @Test
    void aCommandRunsWithTheCallersLocaleAndJava() throws Exception {
        Table table = cluster.client().table("acme/locale");
        String upload = "upload acme/locale --from 'echo seen; echo \"${LC_ALL-unset}:$JAVA_HOME\"'";
        // The launcher replaces the C locale, and looks for another Java if this one won't do.
        String path = Path.of(System.getProperty("java.home"), "bin") + ":" + System.getenv("PATH");

        almanac.ok(Map.of("JAVA_HOME", "/old", "PATH", path), upload);
        assertThat(table.get("unset:/old", 1).row()).isPresent();
        almanac.ok(Map.of("JAVA_HOME", "/older", "PATH", path, "LC_ALL", "C"), upload);
        assertThat(table.get("C:/older", 2).row()).isPresent();
    }

    @Test
    void aCommandGetsTheCallersVariablesThoughTheLauncherHasTheirNames() throws Exception {
        Map<String, String> variables = Pattern.compile("(?<![-\\w])([a-z_]+)\\+?=")
                .matcher(Files.readString(Path.of("../bin/almanac"))
                        + Files.readString(Path.of("../bin/environment.sh")))
                .results()
                .map(assigned -> assigned.group(1))
                .filter(name -> !name.startsWith("almanac_"))
                .distinct()
                .collect(Collectors.toMap(name -> name, name -> "--my " + name));

        almanac.ok(variables, "upload acme/variables --from 'env > seen.env; echo k; echo a'");

        assertThat(variables).containsKeys("root", "options");
        assertThat(Files.readAllLines(almanac.home().resolve("seen.env")))
                .containsAll(variables.entrySet().stream().map(Object::toString).toList());
    }

    @Test
    void aCommandGetsTheShellOptionsAndFunctionsThatItsCallerExports() throws Exception {
        almanac.ok(
                Map.of("SHELLOPTS", "braceexpand", "BASH_FUNC_fail%%", "() { echo mine; }"),
                "upload acme/shell --from 'echo k; false; echo a$never_set; fail'");

        assertThat(almanac.ok("export acme/shell").out().lines()).containsExactlyInAnyOrder("k", "a", "mine");
    }

    @Test
    void aCommandGetsNoneOfTheLaunchersVariablesThoughItsCallerExportsAll() throws Exception {
        almanac.ok(
                Map.of("SHELLOPTS", "allexport:noglob:noclobber", "BASHOPTS", "failglob"),
                "upload acme/all-exported --from 'echo k; echo ${root:-own}${almanac_options:-}; compgen -A function || :; echo /*'");

        assertThat(almanac.ok("export acme/all-exported").out().lines()).containsExactlyInAnyOrder("k", "own", "/*");
    }

    @Test
    void aLostReplyToAnUnsentFileIsSettledByTheSameCommand() throws Exception {
        almanac.write("unsent.csv", FILE);
        try (Valve valve = new Valve(cluster.nodes().config().node("build-1").url())) {
            String upload =
                    "upload acme/unsent unsent.csv --part-size 2 --token-file data/admin.token --url " + valve.url();
            almanac.ok(upload);
            valve.loseRepliesTo(Pattern.compile("same_as=(?!0{64})"));
            assertThat(almanac.run(upload + " --timeout 2")
                            .expect(Exit.OUTCOME_UNKNOWN)
                            .err())
                    .contains("Run the same command");
            valve.loseRepliesTo(Valve.NOTHING);
            assertThat(almanac.ok(upload).out()).contains("version 2");
        }
    }

    @Test
    void anExportLeavesTheDraftOfAnotherContainersProcessWithItsIdAlone() throws Exception {
        almanac.write("twin.csv", "sku\nwhole\n");
        almanac.ok("upload acme/twin twin.csv");

        almanac.ok("export acme/twin -o twin.csv $(printf $$ | tee twin.pid >.twin.csv.partial-$$)");

        String id = Files.readString(almanac.home().resolve("twin.pid"));
        assertThat(almanac.home().resolve(".twin.csv.partial-" + id)).hasContent(id);
    }

    @Test
    void aKilledExportsDraftIsNoPartOfItsFolder() throws Exception {
        Files.createDirectory(almanac.home().resolve("drafts"));
        almanac.write("drafts/a.csv", "sku\nwhole\n");
        almanac.write("drafts/b.csv.partial-123", "sku\nhal");
        assertThat(almanac.ok("upload acme/drafts drafts --json")
                        .json()
                        .required("rows")
                        .asLong())
                .isEqualTo(1);
    }

    @Test
    void anUnusableStateFolderHidesNoOutcome() throws Exception {
        almanac.write("stateless.csv", FILE);
        Result result = almanac.start(
                        Map.of("XDG_STATE_HOME", "/dev/null"),
                        "upload acme/stateless stateless.csv --part-size 2 --json")
                .finish();
        assertThat(result.expect(Exit.OK).err()).contains("won't be able to resume");
    }

    @Test
    void aKeyRepeatedInAnotherPartNamesTheFilesOwnLines() throws Exception {
        // A part keeps the lines of only so many rows with line breaks. These stay in k1 and in every thousandth row.
        String fewBreaks = FILE.replaceAll("(?m)^(k\\d+(?<!k1|000),.*)\nnote", "$1 note");
        almanac.write("apart.csv", fewBreaks.replace("\nk70000,", "\nk2,other\nk70000,"));
        Result result = almanac.run("upload acme/apart apart.csv --part-size 1").expect(Exit.REFUSED);
        assertThat(result.err()).contains("apart.csv, line 70072: ", "the one on line 5,");
    }

    @Test
    void wordsWithDashesAreNeverMisread() throws Exception {
        almanac.write("sql.csv", "-- dump\nsku\na\n");
        almanac.ok("upload acme/sql sql.csv --comment=--");
        almanac.run("delete acme/sql -host1").expect(Exit.USAGE);
    }

    @Test
    void anExportLeavesItsTargetAsTheUserSetItUp() throws Exception {
        cluster.client().table("acme/target").replace(Csv.of("sku\na\n"));
        Path all = almanac.write("all.txt", "earlier\n");
        almanac.ok("export acme/target -o /dev/stdout >> all.txt");
        assertThat(Files.readAllLines(all)).hasSize(3).startsWith("earlier").endsWith("a");

        Files.setPosixFilePermissions(all, PosixFilePermissions.fromString("r--r-----"));
        almanac.ok("export acme/target -o all.txt");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(all)))
                .isEqualTo("r--r-----");
    }

    @Test
    void anExportKeepsItsTargetsAccessList() throws Exception {
        cluster.client().table("acme/listed").replace(Csv.of("sku\na\n"));
        Path file = almanac.write("listed.csv", "");
        // After the version: the owner may read and write, user 1501 may read, and the group and others may not.
        byte[] list = HexFormat.of()
                .parseHex("02000000" + "01000600ffffffff" + "02000400dd050000" + "04000000ffffffff" + "10000400ffffffff"
                        + "20000000ffffffff");
        assumeTrue(AccessLists.write(file, list), "this file system has no access lists");

        almanac.ok("export acme/listed -o listed.csv");

        assertThat(Files.readAllLines(file)).endsWith("a");
        assertThat(AccessLists.read(file)).isEqualTo(list);
    }

    @Test
    void aChangedExportReplacesItsTableOffATerminalOnlyIfThatIsAskedFor() throws Exception {
        cluster.client().table("acme/reworked").replace(Csv.of("sku,price\na,1\nb,2\nc,3\n"));
        almanac.write("reworked.v1.csv", "sku,price\na,1\nb,2\nc,4\n");

        assertThat(almanac.run("upload acme/reworked reworked.v1.csv")
                        .expect(Exit.REFUSED)
                        .err())
                .contains("--as-edits --base 1", "--as-file");
        assertThat(almanac.ok("upload acme/reworked reworked.v1.csv --as-file").out())
                .contains("version 2");
    }

    @Test
    void apostrophesOfAnExportForASpreadsheetAreStoredOnlyIfThatIsAskedFor() throws Exception {
        almanac.write("guarded.csv", "\uFEFFname,phone\n" + "bob,1\n".repeat(200_000) + "ann,'+44 20\n");
        almanac.write("plain.csv", "name,phone\ncy,1\n");
        almanac.write("unmarked.csv", "name,phone\nann,'+44 20\n");
        for (String file : List.of(
                "guarded.csv",
                "unmarked.csv",
                "<(cat guarded.csv)",
                "<(cat unmarked.csv)",
                "<(gzip < guarded.csv)",
                "--from 'gzip < unmarked.csv'",
                "plain.csv unmarked.csv")) {
            assertThat(almanac.run("upload acme/guarded " + file)
                            .expect(Exit.REFUSED)
                            .err())
                    .contains("--keep-apostrophes");
        }
        almanac.write("exact.csv", "name,phone\nann,'=1\nbob,=1\n");
        almanac.ok("upload acme/guarded exact.csv");
        almanac.ok("upload acme/guarded unmarked.csv --keep-apostrophes");
    }

    @Test
    void anExportWritesTheMissingTargetOfALink() throws Exception {
        cluster.client().table("acme/behind-link").replace(Csv.of("sku\na\n"));
        Path link = Files.createSymbolicLink(almanac.home().resolve("dangling.csv"), Path.of("behind-link.csv"));

        almanac.ok("export acme/behind-link -o dangling.csv");

        assertThat(link).isSymbolicLink();
        assertThat(almanac.home().resolve("behind-link.csv")).hasContent("sku\na\n");
    }

    /** Kills an upload that is in the middle of its fifth part, and returns its command. */
    private String interrupt(Valve valve, String tableAndFile) throws Exception {
        String command = "upload " + tableAndFile
                + " --part-size 1 --parallel 1 --json --token-file data/admin.token --url " + valve.url();
        valve.shutAtPart(5);
        Running first = almanac.start(command);
        Installation.await(
                "the upload is cut off",
                () -> valve.isShut() || !first.process().isAlive());
        first.process().destroyForcibly();
        Result killed = first.finish();
        assertThat(killed.out() + killed.err()).doesNotContain("{");
        return command;
    }
}
