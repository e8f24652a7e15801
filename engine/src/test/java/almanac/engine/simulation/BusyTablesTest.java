package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Role;
import almanac.engine.protocol.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What many edits ask of the store. */
class BusyTablesTest {
    @Test
    void copiesGetNewPacksFromTheCommitterAndNotFromABucket() {
        Scene.small(scene -> {
            scene.cluster.objects.becomeBucket(scene.cluster);
            scene.replace("", file(3, "1"));
            List<Network.Message> gets = new ArrayList<>();
            scene.network.watch(message -> {
                if (message.what().startsWith("get pack/")) {
                    gets.add(message);
                }
            });
            IntStream.range(0, 20).forEach(edit -> scene.put("k" + edit, "a=2"));
            scene.cluster.with(Role.SERVE).forEach(scene::awaitCopy);
            assertThat(gets).isEmpty();

            scene.cluster.with(Role.SERVE).forEach(copy -> scene.network.cut(copy.id, scene.committer().id));
            scene.put("k0", "a=3");
            scene.cluster.with(Role.SERVE).forEach(scene::awaitCopy);
            assertThat(gets).isNotEmpty();
        });
    }

    @Test
    void aStoreThatIsAlwaysSlowGetsFewerPuts() {
        Scene.small(scene -> {
            scene.replace("", file(3, "1"));
            List<CompletableFuture<Long>> edits = new ArrayList<>();
            int puts = 0;
            for (int period = 0; period < 60; period++) {
                Network.Hold slow = scene.network.holdReplies(starting("put pack/"));
                for (int edit = 0; edit < 16; edit++) {
                    edits.add(scene.start(scene.edit(TABLE, Edit.Op.PUT, "k" + edit, "a=" + period)));
                    scene.outside.sleep(5);
                }
                puts = slow.count();
                slow.release();
            }
            edits.forEach(scene.outside::await);
            assertThat(puts).as("puts in the last 80 ms").isBetween(1, 4);
        });
    }

    @Test
    void aReadThatHangsHoldsUpOnlyTheEditsThatNeedIt() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(1, "1"));
            scene.outside.sleep(1000);
            Network.Hold swap = scene.network.holdReplies(starting("swap table/"));
            CompletableFuture<Long> first = scene.start(scene.edit(TABLE, Edit.Op.PUT, "new", "a=1"));
            scene.cluster.within(500, "the swap lands", () -> swap.count() == 1);
            swap.stop();
            Network.Hold rows = scene.network.holdRequests(starting("get base/"));
            CompletableFuture<Long> patch = scene.start(scene.edit(TABLE, Edit.Op.PATCH, "k0", "a=patched"));
            scene.cluster.within(500, "the patch's row is asked for", () -> rows.count() > 0);

            CompletableFuture<Long> put = scene.start(scene.edit(TABLE, Edit.Op.PUT, "k0", "a=put"));
            scene.cluster.within(500, "the put overtakes the patch", put::isDone);
            assertThat(put).isCompletedWithValue(3L);
            assertThat(patch).isNotDone();
            rows.release();
            swap.release();
            assertThat(scene.outside.await(first)).isEqualTo(2);
            assertThat(scene.outside.await(patch)).isEqualTo(4);
            assertThat(scene.rows()).containsExactly("k0,patched", "new,1");
        });
    }
}
