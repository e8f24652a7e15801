package almanac.engine.simulation;

import static almanac.engine.simulation.FairnessTest.all;
import static almanac.engine.simulation.Scene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.admit.Deadlines;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Request;
import almanac.engine.node.Node;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.ManyEdits;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** On an idle committer, what was read or written for some edits never stands in the way of their own request. */
class LoneEditsTest {
    private static final int ROWS = 20;
    private static final String WIDE = "x".repeat(100_000);

    /** It writes 2 MB, which are charged three times. The rows that it has read have as much again. */
    @Test
    void batchIsSavedIfWhatItWritesFitsAndElseIsTooLarge() {
        Scene.small(scene -> {
            makeWideRows(scene);
            List<String> ends = new ArrayList<>();
            for (int kilobytes = 5000; kilobytes <= 12_000; kilobytes += 500) {
                resize(scene, 1000L * kilobytes);
                String value = Integer.toString(kilobytes);
                try {
                    scene.send(ask(scene, all(ROWS, row -> patch(row, value))));
                    ends.add("saved");
                } catch (AlmanacException e) {
                    ends.add(e.code().code());
                }
            }
            assertThat(ends.subList(0, 3)).containsOnly("too_large");
            assertThat(ends.subList(4, ends.size())).containsOnly("saved");
            assertThat(ends.get(3)).isIn("saved", "too_large");
        });
    }

    @Test
    void editsThatFitOneByOneAreSavedThoughTheyComeTogether() {
        Scene.small(scene -> {
            makeWideRows(scene);
            for (int megabytes = 2; megabytes <= 12; megabytes++) {
                resize(scene, 1_000_000L * megabytes);
                String value = Integer.toString(megabytes);
                List<Ask> asks = all(2 * ROWS, at -> ask(scene, List.of(patch(at % ROWS, value + "/" + at))));
                List<ManyEdits.Result> results = scene.call(engine -> {
                    ManyEdits many = engine.tables().manyEdits();
                    asks.forEach(ask -> many.add(
                            TABLE, ask.caller, ((Batch) ask.intent).edits().getFirst()));
                    return many.save(Deadlines.NONE);
                });
                assertThat(results.stream()
                                .filter(ManyEdits.Result.Failed.class::isInstance)
                                .map(Scene::shown)
                                .distinct())
                        .as("failures with %d MB", megabytes)
                        .isEmpty();
                resize(scene, Machine.BUDGET_BYTES);
                assertThat(scene.rows())
                        .containsExactlyInAnyOrderElementsOf(
                                all(ROWS, row -> "k" + row + "," + value + "/" + (ROWS + row) + "," + WIDE));
            }
        });
    }

    /** The reply may leave on another thread, and the sender's next request come, before the committer's task goes on. */
    @Test
    void editsHoldNothingOnceTheyAreAnswered() {
        Scene.small(scene -> {
            makeWideRows(scene);
            List<Edit> edits = all(ROWS, row -> patch(row, "2"));
            Operation patches = new Operation.EditRows(Request.of(ask(scene, edits).caller, edits), edits);
            scene.front = scene.committer();
            long used = scene.call(engine -> {
                Node node = engine.node();
                Write write = new Write(TABLE, node.catalog().revision(), patches);
                return node.await(node.calls()
                        .send(node.id(), write, 10_000)
                        .thenApply(_ -> engine.budget().usedBytes()));
            });
            assertThat(used).isZero();
        });
    }

    private static Ask ask(Scene scene, List<Edit> edits) {
        return scene.auditor.ask(
                scene.ledger,
                new Batch(edits.stream().map(edit -> new Batch.Step(edit, null)).toList()));
    }

    /** They are edits, which a patch writes again whole. */
    private static void makeWideRows(Scene scene) {
        scene.replace(
                "",
                Stream.concat(Stream.of("id,a,b"), IntStream.range(0, ROWS).mapToObj(row -> "k" + row + ",0,0"))
                        .toArray(String[]::new));
        List<Edit> puts = all(ROWS, row -> Edit.of(Edit.Op.PUT, "k" + row, Map.of("a", "1", "b", WIDE)));
        scene.send(ask(scene, puts));
    }

    private static Edit patch(int row, String value) {
        return Edit.of(Edit.Op.PATCH, "k" + row, Map.of("a", value));
    }

    private static void resize(Scene scene, long bytes) {
        scene.outside.await(scene.committer().serve(engine -> {
            engine.budget().resize(bytes);
            return true;
        }));
    }
}
