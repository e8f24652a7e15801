package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.protocol.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a table's edits don't wait for while its commits overlap. */
class BusyTableTest {
    @Test
    void editFollowsAMergeThatIsStillInFlight() {
        Scene.largeForADay(scene -> {
            Network.Hold merges = editUntilMergesAreHeld(scene, new ArrayList<>());
            Network.Hold reply = scene.network.holdReplies(starting("swap table/"));
            merges.release();
            scene.cluster.within(500, "a merge lands", () -> reply.count() > 0);
            reply.stop();

            CompletableFuture<Long> edit = scene.start(scene.edit(TABLE, Edit.Op.PATCH, "new0", "a=later"));
            scene.cluster.within(200, "the edit is answered", edit::isDone);
            assertThat(edit).isCompletedWithValue(scene.ledger.now().version());
            reply.release();
            assertThat(scene.rows()).contains("new0,later");
        });
    }

    @Test
    void mergeFollowsEditsThatAreStillInFlightAndRetriesFindTheirOutcomesInIt() {
        Scene.largeForADay(scene -> {
            List<Ask> earlier = new ArrayList<>();
            Network.Hold merges = editUntilMergesAreHeld(scene, earlier);
            Network.Hold reply = keepBusy(scene);
            int runs = scene.snapshot().outcomes().size();

            merges.release();
            scene.cluster.within(
                    200, "the merge lands", () -> scene.snapshot().outcomes().size() < runs);
            for (int edit = 0; edit < earlier.size(); edit++) {
                assertThat(scene.send(earlier.get(edit))).isEqualTo(2L + edit);
            }
            reply.release();
        });
    }

    @Test
    void putDoesNotWaitForTheReadsOfPatches() {
        Scene.largeForADay(scene -> {
            editUntilMergesAreHeld(scene, new ArrayList<>());
            Network.Hold reply = keepBusy(scene);
            // Only the rows of the file are asked of serving nodes.
            Network.Hold reads =
                    scene.network.holdRequests(message -> message.from().equals(scene.front.id)
                            && message.to().startsWith("serve")
                            && !message.what().equals("Ping"));
            List<CompletableFuture<Long>> patches = new ArrayList<>();
            for (int row = 0; row < 4; row++) {
                patches.add(scene.start(scene.edit(TABLE, Edit.Op.PATCH, "k" + row, "a=patched")));
                scene.outside.sleep(20);
            }

            CompletableFuture<Long> put = scene.start(scene.edit(TABLE, Edit.Op.PUT, "put", "a=1"));
            scene.cluster.within(200, "the put is answered", put::isDone);
            assertThat(patches).noneMatch(CompletableFuture::isDone);
            reads.release();
            reply.release();
            patches.forEach(scene.outside::await);
            assertThat(scene.rows()).contains("k0,patched", "k3,patched", "put,1");
        });
    }

    @Test
    void olderRunsAreMergedWhileNewerOnesAreInAMerge() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(20, "1"));
            scene.front = scene.committer();
            Network.Hold older = mergesOfPuts(scene, "a", 9);
            Network.Hold newer = mergesOfPuts(scene, "b", 3);
            assertThat(scene.snapshot().edits()).hasSize(12);

            older.release();
            scene.cluster.within(
                    1000, "nine runs are one", () -> scene.snapshot().edits().size() == 4);
            newer.release();
            assertThat(scene.rows()).hasSize(32);
        });
    }

    @Test
    void editsOfEveryKindThatOverlapMergesFollowTheModel() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(20, "1"));
            // With an earlier file, a deletion too reads its key's entry.
            scene.replace("", file(20, "2"));
            scene.front = scene.committer();
            List<CompletableFuture<Long>> edits = new ArrayList<>();
            for (int round = 0; round < 100; round++) {
                edits.add(scene.start(scene.edit(TABLE, Edit.Op.PATCH, "k" + round % 10, "a=p" + round)));
                edits.add(scene.start(scene.edit(TABLE, Edit.Op.DELETE, "k" + (10 + round % 10))));
                edits.add(scene.start(scene.edit(TABLE, Edit.Op.PUT, "new" + round % 7, "a=" + round)));
                scene.outside.sleep(5);
            }
            edits.forEach(scene.outside::await);
            assertThat(scene.rows())
                    .hasSize(17)
                    .filteredOn(row -> row.contains(",p"))
                    .hasSize(10);
        });
    }

    private static Network.Hold mergesOfPuts(Scene scene, String prefix, int puts) {
        Network.Hold merges = scene.network.holdRequests(starting("Write"));
        for (int put = 0; put < puts; put++) {
            // So long that their authors leave the runs of nearly one size.
            scene.put(prefix + put, "a=" + "1".repeat(300));
            scene.outside.sleep(100);
        }
        merges.stop();
        return merges;
    }

    /** Edits go straight to the committer from here on, so the only writes on the network are a builder's. */
    private static Network.Hold editUntilMergesAreHeld(Scene scene, List<Ask> edits) {
        scene.replace("", file(20, "1"));
        scene.front = scene.committer();
        Network.Hold merges = scene.network.holdRequests(starting("Write"));
        while (merges.count() < 2) {
            assertThat(edits).hasSizeLessThan(30);
            edits.add(scene.edit(TABLE, Edit.Op.PUT, "new" + edits.size(), "a=1"));
            scene.send(edits.getLast());
            scene.outside.sleep(100);
        }
        return merges;
    }

    /** Leaves an edit in flight, which has landed. */
    private static Network.Hold keepBusy(Scene scene) {
        Network.Hold reply = scene.network.holdReplies(starting("swap table/"));
        var _ = scene.start(scene.edit(TABLE, Edit.Op.PUT, "busy", "a=1"));
        scene.cluster.within(500, "the swap lands", () -> reply.count() == 1);
        reply.stop();
        return reply;
    }
}
