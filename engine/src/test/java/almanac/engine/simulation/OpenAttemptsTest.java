package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.admit.Deadlines;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.ManyEdits;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A request whose write may be saved is never told that it wrote nothing. */
class OpenAttemptsTest {
    @Test
    void editThatFindsNoRoomAtAllGets429AndIsNotSaved() {
        Scene.small(scene -> {
            scene.replace("", Scene.file(1, "1"));
            Charge full = fill(scene.committer());

            Problem told = failureOf(scene, scene.start(scene.edit(TABLE, Edit.Op.PUT, "k0", "a=2")));

            assertThat(told.code()).isEqualTo(ErrorCode.TOO_MANY_REQUESTS);
            full.close();
            scene.outside.sleep(15_000);
            assertThat(scene.rows()).containsExactly("k0,1");
        });
    }

    @Test
    void editThatOneCommitterSavedDoesNotGetTheNextOnes429() {
        Scene.small(scene -> savedAndPassedOn(scene, () -> scene.start(scene.edit(TABLE, Edit.Op.PUT, "k0", "a=2"))));
    }

    @Test
    void norDoesOneOfManyEdits() {
        Scene.small(scene -> savedAndPassedOn(scene, () -> {
            Ask ask = scene.edit(TABLE, Edit.Op.PUT, "k0", "a=2");
            return scene.front.serve(engine -> {
                ManyEdits many = engine.tables().manyEdits();
                many.add(TABLE, ask.caller, ((Batch) ask.intent).edits().getFirst());
                return Scene.decided(many);
            });
        }));
    }

    @Test
    void norDoesASmallUpload() {
        Scene.small(scene -> savedAndPassedOn(scene, () -> scene.start(scene.upload(TABLE, "", "id,a", "k0,2"))));
    }

    @Test
    void editThatOneCommitterSavedIsNotSaidToHaveBeenTooLateToBegin() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", Scene.file(1, "1"));
            scene.network.holdReplies(Scene.starting("Write"));
            List<Edit> edits = List.of(Edit.of(Edit.Op.PUT, "k0", Map.of("a", "2")));
            CompletableFuture<?> edit = scene.front.serve(engine -> engine.node()
                    .await(engine.tables()
                            .edit(
                                    TABLE,
                                    new Caller("", "late"),
                                    edits,
                                    engine.budget().open("acme"),
                                    engine.node().nowMillis() + 5000)));
            scene.outside.sleep(500);
            // It hears that no committer is left, and waits for one until its time is up.
            scene.isolate(scene.cluster.machine("commit-1"));
            scene.isolate(scene.cluster.machine("commit-2"));

            assertThat(failureOf(scene, edit)).isNotEqualTo(Deadlines.missed().problem());
            assertThat(scene.rows()).containsExactly("k0,2");
        });
    }

    @Test
    void patchWhoseSwapGotNoAnswerDoesNotGet429AtItsNextTry() {
        Scene.small(scene -> {
            scene.replace("", "id,a,b", "k0,1,1");
            String wide = "x".repeat(300_000);
            scene.put("k0", "a=1", "b=" + wide);
            Network.Hold swaps = scene.network.holdRequests(Scene.starting("swap "));
            CompletableFuture<Long> patch = scene.start(scene.edit(TABLE, Edit.Op.PATCH, "k0", "a=2"));
            scene.cluster.within(1000, "the swap is sent", () -> swaps.count() > 0);
            swaps.stop();
            List<Charge> full =
                    List.of(fill(scene.cluster.machine("commit-1")), fill(scene.cluster.machine("commit-2")));

            Problem told = failureOf(scene, patch);

            full.forEach(Charge::close);
            swaps.release();
            scene.outside.sleep(1000);
            assertThat(scene.rows()).containsExactly("k0,2," + wide);
            assertThat(told.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        });
    }

    @Test
    void abortThatEndedItsUploadDoesNotGet429ForItsKey() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", Scene.file(1, "1"));
            long id = scene.call(
                            engine -> engine.builder().parts().open(TABLE, new Caller("", "open"), Scene.options("")))
                    .upload();
            fill(scene.committer());

            Problem told = failureOf(
                    scene,
                    scene.front.serve(engine -> engine.builder().parts().abort(TABLE, new Caller("", "abort"), id)));

            assertThat(told.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        });
    }

    /** The table's committer saves the write, and is cut off before its reply arrives. The other has no room. */
    private static void savedAndPassedOn(Scene scene, Supplier<CompletableFuture<?>> send) {
        scene.replace("", Scene.file(1, "1"));
        Machine first = scene.committer();
        fill(scene.cluster.machine(first.id.equals("commit-1") ? "commit-2" : "commit-1"));
        scene.network.holdReplies(
                Scene.starting("Write").and(message -> message.to().equals(first.id)));
        CompletableFuture<?> write = send.get();
        scene.outside.sleep(500);
        scene.isolate(first);

        Problem told = failureOf(scene, write);

        assertThat(scene.rows()).containsExactly("k0,2");
        assertThat(told.code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    private static Charge fill(Machine machine) {
        Budget budget = machine.engine.budget();
        Charge others = budget.open("others");
        others.force(2 * budget.bytes());
        return others;
    }

    private static Problem failureOf(Scene scene, CompletableFuture<?> request) {
        Throwable failure = scene.outside.await(request.handle((_, thrown) -> thrown));
        assertThat(failure).isNotNull();
        return ((AlmanacException) AlmanacException.unwrap(failure)).problem();
    }
}
