package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.UploadResult;
import almanac.format.keyed.FileRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An upload in many small parts costs the cluster little more than its rows do. */
class SmallPartsTest {
    @Test
    void smallPartsAreJoinedBeforeAnyCopyFetchesThem() {
        Scene.nightly(scene -> {
            scene.replace("", "id,a", "k,first");
            List<Csv> parts = IntStream.range(0, 81)
                    .mapToObj(part -> part(part, part == 40 ? 100 : 3))
                    .toList();
            List<Network.Message> stagings = watch(scene, "Stage");
            long id = open(scene, parts);
            IntStream.range(0, parts.size())
                    .forEach(
                            index -> scene.outside.await(put(scene, "part " + index, id, index + 1, parts.get(index))));
            assertThat(commit(scene, id, parts.size()).rows()).isEqualTo(340);

            List<FileRef> files = scene.auditor
                    .current()
                    .iterator()
                    .next()
                    .table()
                    .base()
                    .file()
                    .rowSet()
                    .files();
            assertThat(files).hasSizeBetween(3, 6);
            assertThat(stagings).isNotEmpty().hasSizeLessThan(20);
            assertThat(scene.rows()).hasSize(340);
            scene.settle();
        });
    }

    @Test
    void partsThatWaitTogetherShareACommitAndKeepTheirKeys() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,first");
            List<Csv> parts =
                    IntStream.range(0, 30).mapToObj(part -> part(part, 3)).toList();
            long id = open(scene, parts);
            List<Network.Message> packs = watch(scene, "put pack");
            Network.Hold slowStore = scene.network.holdRequests(Scene.starting("put pack"));
            List<CompletableFuture<Long>> puts = new ArrayList<>();
            puts.add(put(scene, "part 0", id, 1, parts.getFirst()));
            scene.cluster.within(500, "the first part is being committed", () -> slowStore.count() > 0);
            IntStream.range(1, parts.size())
                    .forEach(index -> puts.add(put(scene, "part " + index, id, index + 1, parts.get(index))));
            scene.outside.sleep(200);
            puts.add(put(scene, "part 1", id, 2, parts.get(1)));
            puts.add(put(scene, "part 3 again", id, 4, parts.get(3)));
            CompletableFuture<Long> reused = put(scene, "part 2", id, 31, part(31, 1));
            scene.outside.sleep(200);
            slowStore.release();

            assertThat(puts)
                    .allSatisfy(put -> assertThat(scene.outside.await(put)).isEqualTo(3));
            Scene.assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> scene.outside.await(reused));
            assertThat(packs).hasSizeBetween(2, 9);
            assertThat(commit(scene, id, parts.size()).rows()).isEqualTo(90);
            scene.settle();
        });
    }

    @Test
    void partWithoutAKeyNeedsNoCommitAndKnowsItsOwnSwap() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,first");
            List<Csv> parts = List.of(part(0, 3));
            long id = open(scene, parts);
            List<Network.Message> packs = watch(scene, "put pack");
            List<Network.Message> swaps = watch(scene, "swap part/");
            scene.cluster.pointers.resends = true;
            assertThat(scene.outside.await(put(scene, new Caller("", "given", false), id, 1, parts.getFirst())))
                    .isEqualTo(3);
            assertThat(packs).isEmpty();
            assertThat(swaps).hasSize(1);
            assertThat(commit(scene, id, 1).rows()).isEqualTo(3);
            scene.settle();
        });
    }

    private static List<Network.Message> watch(Scene scene, String what) {
        List<Network.Message> seen = new ArrayList<>();
        scene.network.watch(message -> {
            if (message.what().startsWith(what)) {
                seen.add(message);
            }
        });
        return seen;
    }

    static Csv part(int number, int rows) {
        return new Csv(
                List.of("id", "a"),
                IntStream.range(0, rows)
                        .mapToObj(row -> Map.of("id", "k" + number + "-" + row, "a", "a value that fills the file"))
                        .toList(),
                false);
    }

    @Test
    void partsAndEditsThatComeInTurnStillShareTheirCommits() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,1");
            List<Csv> parts =
                    IntStream.range(0, 20).mapToObj(part -> part(part, 3)).toList();
            long id = open(scene, parts);
            Network.Hold slow = scene.network.holdReplies(Scene.starting("swap table/"));
            List<CompletableFuture<Long>> writes = new ArrayList<>();
            for (int part = 1; part <= parts.size(); part++) {
                writes.add(scene.start(scene.edit(TABLE, Edit.Op.PUT, "new" + part, "a=put")));
                scene.outside.sleep(20);
                writes.add(put(scene, "part" + part, id, part, parts.get(part - 1)));
                scene.outside.sleep(20);
            }
            List<Network.Message> sent = new ArrayList<>();
            scene.network.watch(sent::add);

            slow.release();
            writes.forEach(scene.outside::await);

            assertThat(sent).filteredOn(Scene.starting("swap ")).hasSizeBetween(2, 4);
            commit(scene, id, parts.size());
        });
    }

    @Test
    void editDoesNotWaitForTheCommitOfAPart() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,1");
            List<Csv> parts = List.of(part(0, 3));
            long id = open(scene, parts);
            Network.Hold slow =
                    scene.network.holdReplies(message -> message.what().matches("swap .*table/.*"));
            CompletableFuture<Long> first = scene.start(scene.edit(TABLE, Edit.Op.PUT, "before", "a=put"));
            scene.outside.sleep(100);
            CompletableFuture<Long> saved = put(scene, "part", id, 1, parts.getFirst());
            scene.outside.sleep(100);
            CompletableFuture<Long> second = scene.start(scene.edit(TABLE, Edit.Op.PUT, "after", "a=put"));
            scene.outside.sleep(100);

            assertThat(first).isNotDone();
            assertThat(scene.rows()).containsExactly("after,put", "before,put", "k,1");

            slow.release();
            assertThat(scene.outside.await(saved)).isEqualTo(3);
            assertThat(scene.outside.await(second)).isEqualTo(scene.outside.await(first) + 1);
            commit(scene, id, 1);
            assertThat(scene.rows()).hasSize(5);
        });
    }

    static long open(Scene scene, List<Csv> parts) {
        Ask ask = scene.auditor.ask(
                scene.ledger, new Intent.Replace(scene.upload(TABLE, "", "id,a").options(), "id", parts));
        return scene.call(engine -> engine.builder().parts().open(TABLE, ask.caller, ask.options()))
                .upload();
    }

    private static CompletableFuture<Long> put(Scene scene, String key, long id, int number, Csv part) {
        return put(scene, new Caller("", key), id, number, part);
    }

    static CompletableFuture<Long> put(Scene scene, Caller caller, long id, int number, Csv part) {
        return scene.front.serve(engine -> engine.builder()
                .parts()
                .putPart(TABLE, caller, id, number, part.body(scene.outside, 0, false), Encoding.PLAIN));
    }

    private static UploadResult commit(Scene scene, long id, int parts) {
        return scene.call(engine -> engine.builder().parts().commitAndWait(TABLE, new Caller("", "commit"), id, parts));
    }
}
