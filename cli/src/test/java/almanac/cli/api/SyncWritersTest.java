package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.Installation;
import almanac.cli.S3Server;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.UploadOptions;
import almanac.engine.core.Sha256;
import almanac.reference.KnownBug;
import almanac.sync.Pass;
import almanac.sync.Pass.Result;
import almanac.sync.Sources;
import almanac.sync.Spool;
import almanac.sync.Sync;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.DelegatingS3Client;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * {@code almanac sync} on a real S3 server and a real web server, whose writers it catches at each of their steps. Only whole exports
 * may commit, each once. Every pass is made by a new instance, and a pause between two looks is the writer's turn.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SyncWritersTest extends ApiContract {
    private static final List<Integer> PARTS = List.of(0, 1, 2, 3);
    private static final String HEADER = "sku,price\n";
    private static final String QUIET = ",'quiet_seconds':20";
    private static final String MANIFEST = ",'manifest':'manifest'";
    private static final String LAST_WINS = ",'options':{'duplicates':'last'}";

    private final List<String> names = new CopyOnWriteArrayList<>();
    private S3Server s3;
    private S3Client bucket;
    private Proxy nginx;
    private Path site;
    private Spool spool;
    private Almanac almanac;
    private Runnable turn = () -> {};

    /** Files' times lie a day back, as if they were copied with their own. */
    private Instant fileTime = Instant.now().minusSeconds(86_400);

    @BeforeAll
    void startServers(@TempDir Path folder) throws Exception {
        site = Files.createDirectory(folder.resolve("site"));
        spool = new Spool(Files.createDirectory(folder.resolve("spool")));
        // Each gives the same files with other validators.
        String locations = """
            location /both/ { alias %1$s/; }
            location /time/ { alias %1$s/; etag off; if_modified_since before; }
            location /tag/ { alias %1$s/; add_header Last-Modified ""; }
            location /none/ { alias %1$s/; etag off; add_header Last-Modified ""; }
            location /link/ { root %1$s; if (-f %1$s/moved) { return 302 /both/second; } return 302 /both/first; }
            """.formatted(site);
        nginx = Proxy.webServer(Files.createDirectory(folder.resolve("nginx")), locations);
        s3 = S3Server.start(Files.createDirectory(folder.resolve("s3")));
    }

    @AfterAll
    void stopServers() {
        try (Proxy _ = nginx;
                S3Server _ = s3) {}
    }

    @BeforeEach
    void connect() {
        almanac = Almanac.connect(http.node().toString(), http.token());
        bucket = s3.client();
        turn = () -> {};
    }

    @AfterEach
    void disconnect() {
        almanac.close();
    }

    @ParameterizedTest
    @CsvSource({"both,true", "both,false", "time,true", "time,false", "tag,true", "tag,false", "none,true", "none,false"
    })
    void fileThatIsWrittenInPlaceCommitsOnlyWhole(String validators, boolean truncates) {
        for (String fields : List.of("", QUIET)) {
            catchAtEachStep(
                    url(validators),
                    fields,
                    /* stalls= */ false,
                    night -> PARTS.stream()
                            .<Runnable>map(part -> () -> write(
                                    tenantName,
                                    part == 0
                                            ? 0
                                            : HEADER.length()
                                                    + part * rowsOf(night, 0).length(),
                                    (part == 0 ? HEADER : "") + rowsOf(night, part),
                                    truncates))
                            .toList());
        }
    }

    @ParameterizedTest
    @CsvSource({"marker first,true", "marker last,true", "overwrites,true", "marker last,false", "no marker,false"})
    void prefixThatIsWrittenAnewCommitsOnlyWhole(String writer, boolean stalls) {
        catchAtEachStep(prefix(), stalls ? "" : QUIET, stalls, night -> {
            List<Runnable> steps = new ArrayList<>();
            if (!writer.equals("overwrites") && night > 1) {
                PARTS.forEach(part -> steps.add(() -> s3.delete(key(part))));
                if (!writer.equals("no marker")) {
                    steps.add(writer.equals("marker first") ? 0 : steps.size(), () -> s3.delete(marker()));
                }
            }
            PARTS.forEach(part -> steps.add(() -> s3.put(key(part), HEADER + rowsOf(night, part))));
            if (!writer.equals("no marker")) {
                steps.add(() -> s3.put(marker(), "night " + night));
            }
            return steps;
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void exportThatNoPassSawWholeIsNotLoadedWhileItIsDeleted(boolean isFirstLoad) {
        if (isFirstLoad) {
            replace("", fileOf(1)).ok();
        } else {
            export(1);
            pass(prefix(), "");
        }
        export(2);
        Queue<Integer> left = new ArrayDeque<>(PARTS.reversed());
        turn = () -> s3.delete(key(left.remove()));
        turn.run();
        Sync sync = sync(prefix(), "", new ArrayList<>());
        assertThat(sync.once()).isFalse();
        turn = () -> {};
        assertThat(sync.once()).as("after the deletion has stopped").isFalse();
        assertThat(pass(prefix(), "")).as("in a new process").isEqualTo(Result.WAITING);
        assertHolds(1);
    }

    @Test
    void exportWhoseDeletionDiedAfterItsFirstPartIsNotLoaded() {
        loadOneAndDeleteOfTheNext(0);
        assertHolds(1);
    }

    /** The listing is that of a smaller export. */
    @Test
    @KnownBug("sync-trusts-the-marker-of-a-half-deleted-export")
    void exportWhoseDeletionDiedAfterItsLastPartIsNotLoaded() {
        loadOneAndDeleteOfTheNext(3);
        assertHolds(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ",'quiet_seconds':1"})
    void exportWithAManifestIsNotLoadedHalfDeletedThoughNoPassSawIt(String quiet) {
        exportWithManifest(1);
        s3.delete(key(3));
        assertThat(pass(prefix(), MANIFEST + quiet)).isEqualTo(Result.WAITING);
        exportWithManifest(1);
        assertThat(pass(prefix(), MANIFEST + quiet)).isEqualTo(Result.UPLOADED);
        exportWithManifest(2);
        s3.delete(key(3));
        assertThat(pass(prefix(), MANIFEST + quiet)).isEqualTo(Result.WAITING);
        assertHolds(1);
    }

    /** A bucket shows nothing of a single PUT until it ends. */
    @Test
    void manifestThatIsCopiedFirstWaitsForAFileThatComesInOneRequest() throws Exception {
        int night = 1000;
        exportWithManifest(1);
        pass(prefix(), MANIFEST);
        PARTS.subList(0, 3).forEach(part -> s3.put(key(part), HEADER + rowsOf(night, part)));
        putManifest(night);
        assertThat(pass(prefix(), MANIFEST)).isEqualTo(Result.WAITING);
        awaitLaterServerTime();
        s3.put(key(3), HEADER + rowsOf(night, 3));
        assertThat(messageOfPass(prefix(), MANIFEST)).contains("part-3.csv", "newer than its manifest");
        assertHolds(1);
        putManifest(night);
        assertThat(pass(prefix(), MANIFEST)).isEqualTo(Result.UPLOADED);
        assertHolds(night);
    }

    @Test
    void filesAndUploadsThatAManifestDoesNotListCountForNothing() {
        replace("", fileOf(1)).ok();
        exportWithManifest(2);
        s3.put(key(4), HEADER + "old,1\n");
        s3.client()
                .createMultipartUpload(
                        request -> request.bucket(S3Server.BUCKET).key(key(5)));
        turn = () -> s3.put(key(6), HEADER + "next,1\n");
        assertThat(List.of(pass(prefix(), MANIFEST), pass(prefix(), MANIFEST)))
                .containsExactly(Result.UPLOADED, Result.UNCHANGED);
        assertHolds(2);

        s3.put(tenantName + "/manifest", "part-0.csv\npart-1.csv\npart-2.csv\npart-3.csv\nlate.csv\n");
        assertThat(messageOfPass(prefix(), MANIFEST)).contains("lacks \"late.csv\"");
        s3.put(tenantName + "/manifest", "s3://exports/first\n");
        assertThat(messageOfPass(prefix(), MANIFEST)).contains("outside the folder or prefix");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.metadata", "z.metadata"})
    void strayFileIsNamedAndCanBeExcluded(String stray) {
        replace("", fileOf(1)).ok();
        s3.put(tenantName + "/" + stray, "{\n  \"rows\": 8\n}\n");
        export(2);
        assertThat(messageOfPass(prefix(), "")).contains(tenantName + "/" + stray, "exclude");
        assertThat(pass(prefix(), ",'exclude':['*.metadata']")).isEqualTo(Result.UPLOADED);
        assertHolds(2);
        s3.delete(tenantName + "/" + stray);
        assertThat(pass(prefix(), ",'exclude':['*.metadata']")).isEqualTo(Result.UNCHANGED);
    }

    @Test
    void exportThatWasSeenWholeWithTheSameBytesIsNotLoadedHalfDeleted() {
        export(1);
        pass(prefix(), "");
        export(1);
        s3.put(marker(), "again");
        pass(prefix(), "");
        s3.delete(key(3));
        pass(prefix(), "");
        assertHolds(1);
    }

    @Test
    void exportThatAnEarlierProcessRefusedIsNotLoadedOnceItsBadFileIsDeleted() {
        replace("", fileOf(1)).ok();
        export(2);
        s3.put(key(3), HEADER + "k00,twice\n");
        s3.put(marker(), "bad");
        assertThat(pass(prefix(), "")).isEqualTo(Result.FAILED);
        s3.delete(key(3));
        assertThat(pass(prefix(), "")).isEqualTo(Result.WAITING);
        assertHolds(1);
    }

    @Test
    void exportOfMixedNamesIsNotLoadedOnceThoseWithoutAnEndingAreDeleted() {
        replace("", fileOf(1)).ok();
        String bare = tenantName + "/000000_0";
        PARTS.forEach(part -> s3.put(part == 0 ? bare : key(part), HEADER + rowsOf(2, part)));
        s3.put(marker(), "");
        turn = () -> s3.delete(bare);
        assertThat(List.of(pass(prefix(), ""), pass(prefix(), ""))).containsOnly(Result.WAITING);
        assertHolds(1);
    }

    @Test
    void readmeBecomesNoRowsAndMayGo() {
        s3.put(tenantName + "/README.txt", "Blocked domains\n");
        s3.put(key(0), "a.example\n");
        s3.put(marker(), "");
        String oneColumn = ",'options':{'columns':'domain'}";
        assertThat(pass(prefix(), oneColumn)).isEqualTo(Result.UPLOADED);
        assertThat(rows()).containsExactly("a.example");
        s3.delete(tenantName + "/README.txt");
        assertThat(pass(prefix(), oneColumn)).isEqualTo(Result.UNCHANGED);
    }

    /** The same listings are those of an export whose deletion began with a part that was damaged. */
    @Test
    @KnownBug("r2-client-8")
    void exportIsLoadedOnceAStrayFileOfAnyNameIsDeleted() {
        String stray = "notes.txt";
        replace("", fileOf(1)).ok();
        s3.put(tenantName + "/" + stray, "hello\n");
        export(2);
        Sync running = sync(prefix(), "", new ArrayList<>());
        assertThat(running.once()).isFalse();
        s3.delete(tenantName + "/" + stray);
        assertThat(running.once()).isTrue();
        assertHolds(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"part-%d.csv", "0000%d-of-00004.csv"})
    void exportThatTellsOfItsFilesIsNotLoadedWithoutOneThoughNoPassSawIt(String name) {
        List<String> keys = PARTS.stream()
                .map(part -> tenantName + "/" + name.formatted(part))
                .toList();
        String listed = name.contains("-of-") ? "" : "{\"filenames\":[\"/" + String.join("\",\"/", keys) + "\"]}";
        PARTS.forEach(part -> s3.put(keys.get(part), HEADER + rowsOf(1, part)));
        s3.put(marker(), listed);
        s3.delete(keys.getLast());
        assertThat(pass(prefix(), "")).isEqualTo(Result.WAITING);
        s3.put(keys.getLast(), HEADER + rowsOf(1, 3));
        s3.put(marker(), listed);
        assertThat(pass(prefix(), "")).isEqualTo(Result.UPLOADED);
        assertHolds(1);
    }

    @Test
    void exportThatIsMeantToHaveOnlySomeOfTheLastOnesFilesIsLoaded() {
        export(1);
        pass(prefix(), "");
        s3.delete(key(3));
        s3.put(marker(), "fewer");
        assertThat(pass(prefix(), "")).isEqualTo(Result.UPLOADED);
        assertThat(rows()).hasSize(6);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", LAST_WINS})
    void sameFilesUnderNamesInAnotherOrderMakeNoVersion(String fields) {
        export(1);
        pass(prefix(), fields);
        PARTS.forEach(part -> s3.put(key(3 - part), HEADER + rowsOf(1, part)));
        s3.put(marker(), "again");
        assertThat(pass(prefix(), fields)).isEqualTo(Result.UNCHANGED);
        assertThat(http.get(table).version()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orderOfFilesThatShareNoKeyIsNoChangeThoughOneHasAKeyTwice(boolean addsColumn) {
        for (int first : List.of(0, 1)) {
            s3.put(key(first), HEADER + "a,one\na,other\n");
            s3.put(key(1 - first), HEADER + "b,one\n");
            s3.put(key(2), HEADER);
            s3.put(marker(), "first " + first);
            assertThat(pass(prefix(), LAST_WINS)).isEqualTo(first == 0 ? Result.UPLOADED : Result.UNCHANGED);
            almanac.table(tenantName, "prices").setMaxRemovedPercent(1);
            if (addsColumn) {
                almanac.table(tenantName, "prices").addColumns(List.of("added" + first));
            }
        }
    }

    @Test
    void orderThatChoosesAnotherOfAKeysRowsIsAChange() {
        for (int last : List.of(1, 0)) {
            s3.put(key(last), HEADER + "k,one\n");
            s3.put(key(1 - last), HEADER + "k,other\n");
            s3.put(marker(), "last " + last);
            assertThat(pass(prefix(), LAST_WINS)).isEqualTo(Result.UPLOADED);
            assertThat(rows()).containsExactly(last == 1 ? "k,one" : "k,other");
        }
    }

    @Test
    void exportWithFewerFilesIsLoaded() {
        export(1);
        pass(prefix(), "");
        PARTS.forEach(part -> s3.delete(key(part)));
        s3.put(key(0), fileOf(2));
        s3.put(marker(), "fewer");
        assertThat(pass(prefix(), "")).isEqualTo(Result.UPLOADED);
        assertHolds(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prefixWaitsForAFileThatIsStillBeingUploaded(boolean isMinio) {
        bucket = isMinio ? takingAPrefixForAWholeKey() : bucket;
        PARTS.subList(0, 3).forEach(part -> s3.put(key(part), HEADER + rowsOf(1, part)));
        String upload = s3.client()
                .createMultipartUpload(
                        request -> request.bucket(S3Server.BUCKET).key(key(3)))
                .uploadId();
        assertThat(pass(prefix(), ",'quiet_seconds':1")).isEqualTo(Result.WAITING);
        s3.client()
                .abortMultipartUpload(
                        request -> request.bucket(S3Server.BUCKET).key(key(3)).uploadId(upload));
        s3.put(key(3), HEADER + rowsOf(1, 3));
        assertThat(pass(prefix(), ",'quiet_seconds':1")).isEqualTo(Result.UPLOADED);
        assertHolds(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void markerThatIsCopiedFirstWaitsForAFileThatIsStillBeingUploaded(boolean isEmptied) {
        loadOneAndCopyAllButTheLastPartOfTheNext(isEmptied);
        s3.client()
                .createMultipartUpload(
                        request -> request.bucket(S3Server.BUCKET).key(key(3)));
        assertThat(pass(prefix(), "")).isEqualTo(Result.WAITING);
        assertHolds(1);
    }

    /** The listing is that of a whole export which skips unchanged files. */
    @Test
    @KnownBug("r4-client-3")
    void markerThatIsCopiedBeforeAFileThatComesInOneRequestLoadsNoMixedTable() {
        loadOneAndCopyAllButTheLastPartOfTheNext(/* isEmptied= */ false);
        pass(prefix(), "");
        assertHolds(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void partThatFollowsAMarkerThatWasLoadedFailsEachPassUntilANewMarker(boolean isEmptied) throws Exception {
        loadOneAndCopyAllButTheLastPartOfTheNext(isEmptied);
        assertThat(pass(prefix(), "")).isEqualTo(Result.UPLOADED);
        s3.put(key(3), HEADER + rowsOf(2, 3));
        assertThat(List.of(pass(prefix(), ""), pass(prefix(), ""))).containsOnly(Result.FAILED);
        assertThat(messageOfPass(prefix(), "")).contains("may be partial");
        awaitLaterServerTime();
        s3.put(marker(), "night 2 again");
        assertThat(pass(prefix(), "")).isEqualTo(Result.UPLOADED);
        assertHolds(2);
    }

    /** SeaweedFS doesn't say when an upload began. */
    @Test
    void deadUploadWithAPartHoldsUpNoLaterExport() throws Exception {
        beginUploadWithAPart();
        awaitLaterServerTime();
        export(1);
        assertThat(pass(prefix(), "")).isEqualTo(Result.UPLOADED);
        assertHolds(1);
    }

    /** The bucket shows the same while the first part of a live upload is on its way, so the first pass waits. */
    @Test
    void deadUploadWithoutPartsHoldsUpNoExportThatFollowsItsSighting() throws Exception {
        replace("", fileOf(0)).ok();
        beginUpload();
        export(1);
        assertThat(pass(prefix(), "")).isEqualTo(Result.WAITING);
        awaitLaterServerTime();
        export(2);
        assertThat(pass(prefix(), "")).isEqualTo(Result.UPLOADED);
        assertHolds(2);
    }

    @Test
    void deadUploadWithoutPartsHoldsUpNoFirstLoad() throws Exception {
        beginUpload();
        awaitLaterServerTime();
        export(1);
        assertThat(pass(prefix(), "")).isEqualTo(Result.UPLOADED);
    }

    /** There is no table to note the sighting in, and no marker to believe. */
    @Test
    @KnownBug("r4-vsync-4")
    void deadUploadWithoutPartsHoldsUpNoFirstLoadOfAnExportWithoutAMarker() {
        beginUpload();
        PARTS.forEach(part -> s3.put(key(part), HEADER + rowsOf(1, part)));
        assertThat(pass(prefix(), ",'quiet_seconds':1")).isEqualTo(Result.UPLOADED);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void liveUploadHoldsUpEveryPass(boolean isEmptied, boolean hasPart) {
        loadOneAndCopyAllButTheLastPartOfTheNext(isEmptied);
        if (hasPart) {
            beginUploadWithAPart();
        } else {
            beginUpload();
        }
        List<Pass> passes = new ArrayList<>();
        Sync running = sync(prefix(), "", passes);
        assertThat(List.of(running.once(), running.once())).containsOnly(false);
        assertThat(passes).extracting(Pass::result).containsOnly(Result.WAITING);
        assertHolds(1);
    }

    private String beginUpload() {
        return s3.client()
                .createMultipartUpload(
                        request -> request.bucket(S3Server.BUCKET).key(key(3)))
                .uploadId();
    }

    private void beginUploadWithAPart() {
        String upload = beginUpload();
        s3.client()
                .uploadPart(
                        request -> request.bucket(S3Server.BUCKET)
                                .key(key(3))
                                .uploadId(upload)
                                .partNumber(1),
                        RequestBody.fromString(HEADER));
    }

    /** Its times are in whole seconds, and the sync rounds a sighting up. */
    private void awaitLaterServerTime() throws Exception {
        Instant roundedUp = serverTime().plusSeconds(1);
        Installation.await(
                "the S3 server's clock has moved on", () -> serverTime().isAfter(roundedUp));
    }

    private Instant serverTime() {
        s3.put("clock", "x");
        return s3.client()
                .headObject(request -> request.bucket(S3Server.BUCKET).key("clock"))
                .lastModified();
    }

    private void loadOneAndCopyAllButTheLastPartOfTheNext(boolean isEmptied) {
        export(1);
        pass(prefix(), "");
        if (isEmptied) {
            s3.delete(marker());
            PARTS.forEach(part -> s3.delete(key(part)));
        }
        PARTS.subList(0, 3).forEach(part -> s3.put(key(part), HEADER + rowsOf(2, part)));
        s3.put(marker(), "night 2");
    }

    @Test
    void mergeThatIsSavedWhileAPrefixIsWatchedStays() {
        replace("", fileOf(1)).ok();
        export(2);
        turn = () -> http.post(table + "/merge", HEADER + "merged,1\n").ok();
        assertThat(pass(prefix(), "")).isEqualTo(Result.UPLOADED);
        assertThat(rows()).contains("merged,1", "k00,102");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mergeDuringAWatchThatIsCutStaysWhicheverExportFollows(boolean follows) {
        replace("", fileOf(1)).ok();
        export(2);
        turn = () -> {
            http.post(table + "/merge", HEADER + "k00,merged\n").ok();
            throw new IllegalStateException("killed");
        };
        assertThat(pass(prefix(), "")).isEqualTo(Result.FAILED);
        turn = () -> {};
        if (follows) {
            export(3);
        }
        assertThat(pass(prefix(), "")).isEqualTo(Result.UPLOADED);
        assertThat(rows()).contains("k00,merged", follows ? "k01,103" : "k01,102");
    }

    @Test
    void partThatIsCutToNothingBesideItsMarkerIsNotLeftOut() throws InterruptedException {
        export(1);
        pass(prefix(), "");
        export(2);
        // A bucket's times count whole seconds.
        Thread.sleep(1100);
        s3.put(key(3), "");
        assertThat(pass(prefix(), "")).isEqualTo(Result.WAITING);
        assertHolds(1);
    }

    @ParameterizedTest
    @CsvSource({
        "_delta_log/0.json, a Delta table",
        ".hoodie/hoodie.properties, a Hudi table",
        "metadata/v3.metadata.json, an Iceberg table",
        "_started_7, Databricks run 7"
    })
    void noFolderOfALakeTableIsTakenForAnExport(String log, String cause) {
        s3.put(tenantName + "/" + log, "{}");
        s3.put(tenantName + "/data/day=1/part-0-tid-7-0.csv", fileOf(1));
        for (String below : List.of("", "data/", "data/day=1/")) {
            assertThat(messageOfPass(prefix() + below, ",'quiet_seconds':1")).contains(cause);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"data/00000-0.parquet", "day=1/part-0-3f2b8c1e-0000-4000-8000-123456789abc.c000.parquet"})
    void folderThatMayBeALakeTablesIsRefusedIfItsKeysMayNotLookAboveIt(String file) {
        String folder = file.substring(0, file.indexOf('/') + 1);
        s3.put(tenantName + "/metadata/v1.metadata.json", "{}");
        s3.put(tenantName + "/" + file, fileOf(1));
        bucket = new DelegatingS3Client(s3.client()) {
            @Override
            public ListObjectsV2Response listObjectsV2(ListObjectsV2Request request) {
                if (!request.prefix().startsWith(tenantName + "/" + folder)) {
                    throw S3Exception.builder().statusCode(403).build();
                }
                return super.listObjectsV2(request);
            }
        };
        assertThat(messageOfPass(prefix() + folder, ",'quiet_seconds':1")).contains("may not list");

        s3.put(tenantName + "/" + folder + "_SUCCESS", "whole");
        assertThat(pass(prefix() + folder, "")).isEqualTo(Result.UPLOADED);
    }

    @Test
    void sameBytesUnderOtherNamesTagsTimesOrAddressesMakeNoVersion() {
        export(1);
        pass(prefix(), "");
        for (int part : PARTS) {
            s3.delete(key(part));
            s3.put(key(part) + ".again", HEADER + rowsOf(1, part));
        }
        s3.put(marker(), "again");
        assertThat(pass(prefix(), "")).isEqualTo(Result.UNCHANGED);

        write(tenantName, 0, fileOf(2), true);
        assertThat(pass(url("both") + "?signature=1", "")).isEqualTo(Result.UPLOADED);
        write(tenantName, 0, fileOf(2), true);
        s3.put(tenantName + ".csv", fileOf(2));
        for (String from : List.of(
                url("both") + "?signature=1", url("both") + "?signature=2", "s3://exports/" + tenantName + ".csv")) {
            assertThat(pass(from, "")).as(from).isEqualTo(Result.UNCHANGED);
        }
        assertThat(http.get(table).version()).isEqualTo(2);
    }

    @Test
    void fileThatIsPutBackWithItsOldTimeIsLoaded() {
        write(tenantName, 0, fileOf(2), true);
        pass(url("time"), "");
        fileTime = fileTime.minusSeconds(3600);
        write(tenantName, 0, fileOf(1), true);
        assertThat(pass(url("time"), "")).isEqualTo(Result.UPLOADED);
        assertHolds(1);
    }

    @Test
    void fileThatKeepsItsTagAndTimeIsLoadedWithinVerifySeconds() throws Exception {
        write(tenantName, 0, fileOf(1), true);
        pass(url("both"), "");
        fileTime = fileTime.minusSeconds(1);
        write(tenantName, 0, fileOf(2), true);
        assertThat(pass(url("both"), "")).isEqualTo(Result.UNCHANGED);
        Installation.await("the file is read whole", () -> pass(url("both"), ",'verify_seconds':1") == Result.UPLOADED);
        assertHolds(2);
    }

    @Test
    void linkIsFollowedToAFileWithTheSameTagAndKeepsItsOwnEnding() {
        write("first", 0, fileOf(1), true);
        fileTime = fileTime.minusSeconds(1);
        write("second", 0, fileOf(2), true);
        String link = url("link") + ".tsv";
        assertThat(List.of(pass(link, ""), pass(link, ""))).containsExactly(Result.UPLOADED, Result.UNCHANGED);
        write("moved", 0, "", true);
        assertThat(pass(link, "")).isEqualTo(Result.UPLOADED);
        assertHolds(2);
        assertThat(names.getLast()).endsWith(".tsv");
    }

    /** The tags are made here as release 0.3.0-preview made them. */
    @Test
    void tagsOfTheLastReleaseStillMatch() {
        export(2);
        List<S3Object> listed = s3.client()
                .listObjectsV2(request -> request.bucket(S3Server.BUCKET).prefix(tenantName + "/"))
                .contents();
        storeTag(prefix(), identityOf(listed.subList(1, listed.size())) + " " + identityOf(listed.subList(0, 1)));
        assertThat(pass(prefix(), "")).isEqualTo(Result.UNCHANGED);
        s3.delete(key(3));
        s3.put(key(4), HEADER + rowsOf(2, 3));
        s3.put(marker(), "again");
        assertThat(pass(prefix(), "")).as("the same bytes again").isEqualTo(Result.UNCHANGED);

        write(tenantName, 0, fileOf(2), true);
        storeTag(url("both"), digest(fileOf(2)) + " Sat, 09 Jan 2027 06:00:00 GMT|\"5-5\"");
        assertThat(pass(url("both"), "")).isEqualTo(Result.UNCHANGED);
        assertHolds(1);
    }

    /**
     * Each night a pass begins one step later.
     *
     * @param stalls whether the writer then stands still. If not, it takes a step at each pause
     */
    private void catchAtEachStep(String from, String fields, boolean stalls, IntFunction<List<Runnable>> writer) {
        int night = http.get(table).status() == 404 ? 0 : (int) http.get(table).version();
        for (int caughtAt = night == 0 ? 0 : 1;
                caughtAt < writer.apply(night + 1).size();
                caughtAt++) {
            Queue<Runnable> steps = new ArrayDeque<>(writer.apply(++night));
            if (caughtAt > 0) {
                IntStream.range(0, caughtAt).forEach(_ -> steps.remove().run());
                turn = () -> Stream.ofNullable(stalls ? null : steps.poll()).forEach(Runnable::run);
                boolean isLoaded = pass(from, fields) == Result.UPLOADED;
                assertHolds(isLoaded ? night : night - 1);
            }
            steps.forEach(Runnable::run);
            turn = () -> {};
            // A server's time may hold a last pass back, but not one whose quiet time is too short for a second look.
            assertThat(pass(from, fields.replace("20", "1"))).isIn(Result.UPLOADED, Result.UNCHANGED);
            assertHolds(night);
            assertThat(http.get(table).version()).isEqualTo(night);
        }
    }

    private void loadOneAndDeleteOfTheNext(int part) {
        export(1);
        pass(prefix(), "");
        export(2);
        s3.delete(key(part));
        pass(prefix(), "");
    }

    private void export(int night) {
        PARTS.forEach(part -> s3.put(key(part), HEADER + rowsOf(night, part)));
        s3.put(marker(), "night " + night);
    }

    private void exportWithManifest(int night) {
        PARTS.forEach(part -> s3.put(key(part), HEADER + rowsOf(night, part)));
        putManifest(night);
    }

    /** As Redshift writes it. */
    private void putManifest(int night) {
        s3.put(
                tenantName + "/manifest",
                PARTS.stream()
                        .map(part -> "{\"url\": \"s3://exports/%s\", \"meta\": {\"content_length\": %d}}"
                                .formatted(key(part), (HEADER + rowsOf(night, part)).length()))
                        .collect(Collectors.joining(",", "{\"entries\": [", "]}")));
    }

    /** As MinIO does in its list of open uploads. */
    private S3Client takingAPrefixForAWholeKey() {
        return new DelegatingS3Client(s3.client()) {
            @Override
            public ListMultipartUploadsResponse listMultipartUploads(ListMultipartUploadsRequest request) {
                ListMultipartUploadsResponse all = super.listMultipartUploads(request);
                return all.copy(exact -> exact.uploads(all.uploads().stream()
                        .filter(upload ->
                                request.prefix() == null || upload.key().equals(request.prefix()))
                        .toList()));
            }
        };
    }

    private void write(String name, long offset, String text, boolean truncates) {
        try (RandomAccessFile file = new RandomAccessFile(site.resolve(name).toFile(), "rw")) {
            if (truncates) {
                file.setLength(offset);
            }
            file.seek(offset);
            file.write(text.getBytes(UTF_8));
            fileTime = fileTime.plusSeconds(1);
            Files.setLastModifiedTime(site.resolve(name), FileTime.from(fileTime));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void storeTag(String from, String stamp) {
        almanac.table(tenantName, "prices")
                .replace(
                        Csv.of(fileOf(1)),
                        UploadOptions.DEFAULT.source(UUID.randomUUID() + " " + digest(from) + " " + stamp));
    }

    private static String identityOf(List<S3Object> objects) {
        return digest(objects.stream()
                .map(object ->
                        String.join(" ", object.eTag(), "" + object.size(), "" + object.lastModified(), object.key()))
                .collect(Collectors.joining("\n")));
    }

    private static String digest(String text) {
        return HexFormat.of().formatHex(Sha256.of(text), 0, 16);
    }

    private Result pass(String from, String fields) {
        List<Pass> passes = new ArrayList<>();
        sync(from, fields, passes).once();
        return passes.getLast().result();
    }

    /** Of one that doesn't make the table current. */
    private String messageOfPass(String from, String fields) {
        List<Pass> passes = new ArrayList<>();
        assertThat(sync(from, fields, passes).once()).isFalse();
        return passes.getLast().message();
    }

    private Sync sync(String from, String fields, List<Pass> passes) {
        String json = "{'sources':[{'table':'%s/prices','from':'%s'%s}]}".formatted(tenantName, from, fields);
        return new Sync(
                almanac,
                Sources.parse(json.replace('\'', '"').getBytes(UTF_8)),
                _ -> bucket,
                spool,
                (file, name) -> {
                    names.add(name);
                    return Csv.of(file);
                },
                _ -> turn.run(),
                passes::add);
    }

    private String url(String kind) {
        return "http://" + nginx.url().getAuthority() + "/" + kind + "/" + tenantName;
    }

    private String prefix() {
        return "s3://exports/" + tenantName + "/";
    }

    private String key(int part) {
        return tenantName + "/part-" + part + ".csv";
    }

    private String marker() {
        return tenantName + "/_SUCCESS";
    }

    private static String rowsOf(int night, int part) {
        return "k%1$d0,%2$d\nk%1$d1,%2$d\n".formatted(part, 100 + night);
    }

    private static String fileOf(int night) {
        return PARTS.stream().map(part -> rowsOf(night, part)).collect(Collectors.joining("", HEADER, ""));
    }

    private void assertHolds(int night) {
        assertThat(rows()).isEqualTo(fileOf(night).lines().skip(1).toList());
    }
}
