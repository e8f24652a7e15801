package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.history.Reads;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.UploadResult;
import almanac.format.snapshot.FileChanges;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Exports that were changed by hand, and come back as edits. */
class HandEditsTest {
    private static final String[] FILE = {"id,a,b", "k1,1,1", "k2,2,2", "k3,3,3"};

    @Test
    void changesOutlastTheNextFileAndLaterWritesStay() {
        Scene.nightly(scene -> {
            String asEdits = "mode=edits&base=" + scene.replace("", FILE).version();
            scene.patch("k1", "b=colleague");
            scene.replace("", "id,a,b", "k1,1,1", "k2,2,2", "k3,3,later");

            UploadResult result = scene.replace(asEdits, "id,b,a", "k1,1,mine", "k3,3,3", "k4,4,4");

            assertThat(result.changes()).isEqualTo(new FileChanges(1, 1, 1));
            assertThat(scene.rows()).containsExactlyInAnyOrder("k1,mine,colleague", "k3,3,later", "k4,4,4");
            scene.replace("", FILE);
            assertThat(scene.rows()).containsExactlyInAnyOrder("k1,mine,colleague", "k3,3,3", "k4,4,4");
        });
    }

    @Test
    void fileThatWasRefusedForTheWidthOfItsRowsEditsStaysRefusedUnderItsKey() {
        Scene.small(scene -> {
            String asEdits = "mode=edits&base=" + scene.replace("", priced("1")).version();
            scene.auditor.stop();
            String wide = "b=" + "x".repeat(1_000_000);
            IntStream.range(0, 68).forEach(row -> scene.patch("k" + row, wide));
            Ask ask = scene.upload(Scene.TABLE, asEdits, priced("2"));
            assertRefused(ErrorCode.TOO_LARGE, () -> scene.send(ask));

            IntStream.range(0, 10).forEach(row -> scene.patch("k" + row, "b=short"));

            assertRefused(ErrorCode.TOO_LARGE, () -> scene.send(ask));
        });
    }

    private static String[] priced(String price) {
        return Stream.concat(
                        Stream.of("id,a,b"), IntStream.range(0, 68).mapToObj(row -> "k" + row + "," + price + ",0"))
                .toArray(String[]::new);
    }

    @Test
    void editsOverALostFileAreRefusedThoughTheBuilderHasIt() {
        Scene.aged(scene -> {
            String[] lines = file(1000, "x".repeat(40));
            scene.replace("", lines);
            // The builder keeps a file that it has compared another with.
            lines[2] += "later";
            scene.replace("", lines);
            scene.outside.sleep(200);
            scene.auditor.stop();
            scene.cluster.objects.lose(scene.call(engine -> engine.node().table(Scene.TABLE))
                    .base()
                    .file()
                    .rowSet()
                    .files()
                    .getFirst());
            lines[1] += "changed";

            assertRefused(ErrorCode.TABLE_DAMAGED, () -> scene.replace("mode=edits&base=2", lines));
        });
    }

    @Test
    void conflictNamesTheRowAndBothValuesAndWritesNothing() {
        Scene.nightly(scene -> {
            String asEdits = "mode=edits&base=" + scene.replace("", FILE).version();
            scene.patch("k1", "a=theirs");
            scene.patch("k2", "a=same");

            assertThatExceptionOfType(AlmanacException.class)
                    .isThrownBy(() -> scene.replace(asEdits, "id,a,b", "k1,mine,1", "k2,same,2", "k3,new,3"))
                    .withMessageContaining("1 row. Row 'k1', column 'a': the table has 'theirs', and the file 'mine'.");

            assertThat(scene.rows()).containsExactlyInAnyOrder("k1,theirs,1", "k2,same,2", "k3,3,3");
        });
    }

    @Test
    void addedRowConflictsWithALaterDeletionThatUploadsHaveMet() {
        Scene.nightly(scene -> {
            String asEdits = "mode=edits&base=" + scene.replace("", FILE).version();
            String[] added = {"id,a,b", "k1,1,1", "k2,2,2", "k3,3,3", "k4,4,4"};
            Runnable isRefused = () -> assertThatExceptionOfType(AlmanacException.class)
                    .isThrownBy(() -> scene.replace(asEdits, added))
                    .withMessageContaining("1 row. Row 'k4': a later edit deleted it, and the file has it.");

            scene.delete("k4");
            isRefused.run();
            scene.put("k4", "a=4", "b=4");
            scene.delete("k4");
            isRefused.run();
            scene.replace("", FILE);
            isRefused.run();
            scene.replace("", added);
            isRefused.run();
            assertThat(scene.rows()).containsExactlyInAnyOrder("k1,1,1", "k2,2,2", "k3,3,3");
        });
    }

    @Test
    void editsThatTheExportSawOrThatWereClearedAreNoConflict() {
        Scene.nightly(scene -> {
            scene.replace("", FILE);
            scene.put("k1", "a=1", "b=1");
            String asEdits = "mode=edits&base=" + scene.delete("k4");
            scene.delete("k5");
            scene.send(scene.edit(Scene.TABLE, Edit.Op.CLEAR, "k5"));
            scene.delete("k2");
            scene.put("k6", "a=6", "b=6");

            scene.replace(asEdits, "id,a,b", "k3,3,3", "k4,4,4", "k5,5,5", "k6,6,6");

            assertThat(scene.rows()).containsExactlyInAnyOrder("k3,3,3", "k4,4,4", "k5,5,5", "k6,6,6");
        });
    }

    @Test
    void removedRowConflictsWithALaterPutOfTheSameValues() {
        Scene.nightly(scene -> {
            String asEdits = "mode=edits&base=" + scene.replace("", FILE).version();
            scene.put("k3", "a=3", "b=3");

            assertThatExceptionOfType(AlmanacException.class)
                    .isThrownBy(() -> scene.replace(asEdits, "id,a,b", "k1,1,1", "k2,2,2"))
                    .withMessageContaining("1 row. Row 'k3': a later edit put it, and the file removes it.");
        });
    }

    @Test
    void cellThatALaterEditSetBackIsAConflict() {
        Scene.nightly(scene -> {
            String asEdits = "mode=edits&base=" + scene.replace("", FILE).version();
            String[] changed = {"id,a,b", "k1,mine,1", "k2,mine,2", "k3,3,3"};
            scene.replace(asEdits, changed);
            scene.patch("k1", "a=1");
            scene.put("k2", "a=2", "b=2");

            assertThatExceptionOfType(AlmanacException.class)
                    .isThrownBy(() -> scene.replace(asEdits, changed))
                    .withMessageContaining("in 2 rows")
                    .withMessageContaining("Row 'k1', column 'a': the table has '1', and the file 'mine'.");
            assertRefused(ErrorCode.CONFLICT, () -> scene.replace(asEdits, "id,a,b", "k2,2,2", "k3,3,3"));

            scene.replace(asEdits, "id,a,b", "k1,1,mine", "k2,2,2", "k3,3,3");
            assertThat(scene.rows()).containsExactlyInAnyOrder("k1,1,mine", "k2,2,2", "k3,3,3");
        });
    }

    @Test
    void laterEditsThatHaveSettledAreStillConflicts() {
        Scene.nightly(scene -> {
            String asEdits = "mode=edits&base=" + scene.replace("", FILE).version();
            scene.call(engine -> engine.tables()
                    .configure(
                            Scene.TABLE, new Caller("admin", "settle"), null, null, new EditPolicy(null, 0.0, null)));
            scene.delete("k1");
            scene.put("k2", "a=2", "b=2");
            scene.patch("k3", "a=3");
            String[] agreeing = {"id,c,b,a", "k2,,2,2", "k3,,3,3"};
            scene.replace("", "id,a,b", "k2,2,2", "k3,3,3");
            scene.outside.sleep(100);
            scene.replace("allow_schema_change=true", agreeing);
            List<Reads.HeldEdit> held = scene.call(engine -> HeldEdits.read(engine, Scene.TABLE, false, 10));
            assertThat(held).isEmpty();

            assertThatExceptionOfType(AlmanacException.class)
                    .isThrownBy(() -> scene.replace(asEdits, "id,a,b", "k1,mine,1", "k3,mine,3"))
                    .withMessageContaining("Row 'k1': a later edit deleted it, and the file has it.")
                    .withMessageContaining("Row 'k2': a later edit put it, and the file removes it.")
                    .withMessageContaining("Row 'k3', column 'a': the table has '3', and the file 'mine'.");

            scene.replace(asEdits, "id,a,b", "k1,1,1", "k2,2,2", "k3,3,mine");
            assertThat(scene.rows()).hasSize(2).anyMatch(row -> row.matches("k3,.*mine.*"));
        });
    }

    @Test
    void editsThatWereClearedBetweenOrAfterLaterUploadsAreNoConflict() {
        Scene.nightly(scene -> {
            String asEdits = "mode=edits&base=" + scene.replace("", FILE).version();
            scene.patch("k1", "a=theirs");
            scene.delete("k4");
            scene.replace("", FILE);
            scene.send(scene.edit(Scene.TABLE, Edit.Op.CLEAR, "k1"));
            scene.replace("", FILE);
            scene.send(scene.edit(Scene.TABLE, Edit.Op.CLEAR, "k4"));

            scene.replace(asEdits, "id,a,b", "k1,mine,1", "k2,2,2", "k3,3,3", "k4,4,4");

            assertThat(scene.rows()).containsExactlyInAnyOrder("k1,mine,1", "k2,2,2", "k3,3,3", "k4,4,4");
        });
    }

    @Test
    void editThatItsFirstUploadOverwroteIsNoConflict() {
        assertIsSavedAfter(scene -> {
            scene.replace("", FILE);
            scene.patch("k1", "a=theirs");
            scene.replace("overwrite_edits=true", FILE);
        });
    }

    @Test
    void editThatItsSecondUploadOverwroteIsNoConflict() {
        assertIsSavedAfter(scene -> {
            scene.patch("k1", "a=theirs");
            scene.replace("", FILE);
            scene.replace("overwrite_edits=true", FILE);
        });
    }

    @Test
    void putAndDeletionThatAnUploadOverwroteAreNoConflict() {
        Scene.nightly(scene -> {
            String asEdits = "mode=edits&base=" + scene.replace("", FILE).version();
            scene.put("k2", "a=theirs", "b=2");
            scene.delete("k1");
            scene.replace("", FILE);
            scene.replace("overwrite_edits=true", FILE);

            scene.replace(asEdits, "id,a,b", "k1,mine,1", "k3,3,3");

            assertThat(scene.rows()).containsExactlyInAnyOrder("k1,mine,1", "k3,3,3");
        });
    }

    @Test
    void norAreThoseThatAnOverwritingUploadAgreedWith() {
        Scene.nightly(scene -> {
            String asEdits = "mode=edits&base=" + scene.replace("", FILE).version();
            scene.put("k2", "a=2", "b=2");
            scene.delete("k1");
            scene.replace("", FILE);
            scene.replace("overwrite_edits=true", "id,a,b", "k2,2,2", "k3,3,3");

            scene.replace(asEdits, "id,a,b", "k1,mine,1", "k3,3,3");

            assertThat(scene.rows()).containsExactlyInAnyOrder("k1,mine,1", "k3,3,3");
        });
    }

    @Test
    void rowThatAnUploadTookOutComesBackThoughItsKeyWasCleared() {
        assertIsSavedAfter(scene -> {
            scene.replace("", "id,a,b", "k2,2,2", "k3,3,3");
            scene.put("k1", "a=theirs");
            scene.send(scene.edit(Scene.TABLE, Edit.Op.CLEAR, "k1"));
        });
    }

    @Test
    void rowThatAClearTookOutIsAConflict() {
        Scene.nightly(scene -> {
            scene.replace("", FILE);
            String asEdits = "mode=edits&base=" + scene.put("k4", "a=4", "b=4");
            scene.send(scene.edit(Scene.TABLE, Edit.Op.CLEAR, "k4"));

            assertRefused(
                    ErrorCode.CONFLICT,
                    () -> scene.replace(asEdits, "id,a,b", "k1,1,1", "k2,2,2", "k3,3,3", "k4,mine,4"));
        });
    }

    private static void assertIsSavedAfter(Consumer<Scene> laterWrites) {
        Scene.nightly(scene -> {
            String asEdits = "mode=edits&base=" + scene.replace("", FILE).version();
            laterWrites.accept(scene);

            scene.replace(asEdits, "id,a,b", "k1,mine,1", "k2,2,2", "k3,3,3");

            assertThat(scene.rows()).containsExactlyInAnyOrder("k1,mine,1", "k2,2,2", "k3,3,3");
        });
    }

    @Test
    void cellThatALaterUploadChangedIsAConflict() {
        Scene.nightly(scene -> {
            String asEdits = "mode=edits&base=" + scene.replace("", FILE).version();
            scene.replace("", "id,a,b", "k1,theirs,1", "k2,2,2", "k3,3,3");
            scene.replace("mode=merge", "id,a,b", "k2,merged,2", "k4,4,4");

            assertThatExceptionOfType(AlmanacException.class)
                    .isThrownBy(() -> scene.replace(asEdits, "id,a,b", "k1,mine,1", "k2,2,2", "k3,3,3"))
                    .withMessageContaining("1 row. Row 'k1', column 'a': the table has 'theirs', and the file 'mine'.");
            assertRefused(ErrorCode.CONFLICT, () -> scene.replace(asEdits, "id,a,b", "k1,1,1", "k3,3,3"));
            assertRefused(
                    ErrorCode.CONFLICT,
                    () -> scene.replace(asEdits, "id,a,b", "k1,1,1", "k2,2,2", "k3,3,3", "k4,mine,4"));

            scene.replace(asEdits, "id,a,b", "k1,theirs,1", "k2,2,mine", "k3,3,3");
            assertThat(scene.rows()).containsExactlyInAnyOrder("k1,theirs,1", "k2,merged,mine", "k3,3,3", "k4,4,4");
        });
    }

    @Test
    void unchangedExportMakesNoVersionAndHasNothingToUndo() {
        Scene.nightly(scene -> {
            long base = scene.replace("", FILE).version();

            UploadResult result = scene.replace("mode=edits&base=" + base, FILE);

            assertThat(result.version()).isEqualTo(base);
            assertRefused(ErrorCode.CONFLICT, () -> scene.undo(result));
        });
    }

    @Test
    void undoLeavesTheRenamesOfAnEarlierUpload() {
        Scene.nightly(scene -> {
            scene.replace("", FILE);
            long base = scene.replace("rename=a:c", "id,c,b", "k1,1,1").version();
            UploadResult result = scene.replace("mode=edits&base=" + base, "id,c,b", "k1,mine,1");
            scene.put("k2", "c=later");

            scene.undo(result);

            assertThat(scene.rows()).containsExactlyInAnyOrder("k1,1,1", "k2,later,");
        });
    }

    @Test
    void renamesBeforeTheLatestUploadAreFollowedAndADropIsAConflict() {
        Scene.nightly(scene -> {
            String asEdits =
                    "mode=edits&base=" + scene.replace("", "id,a,b", "k1,1,2").version();
            scene.replace("rename=b:c", "id,a,c", "k1,1,2");
            scene.replace("rename=a:b", "id,b,c", "k1,1,2");
            scene.replace("", "id,b,c", "k1,1,2");
            scene.replace(asEdits, "id,a,b", "k1,1,mine");
            assertThat(scene.rows()).containsExactly("k1,1,mine");

            String beforeTheDrop = "mode=edits&base=" + scene.snapshot().version();
            scene.drop();
            scene.replace("", "id,b,c", "k1,5,5");
            assertRefused(ErrorCode.CONFLICT, () -> scene.replace(beforeTheDrop, "id,b,c", "k1,1,mine"));
        });
    }

    @Test
    void halfAnExportIsHeldBack() {
        Scene.nightly(scene -> {
            long base = scene.replace("", file(200, "x")).version();

            assertRefused(ErrorCode.TOO_FEW_ROWS, () -> scene.replace("mode=edits&base=" + base, file(99, "x")));
        });
    }
}
