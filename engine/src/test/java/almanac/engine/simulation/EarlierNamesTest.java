package almanac.engine.simulation;

import static almanac.engine.simulation.ColumnChangesTest.change;
import static almanac.engine.simulation.Scene.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ColumnRule;
import almanac.engine.core.ErrorCode;
import almanac.format.cells.ColumnChange;
import almanac.format.cells.Rename;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that was made from an earlier version, whose columns had other names. Version 1 has {@code id,a,b} and the row {@code k,1,2}. */
class EarlierNamesTest {
    private static final String OF_FIRST = "base=1&on_conflict=rebase&";
    private static final String CHANGING = "allow_schema_change=true";
    private static final ColumnChange SWAP = renaming(new Rename("a", "b"), new Rename("b", "a"));

    @ParameterizedTest
    @ValueSource(strings = {"", "mode=merge", "review=true", "dry_run=true", "overwrite_edits=true", CHANGING})
    void fileFromBeforeASwapIsRefusedInPartsAndInOneRequest(String query) {
        play(scene -> {
            change(scene, SWAP);

            assertAmbiguous(() -> scene.replace(OF_FIRST + query, "id,a,b", "k,1,3"), "a", "b");
            assertAmbiguous(() -> new ScriptedTable(scene).inOneRequest(OF_FIRST + query, "id,a,b", "k,1,3"), "a", "b");
            assertThat(lines(scene)).containsExactly("id,b,a", "k,1,2");
        });
    }

    @Test
    void mergeFromBeforeAFileThatSwappedNamesIsRefused() {
        play(scene -> {
            scene.replace("rename=a:b,b:a", "id,b,a", "k,1,2");

            assertAmbiguous(() -> scene.replace(OF_FIRST + "mode=merge", "id,a,b", "k,1,3"), "a", "b");
        });
    }

    @Test
    void fileFromBeforeAKeyGaveItsNameAwayIsRefused() {
        play(scene -> {
            change(scene, renaming(new Rename("id", "a"), new Rename("a", "id")));

            assertAmbiguous(() -> scene.replace(OF_FIRST, "id,a,b", "k,1,3"), "id", "a");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "mode=merge"})
    void cellsOfARemovedColumnDoNotFillOneThatWasAddedUnderItsName(String query) {
        play(scene -> {
            change(scene, new ColumnChange(List.of("b"), List.of("b"), List.of()));

            assertAmbiguous(() -> scene.replace(OF_FIRST + query, "id,a,B", "k,1,3"), "B");
            assertThat(lines(scene)).containsExactly("id,a,b", "k,1,");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fileThatMayChangeColumnsDoesNotTakeBackALaterRenameOrRemoval(boolean renames) {
        play(scene -> {
            change(
                    scene,
                    renames ? renaming(new Rename("b", "c")) : new ColumnChange(List.of(), List.of("b"), List.of()));

            assertAmbiguous(() -> scene.replace(OF_FIRST + CHANGING, "id,a,b", "k,1,3"), "b");
        });
    }

    @Test
    void renameOfANameThatHasPassedToAnotherColumnIsRefused() {
        play(scene -> {
            change(scene, SWAP);

            assertAmbiguous(() -> scene.replace(OF_FIRST + "rename=a:x,b:y", "id,x,y", "k,1,3"), "a", "b");
        });
    }

    @Test
    void fileWhoseNamesHaveOneMeaningIsTaken() {
        play(scene -> {
            scene.undo(change(scene, SWAP));
            scene.replace(OF_FIRST + "mode=merge", "id,a,b", "m,3,4");
            change(scene, renaming(new Rename("b", "c")));
            scene.replace(OF_FIRST + "rename=a:b", "id,c,b", "k,6,5");

            assertThat(lines(scene)).containsExactly("id,b,c", "k,5,6", "m,3,4");
        });
    }

    @Test
    void fileMayGiveANewColumnTheNameThatItTakesFromAnother() {
        play(scene -> {
            scene.put("other", "a=5", "b=6");
            scene.replace(OF_FIRST + CHANGING + "&rename=b:c", "id,a,c,B", "k,1,2,3");

            assertThat(lines(scene)).containsExactly("id,a,c,B", "k,1,2,3", "other,5,6,");
        });
    }

    @Test
    void uploadThatWasOpenBeforeASwapFollowsItWhateverItsBase() {
        play(scene -> {
            scene.put("other", "a=5", "b=6");
            Scene.OpenUpload open = scene.open(OF_FIRST, "id,a,b", "k,1,3");
            change(scene, SWAP);
            open.finish();

            assertThat(lines(scene)).containsExactly("id,b,a", "k,1,3", "other,5,6");
        });
    }

    @Test
    void fileThatASyncSawBeforeASwapFollowsIt() {
        play(scene -> {
            change(scene, SWAP);
            sendAsSyncThatFailedAtFirstVersion(scene);

            assertThat(lines(scene)).containsExactly("id,b,a", "k,1,3");
        });
    }

    @Test
    void fileThatASyncSawBeforeAFileThatSwappedNamesIsRefused() {
        play(scene -> {
            scene.replace("rename=a:b,b:a", "id,b,a", "k,1,2");

            assertThatThrownBy(() -> sendAsSyncThatFailedAtFirstVersion(scene))
                    .isInstanceOfSatisfying(
                            AlmanacException.class,
                            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT))
                    .hasMessageContaining("replaced, restored or dropped at version 2, after the base 1");
            assertThat(lines(scene)).containsExactly("id,b,a", "k,1,2");
        });
    }

    @Test
    void exportThatIsSavedAsEditsAfterASwapMeetsTheRulesOfItsOwnColumns() {
        play(scene -> {
            ColumnChangesTest.setRule(
                    scene, "a", new ColumnRule(false, ColumnRule.Type.NUMBER, null, null, null, null));
            change(scene, SWAP);

            assertRefused(ErrorCode.RULE_VIOLATION, () -> scene.replace("mode=edits&base=1", "id,a,b", "k,text,2"));
            scene.replace("mode=edits&base=1", "id,a,b", "k,1,text");
            assertThat(lines(scene)).containsExactly("id,b,a", "k,1,text");
        });
    }

    /** A table's first columns have ids that follow from their names, so the new table has the old one's, unswapped. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exportOfSwappedColumnsIsNotSavedAsEditsOfATableThatWasMadeAgain(boolean isRenamedAgain) {
        play(scene -> {
            change(scene, SWAP);
            if (isRenamedAgain) {
                change(scene, renaming(new Rename("b", "c")));
            }
            scene.drop();
            scene.replace("", "id,b,a", "k,1,2");

            assertRefused(ErrorCode.CONFLICT, () -> scene.replace("mode=edits&base=2", "id,b,a", "k,1,2", "new,3,4"));
            assertThat(lines(scene)).containsExactly("id,b,a", "k,1,2");
        });
    }

    private static void sendAsSyncThatFailedAtFirstVersion(Scene scene) {
        String tag = String.join(" ", "0".repeat(36), "0".repeat(32), "0".repeat(32), "");
        new ScriptedTable(scene).inOneRequest("if_source=sync_note: 1&source=" + tag, "id,a,b", "k,1,3");
    }

    private static void assertAmbiguous(Runnable upload, String... names) {
        assertThatThrownBy(upload::run).isInstanceOfSatisfying(AlmanacException.class, refusal -> {
            assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT);
            assertThat(refusal.problem().details()).containsEntry("ambiguous_columns", List.of(names));
        });
    }

    private static ColumnChange renaming(Rename... renames) {
        return new ColumnChange(List.of(), List.of(), List.of(renames));
    }

    private static List<String> lines(Scene scene) {
        return new ScriptedTable(scene).lines();
    }

    private static void play(Consumer<Scene> script) {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a,b", "k,1,2");
            script.accept(scene);
        });
    }
}
