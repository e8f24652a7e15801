package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Pointer;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Settings;
import almanac.engine.history.History;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadResult;
import almanac.format.cells.ColumnChange;
import almanac.format.keyed.Run;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns that are added without a file. Each case is played on a keyed file and on row files. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class AddedColumnsTest {
    private static final int ROWS = 300;
    private static final String WIDE = "x".repeat(20);

    @Parameter
    boolean hasRowFiles;

    @Test
    void noEditChangesAndLaterFilesFillTheColumn() {
        play(scene -> {
            scene.put("k0", "a=put");
            scene.put("own", "a=put");
            scene.patch("k1", "a=patched");
            scene.delete("k2");
            scene.replace("", file("id,a", "new"));
            scene.replace("mode=merge", "id,a", "k3,merged");
            List<String> edits = held(scene);

            add(scene, "b");

            assertThat(held(scene)).isEqualTo(edits);
            assertThat(scene.rows())
                    .hasSize(ROWS)
                    .contains("k0,put,", "own,put,", "k1,patched,", "k3,merged,", "k4,new" + WIDE + ",");
            assertRefused(ErrorCode.SCHEMA_MISMATCH, () -> scene.replace("", file("id,a", "new")));
            scene.replace("", file("id,a,b", "b,new"));
            assertThat(scene.rows()).contains("k0,put,new" + WIDE, "own,put,", "k1,patched,new" + WIDE);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "mode=merge", "allow_schema_change=true"})
    void uploadThatWasOpenKeepsTheColumnAndItsEdits(String query) {
        play(scene -> {
            String[] lines = file("id,a", "old");
            lines[2] = "k1,changed";
            Scene.OpenUpload late = scene.open(query, lines);
            add(scene, "b");
            scene.patch("k1", "b=mine");
            scene.replace("mode=merge", "id,a,b", "other,merged,too");

            late.finish();

            assertThat(scene.rows())
                    .hasSize(ROWS + 1)
                    .contains("k1,changed,mine", "k0,old" + WIDE + ",", "other,merged,too");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "mode=merge"})
    void uploadThatWasAboutToCommitIsBuiltAgain(String query) {
        play(scene -> {
            String[] lines = file("id,a", "old");
            lines[2] = "k1,changed";
            scene.put("k0", "a=put");
            Scene.OpenUpload late = scene.open(query, lines);
            Network.Hold commit =
                    scene.network.holdRequests(message -> message.what().startsWith("Write")
                            && scene.cluster.pointers.names(Upload.FAMILY).stream()
                                    .anyMatch(id -> scene.cluster
                                                    .pointers
                                                    .get(Upload.FAMILY, id)
                                                    .progress()
                                                    .state()
                                            != Upload.State.OPEN));
            CompletableFuture<UploadResult> result = scene.outside.spawn(late::finish);
            scene.cluster.within(5000, "the builder's rounds are done", () -> commit.count() > 0);
            commit.stop();

            add(scene, "b");
            scene.patch("k1", "b=mine");
            commit.release();

            assertThat(scene.outside.await(result).schema().columns()).containsExactly("id", "a", "b");
            assertThat(scene.rows()).hasSize(ROWS).contains("k0,put,", "k1,changed,mine", "k2,old" + WIDE + ",");
        });
    }

    @Test
    void undoOfAnEarlierUploadKeepsTheColumnAndARestoreDoesNot() {
        play(scene -> {
            scene.put("k0", "a=put");
            UploadResult wrong = scene.replace("overwrite_edits=true", file("id,a", "wrong"));
            scene.replace("mode=merge", "id,a", "k2,merged");
            add(scene, "b");
            scene.patch("k1", "b=mine");

            scene.undo(wrong);
            assertThat(scene.rows()).hasSize(ROWS).contains("k0,put,", "k1,old" + WIDE + ",mine", "k2,merged,");

            scene.restore(1);
            assertThat(scene.rows()).contains("k1,old" + WIDE);
        });
    }

    @Test
    void editsGoOnMeanwhileAndAnErasedRowStaysAway() {
        play(scene -> {
            scene.delete("k0");
            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
            CompletableFuture<Long> added = scene.outside.spawn(() -> add(scene, "b"));
            int edits = 0;
            while (!added.isDone() || edits < 3) {
                scene.put("k" + ++edits, "a=put");
            }

            scene.replace("", file("id,a,b", "b,new"));

            assertThat(scene.rows())
                    .hasSize(ROWS - 1)
                    .filteredOn(row -> row.contains("put"))
                    .hasSize(edits);
            assertRefused(
                    ErrorCode.CONFLICT,
                    () -> scene.call(engine -> engine.builder()
                            .uploads()
                            .changeColumns(TABLE, new Caller("", "again"), ColumnChange.adding(List.of("B")))
                            .version()));
        });
    }

    @Test
    void columnIsAddedThoughMergesNeverPause() {
        play(scene -> {
            CompletableFuture<Boolean> done = new CompletableFuture<>();
            CompletableFuture<Integer> feed = scene.outside.spawn(() -> {
                int count = 0;
                while (!done.isDone()) {
                    Scene.OpenUpload merge = scene.open("mode=merge", "id,a", "fed," + (count + 1));
                    if (scene.front
                                    .engine
                                    .node()
                                    .catalog()
                                    .get(Pointer.FAMILY, TABLE.toString())
                                    .version()
                            > count + 1) {
                        break;
                    }
                    merge.finish();
                    count++;
                }
                return count;
            });
            scene.outside.sleep(200);

            add(scene, "b");
            done.complete(true);

            int merged = scene.outside.await(feed);
            assertThat(scene.rows()).contains("fed," + merged + ",");
        });
    }

    /** A file of a run is made in memory, so its size shows whether the work was cut by what the edits become. */
    @Test
    void editsThatManyColumnsWidenAreWrittenInPieces() {
        Settings.Sizes sizes =
                new Settings.Sizes(100, 100, 8000, 32_000, hasRowFiles ? 100 : 32_000, 32_000, 200_000, 20);
        Scene.withSizes(sizes, 50, scene -> {
            scene.auditor.stop();
            scene.replace("", file("id,a", "old"));
            List<Edit> puts = IntStream.range(0, 500)
                    .mapToObj(row -> Edit.of(Edit.Op.PUT, "own" + row, Map.of()))
                    .toList();
            scene.call(engine -> Scene.edit(engine, TABLE, new Caller("", "puts"), puts));
            List<String> names =
                    IntStream.range(0, 200).mapToObj(column -> "c" + column).toList();

            scene.replace(
                    "allow_schema_change=true&allow_shrink=true",
                    "id,a," + String.join(",", names),
                    "k0,1" + ",".repeat(names.size()));

            List<Run> runs = scene.call(engine ->
                    new History(engine.node()).latest(TABLE).snapshot().edits());
            assertThat(Run.bytes(runs)).isGreaterThan(5L * sizes.runFileBytes());
            assertThat(runs).flatMap(Run::files).allMatch(file -> file.length() <= sizes.runFileBytes());
        });
    }

    private void play(Consumer<Scene> script) {
        Consumer<Scene> whole = scene -> {
            scene.auditor.stop();
            scene.replace("", file("id,a", "old"));
            script.accept(scene);
        };
        if (hasRowFiles) {
            Scene.aged(whole);
        } else {
            Scene.small(whole);
        }
    }

    private static String[] file(String header, String cells) {
        String[] lines = Scene.file(ROWS, cells + WIDE);
        lines[0] = header;
        return lines;
    }

    private static long add(Scene scene, String column) {
        return scene.call(engine -> engine.builder()
                .uploads()
                .changeColumns(TABLE, new Caller("", "add " + column), ColumnChange.adding(List.of(column)))
                .version());
    }

    private static List<String> held(Scene scene) {
        return scene.call(engine -> HeldEdits.read(engine, TABLE, false, 100)).stream()
                .map(edit -> List.of(edit.key(), edit.columns(), edit.put(), edit.clash(), edit.version(), edit.tags())
                        .toString())
                .toList();
    }
}
