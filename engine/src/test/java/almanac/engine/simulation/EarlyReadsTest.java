package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Writes;
import almanac.format.snapshot.Commit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A patch reads its row before its table's turn, and is still decided on the row as it is in that turn. */
class EarlyReadsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void patchesWhoseRowsAreSlowToComeHoldUpNoOtherEdit(int patches) {
        Scene.small(scene -> {
            scene.replace("", Scene.file(4, "x".repeat(300_000)));
            scene.put("narrow", "a=1");
            scene.outside.sleep(1000);
            scene.cluster.objects.mostPromptBytes = 100_000;
            scene.start(patches(scene, patches));
            scene.outside.sleep(100);

            CompletableFuture<Long> put = scene.start(scene.edit(TABLE, Edit.Op.PUT, "other", "a=2"));
            scene.outside.sleep(100);

            assertThat(put).isCompletedWithValue(3L);
            scene.cluster.objects.mostPromptBytes = Integer.MAX_VALUE;
        });
    }

    /** A forced start sends such a write. Any warning fails the simulation. */
    @Test
    void compactionOfNothingNeedsNoReadInABusyTable() {
        Scene.small(scene -> {
            scene.replace("", Scene.file(1, "first"));
            Operation nothing = new Operation.Compact(List.of(), Commit.NO_CHANGE, 0, List.of());
            for (int millis = 0; millis < 30; millis++) {
                CompletableFuture<Long> put = scene.start(scene.edit(TABLE, Edit.Op.PUT, "k0", "a=" + millis));
                scene.outside.sleep(millis);
                scene.call(engine -> new Writes(engine.node()).send(TABLE, nothing));
                scene.outside.await(put);
            }

            assertThat(scene.rows()).containsExactly("k0,29");
        });
    }

    @Test
    void patchMeetsAnEditThatCameWhileItsRowWasRead() {
        Scene.nightly(scene -> {
            scene.replace("", Scene.file(1000, "first"));
            Network.Hold rows = holdRows(scene);
            CompletableFuture<Long> patch = startPatch(scene, rows);

            scene.delete("k0");
            rows.release();

            Scene.assertRefused(ErrorCode.ROW_NOT_FOUND, () -> scene.outside.await(patch));
        });
    }

    @Test
    void patchMeetsAFileThatCameWhileItsRowWasRead() {
        Scene.nightly(scene -> {
            scene.replace("", Scene.file(1000, "first"));
            Network.Hold rows = holdRows(scene);
            CompletableFuture<Long> patch = startPatch(scene, rows);

            scene.replace("allow_shrink=true", "id,a", "k1,second");
            rows.release();

            Scene.assertRefused(ErrorCode.ROW_NOT_FOUND, () -> scene.outside.await(patch));
        });
    }

    @Test
    void batchThatFailedForWantOfACopyIsSavedOnceABuilderHasTheFile() {
        Scene.nightly(scene -> {
            scene.replace("", Scene.file(1000, "first"));
            scene.cluster.with(Role.SERVE).forEach(Machine::crash);
            scene.outside.sleep(3000);
            Ask batch = patches(scene, 3);
            Network.Hold rows = scene.network.holdReplies(Scene.starting("Find"));
            Scene.assertRefused(ErrorCode.UNAVAILABLE, () -> scene.send(batch));

            rows.release();

            assertThat(scene.send(batch)).isEqualTo(2);
        });
    }

    /** The copies' answers to the committer. */
    private static Network.Hold holdRows(Scene scene) {
        return scene.network.holdReplies(message -> message.from().startsWith("commit")
                && message.to().startsWith("serve")
                && !message.what().startsWith("Ping"));
    }

    private static CompletableFuture<Long> startPatch(Scene scene, Network.Hold rows) {
        CompletableFuture<Long> patch = scene.start(scene.edit(TABLE, Edit.Op.PATCH, "k0", "a=patched"));
        scene.cluster.within(1000, "each copy has read the row", () -> rows.count() >= 3);
        rows.stop();
        return patch;
    }

    private static Ask patches(Scene scene, int count) {
        List<Batch.Step> steps = IntStream.range(0, count)
                .mapToObj(row -> new Batch.Step(Edit.of(Edit.Op.PATCH, "k" + row, Map.of("a", "patched")), null))
                .toList();
        return scene.auditor.ask(scene.ledger, new Batch(steps));
    }
}
