package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Page;
import almanac.engine.core.Role;
import almanac.engine.port.Body;
import almanac.engine.protocol.UploadResult;
import almanac.format.cells.Keys;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.FileLayer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Differences are folded into their file in the background. The {@link Auditor} checks that no row changes by it. */
class FoldsTest {
    private static final String VALUE = "x".repeat(40);
    private static final int ROWS = 1000;
    private static final int KEYED_ROWS = 60;

    @ParameterizedTest
    @ValueSource(ints = {KEYED_ROWS, ROWS})
    void foldTakesNoVersionAndNoPlaceInTheHistory(int rows) {
        Scene.nightly(scene -> {
            long first = scene.replace("", file(rows, VALUE)).version();
            change(scene, rows, 0);
            Scene.OpenUpload holdsItBack = scene.open("dry_run=true&expect_rows=2", file(1, VALUE));
            change(scene, rows, 1);
            long edited = scene.put("edited", "a=1");
            long last = scene.put("edited", "a=2");
            List<String> before = scene.rows();
            assertThat(layer(scene).differences()).isNotEmpty();

            Scene.assertRefused(ErrorCode.ROW_COUNT_MISMATCH, holdsItBack::finish);
            awaitFold(scene);

            assertThat(scene.snapshot().version()).isEqualTo(last);
            assertThat(scene.rows()).isEqualTo(before);
            scene.replace("", file(rows, "y" + VALUE));
            // The cleaner has had its rounds.
            scene.outside.sleep(2200);
            assertThat(Scene.lines(scene.outside.await(scene.export(edited, 0))))
                    .contains("edited,1", "k0,0" + VALUE);
            assertThat(Scene.lines(scene.outside.await(scene.export(first, 0)))).contains("k0," + VALUE);
            scene.settle();
        });
    }

    @Test
    void versionsBeforeAFoldKeepTheirFiles() {
        Scene.nightly(scene -> {
            scene.replace("", file(ROWS, VALUE));
            for (int night = 0; night < 4; night++) {
                scene.replace("mode=merge", "id,a", "night" + night + ",1");
            }
            // The first upload has left the history, and so keeps nothing.
            change(scene, ROWS, 0);
            scene.outside.sleep(Scene.SHORT_HISTORY_MILLIS + 3000);
            Scene.OpenUpload holdsItBack = scene.open("dry_run=true&expect_rows=2", file(1, VALUE));
            change(scene, ROWS, 1);
            scene.outside.sleep(Scene.SHORT_HISTORY_MILLIS + 3000);
            long edited = scene.put("edited", "a=1");
            scene.put("edited", "a=2");
            Scene.assertRefused(ErrorCode.ROW_COUNT_MISMATCH, holdsItBack::finish);
            awaitFold(scene);
            scene.outside.sleep(2200);

            assertThat(Scene.lines(scene.outside.await(scene.export(edited, 0))))
                    .hasSize(ROWS + 5);
            scene.settle();
        });
    }

    @Test
    void changedRowsKeepTheirPlaces() {
        Scene.nightly(scene -> {
            scene.replace("", file(ROWS, VALUE));
            List<String> before = scene.outside.await(scene.export(null, 0)).rows.stream()
                    .map(row -> row.get("id"))
                    .toList();
            change(scene, ROWS, 0);
            change(scene, ROWS, 1);
            awaitFold(scene);

            assertThat(scene.outside.await(scene.export(null, 0)).rows.stream().map(row -> row.get("id")))
                    .hasSize(ROWS)
                    .containsExactlyElementsOf(before);
        });
    }

    /** The fold is complete, and only its commit is left, when the upload notes the numbers of the rows that it repeats. */
    @Test
    void uploadThatHoldsRowNumbersWinsTheRace() {
        Scene.nightly(scene -> {
            scene.replace("", file(ROWS, VALUE));
            RowSet first = layer(scene).rowSet();
            change(scene, ROWS, 0);
            Network.Hold commit = foldUpToItsCommit(scene);

            String[] lines = scene.rows().stream()
                    .filter(row -> !row.startsWith("k900,"))
                    .toArray(String[]::new);
            Ask ask = scene.upload(
                    TABLE,
                    "",
                    Stream.concat(Stream.of("id,a"), Stream.of(lines)).toArray(String[]::new));
            long id = scene.call(engine -> engine.builder().parts().open(TABLE, ask.caller, ask.options()))
                    .upload();
            Body body = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, false);
            scene.call(engine ->
                    engine.builder().parts().putPart(TABLE, new Caller("", "part"), id, 1, body, Encoding.PLAIN));
            commit.release();
            scene.outside.sleep(1500);
            assertThat(layer(scene).rowSet()).isEqualTo(first);

            UploadResult result = scene.call(
                    engine -> engine.builder().parts().commitAndWait(TABLE, new Caller("", "commit"), id, 1));
            assertThat(result.changes()).isEqualTo(new FileChanges(0, 0, 1));
            scene.cluster.within(
                    30_000, "the fold", () -> !layer(scene).rowSet().equals(first));
            // A fold that began again before the upload's commit leaves that removal on top.
            assertThat(layer(scene).differences()).allMatch(run -> run.inserts().rows() == 0);
            scene.settle();
        });
    }

    @Test
    void pagesGoOnAcrossAFold() {
        Scene.nightly(scene -> {
            scene.replace("", file(ROWS, VALUE));
            change(scene, ROWS, 0);
            Network.Hold commit = foldUpToItsCommit(scene);
            List<String> keys = new ArrayList<>();
            String cursor = null;
            do {
                String from = cursor;
                Page<Map<String, String>> page = scene.call(engine ->
                                Readers.charged(engine, charge -> engine.reads().rows(TABLE, from, 300, charge)))
                        .rows();
                page.items().forEach(row -> keys.add(row.get("id")));
                cursor = page.next();
                commit.release();
                awaitFold(scene);
                scene.outside.sleep(200);
            } while (cursor != null);

            assertThat(keys).hasSize(ROWS).doesNotHaveDuplicates();
        });
    }

    @Test
    void mergeDuringAFoldStaysOnTop() {
        Scene.nightly(scene -> {
            scene.replace("", file(ROWS, VALUE));
            RowSet first = layer(scene).rowSet();
            change(scene, ROWS, 0);
            Network.Hold commit = foldUpToItsCommit(scene);
            scene.replace("mode=merge", "id,a", "k1,late");
            commit.release();

            scene.cluster.within(5000, "the fold", () -> !layer(scene).rowSet().equals(first));
            assertThat(layer(scene).differences()).hasSize(1);
            assertThat(scene.rows()).contains("k1,late");
            scene.settle();
        });
    }

    @Test
    void quietTableIsFoldedThoughItsBuilderCrashed() {
        Scene.nightly(scene -> {
            scene.replace("", file(ROWS, VALUE));
            change(scene, ROWS, 0);
            foldUpToItsCommit(scene);
            scene.cluster.machine(scene.front.engine.builderFor(TABLE)).crash();
            scene.outside.sleep(100);
            scene.cluster.with(Role.BUILD).stream()
                    .filter(builder -> !builder.life.isAlive())
                    .forEach(Machine::start);
            awaitFold(scene);
            scene.settle();
        });
    }

    @Test
    void troubleOfAFoldEndsOnceNoneIsDue() {
        Scene.nightly(scene -> {
            scene.replace("", file(ROWS, VALUE));
            change(scene, ROWS, 0);
            Network.Hold start = scene.network.holdRequests(starting("Fold"));
            change(scene, ROWS, 1);
            scene.cluster.with(Role.BUILD).forEach(Machine::crash);
            Machine committer = scene.committer();
            BooleanSupplier shows = () -> committer.life.troubles().lasting().stream()
                    .anyMatch(trouble -> trouble.work().equals("fold differences"));
            scene.cluster.within(600_000, "the trouble shows", shows);
            scene.cluster.with(Role.BUILD).forEach(Machine::start);
            scene.outside.sleep(2000);

            scene.replace("", file(ROWS, "y" + VALUE));
            start.release();

            scene.cluster.within(600_000, "the trouble ends", () -> !shows.getAsBoolean());
        });
    }

    /** The builder's claim stays open, so the copy still holds the file for its staging when it meets the damage. */
    @Test
    void damagedFileThatWasStagedIsFetchedAgain() {
        Scene.nightly(scene -> {
            scene.replace("", file(KEYED_ROWS, VALUE));
            change(scene, KEYED_ROWS, 0);
            Network.Hold start = scene.network.holdRequests(starting("Fold"));
            long version = change(scene, KEYED_ROWS, 1);
            Network.Hold saves = scene.network.holdRequests(starting("put base/"));
            start.release();
            scene.cluster.within(5000, "the fold's file", () -> saves.count() > 0);
            scene.network.holdRequests(
                    starting("swap claim/").and(message -> message.from().startsWith("build")));
            saves.release();
            awaitFold(scene);
            scene.outside.sleep(300);

            Machine damaged = scene.cluster.with(Role.SERVE).stream()
                    .filter(machine -> Scene.copy(machine, "k1") != null)
                    .findFirst()
                    .orElseThrow();
            for (int hit = 0; hit < 20; hit++) {
                damaged.disk.rotOne();
            }
            Keys all = Keys.of(
                    IntStream.range(0, KEYED_ROWS).mapToObj(row -> "k" + row).toList());
            assertThat(Asking.atOnce(damaged.engine, TABLE, all, version)).isNull();
            scene.cluster.within(
                    1000, "it answers again", () -> Asking.atOnce(damaged.engine, TABLE, all, version) != null);
        });
    }

    /** Merges an eighth of the rows. The second time, a fold is due. */
    private static long change(Scene scene, int rows, int eighth) {
        return scene.replace(
                        "mode=merge",
                        Stream.concat(
                                        Stream.of("id,a"),
                                        IntStream.range(0, rows / 8)
                                                .mapToObj(row -> "k" + (8 * row + eighth) + "," + eighth + VALUE))
                                .toArray(String[]::new))
                .version();
    }

    private static Network.Hold foldUpToItsCommit(Scene scene) {
        Network.Hold index = scene.network.holdRequests(starting("Index-rows"));
        change(scene, ROWS, 1);
        scene.cluster.within(5000, "the fold's files", () -> index.count() > 0);
        Network.Hold commit = scene.network.holdRequests(starting("Write"));
        index.release();
        scene.cluster.within(5000, "the fold's commit", () -> commit.count() > 0);
        commit.stop();
        return commit;
    }

    private static void awaitFold(Scene scene) {
        scene.cluster.within(
                30_000, "the fold", () -> layer(scene).differences().isEmpty());
    }

    private static FileLayer layer(Scene scene) {
        return scene.auditor.current().iterator().next().table().base().file();
    }
}
