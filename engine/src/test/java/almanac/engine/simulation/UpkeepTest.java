package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.SHORT_HISTORY_MILLIS;
import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Hold;
import almanac.engine.catalog.Transaction;
import almanac.engine.cluster.Members;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.node.Node;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.protocol.Edit;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UpkeepTest {
    @Test
    void committerPausedPastCleaningNamesNothingThatIsGone() {
        Scene.large(scene -> {
            scene.replace("", file(1, "1"));
            scene.outside.sleep(3000);
            Machine paused = scene.committer();
            Network.Hold swap = scene.network.holdRequests(starting("swap table/"));
            scene.start(scene.edit(TABLE, Edit.Op.PUT, "k0", "a=2"));
            scene.cluster.within(1000, "the pack is saved", () -> swap.count() == 1);
            List<String> packs = scene.cluster.objects.names("pack/");
            // Nobody else writes, so that only the claim can stop the swap.
            scene.cluster.with(Role.COMMIT).forEach(machine -> machine.life.pause(60_000));
            swap.stop();
            scene.outside.sleep(59_000);
            assertThat(scene.cluster.objects.names("")).doesNotContainAnyElementsOf(packs);
            swap.release();
            scene.outside.sleep(500);
            assertThat(paused.life.isPaused()).isTrue();
            assertThat(scene.rows()).containsExactly("k0,1");
            scene.outside.sleep(2000);
            scene.put("k0", "a=3");
            scene.settle();
        });
    }

    @Test
    void builderPausedPastCleaningCommitsNothingAndItsRetryDoes() {
        Scene.large(scene -> {
            Members members = scene.front.engine.node().members();
            scene.cluster.within(
                    2000,
                    "staging would wait",
                    () -> members.with(Role.SERVE).stream().allMatch(members::isLive));
            Network.Hold staging = scene.network.holdReplies(starting("Stage"));
            Ask ask = scene.upload(TABLE, "", file(8, "1"));
            CompletableFuture<Long> first = scene.start(ask);
            scene.cluster.within(1000, "the file is saved", () -> staging.count() == 3);
            scene.front.life.pause(30_000);
            scene.cluster.within(
                    29_000,
                    "the file is deleted",
                    () -> scene.cluster.objects.names("base/").isEmpty());
            staging.release();
            assertRefused(ErrorCode.UNAVAILABLE, () -> scene.outside.await(first));
            assertThat(scene.send(ask)).isEqualTo(1);
            scene.settle();
        });
    }

    @Test
    void nameThatNeverBecameATableIsForgottenWithItsRefusals() {
        Scene.large(scene -> {
            assertRefused(ErrorCode.TABLE_NOT_FOUND, () -> scene.put("k0", "a=1"));
            scene.outside.sleep(500);
            assertThat(scene.<Long>call(engine -> engine.node().pointer(TABLE).generation()))
                    .isPositive();
            scene.passHours(72);
            assertThat(scene.<Long>call(engine -> engine.node().pointer(TABLE).generation()))
                    .isZero();
            assertThat(scene.replace("", file(1, "1")).version()).isEqualTo(1);
            scene.settle();
        });
    }

    @Test
    void exportThatOutlastsTheHistoryIsWhole() {
        Scene.large(scene -> {
            scene.replace("", file(100, "1"));
            scene.delete("k0");
            List<String> rows = scene.rows();
            CompletableFuture<Export> export = scene.export(2L, SHORT_HISTORY_MILLIS);
            scene.outside.sleep(100);
            scene.replace("overwrite_edits=true", file(100, "2"));
            scene.outside.sleep(4 * SHORT_HISTORY_MILLIS);
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> scene.outside.await(scene.export(2L, 0)));
            assertThat(export).isNotDone();
            assertThat(Scene.lines(scene.outside.await(export))).isEqualTo(rows).hasSize(99);
            scene.settle();
        });
    }

    @Test
    void holdOfADeadBackupKeepsAReplacedBaseUntilItLapses() {
        Scene.large(scene -> {
            scene.replace("", file(100, "1"));
            List<String> old = scene.cluster.objects.names("base/");
            scene.call(engine -> {
                Catalog catalog = engine.node().catalog();
                return catalog.swap(new Transaction().replace(catalog.read(Hold.FAMILY, "dead"), new Hold(0)));
            });
            scene.replace("", file(100, "2"));
            scene.cluster.within(
                    10 * SHORT_HISTORY_MILLIS + 60_000,
                    "the old base is deleted",
                    () -> !scene.cluster.objects.names("base/").containsAll(old));
            boolean held = scene.call(engine -> engine.node().catalog().has(Hold.FAMILY.key("dead")));
            assertThat(held).isFalse();
            scene.settle();
        });
    }

    @Test
    void mergeThatRacesAnUploadBringsNothingBack() {
        raceMerge(scene -> scene.replace("overwrite_edits=true", file(1, "2")), "k0,2");
    }

    @Test
    void mergeThatRacesARestoreBringsNothingBack() {
        raceMerge(scene -> scene.restore(1), "k0,1");
    }

    @Test
    void mergeThatRacesADropBringsNothingBack() {
        raceMerge(
                scene -> {
                    scene.drop();
                    scene.replace("", file(1, "2"));
                },
                "k0,2");
    }

    @Test
    void mergeThatOutlastsTheHistoryIsCommitted() {
        Scene.nightly(scene -> {
            scene.replace("", file(1, "1"));
            Network.Hold merges = scene.network.holdRequests(starting("Merge"));
            IntStream.range(0, 12).forEach(row -> scene.put("k" + row, "a=2"));
            assertThat(merges.count()).isPositive();
            int runs = scene.snapshot().edits().size();
            // The table is moved out of its segments meanwhile. No merge but those under way may do the work.
            merges.stop();
            Network.Hold later = scene.network.holdRequests(starting("Merge"));
            scene.outside.sleep(4 * SHORT_HISTORY_MILLIS);
            merges.release();
            scene.cluster.within(
                    2000, "the runs are merged", () -> scene.snapshot().edits().size() < runs);
            later.release();
            scene.settle();
        });
    }

    @Test
    void writersWaitWhileMergesAreBehindAndThenGoOn() {
        Scene.large(scene -> {
            scene.replace("", file(1, "1"));
            Network.Hold merges = scene.network.holdRequests(starting("Merge"));
            Ask ask;
            do {
                ask = scene.edit(TABLE, Edit.Op.PUT, "k" + scene.ledger.now().version(), "a=2");
            } while (scene.outside.awaitDone(scene.start(ask), 1000));
            IntSupplier mostRuns = () -> Math.max(
                    scene.snapshot().edits().size(), scene.snapshot().outcomes().size());
            int runs = mostRuns.getAsInt();
            int editRuns = scene.snapshot().edits().size();
            int outcomeRuns = scene.snapshot().outcomes().size();
            // Neither impatience, nor the other committer, nor writes of another kind get past.
            for (int second = 0; second < 15; second++) {
                scene.start(ask);
                scene.start(scene.upload(TABLE, "dry_run=true", file(1, "2")));
                scene.outside.sleep(1000);
            }
            assertThat(mostRuns.getAsInt()).isEqualTo(runs).isEqualTo(49);
            assertThat(scene.snapshot().edits()).hasSize(editRuns);
            assertThat(scene.snapshot().outcomes()).hasSize(outcomeRuns);
            merges.release();
            assertThat(scene.send(ask)).isEqualTo(scene.ledger.now().version());
            scene.cluster.within(5000, "the runs are merged", () -> mostRuns.getAsInt() < 20);
        });
    }

    @Test
    void mergesMoveOnFromABuilderThatCannotReachTheStore() {
        for (String builder : List.of("build-1", "build-2")) {
            Scene.large(scene -> {
                scene.replace("", file(1, "1"));
                scene.network.cut(builder, Network.STORE);
                IntStream.range(0, 120).forEach(row -> scene.put("k" + row, "a=2"));
                assertThat(scene.ledger.now().rows()).hasSize(120);
            });
        }
    }

    @Test
    void gapInASegmentReadsAsMissingAndNotAsZeros() {
        Scene.small(scene -> {
            Node node = scene.front.engine.node();
            FileRef swept = new FileRef(new Address.Packed(1000, 0, 10), 50, 0, 1, 0);
            scene.outside.await(node.store().put(ObjectNames.segment(1000), new byte[100], ObjectStore.Lane.BULK));
            assertThatThrownBy(() -> scene.outside.await(node.files().range(swept, 8, 8, ObjectStore.Lane.PROMPT)))
                    .isInstanceOf(MissingObjectException.class);
        });
    }

    private static void raceMerge(Consumer<Scene> rival, String row) {
        Scene.large(scene -> {
            scene.replace("", file(1, "1"));
            // A merge stages its output just before it asks for the commit.
            Network.Hold staging = scene.network.holdReplies(starting("Stage"));
            IntStream.range(0, 3).forEach(index -> scene.put("x" + index, "a=1"));
            scene.cluster.within(1000, "the merge is done", () -> staging.count() > 0);
            staging.stop();
            rival.accept(scene);
            staging.release();
            scene.settle();
            assertThat(scene.rows()).containsExactly(row);
        });
    }
}
