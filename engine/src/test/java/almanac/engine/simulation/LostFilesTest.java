package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.history.RowQuery;
import almanac.engine.protocol.UploadResult;
import almanac.engine.storage.ObjectNames;
import almanac.engine.upload.LastFiles;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.Table;
import almanac.reference.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No version is confirmed that rests on a file which the store can't give, even while other nodes still have that. */
class LostFilesTest {
    private static final String VALUE = "x".repeat(40);
    private static final int ROWS = 1000;
    private static final int KEYED_ROWS = 60;

    enum Fault {
        GONE,
        BAD_BLOCK
    }

    @ParameterizedTest
    @CsvSource({"GONE,60,false", "GONE,1000,false", "GONE,1000,true", "BAD_BLOCK,60,false", "BAD_BLOCK,1000,true"})
    void undoAndRestoreOntoADamagedFileAreRefusedAndLeaveTheTableSound(Fault fault, int rows, boolean isEdited) {
        Scene.aged(scene -> {
            scene.replace("", file(rows, VALUE));
            FileRef first = dataFile(scene);
            UploadResult second = scene.replace("", file(rows, "y" + VALUE));
            long version = isEdited ? scene.patch("k1", "a=edited") : second.version();
            List<String> before = scene.rows();
            inflict(scene, fault, first);

            assertRefused(ErrorCode.TABLE_DAMAGED, () -> scene.undo(second));
            assertRefused(ErrorCode.TABLE_DAMAGED, () -> scene.restore(1));

            assertThat(table(scene).version()).isEqualTo(version);
            assertThat(scene.rows()).isEqualTo(before);
        });
    }

    @Test
    void undoMendsATableWhoseLastFileIsLost() {
        Scene.aged(scene -> {
            scene.replace("", file(ROWS, VALUE));
            List<String> before = scene.rows();
            UploadResult second = scene.replace("", file(ROWS, "y" + VALUE));
            inflict(scene, Fault.GONE, dataFile(scene));

            scene.undo(second);

            assertThat(scene.rows()).isEqualTo(before);
        });
    }

    @ParameterizedTest
    @CsvSource({"GONE,60", "GONE,1000", "BAD_BLOCK,60", "BAD_BLOCK,1000"})
    void purgeOfADamagedFileIsRefusedAndLeavesTheUndo(Fault fault, int rows) {
        Scene.aged(scene -> {
            scene.replace("", file(rows, VALUE));
            List<String> before = scene.rows();
            UploadResult second = scene.replace("", file(rows, "y" + VALUE));
            inflict(scene, fault, dataFile(scene));

            assertRefused(
                    ErrorCode.TABLE_DAMAGED,
                    () -> scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge"))));

            scene.undo(second);
            assertThat(scene.rows()).isEqualTo(before);
        });
    }

    @ParameterizedTest
    @CsvSource({"GONE,60", "GONE,1000", "BAD_BLOCK,60", "BAD_BLOCK,1000"})
    void mergeIntoADamagedFileIsRefused(Fault fault, int rows) {
        Scene.aged(scene -> {
            scene.replace("", file(rows, VALUE));
            inflict(scene, fault, dataFile(scene));

            assertRefused(ErrorCode.TABLE_DAMAGED, () -> scene.replace("mode=merge", "id,a", "k1,merged"));

            assertThat(table(scene).version()).isEqualTo(1);
        });
    }

    @ParameterizedTest
    @CsvSource({"60,false", "60,true", "1000,false", "1000,true"})
    void replaceNeverRestsOnABadBlockAndMendsItByTheSecondTry(int rows, boolean isChanged) {
        Scene.aged(scene -> {
            String[] lines = file(rows, VALUE);
            scene.replace("", lines);
            scene.replace("", lines);
            scene.patch("k1", "a=edited");
            FileRef damaged = dataFile(scene);
            inflict(scene, Fault.BAD_BLOCK, damaged);
            if (isChanged) {
                lines[rows / 2] += "z";
            }

            try {
                scene.replace("", lines);
            } catch (AlmanacException first) {
                assertThat(first.code()).isEqualTo(ErrorCode.TABLE_DAMAGED);
                scene.replace("", lines);
            }

            assertThat(table(scene).base().files()).doesNotContain(damaged);
            assertThat(scene.rows()).hasSize(rows).anyMatch(row -> row.contains("edited"));
        });
    }

    @Test
    void fileIsNotRepeatedByItsDigestOverABadBlock() {
        Scene.aged(scene -> {
            String[] lines = file(ROWS, VALUE);
            scene.replace("", lines);
            inflict(scene, Fault.BAD_BLOCK, dataFile(scene));

            assertRefused(ErrorCode.FILE_UNKNOWN, () -> repeat(scene, scene.upload(TABLE, "", lines)));
        });
    }

    @Test
    @KnownBug("commits-on-lost-files")
    void editOverABadBlockIsRefused() {
        Scene.aged(scene -> {
            scene.replace("", file(ROWS, VALUE));
            inflict(scene, Fault.BAD_BLOCK, dataFile(scene));

            assertRefused(ErrorCode.TABLE_DAMAGED, () -> scene.patch("k1", "a=edited"));
        });
    }

    private static void repeat(Scene scene, Ask ask) {
        String digest =
                scene.call(engine -> new LastFiles(engine.node()).of(TABLE)).digest();
        scene.call(
                engine -> engine.builder().uploads().repeat(TABLE, ask.caller, ask.options(), digest, Encoding.PLAIN));
    }

    @ParameterizedTest
    @ValueSource(ints = {KEYED_ROWS, ROWS})
    void overwritingMendsABadBlockThatNobodyHasFound(int rows) {
        Scene.aged(scene -> {
            String[] lines = file(rows, VALUE);
            scene.replace("", lines);
            scene.replace("", lines);
            FileRef damaged = dataFile(scene);
            inflict(scene, Fault.BAD_BLOCK, damaged);
            Ask ask = scene.upload(TABLE, "overwrite_edits=true", lines);

            assertRefused(ErrorCode.FILE_UNKNOWN, () -> repeat(scene, ask));
            scene.send(ask);

            assertThat(table(scene).base().files()).doesNotContain(damaged);
        });
    }

    @Test
    void uploadWhoseSavedPartIsLostEnds() {
        Scene.aged(scene -> {
            scene.auditor.stop();
            Ask ask = scene.upload(TABLE, "", file(ROWS, VALUE));
            long id = scene.call(engine -> engine.builder().parts().open(TABLE, ask.caller, ask.options()))
                    .upload();
            Csv part = ((Intent.Replace) ask.intent).parts().getFirst();
            scene.call(engine -> engine.builder()
                    .parts()
                    .putPart(TABLE, new Caller("", "part"), id, 1, part.body(scene.outside, 0, false), Encoding.PLAIN));
            scene.cluster.objects.loseObject(scene.cluster
                    .objects
                    .names(ObjectNames.prefix(Address.Kind.BASE))
                    .getFirst());

            CompletableFuture<UploadResult> result = scene.front.serve(
                    engine -> engine.builder().parts().commitAndWait(TABLE, new Caller("", "commit"), id, 1));

            assertThat(scene.outside.awaitDone(result, 60_000)).isTrue();
            assertRefused(ErrorCode.TABLE_DAMAGED, () -> scene.outside.await(result));
        });
    }

    enum Read {
        EXPORT,
        PAGE,
        KEYS
    }

    @ParameterizedTest
    @EnumSource
    void lostFileIsNotReportedAsAnExpiry(Read read) {
        Scene.aged(scene -> {
            scene.replace("", file(KEYED_ROWS, VALUE));
            inflict(scene, Fault.GONE, dataFile(scene));
            scene.cluster.machines.forEach(Machine::crash);
            scene.cluster.machines.forEach(machine -> machine.files.clear());
            scene.cluster.machines.forEach(Machine::start);
            scene.outside.sleep(3000);

            assertRefused(ErrorCode.TABLE_DAMAGED, () -> readFirstVersion(scene, read));

            scene.replace("overwrite_edits=true", file(KEYED_ROWS, "y" + VALUE));
            assertRefused(ErrorCode.TABLE_DAMAGED, () -> readFirstVersion(scene, read));
            assertThat(scene.rows()).hasSize(KEYED_ROWS);
        });
    }

    private static void readFirstVersion(Scene scene, Read read) {
        switch (read) {
            case EXPORT -> scene.outside.await(scene.export(1L, 0));
            case PAGE ->
                scene.call(engine -> engine.reads()
                        .rows(TABLE, 1L, RowQuery.ALL, null, 10, engine.budget().open("test")));
            case KEYS ->
                scene.call(engine -> engine.reads()
                        .rowsAt(TABLE, 1, List.of("k1"), engine.budget().open("test")));
        }
    }

    private static void inflict(Scene scene, Fault fault, FileRef file) {
        scene.auditor.stop();
        switch (fault) {
            case GONE -> scene.cluster.objects.lose(file);
            case BAD_BLOCK -> scene.cluster.objects.rot(file);
        }
    }

    private static FileRef dataFile(Scene scene) {
        return table(scene).base().file().files().getFirst();
    }

    private static Table table(Scene scene) {
        scene.outside.sleep(200);
        return scene.call(engine -> engine.node().table(TABLE));
    }
}
