package almanac.cli.api;

import static java.net.URLEncoder.encode;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.cli.Installation;
import almanac.cli.S3Server;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Upload;
import almanac.client.UploadOptions;
import almanac.reference.KnownBug;
import almanac.server.s3.S3Settings;
import almanac.sync.Labels;
import almanac.sync.Pass;
import almanac.sync.Pass.Result;
import almanac.sync.Pause;
import almanac.sync.Sources;
import almanac.sync.Spool;
import almanac.sync.Sync;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;

/** {@code almanac sync}. Most passes are made by a new instance, as after a kill. */
class SyncTest extends ApiContract {
    private static final String A = "sku,price\na,1\nb,1\n";
    private static final String B = "sku,price\na,2\nb,2\n";
    private static final String C = "sku,price\na,3\nb,3\n";
    private static final String MERGES = ",'options':{'mode':'merge'}";

    @TempDir
    Path spool;

    private final List<String> answered = new CopyOnWriteArrayList<>();
    private final List<Pass> passes = new CopyOnWriteArrayList<>();

    /** Each runs once, when a file has been fetched and is about to be sent. */
    private final Queue<Runnable> meanwhile = new ArrayDeque<>();

    private final AtomicInteger changes = new AtomicInteger(10);
    private Pause watched = _ -> {};
    private Spool files;
    private HttpServer web;
    private Almanac almanac;
    private S3Client bucket;
    private volatile byte[] served;
    private volatile Map<String, String> validators = Map.of();
    private volatile boolean cuts;
    private volatile @Nullable Runnable midway;
    private volatile Runnable afterReply = () -> {};

    @BeforeEach
    void serve() throws IOException {
        web = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        web.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        web.createContext("/", this::answer);
        web.start();
        files = new Spool(spool);
        almanac = Almanac.connect(http.node().toString(), http.token());
    }

    @AfterEach
    void stop() {
        web.stop(0);
        almanac.close();
        assertThat(spool).isEmptyDirectory();
    }

    @Test
    void eachChangeIsOneUploadAndAnUnchangedSourceOneConditionalRequest() {
        long version = 0;
        for (String file : List.of(A, B, A)) {
            publish(file);
            assertThat(pass(url())).isEqualTo(Result.UPLOADED);
            answered.clear();
            assertThat(pass(url())).isEqualTo(Result.UNCHANGED);
            assertThat(answered).containsExactly("304 Basic dXNlcjpodW50ZXIy");
            assertThat(http.get(table).version()).isEqualTo(++version);
            assertHolds(file);
        }
        assertThat(http.get(table).text())
                .doesNotContain("hunter2", "127.0.0.1:" + web.getAddress().getPort());
    }

    @Test
    void fileThatAPersonHasTakenBackStaysAwayUntilTheSourceChanges() {
        publish(A);
        pass(url());
        publish(B);
        pass(url());
        String upload = http.get(table).ok().at("/undoable/upload").asString();
        http.post(table + "/uploads/" + upload + "/undo", "").ok();
        assertThat(pass(url())).isEqualTo(Result.UNCHANGED);
        assertHolds(A);
        publish(C);
        pass(url());
        assertHolds(C);
    }

    @Test
    void fileThatWasWithdrawnIsNotCommittedAfterALaterPassHasFoundTheTableCurrent() {
        loadAThenPublish(B);
        meanwhile.add(() -> {
            publish(A);
            assertThat(pass(url())).isEqualTo(Result.UNCHANGED);
        });

        assertThat(pass(url())).isEqualTo(Result.UNCHANGED);
        assertHolds(A);
    }

    @Test
    void fileThatIsDamagedInTheSpoolIsNotLoaded() {
        loadAThenPublish(B);
        watched = _ -> {
            try (Stream<Path> spooled = Files.list(spool)) {
                for (Path file : spooled.filter(each -> !each.toString().endsWith("lock"))
                        .toList()) {
                    Files.writeString(file, C);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
        assertThat(pass(url())).isEqualTo(Result.FAILED);
        assertHolds(A);

        watched = _ -> {};
        assertNextPassLeaves("a,2", "b,2");
    }

    @Test
    void slowInstanceNeverPutsAnOlderFileOverANewer() {
        publish(A);
        meanwhile.add(() -> {
            publish(B);
            assertThat(pass(url())).isEqualTo(Result.UPLOADED);
        });
        assertThat(pass(url())).isEqualTo(Result.UNCHANGED);
        assertHolds(B);
        assertThat(http.get(table).version()).isEqualTo(1);
    }

    @Test
    void sourceThatIsCutOrChangesWhileItIsReadCommitsNothing() {
        publish(A);
        cuts = true;
        assertThat(pass(url())).isEqualTo(Result.FAILED);
        cuts = false;
        afterReply = this::keepChanging;
        assertThat(pass(url())).isEqualTo(Result.WAITING);
        http.get(table).fails(404, "table_not_found");
    }

    @Test
    void fileThatNeverRestsIsLoadedIfItsEntryVouchesForEachReading() {
        keepChanging();
        assertThat(sync(url(), ",'quiet_seconds':0").once()).isTrue();
        assertThat(rows()).hasSize(2);
    }

    @Test
    @KnownBug("sync-never-loads-a-busy-file")
    void fileThatIsReplacedWholeBetweenAnyTwoLooksIsLoaded() {
        keepChanging();
        assertThat(pass(url())).isEqualTo(Result.UPLOADED);
    }

    @Test
    void mergeAndEditThatAreSavedDuringTheDownloadStay() {
        publish(A);
        pass(url());
        // More than the sockets hold, so the reading has begun once it is written.
        publish(B + "\n".repeat(24 << 20));
        midway = () -> {
            http.post(table + "/merge", "sku,price\nc,7\n").ok();
            http.put(table + "/rows/a", "{'price':'9'}").ok();
        };
        assertThat(sync(url(), ",'options':{'on_clash':'file'}").once()).isTrue();
        assertThat(rows()).containsExactly("a,9", "b,2", "c,7");
    }

    @ParameterizedTest
    @CsvSource({"source=ticket,rebase", "'',refuse"})
    void mergeThatIsSavedDuringAPassStaysWhateverItsTagOrOnConflict(String query, String onConflict) {
        publish(A);
        pass(url());
        publish(B);
        meanwhile.add(
                () -> http.post(table + "/merge?" + query, "sku,price\na,9\n").ok());
        assertThat(sync(url(), ",'options':{'on_conflict':'" + onConflict + "'}")
                        .once())
                .isTrue();
        assertThat(rows()).containsExactly("a,9", "b,2");
    }

    @Test
    void mergeThatIsSavedDuringAPassThatFailsStays() {
        publish(A);
        pass(url());
        publish(B);
        meanwhile.add(() -> {
            http.post(table + "/merge", "sku,price\na,9\n").ok();
            throw new IllegalStateException("the spool's disk has failed");
        });
        assertThat(List.of(pass(url()), pass(url()))).containsExactly(Result.FAILED, Result.UPLOADED);
        assertThat(rows()).containsExactly("a,9", "b,2");
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,false"})
    void baseOutlastsManyFailedPassesWhateverTheValidators(boolean hasTag, boolean isTouched) {
        loadAWithoutStandingThenPublish(B);
        for (String key : List.of("a", "c")) {
            validators = hasTag ? Map.of("ETag", isTouched ? key : "same") : Map.of();
            failAfter(() -> mergeRow(key + ",9"));
        }
        assertNextPassLeaves("a,9", "b,2", "c,9");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void mergeThatIsSavedDuringAFirstDownloadThatIsCutStays(boolean hasTag) {
        loadAThenPublish(B);
        validators = hasTag ? validators : Map.of();
        cutFirstDownloadAfterAMerge();
        assertNextPassLeaves("a,9", "b,2");
    }

    @Test
    void mergeThatMakesTheTableDuringAPassThatFailsStays() {
        publish(B);
        failAfter(() -> mergeRow("a,9"));
        assertNextPassLeaves("a,9", "b,2");
    }

    @Test
    void mergeFromBeforeThePassStaysAndIsCountedUntilTheSourceOverwritesMerges() {
        loadAThenPublish(B);
        mergeRow("a,9");
        assertNextPassLeaves("a,9", "b,2");
        assertThat(passes.getLast().message()).contains("merged rows kept: 1", "overwrite_merges");
        publish(C);
        assertThat(sync(url(), ",'options':{'overwrite_merges':true}").once()).isTrue();
        assertHolds(C);
        assertThat(passes.getLast().message()).contains("merged rows overwritten: 1");
    }

    /** As a sync of an earlier release does that can't read the note. */
    @Test
    void mergeStaysThoughAnotherProgramSendsTheSameFileAgain() {
        loadAThenPublish(A);
        mergeRow("c,9");
        replace(
                        "source=again&if_source="
                                + encode(http.get(table).ok().required("source").asString(), UTF_8),
                        A)
                .ok();
        assertThat(rows()).containsExactly("a,1", "b,1", "c,9");
    }

    @Test
    void newerBytesUnderTheSameTagDoNotTakeAFailedPassesBase() {
        loadAWithoutStandingThenPublish(B);
        failAfter(() -> mergeRow("a,9"));
        served = C.getBytes(UTF_8);
        assertNextPassLeaves("a,3", "b,3");
    }

    @Test
    void fileThatComesBackAfterTheLoadedOneTakesANewBase() {
        loadAWithoutStandingThenPublish(B);
        failAfter(() -> mergeRow("a,9"));
        publish(A);
        assertThat(pass(url())).isEqualTo(Result.UNCHANGED);
        publish(B);
        assertNextPassLeaves("a,2", "b,2");
    }

    /** Thirty are more than the note has room for. */
    @ParameterizedTest
    @CsvSource({"replace,1", "merge,30"})
    void fileKeepsItsBaseThoughRefusedPagesComeInBetween(String mode, int pages) {
        String options = ",'quiet_seconds':0,'options':{'mode':'%s'}".formatted(mode);
        loadAWithoutStandingThenPublish(B);
        failAfter(() -> mergeRow("a,9"));
        for (int page = 0; page < pages; page++) {
            publish("<html>Down for maintenance, try " + page + "</html>\n");
            assertThat(sync(url(), options).once()).isFalse();
        }
        publish(B);
        assertThat(sync(url(), options).once()).isTrue();
        assertThat(rows()).containsExactly("a,9", "b,2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void fileThatWasReadBeforeItsTableWasMadeIsNotMergedOverLaterMerges(boolean isMadeEmpty) {
        publish(B);
        failAfter(MERGES, () -> {
            if (isMadeEmpty) {
                almanac.table(tenantName, "prices").create("sku", List.of("sku", "price"));
            }
            mergeRow("a,9");
        });
        assertThat(sync(url(), MERGES).once()).isEqualTo(isMadeEmpty);
        assertThat(rows()).isEqualTo(isMadeEmpty ? List.of("a,9", "b,2") : List.of("a,9"));
        assertThat(passes.getLast().message()).contains(isMadeEmpty ? "later merges: 1" : "almanac upload");

        publish(C);
        assertThat(sync(url(), MERGES).once()).isTrue();
        assertHolds(C);
    }

    @ParameterizedTest
    @CsvSource({"replace,true,false", "replace,false,false", "merge,true,true", "merge,false,false"})
    void fileThatWasReadBeforeADropOverwritesNothingInTheNextTable(
            String mode, boolean wasSynced, boolean isMadeEmpty) {
        String options = ",'options':{'mode':'%s'}".formatted(mode);
        if (wasSynced) {
            loadAThenPublish(B);
        } else {
            replace("", A).ok();
            publish(B);
        }
        failAfter(options, () -> {});
        almanac.table(tenantName, "prices").drop();
        if (isMadeEmpty) {
            almanac.table(tenantName, "prices").create("sku", List.of("sku", "price"));
            mergeRow("a,9");
        } else {
            replace("", C).ok();
        }

        assertThat(sync(url(), options).once()).isEqualTo(isMadeEmpty);
        assertThat(rows()).isEqualTo(isMadeEmpty ? List.of("a,9", "b,2") : List.of("a,3", "b,3"));
        publish("sku,price\na,4\nb,4\n");
        assertThat(sync(url(), options).once()).isTrue();
        assertThat(rows()).containsExactly("a,4", "b,4");
    }

    @Test
    void fileThatWasReadWhileItsTableWasDroppedOverwritesNothingAfterARestore() {
        loadAThenPublish(B);
        long dropped = almanac.table(tenantName, "prices").drop().version();
        failAfter("", () -> {});
        almanac.table(tenantName, "prices").restore(dropped - 1);
        replace("", C).ok();

        assertThat(pass(url())).isEqualTo(Result.FAILED);
        assertThat(rows()).containsExactly("a,3", "b,3");
        publish(A + "\n");
        assertNextPassLeaves("a,1", "b,1");
    }

    @Test
    void sourceMayGoBackToBytesFromBeforeADropOnceAnotherFileIsLoaded() {
        loadAThenPublish(B);
        almanac.table(tenantName, "prices").drop();
        assertThat(pass(url())).isEqualTo(Result.UPLOADED);
        publish(A);
        assertNextPassLeaves("a,1", "b,1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void loadedFileFillsItsTableAgainAfterADrop(boolean isMadeEmpty) {
        loadAThenPublish(A);
        almanac.table(tenantName, "prices").drop();
        if (isMadeEmpty) {
            almanac.table(tenantName, "prices").create("sku", List.of("sku", "price"));
        }
        assertNextPassLeaves("a,1", "b,1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void syncThatMayNotMakeItsTableKeepsTheWritesOfWhoeverDoes(boolean isMadeEmpty) {
        almanac.close();
        almanac = Almanac.connect(http.node().toString(), token("edit"));
        publish(B);
        assertThat(pass(url())).isEqualTo(Result.FAILED);
        if (isMadeEmpty) {
            http.put(table, "{'columns':['sku','price'],'key':'sku'}").ok();
        } else {
            replace("", C).ok();
        }

        assertThat(pass(url())).isEqualTo(isMadeEmpty ? Result.UPLOADED : Result.FAILED);
        assertHolds(isMadeEmpty ? B : C);
        publish(A);
        assertNextPassLeaves("a,1", "b,1");
    }

    @Test
    void mergingSyncMakesItsTableAfterAPassThatFailed() {
        publish(B);
        failAfter(MERGES, () -> {});
        assertThat(sync(url(), MERGES).once()).isTrue();
        assertHolds(B);
    }

    @Test
    @KnownBug("sync-without-a-table-keeps-no-base")
    void fileThatWasReadADayBeforeItsTableWasSeenIsNotMergedOverLaterMerges() {
        publish(B);
        failAfter(MERGES, () -> mergeRow("a,9"));
        // As if the cluster had forgotten the keys of that pass.
        connectThrough(query -> query, key -> key.replace("sync-", "later-"));
        sync(url(), MERGES).once();
        assertThat(rows()).contains("a,9");
    }

    @Test
    void fileThatWasReadBeforeItsTableWasMadeOverwritesNoLaterFile() {
        publish(B);
        failAfter(() -> replace("", C).ok());
        assertThat(pass(url())).isEqualTo(Result.FAILED);
        assertThat(passes.getLast().message()).contains("almanac upload");
        assertHolds(C);

        publish(A);
        assertNextPassLeaves("a,1", "b,1");
    }

    @Test
    void fileThatWasReadBeforeItsTableWasMadeOverwritesNoLaterMerge() {
        String overwrites = ",'options':{'overwrite_merges':true}";
        publish(B);
        failAfter(overwrites, () -> mergeRow("a,9"));
        sync(url(), overwrites).once();
        assertThat(rows()).contains("a,9");
    }

    @ParameterizedTest
    @CsvSource({"replace,edit,7", "replace,file,2", "merge,edit,7", "merge,file,2"})
    void editsMeetTheFileAsTheyWouldHaveInThePassThatFailed(String mode, String onClash, String earlier) {
        loadAThenPublish(B);
        http.put(table + "/rows/a", "{'price':'7'}").ok();
        failAfter(() -> http.put(table + "/rows/b", "{'price':'9'}").ok());
        assertThat(sync(url(), ",'options':{'mode':'%s','on_clash':'%s'}".formatted(mode, onClash))
                        .once())
                .isTrue();
        assertThat(rows()).containsExactly("a," + earlier, "b,9");
    }

    @Test
    void fileThatWasRefusedForAClashKeepsItsBase() {
        loadAWithoutStandingThenPublish(B);
        http.put(table + "/rows/b", "{'price':'7'}").ok();
        meanwhile.add(() -> mergeRow("a,9"));
        assertThat(sync(url(), ",'options':{'on_clash':'refuse'}").once()).isFalse();
        assertNextPassLeaves("a,9", "b,7");
    }

    @Test
    void fileThatAGuardRefusedIsStillSetAgainstItsBaseAfterMerges() {
        String others = IntStream.range(0, 200).mapToObj("z%d,1\n"::formatted).collect(Collectors.joining());
        http.post(table + "/replace", A + others).ok();
        almanac.table(tenantName, "prices").setMergeHours(0);
        publish(B);
        assertThat(sync(url(), "").once()).isFalse();
        http.post(table + "/merge?delete_column=gone&allow_shrink=true", "sku,price,gone\n" + others.replace(",", ",,"))
                .ok();
        mergeRow("a,9");
        assertThat(sync(url(), "").once()).isFalse();
        assertThat(passes.getLast().message()).contains("202");
        assertThat(sync(url(), ",'options':{'allow_shrink':true}").once()).isTrue();
        assertThat(rows()).containsExactly("a,9", "b,2");
    }

    @Test
    void instanceThatOvertakesAnotherTakesItsBase() {
        loadAWithoutStandingThenPublish(B);
        meanwhile.add(() -> {
            mergeRow("a,9");
            assertNextPassLeaves("a,9", "b,2");
        });
        assertThat(pass(url())).isEqualTo(Result.UNCHANGED);
    }

    @Test
    void baseThatAnotherInstanceNotesDuringAPassIsTakenToo() {
        loadAWithoutStandingThenPublish(B);
        afterReply = () -> failAfter(() -> mergeRow("a,9"));
        assertNextPassLeaves("a,9", "b,2");
    }

    @Test
    void fileThatIsMergedKeepsItsPlaceAmongTheMerges() {
        loadAThenPublish(B);
        mergeRow("b,8");
        failAfter(() -> mergeRow("a,9"));
        assertThat(sync(url(), MERGES).once()).isTrue();
        assertThat(rows()).containsExactly("a,9", "b,2");
        assertThat(passes.getLast().message()).contains("rows left to later merges: 1");
    }

    @Test
    void fileThatIsMergedLosesToAMergeThatWasOnlyOpenedBetweenItsPasses() {
        loadAThenPublish(B);
        failAfter(() -> {});
        Upload later = almanac.table(tenantName, "prices").openMerge(UploadOptions.DEFAULT);
        later.putPart(1, Csv.of("sku,price\na,9\n"));
        assertThat(sync(url(), MERGES).once()).isTrue();
        later.commit(1);
        assertThat(rows()).containsExactly("a,9", "b,2");
    }

    @ParameterizedTest
    @CsvSource({
        "purge,'overwrite_merges'",
        "purge,'on_clash'",
        "purge,'mode'",
        "replace,'overwrite_edits'",
        "replace,'on_clash'",
        "replace,'mode'"
    })
    void fileThatAPurgeOrAPersonsReplaceHasOvertakenIsNeverLoaded(String write, String option) {
        String value = Map.of("on_clash", "'file'", "mode", "'merge'").getOrDefault(option, "true");
        Sync sync = sync(url(), ",'options':{'%s':%s}".formatted(option, value));
        loadAThenPublish(B);
        failAfter(() -> {
            mergeRow("a,9");
            http.put(table + "/rows/b", "{'price':'7'}").ok();
            http.post(table + "/" + write, write.equals("purge") ? "" : C).ok();
        });
        assertThat(sync.once()).isFalse();
        answered.clear();
        assertThat(sync.once()).isFalse();
        assertThat(answered).singleElement().asString().startsWith("304");
        assertThat(pass(url())).isEqualTo(Result.FAILED);
        assertThat(passes.getLast().message()).contains("first read at version 1", "almanac upload");
        assertThat(rows()).containsExactly("a,9", "b,7");

        publish(B + "c,2\n");
        assertThat(sync.once()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void mergeThatAPurgeFollowsDuringAPassStays(boolean mergesStand) {
        if (mergesStand) {
            loadAThenPublish(B);
        } else {
            loadAWithoutStandingThenPublish(B);
        }
        meanwhile.add(() -> {
            mergeRow("a,9");
            http.post(table + "/purge", "").ok();
        });
        assertThat(List.of(pass(url()), pass(url()))).containsOnly(Result.FAILED);
        assertThat(rows()).containsExactly("a,9", "b,1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void mergeThatLacksAColumnOfTheFileStays(boolean firstPassFails) {
        loadAThenPublish("sku,price,unit\na,2,each\nb,2,each\n");
        if (firstPassFails) {
            failAfter(() -> mergeRow("a,9"));
        } else {
            meanwhile.add(() -> mergeRow("a,9"));
        }
        assertThat(sync(url(), ",'options':{'allow_schema_change':true}").once())
                .isTrue();
        assertThat(rows()).containsExactly("a,9,each", "b,2,each");
    }

    @Test
    void instanceThatOnlyNotesKnownBytesCostsAnotherNoBase() {
        publish(A);
        pass(url());
        publish(B);
        meanwhile.add(() -> {
            http.post(table + "/merge", "sku,price\na,9\n").ok();
            String note = http.get(table).ok().path("sync_note").asString();
            publish(A);
            validators = Map.of("ETag", "\"touched\"");
            assertThat(pass(url())).isEqualTo(Result.UNCHANGED);
            assertThat(http.get(table).ok().path("sync_note").asString()).isNotEqualTo(note);
            publish(B);
        });
        assertThat(pass(url())).isEqualTo(Result.UPLOADED);
        assertThat(rows()).containsExactly("a,9", "b,2");
    }

    @Test
    void slowInstanceMergesNoFileAgainThoughAPersonsTagHasComeBack() {
        replace("source=tool", A).ok();
        publish(B);
        meanwhile.add(() -> {
            assertThat(sync(url(), MERGES).once()).isTrue();
            http.post(table + "/merge?source=tool", "sku,price\na,9\n").ok();
        });
        assertThat(sync(url(), MERGES).once()).isTrue();
        assertThat(rows()).containsExactly("a,9", "b,2");
    }

    @Test
    void tagThatAPersonGivesDoesNotBringTheOldFileBackWhileTheSyncRuns() {
        publish(A);
        Sync sync = sync(url(), "");
        sync.once();
        replace("source=mine", B).ok();
        assertThat(sync.once()).isTrue();
        assertHolds(B);
    }

    @Test
    void tagThatAPersonGivesDoesNotBringTheOldFileBackAfterARestart() {
        publish(A);
        pass(url());
        replace("source=mine", B).ok();
        pass(url());
        assertHolds(B);
        validators = Map.of("ETag", "\"touched\"");
        assertThat(pass(url())).isEqualTo(Result.UNCHANGED);
        assertHas(http.get(table).ok(), "{'source':'mine','version':2}");
        publish(C);
        pass(url());
        assertHolds(C);
    }

    @Test
    void touchedFileIsReadByOnlyOneProcess() {
        publish(A);
        pass(url());
        validators = Map.of("ETag", "\"touched\"");
        answered.clear();
        assertThat(List.of(pass(url()), pass(url()))).containsOnly(Result.UNCHANGED);
        assertThat(answered).extracting(line -> line.substring(0, 3)).containsExactly("200", "304");
    }

    @Test
    void noteChangesOnlyFromWhatWasReadAndOutlastsOtherWrites() {
        http.put(table + "/sync-note", "{'previous':'','note':'a'}").fails(404, "table_not_found");
        replace("", A).ok();
        Upload open = almanac.table(tenantName, "prices").openUpload(UploadOptions.DEFAULT.source("mine"));
        open.putPart(1, Csv.of(B));
        Http keyed = http.as(token("edit")).with("Idempotency-Key", "note");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(keyed.put(table + "/sync-note", "{'previous':'','note':'a'}")
                            .version())
                    .isEqualTo(1);
        }
        http.put(table + "/sync-note", "{'previous':'','note':'b'}").fails(412, "source_changed");
        open.commit(1);
        open.undo();
        http.post(table + "/columns", "{'add':['owner']}").ok();
        http.post(table + "/purge", "").ok();
        assertHas(via("serve-1").get(table).ok(), "{'source':'mine','sync_note':'a'}");
    }

    @Test
    void secretsGoOnlyToTheOriginThatTheSourceNames() {
        publish(A);
        List<String> sent = new CopyOnWriteArrayList<>();
        int port = web.getAddress().getPort();
        Map.of("/first", "/second", "/second", "http://localhost:" + port + "/third", "/third", "/prices")
                .forEach((path, next) -> web.createContext(path, exchange -> {
                    sent.add(path + " " + exchange.getRequestHeaders().getFirst("X-Api-Key"));
                    exchange.getResponseHeaders().add("Location", next);
                    exchange.sendResponseHeaders(302, -1);
                    exchange.close();
                }));
        String first = url().replace("/prices", "/first");
        assertThat(sync(first, ",'headers':{'X-Api-Key':'k'}").once()).isTrue();
        assertThat(sent).containsOnly("/first k", "/second k", "/third null");
        assertThat(answered).containsOnly("200 null");

        assertThat(sync(first, ",'headers':{'X-Api-Key':'hunter2\\n'}").once()).isFalse();
        assertThat(passes.getLast().message()).contains("headers").doesNotContain("hunter2");
    }

    @Test
    void redirectWhoseQueryNamesAnotherFileIsFollowedThoughItsTagIsTheSame() {
        web.createContext("/latest", exchange -> {
            exchange.getResponseHeaders().add("Location", "/prices?id=" + changes.get() + "&sig=" + answered.size());
            exchange.sendResponseHeaders(302, -1);
            exchange.close();
        });
        publish(A);
        pass(url().replace("/prices", "/latest"));
        pass(url().replace("/prices", "/latest"));
        assertThat(answered.getLast()).as("under a new signature").startsWith("304");
        served = B.getBytes(UTF_8);
        changes.incrementAndGet();
        pass(url().replace("/prices", "/latest"));
        assertHolds(B);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void feedThatAllowsOneDownloadIsLoadedIfItsTagStillHolds(boolean hasTag) {
        publish(A);
        validators = hasTag ? validators : Map.of();
        web.createContext("/limited", exchange -> {
            if (answered.isEmpty() || exchange.getRequestHeaders().containsKey("If-None-Match")) {
                answer(exchange);
            } else {
                exchange.sendResponseHeaders(429, -1);
                exchange.close();
            }
        });
        String limited = url().replace("/prices", "/limited");
        if (!hasTag) {
            assertThat(pass(limited)).isEqualTo(Result.FAILED);
            assertThat(passes.getLast().message()).contains("429", "set quiet_seconds to 0");
            answered.clear();
        }
        assertThat(sync(limited, hasTag ? "" : ",'quiet_seconds':0").once()).isTrue();
        assertHolds(A);
    }

    @Test
    void bytesThatChangeUnderOneTagDuringTheWatchAreNotLoaded() {
        publish(A);
        afterReply = () -> served = B.getBytes(UTF_8);
        assertThat(pass(url())).isEqualTo(Result.UPLOADED);
        assertHolds(B);
    }

    @Test
    void hostNameMayHaveAnUnderscore(@TempDir Path home) throws Exception {
        publish(A);
        Path hosts = Files.writeString(home.resolve("hosts"), "127.0.0.1 localhost price_feed\n");
        Files.writeString(
                home.resolve("sources.json"),
                "{'sources':[{'table':'%s/prices','from':'%s','quiet_seconds':0}]}"
                        .formatted(tenantName, url().replace("127.0.0.1", "price_feed"))
                        .replace('\'', '"'));
        Installation.in(home)
                .ok(
                        Map.of(
                                "ALMANAC_URL", http.node().toString(),
                                "ALMANAC_TOKEN", http.token(),
                                "JDK_JAVA_OPTIONS", "-Djdk.net.hosts.file=" + hosts),
                        "sync sources.json --once");
        assertHolds(A);
        assertThat(answered).containsExactly("200 Basic dXNlcjpodW50ZXIy");
    }

    @Test
    void fileWithAnAgeIsLoadedByACommitterThatKnowsNoAges() {
        loadAThenPublish(B);
        dateAnHourBack();
        // Release 0.4.0 doesn't take such a condition for a sync's, and neither does this one once the word is another.
        connectThrough(query -> query.replace("age%3D", "unknown%3D"), key -> key);

        assertNextPassLeaves("a,2", "b,2");
    }

    @Test
    void prefixIsAsOldAsItsNewestPart(@TempDir Path folder) throws Exception {
        try (S3Server s3 = S3Server.start(folder)) {
            bucket = s3.client();
            String prefix = "s3://exports/prices/";
            s3.put("prices/part-0.csv", "sku,price\na,1\n");
            s3.put("prices/part-1.csv", "sku,price\nb,1\n");
            s3.put("prices/_SUCCESS", "1");
            assertThat(pass(prefix)).isEqualTo(Result.UPLOADED);
            // A listing's times are whole seconds, and must tell the merge from the parts on either side of it.
            Thread.sleep(2000);
            awaitLapseOf("sku,price\nb,9\n", A);
            Thread.sleep(2000);
            s3.put("prices/part-1.csv", "sku,price\nb,2\n");
            s3.put("prices/_SUCCESS", "2");

            assertThat(pass(prefix)).isEqualTo(Result.UPLOADED);
            assertThat(rows()).containsExactly("a,1", "b,2");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fileKeepsTheMergesThatFollowedItsWritingAfterTheirHours(boolean areHoursChanged) throws Exception {
        loadAThenPublish(B);
        dateAnHourBack();
        awaitLapseOf("sku,price\na,9\n", B);
        if (areHoursChanged) {
            http.patch(table, "{'merge_hours':48}").ok();
        }

        assertThat(pass(url())).isEqualTo(Result.UPLOADED);
        assertThat(rows()).containsExactly("a,9", "b,2");

        publish(C);
        assertThat(pass(url())).isEqualTo(Result.UPLOADED);
        assertHolds(C);
    }

    @Test
    void changeWithinTheSecondOfTheLastIsNotMissed() {
        served = A.getBytes(UTF_8);
        validators = Map.of(
                "Last-Modified",
                DateTimeFormatter.RFC_1123_DATE_TIME.format(
                        ZonedDateTime.now(ZoneOffset.UTC).plusSeconds(1)));
        afterReply = () -> served = B.getBytes(UTF_8);
        assertThat(pass(url())).isEqualTo(Result.UPLOADED);
        assertHolds(B);
        assertThat(http.get(table).version()).isEqualTo(1);
    }

    @Test
    void serverWithoutValidatorsMakesNoVersionForTheSameBytes() {
        served = A.getBytes(UTF_8);
        assertThat(List.of(pass(url()), pass(url()))).containsExactly(Result.UPLOADED, Result.UNCHANGED);
        served = B.getBytes(UTF_8);
        pass(url());
        assertHolds(B);
    }

    @Test
    void refusedFileIsReportedButNotSentAgain() {
        publish(A + "a,9\n");
        Sync sync = sync(url(), "");
        assertThat(sync.once()).isFalse();
        answered.clear();
        assertThat(sync.once()).isFalse();
        assertThat(answered).singleElement().asString().startsWith("304");
        assertThat(passes).extracting(Pass::message).hasSize(2).allMatch(message -> message.contains("duplicates"));
        publish(B);
        assertThat(sync.once()).isTrue();
    }

    @Test
    void prefixIsReadOnlyWhenItsExportIsWholeAndStaysSo(@TempDir Path folder) throws Exception {
        try (S3Server s3 = S3Server.start(folder)) {
            bucket = s3.client();
            String prefix = "s3://exports/prices/";
            s3.put("prices/part-0.csv", "sku,price\na,1\n");
            s3.put("prices/part-1.csv", "sku,price\nb,1\n");
            s3.put("prices/.part-1.csv.crc", "junk");
            assertThat(pass(prefix)).isEqualTo(Result.WAITING);
            s3.put("prices/_SUCCESS", "1");
            assertThat(List.of(pass(prefix), pass(prefix))).containsExactly(Result.UPLOADED, Result.UNCHANGED);
            assertHolds(A);

            s3.delete("prices/part-1.csv");
            assertThat(pass(prefix))
                    .as("with what is left beside the old marker")
                    .isEqualTo(Result.WAITING);
            s3.put("prices/part-0.csv", "sku,price\na,2\n");
            s3.put("prices/part-1.csv", "sku,price\nb,2\n");
            s3.put("prices/_SUCCESS", "2");
            meanwhile.add(() -> s3.put("prices/part-0.csv", "sku,price\na,3\n"));
            assertThat(pass(prefix)).isEqualTo(Result.WAITING);
            meanwhile.add(() -> s3.put("prices/part-1.csv", "sku,price\nb,3\n"));
            s3.put("prices/_SUCCESS", "3");
            assertThat(pass(prefix)).isEqualTo(Result.WAITING);
            assertHolds(A);
            assertThat(column(http.get(table + "/uploads").ok().required("uploads"), "state"))
                    .doesNotContain("open");

            s3.delete("prices/_SUCCESS");
            List<Duration> pauses = new ArrayList<>();
            watched = time -> {
                Thread.sleep(time);
                pauses.add(time);
            };
            assertThat(sync(prefix, ",'quiet_seconds':3600").once()).isFalse();
            pauses.clear();
            assertThat(sync(prefix, ",'quiet_seconds':1").once()).isTrue();
            assertThat(pauses).containsExactly(Duration.ofSeconds(1));
            assertHolds(C);
        }
    }

    @Test
    void objectThatIsReplacedOnItsWayIsReadAgain(@TempDir Path folder) throws Exception {
        try (S3Server s3 = S3Server.start(folder)) {
            bucket = s3.client();
            s3.put("prices.csv", A);
            meanwhile.add(() -> s3.put("prices.csv", B));
            assertThat(pass("s3://exports/prices.csv")).isEqualTo(Result.UPLOADED);
            assertHolds(B);
            assertThat(http.get(table).version()).isEqualTo(1);
        }
    }

    @Test
    void endpointThatTheS3ClientCannotUseIsExplained() {
        assertThatThrownBy(() -> S3Settings.ofAnyBucket(Map.of("s3_endpoint", "http://minio_1:9000"), Map.of()))
                .hasMessageContaining("underscore");
    }

    @Test
    void prefixWithoutItsSlashIsExplained(@TempDir Path folder) throws Exception {
        try (S3Server s3 = S3Server.start(folder)) {
            bucket = s3.client();
            assertThat(pass("s3://exports/prices")).isEqualTo(Result.FAILED);
            assertThat(passes)
                    .singleElement()
                    .extracting(Pass::message)
                    .asString()
                    .contains("end it with /");
        }
    }

    @Test
    void commandSyncsObjectsAndUrlsAndFailsIfAnyIsNotCurrent(@TempDir Path folder, @TempDir Path home)
            throws Exception {
        try (S3Server s3 = S3Server.start(folder)) {
            s3.put("one.jsonl", "{\"price\":\"1\",\"sku\":\"a\"}\n");
            served = gzip(B.getBytes(UTF_8), 1);
            Files.writeString(
                    home.resolve("sources.json"),
                    ("{'sources':[{'table':'%1$s/prices','from':'%2$s'},{'table':'%1$s/late','from':'s3://exports/late.csv'},"
                                    + "{'table':'%1$s/one','from':'s3://exports/one.jsonl','options':{'key':'sku'}}]}")
                            .formatted(tenantName, url())
                            .replace('\'', '"'));
            Map<String, String> variables = new HashMap<>(s3.environment());
            variables.putAll(Map.of("ALMANAC_URL", http.node().toString(), "ALMANAC_TOKEN", http.token()));
            Installation installed = Installation.in(home);

            Process first =
                    installed.start(variables, "sync sources.json --once").process();
            assertThat(first.waitFor()).isEqualTo(1);
            assertHolds(B);
            http.get(tenant + "/tables/one/rows/a").ok();
            s3.put("late.csv", A);
            assertThat(installed.ok(variables, "sync sources.json --once").out())
                    .contains("/late uploaded", "/one unchanged", "/prices unchanged");

            Path profile = Files.writeString(
                    home.resolve("credentials"),
                    "[default]%naws_access_key_id=%s%naws_secret_access_key=%s%n"
                            .formatted(
                                    variables.put("AWS_ACCESS_KEY_ID", ""),
                                    variables.put("AWS_SECRET_ACCESS_KEY", "")));
            variables.putAll(Map.of(
                    "AWS_SHARED_CREDENTIALS_FILE",
                    profile.toString(),
                    "AWS_CONFIG_FILE",
                    "/dev/null",
                    "AWS_PROFILE",
                    "default",
                    "AWS_EC2_METADATA_DISABLED",
                    "true"));
            Files.writeString(
                    home.resolve("profile.json"),
                    "{'sources':[{'table':'%s/role','from':'s3://exports/late.csv','s3_credentials':'sdk'}]}"
                            .formatted(tenantName)
                            .replace('\'', '"'));
            assertThat(installed.ok(variables, "sync profile.json --once").out())
                    .contains("/role uploaded");
        }
    }

    private void answer(HttpExchange exchange) throws IOException {
        byte[] body = served;
        Map<String, String> told = validators;
        Runnable then = afterReply;
        afterReply = () -> {};
        then.run();
        told.forEach(exchange.getResponseHeaders()::add);
        boolean isHeld = told.containsKey("ETag")
                && told.get("ETag").equals(exchange.getRequestHeaders().getFirst("If-None-Match"));
        answered.add((isHeld ? "304 " : "200 ") + exchange.getRequestHeaders().getFirst("Authorization"));
        try (exchange) {
            exchange.sendResponseHeaders(isHeld ? 304 : 200, isHeld ? -1 : body.length);
            Runnable during = midway;
            midway = null;
            if (during != null) {
                exchange.getResponseBody().write(body, 0, body.length - 1);
                during.run();
                exchange.getResponseBody().write(body, body.length - 1, 1);
            } else if (!isHeld) {
                exchange.getResponseBody().write(body, 0, cuts ? body.length - "b,1\n".length() : body.length);
                exchange.getResponseBody().flush();
            }
        }
    }

    private void dateAnHourBack() {
        validators = Map.of(
                "Last-Modified",
                DateTimeFormatter.RFC_1123_DATE_TIME.format(
                        ZonedDateTime.now(ZoneOffset.UTC).minusHours(1)));
    }

    /** Has later passes reach the cluster through the web server, which changes their queries and idempotency keys. */
    private void connectThrough(UnaryOperator<String> query, UnaryOperator<String> key) {
        web.createContext("/v1/", exchange -> {
            try (exchange) {
                Map<String, String> headers = new HashMap<>();
                exchange.getRequestHeaders().forEach((name, values) -> {
                    if (name.equalsIgnoreCase("Idempotency-Key")) {
                        headers.put(name, key.apply(values.getFirst()));
                    }
                });
                Http.Reply reply = new Http(http.node(), http.token(), headers)
                        .send(
                                exchange.getRequestMethod(),
                                query.apply(exchange.getRequestURI().toString()),
                                exchange.getRequestBody().readAllBytes());
                reply.headers().map().forEach((name, values) -> {
                    if (name.startsWith("almanac-") || name.equals("content-type")) {
                        exchange.getResponseHeaders().put(name, values);
                    }
                });
                exchange.sendResponseHeaders(reply.status(), 0);
                exchange.getResponseBody().write(reply.text().getBytes(UTF_8));
            }
        });
        almanac.close();
        almanac = Almanac.connect("http://127.0.0.1:" + web.getAddress().getPort(), http.token());
    }

    private void loadAThenPublish(String file) {
        publish(A);
        pass(url());
        publish(file);
    }

    /** So that only the pass's base keeps a merge, as after the merge's hours. */
    private void loadAWithoutStandingThenPublish(String file) {
        loadAThenPublish(file);
        almanac.table(tenantName, "prices").setMergeHours(0);
    }

    private void mergeRow(String row) {
        http.post(table + "/merge", "sku,price\n" + row + "\n").ok();
    }

    private void failAfter(Runnable write) {
        failAfter("", write);
    }

    private void failAfter(String fields, Runnable write) {
        meanwhile.add(() -> {
            write.run();
            throw new IllegalStateException("the spool's disk has failed");
        });
        sync(url(), fields).once();
        assertThat(passes.getLast().result()).isEqualTo(Result.FAILED);
    }

    private void cutFirstDownloadAfterAMerge() {
        // More than the sockets hold, so the reading has begun once it is written.
        served = (B + "\n".repeat(24 << 20)).getBytes(UTF_8);
        midway = () -> {
            mergeRow("a,9");
            throw new IllegalStateException("the web server has died");
        };
        assertThat(pass(url())).isEqualTo(Result.FAILED);
    }

    private void assertNextPassLeaves(String... rows) {
        assertThat(pass(url())).as(() -> passes.getLast().message()).isEqualTo(Result.UPLOADED);
        assertThat(rows()).containsExactly(rows);
    }

    private void keepChanging() {
        publish("sku,price\na,%1$d\nb,%1$d\n".formatted(changes.incrementAndGet()));
        afterReply = this::keepChanging;
    }

    private void publish(String file) {
        served = file.getBytes(UTF_8);
        validators = Map.of("ETag", "\"" + file.hashCode() + "\"");
    }

    private String url() {
        return "http://user:hunter2@127.0.0.1:" + web.getAddress().getPort() + "/prices";
    }

    private Result pass(String from) {
        sync(from, "").once();
        return passes.getLast().result();
    }

    private Sync sync(String from, String fields) {
        String json = "{'sources':[{'table':'%s/prices','from':'%s'%s}]}".formatted(tenantName, from, fields);
        Labels labels = (file, _) -> {
            Csv bytes = Csv.of(Files.readAllBytes(file));
            if (!meanwhile.isEmpty()) {
                meanwhile.remove().run();
            }
            return bytes;
        };
        return new Sync(
                almanac,
                Sources.parse(json.replace('\'', '"').getBytes(UTF_8)),
                _ -> bucket,
                files,
                labels,
                time -> watched.take(time),
                passes::add);
    }

    private void assertHolds(String file) {
        assertThat(rows()).isEqualTo(file.lines().skip(1).toList());
    }
}
