package almanac.engine.simulation;

import static almanac.engine.simulation.FairnessTest.OTHER;
import static almanac.engine.simulation.Scene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.admit.Deadlines;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limit;
import almanac.engine.core.TableName;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.ManyEdits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Edits that come in one request are writes of their own, and those of one table are saved in their order. */
class ManyEditsTest {
    @Test
    void eachSeesThoseBeforeItAndFailsAlone() {
        Scene.small(scene -> {
            FairnessTest.makeTables(scene);
            List<Ask> asks = List.of(
                    scene.edit(TABLE, Edit.Op.PATCH, "new", "a=early"),
                    scene.edit(TABLE, Edit.Op.PUT, "new", "a=put"),
                    scene.edit(OTHER, Edit.Op.PUT, "k0", "unknown=2"),
                    scene.edit(TABLE, Edit.Op.PATCH, "new", "a=patched"),
                    scene.edit(OTHER, Edit.Op.DELETE, "k0"));

            assertThat(send(scene, asks)).containsExactly("row_not_found", "2", "unknown_column", "2", "2");

            assertThat(scene.rows()).contains("new,patched");
            assertThat(send(scene, asks)).containsExactly("row_not_found", "2", "unknown_column", "2", "2");
            assertThat(scene.send(asks.get(3))).isEqualTo(2);
            Scene.assertRefused(ErrorCode.ROW_NOT_FOUND, () -> scene.send(asks.getFirst()));
        });
    }

    @Test
    void thoseForOneCommitterTravelInOneMessage() {
        Scene.small(scene -> {
            List<Ask> asks = new ArrayList<>();
            for (int index = 0; index < 20; index++) {
                TableName table = new TableName("acme", "t" + index);
                scene.send(scene.upload(table, "", Scene.file(1, "1")));
                asks.add(scene.edit(table, Edit.Op.PUT, "k0", "a=2"));
                asks.add(scene.edit(table, Edit.Op.PUT, "k1", "a=2"));
            }
            List<Network.Message> sent = new ArrayList<>();
            scene.network.watch(sent::add);

            assertThat(send(scene, asks)).containsOnly("2");

            assertThat(sent)
                    .filteredOn(Scene.starting("Write")
                            .and(message -> message.from().equals(scene.front.id)))
                    .extracting(Network.Message::to)
                    .containsExactlyInAnyOrder("commit-1", "commit-2");
        });
    }

    @Test
    void editPastTheRateHoldsBackOnlyItsTable() {
        Scene.small(scene -> {
            FairnessTest.makeTables(scene);
            FairnessTest.limit(scene, Limit.EDITS_PER_SECOND, 2);
            assertThat(send(scene, puts(scene, 4, "first")))
                    .as("a request of any size")
                    .containsOnly("2");
            List<Ask> asks = new ArrayList<>(puts(scene, 2, "v"));
            asks.add(scene.edit(OTHER, Edit.Op.PUT, "k0", "a=2"));

            assertThat(send(scene, asks)).containsExactly("too_many_requests", "unavailable", "2");

            assertThat(scene.rows()).containsExactly("k0,first3");
            scene.outside.sleep(2000);
            assertThat(send(scene, asks)).containsExactly("3", "3", "2");
            assertThat(scene.rows()).containsExactly("k0,v1");
        });
    }

    @Test
    void noneIsSavedAheadOfOneWhoseOutcomeIsOpen() {
        Scene.small(scene -> {
            scene.replace("", Scene.file(1, "x".repeat(300_000)));
            scene.cluster.objects.mostPromptBytes = 100_000;
            Network.Hold reads = scene.network.holdRequests(Scene.starting("get "));
            List<Ask> asks =
                    List.of(scene.edit(TABLE, Edit.Op.PATCH, "k0", "a=1"), scene.edit(TABLE, Edit.Op.PUT, "k0", "a=2"));

            assertThat(send(scene, asks)).containsExactly("unavailable", "unavailable");

            scene.cluster.objects.mostPromptBytes = Integer.MAX_VALUE;
            reads.release();
            assertThat(send(scene, asks)).containsExactly("2", "2");
            assertThat(scene.rows()).containsExactly("k0,2");
        });
    }

    @Test
    void committerThatDiesAfterItsSwapCostsNoEditAndSavesNoneTwice() {
        Scene.small(scene -> {
            scene.replace("", Scene.file(1, "1"));
            Machine committer = scene.committer();
            Network.Hold reply = scene.network.holdReplies(Scene.starting("Write")
                    .and(message ->
                            message.to().equals(committer.id) || message.from().equals(committer.id)));
            CompletableFuture<List<String>> results = start(scene, puts(scene, 3, "v"));
            scene.cluster.within(2000, "the edits are saved", () -> reply.count() == 1);

            committer.crash();

            assertThat(scene.outside.await(results)).containsExactly("2", "2", "2");
            assertThat(scene.rows()).containsExactly("k0,v2");
        });
    }

    @Test
    void moreThanFitInOneCommitKeepTheirOrder() {
        Scene.small(scene -> {
            scene.replace("", Scene.file(1, "1"));
            String wide = "x".repeat(200_000);

            List<String> versions = send(scene, puts(scene, 30, wide));

            assertThat(versions.stream().map(Long::valueOf).toList())
                    .isSorted()
                    .startsWith(2L)
                    .endsWith(4L);
            assertThat(scene.rows()).containsExactly("k0," + wide + 29);
        });
    }

    @Test
    void editsAfterADropFindNoTableAndEarlierOnesKeepTheirVersion() {
        Scene.small(scene -> {
            scene.replace("", Scene.file(1, "1"));
            List<Ask> asks = puts(scene, 4, "v");
            send(scene, asks.subList(0, 2));
            scene.drop();

            assertThat(send(scene, asks)).containsExactly("2", "2", "table_not_found", "table_not_found");
        });
    }

    private static List<Ask> puts(Scene scene, int count, String prefix) {
        return IntStream.range(0, count)
                .mapToObj(index -> scene.edit(TABLE, Edit.Op.PUT, "k0", "a=" + prefix + index))
                .toList();
    }

    private static List<String> send(Scene scene, List<Ask> asks) {
        return scene.outside.await(start(scene, asks));
    }

    /** Each one's version, or its error's code. */
    private static CompletableFuture<List<String>> start(Scene scene, List<Ask> asks) {
        return scene.front.serve(engine -> {
            ManyEdits many = engine.tables().manyEdits();
            asks.forEach(ask -> many.add(
                    ask.table(), ask.caller, ((Batch) ask.intent).edits().getFirst()));
            return many.save(Deadlines.NONE).stream().map(Scene::shown).toList();
        });
    }
}
