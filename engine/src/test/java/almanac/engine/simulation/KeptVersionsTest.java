package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.Tables;
import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Pointer;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Settings;
import almanac.engine.core.TableName;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Writes;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.ShareList;
import almanac.format.bytes.Address;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Versions last for as long as they are promised. */
class KeptVersionsTest {
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void keptVersionsOutlastADrop(boolean isLarge, boolean isMadeAgain) {
        Scene.withLateUndos(isLarge, scene -> {
            IntStream.rangeClosed(1, 4).forEach(version -> scene.replace("", file(6, "v" + version)));
            scene.drop();
            if (isMadeAgain) {
                scene.replace("", file(6, "again"));
            }
            scene.outside.sleep(5 * Scene.SHORT_HISTORY_MILLIS);
            restartAll(scene);

            for (long version = 2; version <= 4; version++) {
                assertThat(Scene.lines(scene.outside.await(scene.export(version, 0))))
                        .contains("k5,v" + version);
            }
            scene.restore(2);
            assertThat(scene.rows()).contains("k5,v2");
        });
    }

    @Test
    void leaveToAbandonTheHistoryCostsASoundTableNothing() {
        Scene.withLateUndos(false, scene -> {
            long last = scene.replace("", file(1, "1")).version();
            scene.auditor.stop();
            scene.abandon();
            scene.outside.sleep(5 * Scene.SHORT_HISTORY_MILLIS);

            assertThat(Scene.lines(scene.outside.await(scene.export(last, 0)))).containsExactly("k0,1");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void droppedTableComesBackWithItsMergesAndEditsAfterTheHistoryHasExpired(boolean isLarge) {
        Scene.withLateUndos(isLarge, scene -> {
            scene.replace("", file(3, "1"));
            scene.replace("mode=merge", "id,a", "k1,merged");
            long last = scene.patch("k0", "a=mine");
            scene.drop();
            scene.outside.sleep(5 * Scene.SHORT_HISTORY_MILLIS);
            restartAll(scene);

            scene.restore(last);

            assertThat(scene.rows()).containsExactly("k0,mine", "k1,merged", "k2,1");
            scene.settle();
        });
    }

    @Test
    void droppedNameIsForgottenOnlyOnceItsKeptVersionsHaveExpired() {
        Scene.play(Scene.DAY_MILLIS, 2 * Scene.DAY_MILLIS, Scene.TINY, 8, scene -> {
            scene.replace("", file(6, "1"));
            long kept = scene.patch("k0", "a=mine");
            scene.replace("", file(6, "2"));
            scene.drop();

            scene.passHours(40);
            assertThat(Scene.lines(scene.outside.await(scene.export(kept, 0)))).startsWith("k0,mine", "k1,1");

            scene.passHours(20);
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> scene.outside.await(scene.export(kept, 0)));
            assertThat(scene.cluster.objects.names("base/")).isEmpty();
        });
    }

    @Test
    void tableThatIsDroppedWhileItsRowsAreCountedIsNotDescribedWithoutItsSettings() {
        Scene.small(scene -> {
            scene.replace("", file(3, "1"));
            new ScriptedTable(scene).setSettleHours(1);
            scene.patch("k0", "a=2");
            Network.Hold count = scene.network.holdReplies(Scene.starting("Count-rows"));
            var description = scene.front.serve(engine -> engine.tables().describe(TABLE));
            scene.cluster.within(5000, "the rows are counted", () -> count.count() > 0);

            scene.drop();
            scene.outside.sleep(100);
            count.release();

            assertRefused(ErrorCode.TABLE_NOT_FOUND, () -> scene.outside.await(description));
        });
    }

    @Test
    void versionWhoseSnapshotIsLostIsNotCalledExpired() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", file(3, "1"));
            long version = scene.patch("k0", "a=2");
            Address.Packed lost = (Address.Packed) scene.cluster
                    .pointers
                    .get(Pointer.FAMILY, TABLE.toString())
                    .snapshot()
                    .address();
            scene.patch("k0", "a=3");
            scene.call(engine -> new Writes(engine.node()).send(TABLE, new Operation.Relocate(Long.MAX_VALUE)));
            scene.cluster.objects.loseObject(ObjectNames.pack(lost.claim(), lost.pack()));
            restartAll(scene);

            assertRefused(ErrorCode.TABLE_DAMAGED, () -> scene.outside.await(scene.export(version, 0)));
            assertRefused(ErrorCode.TABLE_DAMAGED, () -> scene.restore(version));
        });
    }

    /** The edit is in an older segment than the snapshot, or in a run. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keptVersionOutlastsReadErrorsThatAreLongerThanTheHistory(boolean isLarge) {
        Settings.Sizes sizes = isLarge ? Scene.TINY : Settings.Sizes.DEFAULT;
        Scene.play(2 * Scene.HOUR_MILLIS, Scene.DAY_MILLIS, sizes, 8, scene -> {
            Unreadable kept = keepAnUnreadableVersion(scene);
            scene.passHours(8);

            assertReadableOnceMended(scene, kept);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unreadableKeptVersionIsNotGivenUpToEndAnErasure(boolean claimHasAList) {
        Scene.play(Scene.DAY_MILLIS, 2 * Scene.DAY_MILLIS, Scene.TINY, 8, scene -> {
            Unreadable kept = keepAnUnreadableVersion(scene);
            if (!claimHasAList) {
                scene.cluster.objects.loseObject(ShareList.nameOf(ObjectNames.owner(kept.segment())));
            }
            scene.call(engine -> engine.builder().purges().purge(kept.neighbour(), new Caller("", "purge")));
            scene.outside.sleep(Scene.HOUR_MILLIS);

            assertReadableOnceMended(scene, kept);
            scene.cluster.within(
                    Scene.HOUR_MILLIS,
                    "the erasure is done",
                    () -> scene.cluster
                            .pointers
                            .get(Erasure.FAMILY, kept.neighbour().toString())
                            .isDone());
        });
    }

    @Test
    void whatWasSparedForAnUnreadableKeptVersionGoesOnceThatHasExpired() {
        Scene.play(Scene.HOUR_MILLIS, 4 * Scene.HOUR_MILLIS, Settings.Sizes.DEFAULT, 8, scene -> {
            Unreadable kept = keepAnUnreadableVersion(scene);
            scene.passHours(12);

            assertThat(scene.cluster.objects.names(kept.segment())).isEmpty();
        });
    }

    /** @param neighbour a dropped table that has rows in the segment too */
    private record Unreadable(long version, String segment, TableName neighbour) {}

    /** No cleaner has read that version, and no present version needs the segment that has its snapshot. */
    private static Unreadable keepAnUnreadableVersion(Scene scene) {
        scene.auditor.stop();
        scene.replace("", file(6, "1"));
        IntStream.range(0, 30).forEach(row -> scene.put("more" + row, "a=" + "x".repeat(100)));
        long version = scene.patch("k0", "a=mine");
        restartAll(scene);
        scene.replace("overwrite_edits=true", file(6, "2"));
        long claim = claimOf(scene, TABLE);
        TableName neighbour = IntStream.range(0, 20)
                .mapToObj(index -> new TableName("other", "t" + index))
                .filter(table -> {
                    scene.send(scene.upload(table, "", "id,a", "k,1"));
                    boolean sharesTheClaim = claimOf(scene, table) == claim;
                    scene.call(engine -> engine.tables().drop(table, new Caller("", "drop")));
                    return sharesTheClaim;
                })
                .findFirst()
                .orElseThrow();
        restartAll(scene);
        String segment = ObjectNames.segment(claim);
        scene.cluster.within(
                Scene.HOUR_MILLIS,
                "the packs are joined",
                () -> scene.cluster.objects.names(ObjectNames.PACKS).isEmpty());
        // An upload copies the list of kept versions, but not their snapshots.
        scene.replace("", file(6, "3"));
        for (int write = 0; hasOutcomesIn(scene, claim); write++) {
            assertThat(write)
                    .as("a compaction takes the outcomes out of the segment")
                    .isLessThan(500);
            scene.put("later", "a=" + write);
        }
        scene.call(engine -> new Writes(engine.node()).send(neighbour, new Operation.Relocate(Long.MAX_VALUE)));
        scene.cluster.objects.condemn(segment);
        restartAll(scene);
        scene.call(engine -> new Writes(engine.node()).send(TABLE, new Operation.Relocate(Long.MAX_VALUE)));
        assertThatThrownBy(() -> scene.outside.await(scene.export(version, 0))).isInstanceOf(AlmanacException.class);
        return new Unreadable(version, segment, neighbour);
    }

    private static void assertReadableOnceMended(Scene scene, Unreadable kept) {
        scene.cluster.objects.mend(kept.segment());
        assertThat(Scene.lines(scene.outside.await(scene.export(kept.version(), 0))))
                .contains("k0,mine", "k1,1")
                .hasSize(36);
    }

    private static boolean hasOutcomesIn(Scene scene, long claim) {
        return scene.call(engine -> engine.node().table(TABLE).snapshot().outcomes().stream()
                .flatMap(run -> run.files().stream())
                .anyMatch(file -> file.address() instanceof Address.Packed packed && packed.claim() == claim));
    }

    private static long claimOf(Scene scene, TableName table) {
        Pointer pointer = scene.cluster.pointers.get(Pointer.FAMILY, table.toString());
        return ((Address.Packed) pointer.snapshot().address()).claim();
    }

    private static void restartAll(Scene scene) {
        scene.cluster.machines.forEach(Machine::crash);
        scene.cluster.machines.forEach(Machine::start);
        scene.outside.sleep(2000);
    }

    @Test
    void restoredEditsOfAPatchedRowStillHoldTheirColumn() {
        Scene.small(scene -> {
            scene.replace("", "id,a,b", "k,1,1");
            scene.patch("k", "b=mine");
            var wrong = scene.replace("overwrite_edits=true", "id,a,b", "k,2,2");
            scene.patch("k", "a=later");
            scene.undo(wrong);

            assertRefused(ErrorCode.CONFLICT, () -> scene.replace("allow_schema_change=true", "id,a", "k,1"));
        });
    }

    @Test
    void mergesThatEachChangeAllRowsExpireNoVersion() {
        Scene.aged(scene -> {
            scene.auditor.stop();
            String wide = "x".repeat(60);
            scene.replace("", file(3, wide));
            for (int merge = 1; merge <= 1010; merge++) {
                scene.send(scene.upload(TABLE, "mode=merge", file(3, wide + merge)));
            }

            Tables.Description table = scene.call(engine -> engine.tables().describe(TABLE));
            assertThat(table.table().base().past()).hasSize(1000);
            assertThat(Scene.lines(scene.outside.await(scene.export(1L, 0)))).contains("k0," + wide);
            assertThat(Scene.lines(scene.outside.await(scene.export(1005L, 0)))).contains("k0," + wide + 1004);
            assertThat(scene.rows()).contains("k0," + wide + 1010);
        });
    }
}
