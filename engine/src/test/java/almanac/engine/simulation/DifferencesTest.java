package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Pointer;
import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limit;
import almanac.engine.core.Settings;
import almanac.engine.core.TableName;
import almanac.engine.port.Body;
import almanac.engine.port.ObjectStore;
import almanac.engine.protocol.UploadResult;
import almanac.engine.upload.LastFiles;
import almanac.format.keyed.FileRef;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.FileLayer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that are much like the previous one. The {@link Auditor} compares each version with the model. */
class DifferencesTest {
    private static final String VALUE = "x".repeat(40);
    private static final int ROWS = 1000;
    private static final int KEYED_ROWS = 60;

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void nightlyFileSharesThePreviousOnesRowFiles(boolean inParts, boolean shuffled) {
        Scene.nightly(scene -> {
            List<String> rows = first(scene, ROWS);
            RowSet before = layer(scene).rowSet();
            scene.patch("k7", "a=edited");
            rows.set(500, "k500,new");
            rows.remove(900);
            rows.add(300, "added,new");
            if (shuffled) {
                Collections.shuffle(rows, new Random(1));
            }

            UploadResult result = send(scene, inParts, rows);

            assertThat(result.changes()).isEqualTo(new FileChanges(1, 1, 1));
            assertThat(scene.snapshot().commit().fileChanges()).isEqualTo(result.changes());
            assertThat(layer(scene).rowSet()).isEqualTo(before);
            assertThat(scene.rows())
                    .hasSize(ROWS)
                    .contains("k7,edited", "k500,new", "added,new")
                    .noneMatch(row -> row.startsWith("k900,"));
            scene.settle();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, KEYED_ROWS, ROWS})
    void identicalFileAddsNoFile(int count) {
        Scene.nightly(scene -> {
            List<String> rows = first(scene, count);
            FileLayer before = layer(scene);

            assertThat(send(scene, false, rows).changes()).isEqualTo(FileChanges.NONE);
            assertThat(layer(scene)).isEqualTo(before);
            scene.settle();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {KEYED_ROWS, ROWS})
    void differencesAreMergedAndInTheEndFolded(int count) {
        Scene.nightly(scene -> {
            List<String> rows = first(scene, count);
            Random random = new Random(2);
            List<Integer> layers = new ArrayList<>();
            int differences = 0;
            for (int night = 0; night < 30; night++) {
                for (int change = 0; change <= count / 200; change++) {
                    rows.remove(random.nextInt(rows.size()));
                    // Keys that an earlier night added or removed come and go.
                    String key = "k" + random.nextInt(count + 20) + ",";
                    rows.removeIf(row -> row.startsWith(key));
                    rows.add(random.nextInt(rows.size()), key + night + VALUE);
                }
                long upload = send(scene, night % 2 == 0, rows).upload();
                differences +=
                        scene.call(engine -> engine.node().table(TABLE).base().owners())
                                        .contains(upload)
                                ? 0
                                : 1;
                scene.outside.sleep(500);
                layers.add(layer(scene).differences().size());
                assertThat(scene.rows()).containsExactlyInAnyOrderElementsOf(rows);
            }
            // Beside a file of 3 KB, the headers and filters of a run may take it past its room.
            assertThat(differences).isGreaterThanOrEqualTo(count == ROWS ? 30 : 25);
            assertThat(layers.subList(1, 30)).contains(0);
            assertThat(layers).allMatch(runs -> runs <= 9);
            scene.settle();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void fileThatChangesCharacterHalfwayIsStoredWhole(boolean inParts) {
        Scene.nightly(scene -> {
            List<String> rows = first(scene, ROWS);
            rows.set(3, "k3,changed last night");
            send(scene, inParts, rows);
            for (int row = ROWS / 2; row < ROWS; row++) {
                rows.set(row, "k" + row + ",y" + VALUE);
            }

            assertThat(send(scene, inParts, rows).changes()).isEqualTo(new FileChanges(0, ROWS - ROWS / 2, 0));
            assertThat(layer(scene).differences()).isEmpty();
            assertThat(scene.rows()).containsExactlyInAnyOrderElementsOf(rows);
            scene.settle();
        });
    }

    /** Rows are compared in the previous file's codec, and only a file of a megabyte gets one with a dictionary. */
    @Test
    void fileThatIsStoredWholeKeepsNoValueOfThePreviousOne() {
        Scene.withSizes(
                new Settings.Sizes(1000, 1000, 1 << 18, 1 << 20, 1 << 18, 1 << 19, 1 << 20, 20), 3000, scene -> {
                    scene.auditor.stop();
                    String secret = "Secret-Value";
                    List<String> rows = IntStream.range(0, 30_000)
                            .mapToObj(row -> "k" + row + "," + (row % 9 == 0 ? secret : VALUE.repeat(2)))
                            .toList();
                    send(scene, false, rows);
                    scene.outside.sleep(200);
                    List<String> left =
                            rows.stream().filter(row -> !row.contains(secret)).toList();
                    long id = open(scene);

                    putPart(scene, id, 1, left.stream().limit(20_000));
                    putPart(scene, id, 2, left.stream().skip(20_000).map(row -> row + "y"));
                    commit(scene, id, 2);

                    assertThat(layer(scene).differences()).isEmpty();
                    assertThat(storedText(scene).contains(secret)).isFalse();
                });
    }

    private static long open(Scene scene) {
        return scene.call(engine -> engine.builder().parts().open(TABLE, new Caller("", "open"), Scene.options("")))
                .upload();
    }

    private static UploadResult commit(Scene scene, long id, int parts) {
        return scene.call(engine -> {
            engine.builder().parts().commit(TABLE, new Caller("", "commit"), id, parts);
            return engine.builder().parts().awaitResult(TABLE, id);
        });
    }

    private static void putPart(Scene scene, long id, int number, Stream<String> rows) {
        Ask ask = scene.upload(TABLE, "", Stream.concat(Stream.of("id,a"), rows).toArray(String[]::new));
        Body body = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, false);
        scene.call(engine -> engine.builder()
                .parts()
                .putPart(TABLE, new Caller("", "part" + number), id, number, body, Encoding.PLAIN));
    }

    private static String storedText(Scene scene) {
        List<FileRef> files = layer(scene).files();
        return scene.call(engine -> files.stream()
                .map(file -> engine.node().await(engine.node().files().readOnce(file, ObjectStore.Lane.BULK)))
                .map(bytes -> new String(bytes, ISO_8859_1))
                .collect(Collectors.joining()));
    }

    @Test
    void rowThatDiffersFromARepeatedOneIsADuplicate() {
        Scene.nightly(scene -> {
            List<String> rows = first(scene, ROWS);
            rows.add("k5," + VALUE);
            assertThat(send(scene, false, rows).rows()).isEqualTo(ROWS);

            rows.add("k6,other");
            assertRefused(ErrorCode.DUPLICATE_KEY, () -> send(scene, false, rows));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"k6,merged,", "k6,,true", "k6,other,"})
    void mergeOfAKeyDoesNotHideItsDifferingRows(String merged) {
        Scene.nightly(scene -> assertRefused(
                ErrorCode.DUPLICATE_KEY, () -> sendAgainBeforeMerges(scene, "k6,other", merged, "k7,later,")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"k6,merged,", "k6,,true"})
    void equalRowsOnBothSidesOfAMergeAreNoDuplicate(String merged) {
        Scene.nightly(scene -> {
            List<String> rows = first(scene, ROWS);
            scene.auditor.stop();
            long id = open(scene);
            putPart(scene, id, 1, rows.stream());
            scene.replace("mode=merge&delete_column=gone", "id,a,gone", merged);
            scene.replace("mode=merge", "id,a", "k7,later");
            scene.outside.sleep(200);
            putPart(scene, id, 2, Stream.of("k6," + VALUE));
            assertThat(commit(scene, id, 2).rows()).isEqualTo(ROWS);
        });
    }

    /** With many new rows, the file is stored whole. */
    @ParameterizedTest
    @ValueSource(ints = {0, ROWS})
    void mergeThatBringsOneOfAKeysDifferingRowsDoesNotHideTheOther(int newRows) {
        Scene.nightly(scene ->
                assertRefused(ErrorCode.DUPLICATE_KEY, () -> sendAroundAMerge(scene, VALUE, "other", newRows)));
        Scene.nightly(scene ->
                assertRefused(ErrorCode.DUPLICATE_KEY, () -> sendAroundAMerge(scene, "other", VALUE, newRows)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, ROWS})
    void rowThatIsSentTwiceIsNoDuplicateWhicheverSideOfAMergeItRepeats(int newRows) {
        Scene.nightly(scene -> sendAroundAMerge(scene, VALUE, VALUE, newRows));
        Scene.nightly(scene -> sendAroundAMerge(scene, "other", "other", newRows));
    }

    @Test
    void comparedPartsOutlastTheHistoryOfAColumnThatIsAddedMeanwhile() {
        Scene.nightly(scene -> {
            List<String> rows = first(scene, ROWS);
            rows.set(6, "k6,changed");
            scene.auditor.stop();
            long id = open(scene);
            putPart(scene, id, 1, rows.stream());
            ColumnChangesTest.add(scene, "b");
            LastingDeletionsTest.ageAndMerge(scene);
            scene.outside.sleep(4 * Scene.SHORT_HISTORY_MILLIS);

            assertThat(commit(scene, id, 1).rows()).isEqualTo(ROWS);

            assertThat(scene.rows()).contains("k5," + VALUE + ",", "k6,changed,");
        });
    }

    @Test
    void builderThatLagsKnowsNoLastFileAfterAMerge() {
        Scene.nightly(scene -> {
            first(scene, ROWS);
            scene.outside.sleep(1000);
            Machine other = scene.cluster.machine("build-2");
            LastFiles.Known before = scene.outside.await(other.serve(engine -> new LastFiles(engine.node()).of(TABLE)));
            assertThat(before).isNotNull();
            Network.Hold feed = scene.network.holdReplies(
                    Scene.starting("feed").and(message -> message.from().equals(other.id)));
            scene.replace("mode=merge", "id,a", "k6,other");

            CompletableFuture<Boolean> isKnown = other.serve(engine -> new LastFiles(engine.node()).of(TABLE) != null);
            scene.outside.sleep(300);
            feed.release();

            assertThat(scene.outside.await(isKnown)).isFalse();
        });
    }

    @Test
    void soDoThoseThatCameBetweenTwoAddedColumns() {
        Scene.nightly(scene -> {
            List<String> rows = first(scene, ROWS);
            scene.auditor.stop();
            long id = open(scene);
            ColumnChangesTest.add(scene, "b");
            putWidePart(scene, id, rows.stream());
            ColumnChangesTest.add(scene, "c");
            LastingDeletionsTest.ageAndMerge(scene);
            scene.outside.sleep(4 * Scene.SHORT_HISTORY_MILLIS);

            assertThat(commit(scene, id, 1).rows()).isEqualTo(ROWS);

            assertThat(scene.rows()).contains("k5," + VALUE + ",,");
        });
    }

    @Test
    void mergeHidesNoDuplicateInAFileWithAColumnFromAfterItsBase() {
        Scene.nightly(scene -> {
            List<String> rows = first(scene, ROWS);
            scene.auditor.stop();
            long id = open(scene);
            ColumnChangesTest.add(scene, "b");
            putWidePart(scene, id, Stream.concat(rows.stream(), Stream.of("k6,other")));
            scene.replace("mode=merge", "id,a,b", "k6,other,");

            assertRefused(ErrorCode.DUPLICATE_KEY, () -> commit(scene, id, 1));
        });
    }

    @Test
    void norInOneWhoseDeclaredBaseHadOtherRowFiles() {
        Scene.aged(scene -> {
            scene.replace("", Scene.file(ROWS, "before"));
            scene.replace("mode=merge", Scene.file(ROWS, VALUE));
            scene.auditor.stop();
            long id = scene.call(engine -> engine.builder()
                            .parts()
                            .open(TABLE, new Caller("", "open"), Scene.options("base=1&on_conflict=rebase")))
                    .upload();
            putPart(
                    scene,
                    id,
                    1,
                    Stream.concat(Stream.of(Scene.file(ROWS, VALUE)).skip(1), Stream.of("k6,before")));

            assertRefused(ErrorCode.DUPLICATE_KEY, () -> commit(scene, id, 1));
        });
    }

    private static void putWidePart(Scene scene, long id, Stream<String> rows) {
        String[] lines =
                Stream.concat(Stream.of("id,a,b"), rows.map(row -> row + ",")).toArray(String[]::new);
        Csv part =
                ((Intent.Replace) scene.upload(TABLE, "", lines).intent).parts().getFirst();
        scene.call(engine -> engine.builder()
                .parts()
                .putPart(TABLE, new Caller("", "part"), id, 1, part.body(scene.outside, 0, false), Encoding.PLAIN));
    }

    /** Between its two rows of a key, a merge changes that key to {@code other}. Its base then leaves the history. */
    private static void sendAroundAMerge(Scene scene, String before, String after, int newRows) {
        List<String> rows = first(scene, ROWS);
        rows.set(6, "k6," + before);
        scene.auditor.stop();
        long id = open(scene);
        putPart(
                scene,
                id,
                1,
                Stream.concat(rows.stream(), IntStream.range(0, newRows).mapToObj(row -> "new" + row + "," + VALUE)));
        scene.replace("mode=merge", "id,a", "k6,other");
        scene.outside.sleep(200);
        putPart(scene, id, 2, Stream.of("k6," + after));
        scene.outside.sleep(4 * Scene.SHORT_HISTORY_MILLIS);
        UploadResult result = commit(scene, id, 2);
        assertThat(result.rows()).isEqualTo(ROWS + newRows);
        assertThat(scene.rows()).contains("k6,other").hasSize(ROWS + newRows);
    }

    private static void sendAgainBeforeMerges(Scene scene, String again, String... merged) {
        List<String> rows = first(scene, ROWS);
        scene.auditor.stop();
        long id = open(scene);
        putPart(scene, id, 1, Stream.concat(rows.stream(), Stream.of(again)));
        Stream.of(merged).forEach(row -> scene.replace("mode=merge&delete_column=gone", "id,a,gone", row));
        commit(scene, id, 1);
    }

    @Test
    void rowThatAnEarlierNightAddedIsFoundGoneWithNoLookupAfterTheLastByte() {
        Scene.nightly(scene -> {
            List<String> rows = first(scene, ROWS);
            rows.set(500, "k500,new");
            send(
                    scene,
                    false,
                    Stream.concat(rows.stream(), Stream.of("goes,1", "changes,1", "stays,1"))
                            .toList());
            scene.auditor.stop();
            rows.addAll(List.of("changes,2", "stays,1"));
            long id = open(scene);
            putPart(scene, id, 1, rows.stream());
            scene.outside.sleep(500);
            List<Network.Message> late = new ArrayList<>();
            scene.network.watch(late::add);

            assertThat(commit(scene, id, 1).changes()).isEqualTo(new FileChanges(0, 1, 1));
            assertThat(late).noneMatch(Scene.starting("Find-rows"));
            assertThat(scene.rows()).containsExactlyInAnyOrderElementsOf(rows);
        });
    }

    @Test
    void rowsThatSeemedGoneWhileTheFileArrivedStayIfTheyComeAtItsEnd() {
        Scene.nightly(scene -> {
            List<String> rows = first(scene, ROWS);
            rows.removeIf(row -> row.matches("k(300|500|700|701),.*"));
            rows.addAll(List.of("k300," + VALUE, "k700,changed"));
            Ask ask = scene.upload(
                    TABLE, "", Stream.concat(Stream.of("id,a"), rows.stream()).toArray(String[]::new));
            Iterator<String> lines =
                    Stream.concat(Stream.of("id,a"), rows.stream()).iterator();
            List<Network.Message> sent = new ArrayList<>();
            List<Network.Message> beforeLastByte = new ArrayList<>();
            scene.network.watch(sent::add);
            Body body = () -> {
                beforeLastByte.addAll(sent.subList(beforeLastByte.size(), sent.size()));
                return scene.outside
                        .timer(1)
                        .thenApply(_ -> (lines.hasNext() ? lines.next() + "\n" : "").getBytes(UTF_8));
            };

            assertThat(scene.call(engine -> Scene.replace(engine, ask, body)).changes())
                    .isEqualTo(new FileChanges(0, 1, 2));
            assertThat(beforeLastByte).filteredOn(Scene.starting("Name-rows")).hasSize(3);
            assertThat(scene.rows()).containsExactlyInAnyOrderElementsOf(rows);
        });
    }

    @Test
    void holdersThatAreSilentOnlyWhileTheFileArrivesDoNotMakeTheBuilderFetchTheLastOne() {
        Scene.aged(scene -> {
            List<String> rows = first(scene, ROWS);
            scene.auditor.stop();
            rows.remove(300);
            Ask ask = scene.upload(
                    TABLE, "", Stream.concat(Stream.of("id,a"), rows.stream()).toArray(String[]::new));
            Iterator<String> lines =
                    Stream.concat(Stream.of("id,a"), rows.stream()).iterator();
            Network.Hold silence = scene.network.holdRequests(Scene.starting("Name-rows"));
            List<Network.Message> sent = new ArrayList<>();
            scene.network.watch(sent::add);
            Body body = () -> {
                String line = lines.hasNext() ? lines.next() + "\n" : "";
                if (line.isEmpty()) {
                    silence.release();
                }
                return scene.outside
                        .timer(line.startsWith("k900,") ? 200_000 : 1)
                        .thenApply(_ -> line.getBytes(UTF_8));
            };

            assertThat(scene.call(engine -> Scene.replace(engine, ask, body)).changes())
                    .isEqualTo(new FileChanges(0, 0, 1));
            assertThat(sent)
                    .filteredOn(Scene.starting("stream base"))
                    .as("each is read once, to check it")
                    .isNotEmpty()
                    .doesNotHaveDuplicates();
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"probe base", "Shard-rows"})
    void fileWhoseFirstSampleIsSlowIsStillADifference(String slowCall) {
        Scene.aged(scene -> {
            List<String> rows = first(scene, ROWS / 2);
            RowSet before = layer(scene).rowSet();
            rows.set(5, "k5,new");
            Network.Hold slow = scene.network.holdRequests(Scene.starting(slowCall));
            scene.outside.after(4_500_000, slow::release);

            send(scene, false, rows);

            assertThat(layer(scene).rowSet()).isEqualTo(before);
        });
    }

    @Test
    void fileThatIsNotSentAgainMeetsTheEditsLikeOneThatIs() {
        Scene.nightly(scene -> {
            String[] lines = file(ROWS, VALUE);
            scene.replace("", lines);
            scene.patch("k7", "a=edited");
            String digest = lastFile(scene).digest();

            Ask again = scene.upload(TABLE, "", lines);
            UploadResult result = repeat(scene, again, digest);
            assertThat(result.changes()).isEqualTo(FileChanges.NONE);
            assertThat(result.edits().kept()).isEqualTo(1);
            assertThat(scene.send(again)).as("a retry with the file").isEqualTo(result.version());
            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> repeat(scene, again, "other"));

            repeat(scene, scene.upload(TABLE, "overwrite_edits=true", lines), digest);
            assertThat(scene.rows()).contains("k7," + VALUE);
            scene.settle();
        });
    }

    @Test
    void fileIsKnownOnlyWhileTheTableHasItWhole() {
        Scene.nightly(scene -> {
            String[] lines = file(ROWS, VALUE);
            scene.replace("", lines);
            String digest = lastFile(scene).digest();
            assertRefused(
                    ErrorCode.FILE_UNKNOWN, () -> repeat(scene, scene.upload(TABLE, "rename=a:b", lines), digest));

            scene.replace("mode=merge", "id,a", "k1,merged");
            Ask again = scene.upload(TABLE, "overwrite_merges=true", lines);
            assertThat(lastFile(scene)).isNull();
            assertRefused(ErrorCode.FILE_UNKNOWN, () -> repeat(scene, again, digest));
            scene.send(again);
            assertThat(scene.rows()).contains("k1," + VALUE);

            scene.auditor.stop();
            layer(scene).files().forEach(scene.cluster.objects::lose);
            assertRefused(ErrorCode.FILE_UNKNOWN, () -> repeat(scene, scene.upload(TABLE, "", lines), digest));
        });
    }

    /** Each table's file travels in the pack, and a copy reads only the bytes that its pointer marks as fresh. */
    @Test
    void stormOfRepeatedSmallFilesShipsNoRowToTheCopies() {
        Scene.small(scene -> {
            List<TableName> tables = IntStream.range(0, 20)
                    .mapToObj(number -> new TableName("acme", "t" + number))
                    .toList();
            Runnable storm = () -> tables.stream()
                    .map(table -> scene.start(scene.upload(table, "", file(200, table + VALUE))))
                    .toList()
                    .forEach(scene.outside::await);
            storm.run();
            scene.outside.sleep(200);
            Map<TableName, List<FileRef>> before = filesOf(scene);

            storm.run();
            scene.outside.sleep(200);

            assertThat(filesOf(scene)).hasSize(20).isEqualTo(before);
            for (TableName table : tables) {
                Pointer pointer = scene.cluster.pointers.get(Pointer.FAMILY, table.toString());
                assertThat(pointer.version()).isEqualTo(2);
                assertThat(pointer.freshBytes()).as("beside 10 KB of rows").isLessThan(200);
            }
        });
    }

    private static Map<TableName, List<FileRef>> filesOf(Scene scene) {
        return scene.auditor.current().stream()
                .collect(Collectors.toMap(
                        saved -> saved.ledger().name,
                        saved -> saved.table().base().files()));
    }

    private static LastFiles.Known lastFile(Scene scene) {
        scene.outside.sleep(200);
        return scene.call(engine -> new LastFiles(engine.node()).of(TABLE));
    }

    private static UploadResult repeat(Scene scene, Ask ask, String digest) {
        return scene.call(
                engine -> engine.builder().uploads().repeat(TABLE, ask.caller, ask.options(), digest, Encoding.PLAIN));
    }

    @Test
    void undoAndRestoreCrossDifferences() {
        Scene.nightly(scene -> {
            List<String> rows = first(scene, ROWS);
            rows.set(1, "k1,second");
            long second = send(scene, false, rows).version();
            rows.set(1, "k1,third");
            scene.undo(send(scene, false, rows));
            assertThat(scene.rows()).contains("k1,second");

            scene.restore(second - 1);
            assertThat(scene.rows()).contains("k1," + VALUE);
            scene.settle();
        });
    }

    /** The builder and the copies still have the rows, so only a look at the store shows the loss. */
    @ParameterizedTest
    @ValueSource(ints = {KEYED_ROWS, ROWS})
    void fileThatTheStoreHasLostIsNotBuiltOn(int count) {
        Scene.nightly(scene -> {
            List<String> rows = first(scene, count);
            send(scene, false, rows);
            scene.auditor.stop();
            List<FileRef> lost = layer(scene).files();
            lost.forEach(scene.cluster.objects::lose);

            send(scene, false, rows);
            assertThat(layer(scene).differences()).isEmpty();
            assertThat(layer(scene).files()).doesNotContainAnyElementsOf(lost);
        });
    }

    @ParameterizedTest
    @CsvSource({"true,60", "false,60", "true,1000", "false,1000"})
    void nightlyFileOfTheSameSizeKeepsWorkingAtTheQuota(boolean inParts, int count) {
        Scene.nightly(scene -> {
            List<String> rows = first(scene, count);
            leaveAFiftieth(scene);
            for (int night = 0; night < 4; night++) {
                for (int row = night; row < count; row += 12) {
                    rows.set(row, "k" + row + "," + "y".repeat(VALUE.length()));
                }
                send(scene, inParts, rows);
                assertThat(scene.rows()).containsExactlyInAnyOrderElementsOf(rows);
            }
            scene.settle();
        });
    }

    @Test
    void mergeCanShrinkATableAtTheQuotaButNotGrowIt() {
        Scene.nightly(scene -> {
            first(scene, ROWS);
            leaveAFiftieth(scene);
            String[] more = Stream.concat(
                            Stream.of("id,a"), IntStream.range(0, 100).mapToObj(row -> "n" + row + "," + VALUE))
                    .toArray(String[]::new);
            String[] fewer = Stream.concat(
                            Stream.of("id,a,gone"), IntStream.range(0, 300).mapToObj(row -> "k" + row + ",,true"))
                    .toArray(String[]::new);

            for (String options : List.of("mode=merge&dry_run=true", "mode=merge")) {
                assertRefused(ErrorCode.STORAGE_FULL, () -> scene.replace(options, more));
                assertThat(scene.replace(options + "&delete_column=gone", fewer).rows())
                        .isEqualTo(ROWS - 300);
            }
            assertThat(scene.rows()).hasSize(ROWS - 300);
        });
    }

    private static void leaveAFiftieth(Scene scene) {
        scene.call(engine -> {
            long bytes = engine.quotas().usage(TABLE.tenant()).bytes();
            Scene.makeTenant(engine, TABLE.tenant());
            engine.limits()
                    .change(
                            TABLE.tenant(),
                            new Caller("", "limit"),
                            Map.of(Limit.STORAGE_BYTES, bytes + bytes / 50),
                            Set.of());
            return true;
        });
        scene.outside.sleep(200);
    }

    private static List<String> first(Scene scene, int rows) {
        scene.replace("", file(rows, VALUE));
        scene.outside.sleep(200);
        return new ArrayList<>(List.of(file(rows, VALUE)).subList(1, rows + 1));
    }

    private static UploadResult send(Scene scene, boolean inParts, List<String> rows) {
        String[] lines = Stream.concat(Stream.of("id,a"), rows.stream()).toArray(String[]::new);
        if (inParts) {
            return scene.replace("", lines);
        }
        Ask ask = scene.upload(TABLE, "", lines);
        Body body = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, false);
        return scene.call(engine -> Scene.replace(engine, ask, body));
    }

    private static FileLayer layer(Scene scene) {
        scene.outside.sleep(50);
        return scene.call(engine -> engine.node().table(TABLE).base().file());
    }
}
