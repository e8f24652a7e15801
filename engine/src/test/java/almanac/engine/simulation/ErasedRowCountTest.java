package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.UploadResult;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A row that a purge put back is not one of the erased rows, though its notes say so. */
class ErasedRowCountTest {
    @Test
    void mergeOfARowThatWasPutBackLeavesTheCount() {
        Scene.small(scene -> {
            eraseOneAndPutOneBack(scene);

            scene.replace("mode=merge", "id,a", "back,2");
            assertThat(erasedRows(scene)).isOne();

            scene.replace("mode=merge", "id,a", "gone,2");
            assertThat(erasedRows(scene)).isZero();
        });
    }

    @Test
    void undoPastSuchAMergeLeavesTheCount() {
        Scene.small(scene -> {
            eraseOneAndPutOneBack(scene);
            UploadResult wrong = scene.replace("", "id,a", "gone,3", "back,3", "other,3");
            scene.replace("mode=merge", "id,a", "back,2");

            scene.undo(wrong);

            assertThat(erasedRows(scene)).isOne();
        });
    }

    private static void eraseOneAndPutOneBack(Scene scene) {
        scene.replace("", "id,a", "gone,1", "back,1", "other,1");
        scene.delete("gone");
        scene.delete("back");
        Network.Hold commit = scene.network.holdRequests(Scene.starting("Write"));
        CompletableFuture<?> purge =
                scene.front.serve(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
        scene.cluster.within(5000, "the purge is ready", () -> commit.count() > 0);
        commit.stop();
        scene.send(scene.edit(TABLE, Edit.Op.CLEAR, "back"));
        commit.release();
        scene.outside.await(purge);
        assertThat(scene.rows()).hasSize(2);
        assertThat(erasedRows(scene)).as("after the purge").isOne();
    }

    private static long erasedRows(Scene scene) {
        return scene.auditor.current().iterator().next().table().base().file().erasedRows();
    }
}
