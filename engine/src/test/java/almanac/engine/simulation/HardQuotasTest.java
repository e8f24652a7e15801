package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Transaction;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limit;
import almanac.engine.core.Role;
import almanac.engine.core.Settings;
import almanac.engine.core.TableName;
import almanac.engine.history.History;
import almanac.engine.port.Body;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.UploadResult;
import almanac.engine.tenant.Crowding;
import almanac.engine.tenant.Quotas;
import almanac.engine.tenant.Room;
import almanac.format.cells.ColumnChange;
import almanac.format.cells.Rename;
import almanac.format.snapshot.Table;
import almanac.reference.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HardQuotasTest {
    private static final int LOW_QUOTA = 10_000;

    @Test
    void uploadsThatRunAtOnceStayWithinTheQuotaOfTables() {
        Scene.small(scene -> {
            scene.call(engine -> {
                Scene.makeTenant(engine, TABLE.tenant());
                engine.limits().change(TABLE.tenant(), new Caller("", "limit"), Map.of(Limit.TABLES, 1L), Set.of());
                return true;
            });

            FairnessTest.all(
                    4, name -> scene.start(scene.upload(new TableName(TABLE.tenant(), "t" + name), "", "id,a", "k,1")));
            scene.outside.sleep(5000);

            assertThat(scene.call(engine -> engine.quotas().usage(TABLE.tenant()))
                            .tables())
                    .hasSize(1);
        });
    }

    @Test
    void uploadsThatRunAtOnceStayWithinTheQuotaOfBytes() {
        Scene.small(scene -> {
            scene.send(scene.upload(TABLE, "", Scene.file(200, "1")));
            long each = usage(scene).bytes();
            limit(scene, Limit.STORAGE_BYTES, 4 * each + each / 2);

            FairnessTest.all(12, name -> scene.start(scene.upload(named(name), "", Scene.file(200, "1"))));
            scene.outside.sleep(5000);

            assertThat(usage(scene).bytes()).isEqualTo(4 * each);
        });
    }

    @Test
    void columnsThatAreAddedAtOnceStayWithinTheQuotaOfBytes() {
        Scene.small(scene -> {
            IntStream.range(0, 8).forEach(name -> scene.send(scene.upload(named(name), "", Scene.file(200, "1"))));
            scene.auditor.stop();
            long narrow = usage(scene).bytes();
            scene.outside.await(addColumns(scene, 0));
            long each = usage(scene).bytes() - narrow;
            assertThat(each).isEqualTo(200 * 50);
            limit(scene, Limit.STORAGE_BYTES, narrow + 3 * each + each / 2);

            FairnessTest.all(7, name -> addColumns(scene, name + 1));
            scene.outside.sleep(5000);

            assertThat(usage(scene).bytes()).isEqualTo(narrow + 3 * each);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgeThatWritesAddedColumnsCellsStoresAboutWhatWasCounted(boolean hasRowFiles) {
        Settings.Sizes sizes = hasRowFiles
                ? new Settings.Sizes(100, 100, 1 << 20, 1 << 20, 3000, 1 << 20, 1 << 20, 20)
                : Settings.Sizes.DEFAULT;
        Scene.withSizes(sizes, 1000, scene -> {
            scene.auditor.stop();
            scene.send(scene.upload(named(0), "", Scene.file(1000, "1")));
            scene.send(scene.edit(named(0), Edit.Op.DELETE, "k0"));
            scene.outside.await(addColumns(scene, 0));
            long counted = usage(scene).bytes();

            scene.call(engine -> engine.builder().purges().purge(named(0), new Caller("", "purge")));

            Table purged = scene.call(engine -> new History(engine.node()).latest(named(0)));
            assertThat(purged.base().file().hasRowFiles()).isEqualTo(hasRowFiles);
            assertThat(purged.bytes()).isCloseTo(counted, withinPercentage(15));
        });
    }

    @Test
    void columnsAreRenamedAndRemovedPastTheQuotaAndThatIsUndone() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", Scene.file(200, "1"));
            ColumnChangesTest.add(scene, "b");
            limit(scene, Limit.STORAGE_BYTES, 100);

            assertRefused(ErrorCode.STORAGE_FULL, () -> ColumnChangesTest.add(scene, "c"));
            scene.undo(ColumnChangesTest.change(
                    scene, new ColumnChange(List.of(), List.of("b"), List.of(new Rename("a", "c")))));

            assertThat(scene.rows()).contains("k0,1,");
        });
    }

    @Test
    void undoThatKeepsAnAddedColumnGoesOnPastTheQuota() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", Scene.file(200, "1"));
            UploadResult wrong = scene.replace("", Scene.file(200, "2"));
            ColumnChangesTest.add(scene, "b");
            limit(scene, Limit.STORAGE_BYTES, 100);

            scene.undo(wrong);

            assertThat(scene.rows()).contains("k0,1,");
        });
    }

    private static CompletableFuture<Long> addColumns(Scene scene, int table) {
        List<String> names =
                IntStream.range(0, 50).mapToObj(column -> "c" + column).toList();
        return scene.front.serve(engine -> engine.builder()
                .uploads()
                .changeColumns(named(table), new Caller("", "add"), ColumnChange.adding(names))
                .version());
    }

    @Test
    void tablesThatAreMadeAtOnceFillTheQuotaExactly() {
        Scene.small(scene -> {
            limit(scene, Limit.TABLES, 40);

            FairnessTest.all(100, name -> scene.start(scene.upload(named(name), "", "id,a", "k,1")));
            scene.outside.sleep(5000);

            assertThat(usage(scene).tables()).hasSize(40);
        });
    }

    @Test
    void refusedUploadToANewNameLeavesOnlyItsOutcomeAndThatUntilItExpires() {
        Scene.large(scene -> {
            assertRefused(ErrorCode.DUPLICATE_KEY, () -> scene.send(scene.upload(TABLE, "", "id,a", "k,1", "k,2")));
            scene.outside.sleep(4 * Scene.SHORT_HISTORY_MILLIS);
            Catalog catalog = scene.front.engine.node().catalog();

            assertThat(Set.of(Placement.FAMILY.key(TABLE.toString()), Room.FAMILY.key(TABLE.tenant())))
                    .noneMatch(catalog::has);

            scene.passHours(26);
            scene.outside.sleep(4 * Scene.SHORT_HISTORY_MILLIS);
            assertThat(catalog.has(Pointer.FAMILY.key(TABLE.toString()))).isFalse();
        });
    }

    @Test
    void refusedWritesToNewNamesHaveALimitThatStopsNoRetryAndNoNewTable() {
        Scene.small(scene -> {
            limit(scene, Limit.TABLES, 1);
            Ask first = scene.edit(named(0), Edit.Op.DELETE, "k");
            assertRefused(ErrorCode.TABLE_NOT_FOUND, () -> scene.send(first));
            for (int from = 1; from < 1100; from += 100) {
                int start = from;
                FairnessTest.all(100, name -> scene.start(scene.edit(named(start + name), Edit.Op.DELETE, "k")));
            }

            scene.outside.sleep(500);
            assertThat(scene.front.engine.node().catalog().list(Pointer.FAMILY, ""))
                    .hasSize(1001);
            assertRefused(ErrorCode.TOO_MANY_REQUESTS, () -> scene.delete("k"));
            assertRefused(ErrorCode.TABLE_NOT_FOUND, () -> scene.send(first));
            assertThat(scene.send(scene.upload(TABLE, "", "id,a", "k,1"))).isEqualTo(1);
        });
    }

    @Test
    void droppedTablesCountOnceThereAreManyToRestore() {
        Scene.small(scene -> {
            limit(scene, Limit.TABLES, 1);
            for (int name = 0; name < 4; name++) {
                uploadAndDrop(scene, name, 1);
            }

            assertRefused(ErrorCode.STORAGE_FULL, () -> uploadAndDrop(scene, 4, 1));
            uploadAndDrop(scene, 3, 1);
            purge(scene, named(0));
            uploadAndDrop(scene, 4, 1);
        });
    }

    @Test
    void filesOfDroppedTablesCountOnceTheyAreManyTimesTheQuota() {
        Scene.small(scene -> {
            scene.send(scene.upload(named(0), "", Scene.file(200, "1")));
            limit(scene, Limit.STORAGE_BYTES, usage(scene).bytes() * 11 / 10);
            drop(scene, named(0));
            for (int name = 1; name < 4; name++) {
                uploadAndDrop(scene, name, 200);
            }

            assertRefused(ErrorCode.STORAGE_FULL, () -> uploadAndDrop(scene, 4, 200));
            purge(scene, named(0));
            uploadAndDrop(scene, 4, 200);
            scene.passHours(36);
            assertThat(usage(scene).bytes()).isZero();
        });
    }

    @Test
    void largeFilesBehindSmallOnesCountToo() {
        Scene.small(scene -> {
            scene.send(scene.upload(named(0), "", Scene.file(2000, "1")));
            limit(scene, Limit.STORAGE_BYTES, usage(scene).bytes() * 11 / 10);
            drop(scene, named(0));
            for (int name = 1; name < 4; name++) {
                scene.send(scene.upload(named(name), "", Scene.file(2000, "1")));
                scene.send(scene.upload(named(name), "allow_shrink=true", Scene.file(1, "2")));
            }

            assertRefused(ErrorCode.STORAGE_FULL, () -> scene.send(scene.upload(named(4), "", Scene.file(2000, "1"))));
        });
    }

    @Test
    void nightlyFilesThatFillTheQuotaGoOn() {
        Scene.small(scene -> {
            for (int night = 0; night < 8; night++) {
                for (int name = 0; name < 2; name++) {
                    scene.send(scene.upload(named(name), "", Scene.file(200, Integer.toString(night))));
                }
                if (night == 0) {
                    limit(scene, Limit.STORAGE_BYTES, usage(scene).bytes() * 21 / 20);
                }
            }

            assertThat(usage(scene).historyBytes()).isZero();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void frequentReplacesOfASmallTableStopNoUpload(boolean changesAllRows) {
        withLowBounds(scene -> {
            replaceOften(scene, changesAllRows);

            scene.send(scene.upload(named(1), "", Scene.file(1, "1")));
            scene.send(scene.upload(TABLE, "mode=merge", Scene.file(1, "2")));
        });
    }

    @Test
    void storeKeepsOnlyAFewOfASmallTablesEarlierFiles() {
        withLowBounds(scene -> {
            replaceOften(scene, true);
            scene.outside.sleep(60_000);

            String stored = scene.cluster.objects.names("").stream()
                    .map(name -> new String(scene.cluster.objects.saved(name), ISO_8859_1))
                    .collect(Collectors.joining());
            // About five fill the quota, and the history has the last four.
            assertThat(IntStream.range(10, 60).filter(round -> stored.split("v" + round, -1).length > 100))
                    .containsExactly(56, 57, 58, 59);
        });
    }

    /** What is left are the records of each commit. */
    @Test
    @KnownBug("room-outside-quotas")
    void earlierFilesOfASmallTableTakeOnlyAFewTimesTheQuota() {
        withLowBounds(scene -> {
            replaceOften(scene, true);
            scene.outside.sleep(60_000);

            assertThat(storedBytes(scene, "")).isLessThan(10 * LOW_QUOTA);
        });
    }

    @Test
    void differencesOfFrequentReplacesStopOnceTheyPassTheQuota() {
        Scene.play(86_400_000, new Settings.Sizes(100, 100, 2000, 4000, 3000, 3000, 20_000, 20), 50, scene -> {
            scene.auditor.stop();
            scene.replace("", Scene.file(1000, "v"));
            long quota = 2 * usage(scene).bytes();
            limit(scene, Limit.STORAGE_BYTES, quota);
            int asDifferences = 0;
            for (int round = 0; round < 60; round++) {
                String[] file = Scene.file(1000, "v");
                for (int row = 0; row < 1000; row += 10) {
                    file[row + 1] = "k" + row + "," + round;
                }
                scene.replace("", file);
                Table table = scene.call(engine -> new History(engine.node()).latest(TABLE));
                asDifferences += table.base().file().differences().isEmpty() ? 0 : 1;
            }

            assertThat(asDifferences).isPositive();
            assertThat(usage(scene).lingeringBytes()).isBetween(quota, 3 * quota / 2);
            assertThat(scene.rows()).hasSize(1000).contains("k0,59");
        });
    }

    @Test
    @KnownBug("room-outside-quotas")
    void outcomesOfRefusedRequestsTakeOnlyAFewTimesTheQuota() {
        withLowBounds(scene -> {
            scene.auditor.stop();
            limit(scene, Limit.STORAGE_BYTES, LOW_QUOTA);
            scene.replace("", "id,a", "k,1");
            for (int request = 0; request < 300; request++) {
                assertThatThrownBy(() -> scene.replace("", "id,a", "k,1", "k,2"))
                        .isInstanceOf(AlmanacException.class);
            }
            scene.outside.sleep(60_000);

            assertThat(storedBytes(scene, "")).isLessThan(10 * LOW_QUOTA);
        });
    }

    @Test
    void partThatFindsNoRoomSaysWhatItsUploadKeeps() {
        Scene.small(scene -> {
            scene.replace("", Scene.file(200, "1"));
            List<Long> open = new ArrayList<>();
            openWithAPart(scene, open);
            limit(scene, Limit.STORAGE_BYTES, 100);
            long id = open.getFirst();
            Ask ask = scene.upload(TABLE, "", "id,a", "last,1");
            Body part = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, false);

            assertThatThrownBy(() -> scene.call(engine -> engine.builder()
                            .parts()
                            .putPart(TABLE, new Caller("", "second"), id, 2, part, Encoding.PLAIN)))
                    .hasMessageContaining("storage_full")
                    .hasMessageContaining("Upload " + Ids.text(id) + " stays open")
                    .hasMessageContaining("until it is aborted");
        });
    }

    private static void withLowBounds(Consumer<Scene> script) {
        Settings.Sizes sizes =
                new Settings.Sizes(256 << 10, 128 << 10, 1 << 20, 1 << 20, LOW_QUOTA, 1 << 20, 1 << 20, 20);
        Scene.play(86_400_000, sizes, 1000, script);
    }

    private static void replaceOften(Scene scene, boolean changesAllRows) {
        scene.auditor.stop();
        limit(scene, Limit.STORAGE_BYTES, LOW_QUOTA);
        for (int round = 0; round < 60; round++) {
            String[] file = Scene.file(200, changesAllRows ? "v" + round : "v");
            file[1] = "k0," + round;
            scene.replace("", file);
        }
    }

    @Test
    void recordOfMergesIsBoundedThoughItOutlastsTheHistory() {
        Scene.large(scene -> {
            scene.auditor.stop();
            scene.replace("", Scene.file(40, "0"));
            limit(scene, Limit.STORAGE_BYTES, 2 * usage(scene).bytes());
            IntConsumer removeAbsentKeys = round -> scene.send(scene.upload(
                    TABLE,
                    "mode=merge&delete_column=gone",
                    Stream.concat(
                                    Stream.of("id,a,gone"),
                                    IntStream.range(0, 5).mapToObj(row -> "absent" + round + "-" + row + ",,true"))
                            .toArray(String[]::new)));

            assertRefused(
                    ErrorCode.STORAGE_FULL,
                    () -> IntStream.range(0, 100).forEach(round -> {
                        removeAbsentKeys.accept(round);
                        scene.outside.sleep(2 * Scene.SHORT_HISTORY_MILLIS);
                    }));
            assertThat(usage(scene).bytes())
                    .isLessThan(scene.call(engine -> engine.quotas().storageBytes(TABLE)));
            scene.outside.sleep(4 * Scene.SHORT_HISTORY_MILLIS);
            assertRefused(ErrorCode.STORAGE_FULL, () -> removeAbsentKeys.accept(100));

            // The next file ends the trail. The stamps last until a file comes after their hours and the merges'
            // retries.
            scene.replace("", Scene.file(40, "1"));
            removeAbsentKeys.accept(101);
            scene.passHours(60);
            scene.outside.sleep(4 * Scene.SHORT_HISTORY_MILLIS);
            assertThat(usage(scene).leftoverBytes()).isPositive();
            scene.replace("", Scene.file(40, "2"));
            scene.outside.sleep(4 * Scene.SHORT_HISTORY_MILLIS);
            assertThat(usage(scene).leftoverBytes()).isZero();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mergesThatHaveLeftTooMuchStopNoNightlyFileAndGoOnAfterAPurgeOrTheHistory(boolean purges) {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            IntStream.range(0, 2).forEach(name -> scene.send(scene.upload(named(name), "", Scene.file(40, "0"))));
            limit(scene, Limit.STORAGE_BYTES, usage(scene).bytes() * 11 / 10);
            IntConsumer merge =
                    round -> scene.send(scene.upload(named(0), "mode=merge", Scene.file(40, "" + round % 10)));

            assertRefused(ErrorCode.STORAGE_FULL, () -> IntStream.range(1, 20).forEach(merge));
            scene.send(scene.upload(named(1), "", Scene.file(40, "1")));
            scene.send(scene.edit(named(0), Edit.Op.DELETE, "k0"));

            if (purges) {
                purge(scene, named(0));
            } else {
                scene.passHours(36);
            }
            merge.accept(0);
        });
    }

    @Test
    void runsOfDryRunsOfMergesAreBounded() {
        Scene.largeForADay(scene -> {
            scene.replace("", Scene.file(40, "0"));
            limit(scene, Limit.STORAGE_BYTES, 4 * usage(scene).bytes());

            assertRefused(
                    ErrorCode.STORAGE_FULL,
                    () -> IntStream.range(0, 30)
                            .forEach(_ ->
                                    scene.send(scene.upload(TABLE, "mode=merge&dry_run=true", Scene.file(40, "1")))));
        });
    }

    @Test
    void level6StoresNoCountOfLeftovers() {
        Scene.atLevel(6, scene -> {
            scene.replace("", Scene.file(200, "1"));
            scene.send(scene.upload(TABLE, "mode=merge", Scene.file(200, "2")));
            scene.replace("", Scene.file(200, "3"));

            assertThat(scene.snapshot().historyBytes().leftovers()).isEmpty();
        });
    }

    @Test
    void filesThatMergesHaveWrittenAnewAreRefusedOrCounted() {
        Scene.largeForADay(scene -> {
            scene.replace("", Scene.file(40, "0"));
            long quota = 2 * usage(scene).bytes();
            limit(scene, Limit.STORAGE_BYTES, quota);

            int saved = 0;
            for (int merge = 1; merge < 20; merge++) {
                saved += isLetIn(scene, "mode=merge", Integer.toString(merge % 10)) ? 1 : 0;
                // Until the cleaner's next round, each merge's rows are also there as they were sent.
                assertThat(storedBytes(scene, "base/")).isLessThan(usage(scene).bytes() + 2 * 4 * quota);
            }
            scene.outside.sleep(60_000);

            assertThat(saved).isBetween(2, 18);
            assertThat(storedBytes(scene, "base/"))
                    .isBetween(quota, usage(scene).bytes() + 4 * quota - 1);
        });
    }

    @Test
    void listsAndOutcomesOfDryRunsAreRefusedOrCounted() {
        Scene.largeForADay(scene -> {
            scene.replace("", Scene.file(40, "0"));
            scene.replace("", Scene.file(40, "1"));
            long quota = 2 * usage(scene).bytes();
            limit(scene, Limit.STORAGE_BYTES, quota);
            long before = storedBytes(scene, "run/");

            long answered = IntStream.range(1, 20)
                    .filter(_ -> isLetIn(scene, "mode=edits&base=1&dry_run=true", "1"))
                    .count();
            scene.outside.sleep(60_000);

            assertThat(answered).isBetween(2L, 18L);
            // They are refused only past three times the quota, so less would mean that the measure misses the lists.
            assertThat(storedBytes(scene, "run/") - before)
                    .isBetween(3 * quota, usage(scene).bytes() + 4 * quota - 1);
        });
    }

    /** False if the quota refuses that file of 40 rows. */
    private static boolean isLetIn(Scene scene, String options, String value) {
        try {
            scene.send(scene.upload(TABLE, options, Scene.file(40, value)));
            return true;
        } catch (AlmanacException refusal) {
            assertThat(refusal.code()).isEqualTo(ErrorCode.STORAGE_FULL);
            return false;
        }
    }

    private static long storedBytes(Scene scene, String prefix) {
        return scene.cluster.objects.names(prefix).stream()
                .mapToLong(name -> scene.cluster.objects.saved(name).length)
                .sum();
    }

    @Test
    void mergesThatChangeNoSizeLeaveRoomForNightlyFiles() {
        Scene.small(scene -> {
            for (int name = 0; name < 2; name++) {
                scene.send(scene.upload(named(name), "", Scene.file(200, "0")));
            }
            limit(scene, Limit.STORAGE_BYTES, usage(scene).bytes() * 11 / 10);
            for (int merge = 1; merge < 10; merge++) {
                scene.send(scene.upload(named(0), "mode=merge", Scene.file(200, Integer.toString(merge))));
            }

            assertThat(usage(scene).historyBytes()).isZero();
            scene.send(scene.upload(named(1), "", Scene.file(200, "1")));
            scene.send(scene.upload(named(0), "", Scene.file(200, "1")));
        });
    }

    @Test
    void partsOfOpenUploadsTakeOnlyAFewTimesTheQuota() {
        Scene.small(scene -> {
            scene.replace("", Scene.file(200, "1"));
            limit(scene, Limit.STORAGE_BYTES, usage(scene).bytes());
            List<Long> open = new ArrayList<>();

            assertRefused(
                    ErrorCode.STORAGE_FULL, () -> IntStream.range(0, 20).forEach(_ -> openWithAPart(scene, open)));
            assertThat(open).hasSizeGreaterThan(3);
            open.forEach(id ->
                    scene.call(engine -> engine.builder().parts().abort(TABLE, new Caller("", "abort" + id), id)));
            scene.outside.sleep(2000);
            openWithAPart(scene, open);
        });
    }

    @Test
    void namesOfDroppedTablesHaveALimitThatStopsOnlyNewNames() {
        Scene.large(scene -> {
            scene.auditor.stop();
            limit(scene, Limit.TABLES, 1);
            uploadAndDrop(scene, 0, 1);
            scene.passHours(26);
            scene.outside.sleep(4 * Scene.SHORT_HISTORY_MILLIS);
            Pointer forgotten = scene.cluster.pointers.get(Pointer.FAMILY, named(0).toString());
            scene.call(engine -> {
                Catalog catalog = engine.node().catalog();
                Transaction many = new Transaction();
                IntStream.rangeClosed(1, 10_000)
                        .forEach(name -> many.replace(
                                catalog.read(Pointer.FAMILY, named(name).toString()), forgotten));
                return catalog.swap(many);
            });

            assertRefused(ErrorCode.STORAGE_FULL, () -> scene.send(scene.upload(TABLE, "", "id,a", "k,1")));
            scene.send(scene.upload(named(0), "", "id,a", "k,1"));
        });
    }

    private static void openWithAPart(Scene scene, List<Long> open) {
        Ask ask = scene.upload(TABLE, "", Scene.file(200, "2"));
        long id = scene.call(engine -> engine.builder().parts().open(TABLE, ask.caller, ask.options()))
                .upload();
        open.add(id);
        Body part = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, false);
        scene.call(engine ->
                engine.builder().parts().putPart(TABLE, new Caller("", "part" + id), id, 1, part, Encoding.PLAIN));
    }

    private static void uploadAndDrop(Scene scene, int name, int rows) {
        scene.send(scene.upload(named(name), "", Scene.file(rows, "1")));
        drop(scene, named(name));
    }

    private static void drop(Scene scene, TableName table) {
        scene.auditor.stop();
        scene.call(engine -> engine.tables()
                .drop(table, new Caller("", "drop" + engine.node().nowMillis())));
        scene.outside.sleep(500);
    }

    private static void purge(Scene scene, TableName table) {
        scene.call(engine -> engine.builder().purges().purge(table, new Caller("", "purge")));
        scene.outside.sleep(500);
    }

    private static TableName named(int number) {
        return new TableName(TABLE.tenant(), "t" + number);
    }

    private static Quotas.Usage usage(Scene scene) {
        return scene.call(engine -> {
            engine.node().catalog().sync();
            return engine.quotas().usage(TABLE.tenant());
        });
    }

    private static void limit(Scene scene, Limit limit, long value) {
        scene.call(engine -> {
            Scene.makeTenant(engine, TABLE.tenant());
            engine.limits().change(TABLE.tenant(), new Caller("", "limit"), Map.of(limit, value), Set.of());
            return true;
        });
        scene.outside.sleep(500);
    }

    @Test
    void builderIsFullSoonerThanAnotherNodeWithItsHeap() {
        Scene.small(scene -> {
            Crowding.watch(scene.cluster.with(Role.SERVE).getFirst().engine.node(), () -> 40_000, 512 << 20);
            scene.outside.sleep(1000);
            scene.send(scene.upload(TABLE, "", "id,a", "k,1"));

            Crowding.watch(scene.front.engine.node(), () -> 40_000, 512 << 20);
            scene.outside.sleep(1000);
            assertRefused(ErrorCode.TOO_MANY_REQUESTS, () -> scene.send(scene.upload(named(1), "", "id,a", "k,1")));
        });
    }

    @Test
    void nodeWhoseHeapIsFullStopsNewTablesAndNothingElse() {
        Scene.small(scene -> {
            scene.send(scene.upload(TABLE, "", "id,a", "k,1"));
            Ask opened = scene.upload(named(0), "", "id,a", "k,1");
            long id = scene.call(engine -> engine.builder().parts().open(named(0), opened.caller, opened.options()))
                    .upload();
            int[] copies = {1_000_000};
            Crowding.watch(scene.cluster.with(Role.SERVE).getFirst().engine.node(), () -> copies[0], 256 << 20);
            scene.outside.sleep(1000);

            Ask another = scene.upload(named(1), "", "id,a", "k,1");
            assertRefused(ErrorCode.TOO_MANY_REQUESTS, () -> scene.send(another));
            scene.put("k", "a=2");
            scene.send(scene.upload(TABLE, "", Scene.file(20, "1")));
            Body part = ((Intent.Replace) opened.intent).parts().getFirst().body(scene.outside, 0, false);
            scene.call(engine -> {
                engine.builder().parts().putPart(named(0), new Caller("", "part"), id, 1, part, Encoding.PLAIN);
                return engine.builder().parts().commitAndWait(named(0), new Caller("", "commit"), id, 1);
            });

            copies[0] = 1;
            scene.outside.sleep(1000);
            assertThat(scene.send(another)).isEqualTo(1);
        });
    }
}
