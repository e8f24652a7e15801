package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Ids;
import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.Levels;
import almanac.engine.core.TableName;
import almanac.engine.port.Body;
import almanac.engine.protocol.Part;
import almanac.format.cells.ColumnChange;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure is pending for as long as an upload or a node may have the bytes. */
class PendingErasuresTest {
    private static final TableName OTHER = new TableName("acme", "other");
    private static final long MINUTES = 600_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mergeFromBeforeThePurgeKeepsItPendingUntilItsPartsAreGone(boolean commits) {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,pin,a", "k,secret,1");
            scene.send(scene.upload(OTHER, "", "id,a", "k,1"));
            Ask ask = scene.upload(TABLE, "mode=merge", "id,pin,a", "k,secret,2");
            long id = open(scene, ask);
            Body part = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, false);
            scene.call(engine ->
                    engine.builder().parts().putPart(TABLE, new Caller("", "part"), id, 1, part, Encoding.PLAIN));
            ColumnChangesTest.change(scene, new ColumnChange(List.of(), List.of("pin"), List.of()));

            purge(scene, TABLE);
            purge(scene, OTHER);
            scene.outside.sleep(MINUTES);
            List<String> parts = scene.cluster.objects.names("base/" + Ids.text(id));
            assertThat(parts).isNotEmpty();
            assertThat(isDone(scene, OTHER)).isTrue();
            assertThat(isDone(scene, TABLE)).isFalse();

            Caller caller = new Caller("", "end");
            scene.call(engine -> commits
                    ? engine.builder().parts().commitAndWait(TABLE, caller, id, 1)
                    : engine.builder().parts().abort(TABLE, caller, id));
            awaitDone(scene);
            assertThat(scene.cluster.objects.names("")).doesNotContainAnyElementsOf(parts);
            assertThat(Part.SIZES.in(OlderMapTest.storedMapAfter(scene, 0).orElseThrow()))
                    .isEmpty();
            assertStoreLacksTheSecret(scene);
            assertThat(scene.rows()).containsExactly(commits ? "k,2" : "k,1");
        });
    }

    @Test
    void mergeThatWasBuiltBeforeThePurgeLeavesNothingOfThatAttempt() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", withPins(200, "1"));
            Network.Hold commit = scene.network.holdRequests(message ->
                    message.what().startsWith("Stage") && message.from().equals(scene.front.id));
            var merged = scene.start(scene.upload(TABLE, "mode=merge", withPins(10, "2")));
            scene.cluster.within(10_000, "it is built", () -> commit.count() > 0);
            scene.front = scene.cluster.machine("build-2");
            ColumnChangesTest.change(scene, new ColumnChange(List.of(), List.of("pin"), List.of()));
            purge(scene, TABLE);
            assertThat(merged).isNotDone();

            commit.release();
            scene.outside.await(merged);

            awaitDone(scene);
            assertStoreLacksTheSecret(scene);
            assertThat(scene.rows()).contains("k9,2", "k10,1");
        });
    }

    @Test
    void mergeFromAfterThePurgeHoldsNothingUp() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,1");
            purge(scene, TABLE);
            open(scene, scene.upload(TABLE, "mode=merge", "id,a", "k,2"));
            assertThat(isDone(scene, TABLE)).isFalse();

            awaitDone(scene);
        });
    }

    @ParameterizedTest
    @CsvSource({"serve-1,0", "build-2,0", "serve-1,1"})
    void nodeThatIsDownKeepsItPendingUntilItIsBack(String id, int levelsBehind) {
        Scene.atLevel(Levels.OWN.highest() - levelsBehind, scene -> {
            deleteARow(scene);
            scene.cluster.machine(id).crash();

            purge(scene, TABLE);
            scene.outside.sleep(MINUTES);
            assertStoreLacksTheSecret(scene);
            assertThat(isDone(scene, TABLE)).isFalse();

            scene.cluster.machine(id).start();
            awaitDone(scene);
        });
    }

    @Test
    void copyThatFailsToLoadAfterARestartKeepsNoPurgedRowsOnItsNode() {
        Scene.large(scene -> {
            scene.auditor.stop();
            scene.replace("", withPins(200, "1"));
            scene.send(scene.upload(OTHER, "", Scene.file(200, "1")));
            scene.outside.sleep(5000);
            Machine serving = scene.cluster.machine("serve-1");
            assertThat(hasTheSecret(serving)).isTrue();
            serving.crash();
            ColumnChangesTest.change(scene, new ColumnChange(List.of(), List.of("pin"), List.of()));
            purge(scene, TABLE);

            serving.start();
            serving.disk.breakDown();

            awaitDone(scene);
            assertThat(hasTheSecret(serving)).isFalse();
        });
    }

    private static boolean hasTheSecret(Machine machine) {
        return machine.files.values().stream().anyMatch(file -> new String(file, ISO_8859_1).contains("secret"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"all", "feed", "files"})
    void remoteZoneKeepsItPendingUntilItsCopiesHaveTakenThePurge(String lost) {
        Scene.distant(Cluster.WITH_FAR_ZONE, Cluster.FAR, scene -> {
            deleteARow(scene);
            scene.outside.sleep(13_000);
            Network.Hold cut = scene.network.holdRequests(message -> scene.network.crosses(message)
                    && switch (lost) {
                        case "feed" -> message.what().equals("feed");
                        case "files" -> message.what().matches(".* (base|run|pack|segment)/.*|Push.*");
                        default -> true;
                    });
            scene.outside.sleep(2000);

            purge(scene, TABLE);
            scene.outside.sleep(60_000);
            assertStoreLacksTheSecret(scene);
            assertThat(isDone(scene, TABLE)).isFalse();

            cut.release();
            awaitDone(scene);
        });
    }

    private static String[] withPins(int rows, String value) {
        return Stream.concat(
                        Stream.of("id,pin,a"), IntStream.range(0, rows).mapToObj(row -> "k" + row + ",secret," + value))
                .toArray(String[]::new);
    }

    private static void deleteARow(Scene scene) {
        scene.auditor.stop();
        scene.replace("", "id,a", "k,1", "gone,secret");
        scene.delete("gone");
    }

    private static long open(Scene scene, Ask ask) {
        return scene.call(engine -> engine.builder().parts().open(TABLE, ask.caller, ask.options()))
                .upload();
    }

    private static void purge(Scene scene, TableName table) {
        scene.call(engine -> engine.builder().purges().purge(table, new Caller("", "purge")));
    }

    private static void awaitDone(Scene scene) {
        scene.cluster.within(MINUTES, "the erasure is done", () -> isDone(scene, TABLE));
    }

    private static boolean isDone(Scene scene, TableName table) {
        return scene.call(engine -> {
            engine.node().catalog().sync();
            Erasure erasure = engine.node().catalog().get(Erasure.FAMILY, table.toString());
            return erasure == null || erasure.isDone();
        });
    }

    private static void assertStoreLacksTheSecret(Scene scene) {
        assertThat(scene.cluster.objects.names(""))
                .noneMatch(name -> new String(scene.cluster.objects.saved(name), ISO_8859_1).contains("secret"));
    }
}
