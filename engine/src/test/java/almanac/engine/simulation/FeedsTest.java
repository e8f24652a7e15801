package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.catalog.Ids;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadResult;
import almanac.format.keyed.Layer;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Trail;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Merges beside other uploads and purges, and undos that come late. */
class FeedsTest {
    private static final String MERGE = "mode=merge";
    private static final String WIDE = "x".repeat(40);

    @Test
    void replaceTakesInAllThatLaterMergesNamed() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "changed,old", "same,old", "removed,old");
            Scene.OpenUpload replace = scene.open(
                    "rename=a:b", "id,b", "changed,file", "same,file", "removed,file", "absent,file", "own,file");
            scene.replace(MERGE + "&delete_column=gone", "id,a,gone", "changed,merged,0", "removed,,1");
            scene.replace(MERGE + "&delete_column=gone", "id,a,gone", "same,old,0", "absent,,1");

            UploadResult result = replace.finish();

            assertThat(scene.rows()).containsExactly("changed,merged", "own,file", "same,old");
            assertThat(List.of(result.rebasedMerges(), result.rows(), result.previousRows()))
                    .containsExactly(2L, 5L, 3L);
        });
    }

    @Test
    void guardSetsAReplaceAgainstTheFileAtItsBaseThoughThatHasExpired() {
        Scene.nightly(scene -> {
            scene.replace("", file(200, WIDE));
            Scene.OpenUpload cut = scene.open("", file(99, "new"));
            Scene.OpenUpload whole = scene.open("", file(150, "new"));
            scene.replace(MERGE, file(600, "merged"));
            scene.outside.sleep(3 * Scene.SHORT_HISTORY_MILLIS);

            assertRefused(ErrorCode.TOO_FEW_ROWS, cut::finish);
            assertThat(whole.finish().previousRows()).isEqualTo(200);
            assertThat(scene.rows()).hasSize(600);
        });
    }

    @Test
    void mergeCountsALateEditOfAKeyThatWasClearedBeforeAReplace() {
        Scene.aged(scene -> {
            scene.replace("", file(30, "1"));
            IntStream.range(0, 20).forEach(row -> scene.patch("k" + row, "a=" + WIDE));
            Scene.OpenUpload merge = scene.open(MERGE, "id,a", "k0,merged");
            scene.send(scene.edit(Scene.TABLE, Edit.Op.CLEAR, "k0"));
            scene.replace("", file(30, "2"));

            UploadResult result = finishAround(scene, merge, () -> scene.put("k0", "a=late"));

            assertThat(result.edits().rebased()).isEqualTo(1);
        });
    }

    @Test
    void mergeKeepsALateEditOfAClearedKeyThatAnotherMergeNamed() {
        Scene.aged(scene -> {
            scene.replace("", file(30, "1"));
            IntStream.range(0, 20).forEach(row -> scene.patch("k" + row, "a=" + WIDE.repeat(10)));
            Scene.OpenUpload merge = scene.open(MERGE, "id,a", "k0,slow");
            scene.send(scene.edit(Scene.TABLE, Edit.Op.CLEAR, "k0"));
            scene.replace("", file(30, "2"));

            Runnable tooMuchForTheCommitter = () -> {
                scene.replace(MERGE, "id,a", "k0,quick");
                IntStream.range(0, 40).forEach(row -> scene.put("other" + row, "a=" + WIDE.repeat(20)));
            };

            finishAround(scene, merge, tooMuchForTheCommitter, () -> scene.put("k0", "a=late"));

            assertThat(scene.rows()).contains("k0,late");
        });
    }

    @Test
    void mergeBringsNoEditBackThatAnotherMergeEndedAfterAReplace() {
        Scene.aged(scene -> {
            scene.replace("", "id,a,b", "k,1,1");
            scene.patch("k", "a=early");
            Scene.OpenUpload merge = scene.open(MERGE + "&on_clash=file", "id,a,b", "k,slow,slow");
            scene.patch("k", "b=late");
            scene.replace("", "id,a,b", "k,1,1", "other,1,1");

            UploadResult result = finishAround(
                    scene, merge, () -> scene.replace(MERGE + "&overwrite_edits=true", "id,a,b", "k,quick,quick"));

            assertThat(scene.rows()).containsExactly("k,quick,quick", "other,1,1");
            assertThat(result.mergedRows().superseded()).isOne();
            assertThat(result.edits().rebased()).isZero();
        });
    }

    private static Network.Hold holdCommits(Scene scene) {
        return scene.network.holdRequests(message -> message.what().startsWith("Write")
                && scene.cluster.pointers.names(Upload.FAMILY).stream()
                        .anyMatch(id -> scene.cluster
                                        .pointers
                                        .get(Upload.FAMILY, id)
                                        .progress()
                                        .state()
                                != Upload.State.OPEN));
    }

    /** Something happens between the builder's last round and the commit. */
    static UploadResult finishAround(Scene scene, Scene.OpenUpload upload, Runnable... beforeEachTry) {
        Network.Hold commit = holdCommits(scene);
        CompletableFuture<UploadResult> result = scene.outside.spawn(upload::finish);
        for (Runnable meanwhile : beforeEachTry) {
            Network.Hold held = commit;
            scene.cluster.within(5000, "the builder's rounds are done", () -> held.count() > 0);
            held.stop();
            meanwhile.run();
            commit = holdCommits(scene);
            held.release();
        }
        commit.release();
        return scene.outside.await(result);
    }

    @Test
    void mergesAndUndosWhoseColumnsNoLongerFitAreRefused() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,1");

            Scene.OpenUpload narrow = scene.open(MERGE, "id,a", "k,4");
            UploadResult widened = scene.replace("allow_schema_change=true", "id,a,b", "k,5,5");
            assertRefused(ErrorCode.SCHEMA_MISMATCH, narrow::finish);

            scene.replace(MERGE, "id,a,b", "k,6,6");
            assertRefused(ErrorCode.CONFLICT, () -> scene.undo(widened));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"replace", "merge", "undo", "purge"})
    void largeWorkEndsThoughMergesNeverPause(String work) {
        Scene.aged(scene -> {
            scene.replace("", file(1000, WIDE));
            UploadResult last = scene.replace("", file(1000, "y" + WIDE));
            scene.delete("k7");
            CompletableFuture<Boolean> done = new CompletableFuture<>();
            List<CompletableFuture<String>> feeds = Stream.of("one", "two", "three")
                    .map(key -> scene.outside.spawn(() -> {
                        int count = 0;
                        while (!done.isDone()) {
                            assertThat(count).as("merges while it waits").isLessThan(100);
                            scene.replace(MERGE, "id,a", key + "," + ++count);
                        }
                        return key + "," + count;
                    }))
                    .toList();
            scene.outside.sleep(200);

            switch (work) {
                case "replace" ->
                    assertThat(scene.replace("", file(1000, "z" + WIDE)).rebasedMerges())
                            .isPositive();
                case "merge" -> scene.replace(MERGE, file(1000, "z" + WIDE));
                case "undo" -> assertThat(scene.undone(last).rebasedMerges()).isPositive();
                default -> purge(scene);
            }

            done.complete(true);
            for (CompletableFuture<String> feed : feeds) {
                // An undo refuses the merge that it overtakes.
                String row = scene.outside.await(work.equals("undo") ? feed.exceptionally(_ -> "k0," + WIDE) : feed);
                assertThat(scene.rows()).contains(row).hasSize(1002);
            }
        });
    }

    @ParameterizedTest
    @CsvSource({"base=1,false", "base=1,true", "on_conflict=refuse,false", "on_conflict=refuse,true"})
    void mergeThatRefusesConflictsHoldsUpNoPurgeAndStillRefusesThem(String option, boolean isEdited) {
        Scene.small(scene -> {
            scene.replace("", file(2, "1"));
            Scene.OpenUpload merge = scene.open(MERGE + "&" + option, file(1, "2"));
            if (isEdited) {
                scene.delete("k1");
            }

            purge(scene);

            if (isEdited) {
                Scene.assertRefused(ErrorCode.CONFLICT, merge::finish);
            } else {
                merge.finish();
                assertThat(scene.rows()).containsExactly("k0,2", "k1,1");
            }
        });
    }

    @Test
    void mergeThatOutlastsAPurgeKeepsItsHistoryAndBringsNoRowBack() {
        Scene.aged(scene -> {
            scene.replace("", file(300, WIDE));
            Network.Hold index = scene.network.holdRequests(Scene.starting("Index-rows"));
            CompletableFuture<UploadResult> merge =
                    scene.outside.spawn(() -> scene.replace(MERGE, file(200, "y" + WIDE)));
            scene.cluster.within(5000, "the merge has written the file anew", () -> index.count() > 0);
            index.stop();
            long deleted = scene.delete("k299");
            purge(scene);

            index.release();

            UploadResult merged = scene.outside.await(merge);
            assertThat(merged.base()).isEqualTo(deleted);
            scene.send(scene.edit(TABLE, Edit.Op.CLEAR, "k299"));
            assertThat(scene.rows()).hasSize(299);
            scene.replace("", file(300, "z"));
            scene.outside.sleep(100_000);
            assertThat(Scene.lines(scene.outside.await(scene.export(merged.version(), 0))))
                    .contains("k0,y" + WIDE);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fridaysFileIsUndoneOnMonday(boolean isLarge) {
        Scene.withLateUndos(isLarge, scene -> {
            scene.replace("", file(6, "right"));
            new ScriptedTable(scene).setSettleHours(0);
            Stream.of("k0", "k1", "k2", "k3").forEach(key -> scene.patch(key, "a=early"));
            UploadResult wrong = scene.replace("", file(6, "wrong"));
            scene.send(scene.edit(TABLE, Edit.Op.CLEAR, "k1"));
            scene.patch("k2", "a=wrong");
            scene.replace("", file(6, "wrong"));
            UploadResult repeat = scene.replace("", file(6, "wrong"));
            scene.replace(MERGE + "&on_clash=file", "id,a", "k3,merged");
            scene.outside.sleep(4 * Scene.SHORT_HISTORY_MILLIS);
            IntStream.range(0, 10).forEach(_ -> scene.replace(MERGE, "id,a", "k4,merged"));
            LastingDeletionsTest.ageAndMerge(scene);
            scene.cluster.machines.forEach(Machine::crash);
            scene.cluster.machines.forEach(Machine::start);
            scene.outside.sleep(2000);

            assertThatThrownBy(() -> scene.undo(repeat))
                    .isInstanceOfSatisfying(
                            AlmanacException.class,
                            e -> assertThat(e.problem().details()).containsEntry("first", Ids.text(wrong.upload())));
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> scene.outside.await(scene.export(wrong.version(), 0)));
            assertThat(scene.undone(wrong).rebasedMerges()).isEqualTo(11);

            assertThat(scene.rows())
                    .startsWith("k0,early", "k1,right", "k2,wrong", "k3,merged", "k4,merged", "k5,right");
            scene.outside.sleep(scene.cluster.settings.undoMillis());
            scene.settle();
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> scene.restore(wrong.version() - 1));
        });
    }

    @Test
    void undoBringsBackAnEditThatAMergeSettledOnlySinceTheWrongFileAgreed() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "owed,old", "agreedBefore,old", "agreedByAMerge,old");
            Stream.of("owed", "agreedBefore", "agreedByAMerge").forEach(key -> scene.patch(key, "a=mine"));
            scene.replace(MERGE, "id,a", "agreedBefore,mine");
            UploadResult wrong = scene.replace("", "id,a", "owed,mine", "agreedBefore,mine", "agreedByAMerge,mine");
            scene.replace(MERGE, "id,a", "agreedByAMerge,mine");
            scene.replace(MERGE, "id,a", "owed,new", "agreedBefore,new", "agreedByAMerge,new");
            IntStream.range(0, 20).forEach(_ -> scene.replace(MERGE, "id,a", "other,1"));

            scene.undo(wrong);

            assertThat(scene.rows()).containsExactly("agreedBefore,new", "agreedByAMerge,new", "other,1", "owed,mine");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"13&on_clash=file", "13 14&overwrite_edits=true", "13 9 14"})
    void undoBringsNoEditBackThatTheMergesWouldHaveEndedAnyway(String merges) {
        assertThat(rowsAfter(merges, true)).isEqualTo(rowsAfter(merges, false)).doesNotContain("k,9");
    }

    @Test
    void undoBringsBackAnEditThatSeveralMergesWouldOnlyHaveClashedWith() {
        assertThat(rowsAfter("13 14", true)).isEqualTo(rowsAfter("13 14", false));
    }

    @Test
    void undoBringsBackAnEditWhoseHoursBeganWithTheWrongFile() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,12");
            scene.patch("k", "a=9");
            UploadResult wrong = scene.replace("", "id,a", "k,9");
            for (int merge = 0; merge < 2; merge++) {
                scene.passHours(7);
                scene.replace(MERGE, "id,a", "k,9");
            }
            scene.replace(MERGE, "id,a", "k,12");

            scene.undo(wrong);

            assertThat(scene.rows()).containsExactly("k,9");
        });
    }

    @Test
    void undoBringsBackAnEditHoweverLargeItsRowsMergesAre() {
        assertThat(valueAfterUndoAmidMerges(300_000)).isEqualTo("9");
    }

    @Test
    void undoBringsBackAnEditWhoseUndoneMergeIsAmidAPieceOfTheLog() {
        assertThat(valueAfterUndoAmidMerges(30_000)).isEqualTo("9");
    }

    /** An edit has 9, and so has the one merge that is undone. */
    private static String valueAfterUndoAmidMerges(int rowBytes) {
        List<String> rows = new ArrayList<>();
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a,b", "k,12,x");
            scene.patch("k", "a=9");
            List<UploadResult> merges = new ArrayList<>();
            while (merges.size() < 24) {
                int value = merges.size() < 4 ? 12 : merges.size() == 4 ? 9 : 13;
                merges.add(scene.replace(MERGE, "id,a,b", "k," + value + "," + "x".repeat(rowBytes + merges.size())));
            }
            scene.outside.sleep(1000);
            scene.undo(merges.get(4));
            rows.addAll(scene.rows());
        });
        return rows.getFirst().split(",", -1)[1];
    }

    /** An edit has 9. Each merge is a value and its options. A wrong file with that 9 may come before them, and is then undone. */
    private static List<String> rowsAfter(String merges, boolean hasWrongFile) {
        List<String> rows = new ArrayList<>();
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,12");
            scene.patch("k", "a=9");
            UploadResult wrong = hasWrongFile ? scene.replace("", "id,a", "k,9") : null;
            for (String merge : merges.split(" ", -1)) {
                String value = merge.replaceAll("&.*", "");
                scene.replace(MERGE + merge.substring(value.length()), "id,a", "k," + value);
            }
            if (wrong != null) {
                scene.undo(wrong);
            }
            rows.addAll(scene.rows());
        });
        return rows;
    }

    @Test
    void undoThatWouldRemoveAnEditedColumnGivesAdviceThatWorks() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,1");
            UploadResult wider = scene.replace("allow_schema_change=true", "id,a,b", "k,2,2");
            scene.patch("k", "b=mine");
            assertThatThrownBy(() -> scene.undo(wider))
                    .hasMessageContaining("Empty that cell")
                    .hasMessageNotContaining("on_clash");

            scene.patch("k", "b=");
            scene.undo(wider);

            assertThat(scene.rows()).containsExactly("k,1");
        });
    }

    @Test
    void undoKeepsAnEditWhosePlaceAMergeHadMetBeforeIt() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,file");
            scene.patch("k", "a=first");
            Network.Hold[] commit = {null};
            scene.network.watch(message -> {
                if (commit[0] == null
                        && message.from().equals("build-1")
                        && message.what().startsWith("Find-file-rows")) {
                    commit[0] = scene.network.holdRequests(Scene.starting("Write"));
                }
            });
            CompletableFuture<UploadResult> slow =
                    scene.outside.spawn(() -> scene.replace(MERGE + "&on_clash=file", "id,a", "k,merged"));
            scene.cluster.within(
                    5000, "the merge has done its rounds", () -> commit[0] != null && commit[0].count() > 0);
            commit[0].stop();
            scene.patch("k", "a=second");
            UploadResult other = scene.replace(MERGE, "id,a", "other,1");
            commit[0].release();
            scene.outside.await(slow);

            scene.undo(other);

            assertThat(scene.rows()).containsExactly("k,second");
        });
    }

    @Test
    void trailForgetsTheKeysThatNoUploadCanAskFor() {
        Scene.large(scene -> {
            scene.replace("", file(3, "1"));
            scene.replace(MERGE, file(200, "2"));
            scene.replace(MERGE, "id,a", "k0,3");
            scene.outside.sleep(3 * Scene.SHORT_HISTORY_MILLIS);

            IntStream.range(0, 4).forEach(_ -> scene.replace(MERGE, "id,a", "k0,4"));
            scene.outside.sleep(1000);

            Table table = scene.call(engine -> engine.tables().describe(TABLE)).table();
            assertThat(table.lineage().trail().runs())
                    .isNotEmpty()
                    .allMatch(run -> run.inserts().rows() == 1);
        });
    }

    @Test
    void trailForgetsThePiecesThatNoUndoCanAskFor() {
        Scene.large(scene -> {
            scene.replace("", file(3, "1"));
            scene.patch("k0", "a=mine");
            Supplier<List<Layer>> pieces =
                    () -> Trail.piecesOf(scene.call(engine -> engine.tables().describe(TABLE))
                            .table()
                            .lineage()
                            .trail()
                            .runs());
            IntStream.range(0, 20).forEach(value -> scene.replace(MERGE, "id,a", "k0," + value));
            assertThat(pieces.get()).isNotEmpty();

            for (int merge = 0; merge < 12; merge++) {
                scene.outside.sleep(Scene.SHORT_HISTORY_MILLIS / 2);
                scene.replace(
                        MERGE,
                        Stream.concat(Stream.of("id,a"), IntStream.range(0, 200).mapToObj(key -> "other" + key + ",1"))
                                .toArray(String[]::new));
            }

            assertThat(pieces.get()).isEmpty();
        });
    }

    private static void purge(Scene scene) {
        scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("admin", "purge")));
    }
}
