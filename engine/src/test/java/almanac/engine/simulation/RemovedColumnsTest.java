package almanac.engine.simulation;

import static almanac.engine.simulation.ColumnChangesTest.change;
import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Recovered;
import almanac.engine.copy.Census;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.history.History;
import almanac.engine.protocol.ColumnChanges;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.UploadResult;
import almanac.format.cells.ColumnChange;
import almanac.format.cells.Rename;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns that are removed without a file. Each case is played on a keyed file and on row files. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class RemovedColumnsTest {
    private static final int ROWS = 300;
    private static final String SECRET = "secret";
    private static final String WIDE = "x".repeat(20);
    private static final String FEED = "mode=merge&delete_column=gone&allow_shrink=true";
    private static final ColumnChange REMOVAL = new ColumnChange(List.of(), List.of("pin"), List.of());

    @Parameter
    boolean hasRowFiles;

    @Test
    void changeWritesNoDataFileAndTheCopiesFetchNone() {
        play(scene -> {
            scene.outside.sleep(5000);
            Table before = latest(scene);
            List<String> sent = new ArrayList<>();
            scene.network.holdRequests(message -> !sent.add(message.from() + " " + message.what()));

            long version = change(scene, new ColumnChange(List.of("c"), List.of("pin"), List.of(new Rename("a", "b"))))
                    .version();
            scene.outside.sleep(5000);

            assertThat(sent).isNotEmpty().noneMatch(what -> what.matches("(.* base/|serve.* run/|.* Index-rows).*"));
            assertThat(latest(scene).base().file().bytes())
                    .isEqualTo(before.base().file().bytes());
            assertThat(scene.cluster.with(Role.SERVE))
                    .map(machine -> Scene.copy(machine, "k5"))
                    .filteredOn(answer -> answer != null)
                    .isNotEmpty()
                    .allMatch(answer -> answer.version() == version
                            && answer.schema().columns().equals(List.of("id", "b", "c")));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undoBringsBackCellsAndEditsAfterOtherWritesAndACrash(boolean crashes) {
        play(scene -> {
            UploadResult removal = change(scene, REMOVAL);
            assertThat(scene.rows()).hasSize(ROWS + 1).noneMatch(row -> row.contains(SECRET));
            scene.put("k0", "a=again");
            scene.put("k4", "a=put");
            scene.patch("k1", "a=patched");
            scene.replace("mode=merge", "id,a", "k2,again", "k5,merged", "new,merged");
            scene.delete("k6");
            scene.put("k6", "a=new");
            if (crashes) {
                scene.cluster.machines.forEach(Machine::crash);
                scene.cluster.machines.forEach(Machine::start);
                scene.outside.sleep(5000);
            }

            scene.undo(removal);

            assertThat(scene.rows())
                    .contains(
                            "k0,secret put,again",
                            "k1,secret patched,patched",
                            "k2,secret merged,again",
                            "k3,secret," + WIDE,
                            "k4,secret,put",
                            "k5,secret,merged",
                            "k6,secret,new",
                            "new,,merged",
                            "own,secret own,put");
            assertRefused(ErrorCode.CONFLICT, () -> scene.undo(removal));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undoIsRefusedUntilTheEditsThatAMergeTookOutAreGivenUp(boolean listsItAgain) {
        play(scene -> {
            scene.patch("k7", "pin=stays");
            UploadResult removal = change(scene, REMOVAL);
            scene.replace(FEED, "id,a,gone", "k1,,1", "k3,,1");
            assertThat(scene.rows()).noneMatch(row -> row.startsWith("k1,"));
            if (listsItAgain) {
                scene.replace("mode=merge", "id,a", "k1,back");
                scene.patch("k1", "a=patched");
            }

            assertRefused(ErrorCode.CONFLICT, () -> scene.undo(removal));
            assertThatThrownBy(() -> scene.undo(removal))
                    .hasMessageContainingAll("'k1'", "restore version " + (removal.version() - 1))
                    .hasMessageNotContainingAny("k3", "k7");

            scene.send(scene.edit(TABLE, Edit.Op.CLEAR, "k1"));
            scene.undo(removal);
            assertThat(scene.rows()).contains("k7,stays," + WIDE);
        });
    }

    @Test
    void undoPassesIfMergesTookOutOnlyRowsWhoseEditsHadEndedOrStay() {
        play(scene -> {
            scene.patch("k7", "pin=stays", "a=held");
            scene.patch("k8", "pin=ends while it is back");
            UploadResult first = change(scene, REMOVAL);
            scene.undo(first);
            scene.replace(FEED + "&overwrite_edits=true", "id,pin,a,gone", "k8,,,1");
            change(scene, REMOVAL);
            scene.delete("k1");
            scene.replace(FEED, "id,a,gone", "k1,,1", "k7,,1");
            scene.replace(FEED, "id,a,gone", "k1,back,");

            scene.undo(first);

            assertThat(scene.rows()).contains("k7,stays,held");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undoOfARemovalThatHasLeftTheHistoryIsRefusedOnlyIfAMergeEndedAnEdit(boolean ends) {
        Scene.play(60_000, Scene.TINY, 8, scene -> {
            scene.auditor.stop();
            scene.replace("", "id,pin,a", "jug,1,1", "mug,1,1", "pan,1,1");
            scene.patch("jug", "pin=9");
            UploadResult removal = change(scene, REMOVAL);
            scene.replace(FEED, "id,a,gone", ends ? "jug,,1" : "pan,,1");
            scene.patch("mug", "a=2");
            scene.outside.sleep(600_000);

            if (ends) {
                assertThatThrownBy(() -> scene.undo(removal)).hasMessageContaining("history no longer");
            } else {
                scene.undo(removal);
                assertThat(scene.rows()).containsExactly("jug,9,1", "mug,1,2");
            }
        });
    }

    @Test
    void columnThatIsAddedUnderItsNameIsEmptyAndStaysBesideItAfterAnUndo() {
        play(scene -> {
            UploadResult removal = change(scene, REMOVAL);
            ColumnChangesTest.add(scene, "pin");
            assertThat(scene.rows()).noneMatch(row -> row.contains(SECRET));
            scene.patch("k3", "pin=other");

            assertThat(scene.undone(removal).schema().columns()).containsExactly("id", "pin", "a", "pin (added since)");
            assertThat(scene.rows()).contains("k3,secret," + WIDE + ",other");
        });
    }

    /** The merge's row has an empty cell there, as the edit has, but no file has agreed with that edit. */
    @Test
    void mergeThatBringsARowWhileItIsRemovedAgreesWithNoEditOfIt() {
        play(scene -> {
            scene.put("new", "pin=", "a=put");
            scene.replace("", file("id,pin,a", SECRET + ",next"));
            UploadResult removal = change(scene, REMOVAL);
            scene.replace("mode=merge", "id,a", "new,put");
            scene.undo(removal);

            scene.replace("allow_shrink=true", "id,pin,a", "new,other,put");

            assertThat(scene.rows()).contains("new,,put");
        });
    }

    @Test
    void restoreBringsItBackAfterAFileThatEndsTheUndo() {
        play(scene -> {
            List<String> rows = scene.rows();
            UploadResult removal = change(scene, REMOVAL);
            scene.replace("", file("id,a", "new"));

            assertRefused(ErrorCode.CONFLICT, () -> scene.undo(removal));
            scene.restore(removal.version() - 1);

            assertThat(scene.rows()).isEqualTo(rows);
        });
    }

    @Test
    void refusedUndoSuggestsARestoreOnlyWhileTheHistoryHasItsVersion() {
        play(scene -> {
            UploadResult removal = change(scene, REMOVAL);
            scene.replace("", file("id,a", "new"));
            assertThatThrownBy(() -> scene.undo(removal))
                    .hasMessageContaining("restore version " + (removal.version() - 1));

            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));

            assertThatThrownBy(() -> scene.undo(removal))
                    .hasMessageContaining("no longer has")
                    .hasMessageNotContaining("restore");
        });
    }

    @Test
    void refusedUndoSuggestsNoRestoreAfterARecovery() {
        play(scene -> {
            UploadResult removal = change(scene, REMOVAL);
            Table recovered = new Recovered(Recovered.LEAST_JUMP).jump(latest(scene), 1, 0);

            AlmanacException refusal = scene.call(
                    engine -> ColumnChanges.tooLateToUndo(recovered, removal.version(), new History(engine.node())));

            assertThat(refusal).hasMessageContaining("recovery").hasMessageNotContaining("restore");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "mode=merge", "allow_schema_change=true"})
    void uploadThatWasOpenDoesNotBringItBack(String query) {
        play(scene -> {
            Scene.OpenUpload late = scene.open(query, file("id,pin,a", SECRET + ",late"));
            change(scene, REMOVAL);

            assertThat(late.finish().schema().columns()).containsExactly("id", "a");
            assertThat(scene.rows()).contains("k3,late" + WIDE).noneMatch(row -> row.contains(SECRET));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgeErasesItsCellsAndEdits(boolean afterAReplace) {
        play(scene -> {
            // A row file is packed, so its bytes don't show in the store. Its name does.
            List<String> files = scene.cluster.objects.names("base/");
            UploadResult removal = change(scene, REMOVAL);
            if (afterAReplace) {
                scene.replace("", file("id,a", "new"));
            }
            List<String> rows = scene.rows();

            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
            scene.cluster.within(
                    600_000,
                    "the erasure is done",
                    () -> scene.cluster
                            .pointers
                            .get(Erasure.FAMILY, TABLE.toString())
                            .isDone());

            assertThat(scene.cluster.objects.names(""))
                    .noneMatch(files::contains)
                    .noneMatch(name -> new String(scene.cluster.objects.saved(name), ISO_8859_1).contains(SECRET));
            assertThat(scene.rows()).isEqualTo(rows);
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> scene.restore(removal.version() - 1));
            assertRefused(afterAReplace ? ErrorCode.CONFLICT : ErrorCode.VERSION_EXPIRED, () -> scene.undo(removal));
        });
    }

    @Test
    void copyThatHasNotTakenAPurgeMatchesOneThatHas() {
        play(scene -> {
            long version = change(scene, REMOVAL).version();
            Census.Ask ask = new Census.Ask(TABLE, version, 5000, Census.Depth.DIGEST);
            Census.Report before = scene.call(engine -> engine.node().members().call("serve-1", ask, 60_000));

            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
            scene.outside.sleep(10_000);

            Census.Report after = scene.call(engine -> engine.node().members().call("serve-1", ask, 60_000));
            assertThat(before.rows()).isPositive();
            assertThat(after).isEqualTo(before);
            assertThat(scene.call(engine -> engine.tables().inspect(TABLE)).copies())
                    .isNotEmpty()
                    .allMatch(copy -> Boolean.TRUE.equals(copy.matches()));
        });
    }

    private void play(Consumer<Scene> script) {
        Consumer<Scene> whole = scene -> {
            scene.auditor.stop();
            scene.replace("", file("id,pin,a", SECRET + ","));
            scene.put("k0", "pin=secret put", "a=put");
            scene.put("own", "pin=secret own", "a=put");
            scene.patch("k1", "pin=secret patched");
            scene.replace("mode=merge", "id,pin,a", "k2,secret merged,merged");
            script.accept(scene);
        };
        if (hasRowFiles) {
            Scene.aged(whole);
        } else {
            Scene.small(whole);
        }
    }

    private static Table latest(Scene scene) {
        return scene.call(engine -> new History(engine.node()).latest(TABLE));
    }

    private static String[] file(String header, String cells) {
        return Stream.concat(
                        Stream.of(header), IntStream.range(0, ROWS).mapToObj(row -> "k" + row + "," + cells + WIDE))
                .toArray(String[]::new);
    }
}
