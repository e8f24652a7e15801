package almanac.engine.simulation;

import static almanac.engine.simulation.ColumnChangesTest.add;
import static almanac.engine.simulation.ColumnChangesTest.change;
import static almanac.engine.simulation.ColumnChangesTest.commit;
import static almanac.engine.simulation.ColumnChangesTest.openMergeBeforeColumnB;
import static almanac.engine.simulation.ColumnChangesTest.openWith;
import static almanac.engine.simulation.Scene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Settings;
import almanac.engine.protocol.UploadResult;
import almanac.engine.rebase.MergedRows;
import almanac.format.cells.ColumnChange;
import almanac.format.snapshot.Trail;
import almanac.reference.KnownBug;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where merges, changes of columns, undos and restores meet, no cell is lost. Each history states its own results. */
class MergeOmissionsTest {
    private static final String MERGE = "mode=merge";
    private static final int UNRECORDED = 6;
    private static final int RECORDED = 7;

    @Retention(RetentionPolicy.RUNTIME)
    @ParameterizedTest
    @ValueSource(ints = {UNRECORDED, RECORDED})
    @interface AtBothLevels {}

    @Test
    void mergeStandsForItsCellThoughAnotherCameWhileTheColumnWasRemoved() {
        play(RECORDED, scene -> {
            scene.replace("", "id,stock,price", "jug,5,12", "mug,5,12");
            scene.replace(MERGE, "id,stock,price", "jug,4,9");
            UploadResult removal = remove(scene, "price");
            scene.replace(MERGE, "id,stock", "jug,3", "mug,3");
            scene.replace(MERGE, "id,stock", "jug,2");
            scene.undo(removal);
            scene.replace("", "id,stock,price", "jug,5,13", "mug,5,13");
            assertThat(scene.rows()).containsExactlyInAnyOrder("jug,2,9", "mug,3,13");
        });
    }

    /** The cell's own merge was two hours before the one that carries it on. */
    @ParameterizedTest
    @CsvSource({"5, 9", "3, 13", "0, 13"})
    void itStandsOnlyForItsOwnHours(double hours, String price) {
        play(RECORDED, scene -> {
            scene.replace("", "id,stock,price", "jug,5,12", "mug,5,12");
            scene.replace(MERGE, "id,stock,price", "jug,4,9", "mug,4,9");
            setMergeHours(scene, hours);
            new ScriptedTable(scene).waitHours(2);
            setMergeHours(scene, hours == 0 ? 12 : hours);
            UploadResult removal = remove(scene, "price");
            scene.replace(MERGE, "id,stock", "jug,3", "mug,5");
            scene.undo(removal);
            new ScriptedTable(scene).waitHours(2);
            UploadResult file = scene.replace("", "id,stock,price", "jug,5,13", "mug,5,13");
            assertThat(scene.rows()).containsExactlyInAnyOrder("jug,3," + price, "mug,5," + price);
            assertThat(file.mergedRows())
                    .isEqualTo(price.equals("9") ? new MergedRows(2, 0, 0) : new MergedRows(1, 1, 0));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fileThatOverwritesMergesEndsThatCellAlone(boolean isOpenAcross) {
        play(RECORDED, scene -> {
            scene.replace("", "id,stock,price", "jug,5,12");
            scene.replace(MERGE, "id,stock,price", "jug,4,9");
            LongSupplier opening = () -> openWith(scene, "overwrite_merges=true", "id,stock,price", "jug,3,13");
            long early = isOpenAcross ? opening.getAsLong() : 0;
            UploadResult removal = remove(scene, "price");
            scene.replace(MERGE, "id,stock", "jug,3");
            scene.undo(removal);
            commit(scene, isOpenAcross ? early : opening.getAsLong());
            assertThat(scene.rows()).containsExactly("jug,3,13");
            scene.replace("", "id,stock,price", "jug,5,14");
            assertThat(scene.rows()).containsExactly("jug,3,14");
        });
    }

    @ParameterizedTest
    @CsvSource({"false, 13", "true, 12"})
    void undoneMergeStandsForNoCarriedCell(boolean hasEarlierMerge, String price) {
        play(RECORDED, scene -> {
            scene.replace("", "id,price,stock", "jug,12,1");
            if (hasEarlierMerge) {
                scene.replace(MERGE, "id,price,stock", "jug,12,1");
            }
            long merge = openWith(scene, MERGE, "id,price,stock", "jug,12,999");
            UploadResult removal = remove(scene, "price");
            long sound = openWith(scene, MERGE, "id,stock", "jug,2");
            scene.undo(removal);
            UploadResult wrong = commit(scene, merge);
            commit(scene, sound);
            scene.undo(wrong);
            scene.replace("", "id,price,stock", "jug,13,2");
            assertThat(scene.rows()).containsExactly("jug," + price + ",2");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removalIsNotUndoneWhileACellStandsWhoseStampTheLevelBeforeHasHidden(boolean commitsAfterTheRise) {
        play(UNRECORDED, scene -> {
            scene.replace("", "id,stock,price", "jug,5,12");
            scene.replace(MERGE, "id,stock,price", "jug,4,9");
            UploadResult removal = remove(scene, "price");
            long merge = openWith(scene, MERGE, "id,stock", "jug,3");
            if (commitsAfterTheRise) {
                scene.cluster.pointers.startAt(RECORDED);
                scene.outside.sleep(1000);
                scene.replace(MERGE, "id,stock", "mug,1");
            }
            commit(scene, merge);
            assertConflict(() -> scene.undo(removal), "set merge_hours to 0");
            setMergeHours(scene, 0);
            scene.undo(removal);
            assertThat(scene.rows()).contains("jug,3,9");
        });
    }

    @Test
    void levelBeforeRefusesAMergeThatWouldHideTheStampOfAShownCell() {
        play(UNRECORDED, scene -> {
            scene.replace("", "id,a", "k,1");
            long whole = ColumnChangesTest.open(scene, MERGE);
            long lacking = openWith(scene, MERGE, "id,a", "k,later");
            add(scene, "b");
            ColumnChangesTest.putOnlyPart(scene, whole, "id,a,b", "k,merged,merged");
            commit(scene, whole);
            assertConflict(() -> commit(scene, lacking), "with a column that this one lacks");
        });
    }

    @AtBothLevels
    void mergeStandsForItsCellOnceAnUndoHasBroughtItBack(int level) {
        play(level, scene -> {
            scene.replace("", "id,a", "j,1", "k,1");
            long whole = ColumnChangesTest.open(scene, MERGE);
            long lacking = openWith(scene, MERGE, "id,a", "k,later");
            add(scene, "b");
            ColumnChangesTest.putOnlyPart(scene, whole, "id,a,b", "k,merged,merged");
            commit(scene, whole);
            UploadResult bad = scene.replace("overwrite_merges=true", "id,a,b", "j,bad,bad", "k,bad,merged");
            commit(scene, lacking);
            if (level == UNRECORDED) {
                assertUnfit(scene, bad, "came without a column that an earlier merge had");
                return;
            }
            scene.undo(bad);
            scene.replace("", "id,a,b", "j,1,old", "k,1,old");
            assertThat(scene.rows()).containsExactlyInAnyOrder("j,1,old", "k,later,merged");
        });
    }

    @AtBothLevels
    void undoLeavesNoCarriedCellThoughARepeatHasDroppedTheMergesStamp(int level) {
        play(level, scene -> {
            long merge = openMergeBeforeColumnB(scene);
            UploadResult bad = scene.replace("", "id,a,b", "k,1,bad");
            commit(scene, merge);
            // A stamp stays for as long as an earlier merge may be retried.
            new ScriptedTable(scene).waitHours(27);
            scene.replace("", "id,a,b", "k,merged,bad");
            assertUnfit(scene, bad, "without the column 'b'");
        });
    }

    /** With a bad cell, the merge's log has that. With {@code overwrite_edits} it has an empty one. */
    @ParameterizedTest
    @CsvSource({"7, false, bad", "7, true, good", "6, false, bad", "6, true, good"})
    void editThatComesBackMeetsNoChangeInAColumnThatAMergeLacked(int level, boolean overwritesEdits, String cell) {
        play(level, scene -> {
            long merge = openMergeBeforeColumnB(scene);
            scene.patch("k", "b=mine");
            UploadResult bad = scene.replace("overwrite_edits=" + overwritesEdits, "id,a,b", "k,bad," + cell);
            commit(scene, merge);
            scene.replace("mode=merge&on_clash=file", "id,a,b", "k,whole,good");
            if (level == UNRECORDED) {
                assertUnfit(scene, bad, "may have come without the column 'b'");
            } else {
                scene.undo(bad);
                assertThat(scene.rows()).containsExactly("k,whole,mine");
            }
        });
    }

    @Test
    void thatEditStandsIfTheBadFileNeverCame() {
        play(RECORDED, scene -> {
            long merge = openMergeBeforeColumnB(scene);
            scene.patch("k", "b=mine");
            commit(scene, merge);
            scene.replace("mode=merge&on_clash=file", "id,a,b", "k,whole,good");
            assertThat(scene.rows()).containsExactly("k,whole,mine");
        });
    }

    @AtBothLevels
    void undoTakesInMergesThatWereOpenedAfterAColumnWasAdded(int level) {
        play(level, scene -> {
            scene.replace("", "id,a", "k,1");
            add(scene, "b");
            scene.replace("", "id,a,b", "j,1,good", "k,1,good");
            scene.patch("k", "a=mine");
            UploadResult bad = scene.replace("", "id,a,b", "j,1,bad", "k,1,bad");
            scene.replace(MERGE, "id,a,b", "k,1,merged");
            scene.undo(bad);
            assertThat(scene.rows()).containsExactlyInAnyOrder("j,1,good", "k,mine,merged");
        });
    }

    @AtBothLevels
    void mergeThatHasSupersededAnothersRowsIsNotUndone(int level) {
        play(level, scene -> {
            scene.replace("", "id,price", "jug,12", "mug,12");
            long sound = openWith(scene, MERGE, "id,price", "jug,9", "mug,9");
            UploadResult wrong = scene.replace(MERGE, "id,price", "jug,0");
            commit(scene, sound);
            scene.replace(MERGE, "id,price", "pan,3");
            assertUnfit(scene, wrong, "may lack rows that its merge had superseded");
        });
    }

    @Test
    void norIsItIfItWasSavedBeforeTheLevelRose() {
        play(UNRECORDED, scene -> {
            long sound = openWith(scene, MERGE, "id,price", "jug,9");
            UploadResult making = scene.replace(MERGE, "id,price", "jug,0");
            commit(scene, sound);
            scene.cluster.pointers.startAt(RECORDED);
            scene.outside.sleep(1000);
            UploadResult recorded = scene.replace(MERGE, "id,price", "pan,3");
            Trail trail =
                    scene.call(engine -> engine.node().table(TABLE).lineage().trail());
            assertThat(trail.omissions().recordedSince()).isEqualTo(recorded.version());
            assertUnfit(scene, making, "may lack rows that its merge had superseded");
        });
    }

    @AtBothLevels
    void removalIsNotUndoneWithoutAnEditThatAMergeEndedEvenAfterTheLevelRose(int level) {
        play(level, scene -> {
            scene.replace("", "id,price,stock", "jug,12,5", "mug,12,5", "pan,3,5");
            scene.patch("jug", "price=9");
            UploadResult removal = remove(scene, "price");
            scene.replace(MERGE + "&delete_column=gone", "id,stock,gone", "jug,0,true");
            Scene.assertRefused(ErrorCode.CONFLICT, () -> scene.undo(removal));
            scene.cluster.pointers.startAt(RECORDED);
            scene.outside.sleep(1000);
            scene.replace(MERGE, "id,stock", "jug,4");
            Scene.assertRefused(ErrorCode.CONFLICT, () -> scene.undo(removal));
        });
    }

    @AtBothLevels
    void mergeIsUndoneIfOnlyEarlierOnesOverlapped(int level) {
        play(level, scene -> {
            scene.replace("", "id,price", "jug,12", "mug,12");
            long slow = openWith(scene, MERGE, "id,price", "jug,9");
            scene.replace(MERGE, "id,price", "jug,8");
            commit(scene, slow);
            UploadResult wrong = scene.replace(MERGE, "id,price", "jug,0", "mug,0");
            scene.replace(MERGE, "id,price", "mug,7");
            scene.undo(wrong);
            assertThat(scene.rows()).containsExactlyInAnyOrder("jug,8", "mug,7");
        });
    }

    @Test
    void mergeIsUndoneIfItOvertookOneWithOtherKeys() {
        play(RECORDED, scene -> {
            scene.replace("", "id,price", "jug,12", "mug,12");
            long sound = openWith(scene, MERGE, "id,price", "mug,9");
            UploadResult wrong = scene.replace(MERGE, "id,price", "jug,0");
            commit(scene, sound);
            scene.undo(wrong);
            assertThat(scene.rows()).containsExactlyInAnyOrder("jug,12", "mug,9");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mergeEmptiesNoCellToFitItsRow(boolean isLargeOneRemoved) {
        play(RECORDED, scene -> {
            String large = "x".repeat(600_000);
            scene.replace("", "id,a", "k,old");
            long merge = openWith(scene, MERGE, "id,a", "k," + large);
            add(scene, "notes", "owner");
            scene.replace("", "id,a,notes,owner", "k,old," + large + ",ann");
            UploadResult removal = isLargeOneRemoved ? remove(scene, "notes") : null;
            assertConflict(() -> commit(scene, merge), "row 'k' would have more than");
            if (isLargeOneRemoved) {
                scene.undo(removal);
            }
            assertThat(scene.rows().getFirst().replace(large, "large")).isEqualTo("k,old,large,ann");
        });
    }

    @ParameterizedTest
    @CsvSource({"'', false", "'', true", "allow_schema_change=true, false", "review=true, false"})
    void replaceEmptiesNoColumnThatCameBackWhileItWasOpen(String query, boolean isOpenedFirst) {
        play(RECORDED, scene -> {
            scene.replace("", "id,a,b", "k,1,kept");
            long early = ColumnChangesTest.open(scene, query);
            UploadResult removal = remove(scene, "b");
            if (isOpenedFirst) {
                ColumnChangesTest.putOnlyPart(scene, early, "id,a", "k,2");
            }
            long upload = isOpenedFirst ? early : openWith(scene, query, "id,a", "k,2");
            boolean isReviewed =
                    query.startsWith("review") && commit(scene, upload).inReview();
            scene.undo(removal);
            assertConflict(
                    () -> {
                        if (isReviewed) {
                            scene.call(
                                    engine -> engine.builder().reviews().approve(TABLE, new Caller("", "yes"), upload));
                        }
                        commit(scene, upload);
                    },
                    "whose removal was undone");
            assertThat(scene.rows()).containsExactly("k,1,kept");
        });
    }

    /** The model judges this one. */
    @Test
    void norDoesOneThatWasOpenedBeforeTheTableWasMade() {
        Scene.small(scene -> {
            Ask ask = scene.upload(TABLE, "", "id,a", "k,2");
            Scene.OpenUpload early = scene.open(ask.caller, ask);
            scene.replace(MERGE, "id,a,b", "k,1,kept");
            Ask removal = scene.auditor.ask(
                    scene.ledger, new Intent.ChangeColumns(new ColumnChange(List.of(), List.of("b"), List.of())));
            UploadResult removed = scene.call(engine -> Scene.changeColumns(engine, removal));
            Ask undo = scene.auditor.ask(scene.ledger, new Intent.UndoColumns(removed.version(), removed.upload()));
            scene.call(engine -> Scene.changeColumns(engine, undo));

            assertConflict(early::finish, "whose removal was undone");
            new Replies(scene.auditor).checkJustified(ask, ErrorCode.CONFLICT);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mergeCountsNoEditThatAReplaceHasEndedSinceItsBase(boolean takesRowOut) {
        play(RECORDED, scene -> {
            long base = scene.replace("", "id,a,b", "j,1,1", "k,1,1").version();
            scene.patch("k", "a=2", "b=2");
            Scene.OpenUpload same = scene.open("overwrite_edits=true", "id,a,b", "j,1,1", "k,1,1");
            remove(scene, "b");
            same.finish();

            UploadResult merged = scene.replace(
                    MERGE + "&delete_column=gone&allow_shrink=true&on_conflict=rebase&base=" + base,
                    "id,a,gone",
                    takesRowOut ? "k,,1" : "k,3,0");

            assertThat(merged.edits().rebased()).isZero();
            assertThat(scene.rows()).isEqualTo(takesRowOut ? List.of("j,1") : List.of("j,1", "k,3"));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undoHidesNoColumnThatHasBeenFilledSince(boolean byMerge) {
        play(RECORDED, scene -> {
            scene.replace("", "id,a,old", "k,1,kept");
            UploadResult changed = change(scene, new ColumnChange(List.of("b"), List.of("old"), List.of()));
            if (byMerge) {
                scene.replace(MERGE, "id,a,b", "k,1,mine");
            } else {
                scene.patch("k", "b=mine");
            }
            assertConflict(() -> scene.undo(changed), "use remove");
            assertThat(scene.rows()).containsExactly("k,1,mine");

            remove(scene, "b");
            scene.undo(changed);
            assertThat(scene.rows()).containsExactly("k,1,kept");
        });
    }

    @Test
    void addedColumnIsTakenBackIfEditsHaveLeftItEmpty() {
        play(RECORDED, scene -> {
            scene.replace("", "id,a", "j,1", "k,1");
            UploadResult added = add(scene, "b");
            scene.patch("j", "a=2");
            scene.put("k", "a=3", "b=");
            scene.undo(added);
            assertThat(scene.rows()).containsExactlyInAnyOrder("j,2", "k,3");
        });
    }

    /** The hours end before the drop, between the new table and the restore, or not at all. */
    @ParameterizedTest
    @CsvSource({"6, 0, 13", "6, 1, 13", "6, 5, 9", "7, 0, 13", "7, 1, 13", "7, 5, 9"})
    void mergesOfADroppedTableComeBackWithTheirOwnDeadlines(int level, double hours, String price) {
        Scene.atLevel(level, scene -> {
            scene.replace("", "id,price", "jug,12");
            setMergeHours(scene, hours);
            long version = scene.replace(MERGE, "id,price", "jug,9").version();
            scene.drop();
            scene.replace("", "id,price", "pan,1");
            new ScriptedTable(scene).waitHours(2);
            scene.restore(version);
            scene.replace("", "id,price", "jug,13");
            assertThat(scene.rows()).containsExactly("jug," + price);
        });
    }

    @ParameterizedTest
    @CsvSource({"6, false", "6, true", "7, false", "7, true"})
    void hoursOfAnotherTableOfTheNameEndNoneOfThem(int level, boolean areRaisedAgain) {
        Scene.atLevel(level, scene -> {
            long version = mergeAndGiveTheNameToATableWithoutHours(scene, areRaisedAgain);
            scene.drop();
            scene.replace("", "id,price", "jug,12");
            scene.restore(version);
            scene.replace("", "id,price", "jug,13");
            assertThat(scene.rows()).containsExactly("jug,9");
        });
    }

    @Test
    void norDoTheyOnceTheRestoreIsTakenBackAndMadeAgain() {
        Scene.atLevel(RECORDED, scene -> {
            long merged = mergeAndGiveTheNameToATableWithoutHours(scene, true);
            long restored = scene.restore(merged);
            scene.restore(restored - 1);
            scene.restore(restored);
            scene.replace("", "id,price", "jug,13");
            assertThat(scene.rows()).containsExactly("jug,9");
        });
    }

    @Test
    void norDoTheyOnceTheDropHasLeftTheHistory() {
        Scene.withLateUndos(false, MergeOmissionsTest::restoreOnceTheDropHasLeftTheHistory);
    }

    @Test
    @KnownBug("drop-ends-restored-merges")
    void norDoThoseFromBeforeLevel7() {
        Scene.atLevel(
                6,
                Scene.settings(1, Scene.SHORT_HISTORY_MILLIS, Scene.DAY_MILLIS, Settings.Sizes.DEFAULT),
                MergeOmissionsTest::restoreOnceTheDropHasLeftTheHistory);
    }

    private static void restoreOnceTheDropHasLeftTheHistory(Scene scene) {
        long merged = mergeAndGiveTheNameToATableWithoutHours(scene, true);
        scene.patch("jug", "price=8");
        scene.outside.sleep(Scene.SHORT_HISTORY_MILLIS + 3000);
        scene.restore(merged);
        scene.replace("", "id,price", "jug,13");
        assertThat(scene.rows()).containsExactly("jug,9");
    }

    @Test
    void mergesOfADroppedTableStillEndByItsHoursOnceTheDropHasLeftTheHistory() {
        Scene.withLateUndos(false, scene -> {
            scene.replace("", "id,price", "jug,12");
            setMergeHours(scene, (double) Scene.SHORT_HISTORY_MILLIS / Scene.HOUR_MILLIS);
            long merged = scene.replace(MERGE, "id,price", "jug,9").version();
            scene.drop();
            scene.replace("", "id,price", "jug,12");
            scene.patch("jug", "price=8");
            scene.outside.sleep(2 * Scene.SHORT_HISTORY_MILLIS + 3000);
            scene.restore(merged);
            scene.replace("", "id,price", "jug,13");
            assertThat(scene.rows()).containsExactly("jug,13");
        });
    }

    /** Returns the merge's version. */
    private static long mergeAndGiveTheNameToATableWithoutHours(Scene scene, boolean areRaisedAgain) {
        scene.replace("", "id,price", "jug,12");
        long version = scene.replace(MERGE, "id,price", "jug,9").version();
        scene.drop();
        scene.replace("", "id,price", "jug,12");
        setMergeHours(scene, 0);
        if (areRaisedAgain) {
            setMergeHours(scene, 12);
        }
        return version;
    }

    @ParameterizedTest
    @CsvSource({"6, false", "6, true", "7, false", "7, true"})
    void secondRestoreRevivesNoMergeThatItsOwnTableHasEnded(int level, boolean isOfDroppedTable) {
        Scene.atLevel(level, scene -> {
            scene.replace("", "id,price", "jug,12");
            long dropped = scene.replace(MERGE, "id,price", "jug,9").version();
            scene.drop();
            long own = scene.replace(MERGE, "id,price", "jug,8").version();
            if (isOfDroppedTable) {
                scene.restore(dropped);
            }
            scene.patch("jug", "price=8");
            setMergeHours(scene, 0);
            setMergeHours(scene, 12);
            scene.restore(dropped);
            if (!isOfDroppedTable) {
                scene.restore(own);
            }
            scene.replace("", "id,price", "jug,13");
            assertThat(scene.rows()).containsExactly("jug,13");
        });
    }

    static void setMergeHours(Scene scene, double hours) {
        Caller caller = new Caller("", hours + " hours at " + scene.ledger.nowMillis());
        scene.call(
                engine -> engine.tables().configure(TABLE, caller, null, null, EditPolicy.UNSET.withMergeHours(hours)));
    }

    private static void play(int level, Consumer<Scene> script) {
        Scene.atLevel(level, scene -> {
            scene.auditor.stop();
            script.accept(scene);
        });
    }

    private static UploadResult remove(Scene scene, String column) {
        return change(scene, new ColumnChange(List.of(), List.of(column), List.of()));
    }

    private static void assertUnfit(Scene scene, UploadResult upload, String why) {
        List<String> rows = scene.rows();
        assertConflict(() -> scene.undo(upload), why + ", and don't fit the file that would come back");
        assertThat(scene.rows()).isEqualTo(rows);
    }

    private static void assertConflict(Runnable request, String words) {
        assertThatThrownBy(request::run)
                .hasMessageContaining(words)
                .isInstanceOfSatisfying(
                        AlmanacException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CONFLICT));
    }
}
