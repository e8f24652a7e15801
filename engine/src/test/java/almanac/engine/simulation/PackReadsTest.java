package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.admit.Deadlines;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Answer;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.ManyEdits;
import almanac.format.cells.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A copy takes the commits of one pack from one read, and each table still goes its own way. */
class PackReadsTest {
    private static final List<TableName> TABLES = IntStream.range(0, 20)
            .mapToObj(index -> new TableName("acme", "t" + index))
            .toList();

    @Test
    void commitsOfOnePackShareARead() {
        Scene.small(scene -> {
            Machine copy = prepare(scene);
            List<Network.Message> sent = new ArrayList<>();
            scene.network.watch(sent::add);

            editAll(scene);

            awaitVersion(scene, copy, TABLES, 2);
            assertThat(sent).filteredOn(readsOf(copy)).hasSizeLessThan(TABLES.size() / 2);
        });
    }

    @Test
    void tableThatWaitsForAFileHoldsUpNoOtherOfItsPack() {
        Scene.small(scene -> {
            Machine copy = prepare(scene);
            TableName late = TABLES.getFirst();
            Network.Hold feed = scene.network.holdReplies(feedOf(copy));
            scene.send(scene.edit(late, Edit.Op.PUT, "k1", "a=missed"));
            scene.outside.sleep(100);
            List<Network.Message> sent = new ArrayList<>();
            scene.network.watch(sent::add);
            editAll(scene);
            List<String> packs = sent.stream()
                    .filter(Scene.starting("put pack"))
                    .map(message -> message.what().substring("put ".length()))
                    .toList();
            Network.Hold missed = scene.network.holdRequests(
                    readsOf(copy).and(message -> packs.stream().noneMatch(message.what()::endsWith)));

            feed.release();

            awaitVersion(scene, copy, TABLES.subList(1, TABLES.size()), 2);
            assertThat(versionAt(copy, late)).isEqualTo(1);
            missed.release();
            awaitVersion(scene, copy, List.of(late), 3);
        });
    }

    @Test
    void commitsThatAreHeardOfTogetherAreReadTogether() {
        Scene.small(scene -> {
            Machine copy = prepare(scene);
            TableName busy = TABLES.getFirst();
            Network.Hold feed = scene.network.holdReplies(feedOf(copy));
            editThrice(scene, busy);
            Network.Hold reads = scene.network.holdReplies(readsOf(copy));
            feed.release();
            scene.outside.sleep(100);

            showsWithoutFurtherReads(scene, copy, reads, busy, 4);
        });
    }

    @Test
    void commitIsReadWhileItsCopyStillWaitsForAnEarlierOne() {
        Scene.small(scene -> {
            Machine copy = prepare(scene);
            TableName busy = TABLES.getFirst();
            Network.Hold reads = scene.network.holdReplies(readsOf(copy));
            editThrice(scene, busy);

            showsWithoutFurtherReads(scene, copy, reads, busy, 4);
        });
    }

    private static void editThrice(Scene scene, TableName table) {
        for (int key = 0; key < 3; key++) {
            scene.send(scene.edit(table, Edit.Op.PUT, "k" + key, "a=new"));
        }
        scene.outside.sleep(100);
    }

    private static void showsWithoutFurtherReads(
            Scene scene, Machine copy, Network.Hold underWay, TableName table, long version) {
        assertThat(versionAt(copy, table)).isEqualTo(1);
        Network.Hold further = scene.network.holdRequests(readsOf(copy));
        underWay.release();
        awaitVersion(scene, copy, List.of(table), version);
        further.release();
    }

    private static Predicate<Network.Message> feedOf(Machine copy) {
        return message -> message.from().equals(copy.id)
                && !readsOf(copy).test(message)
                && !message.what().startsWith("Ping");
    }

    private static Machine prepare(Scene scene) {
        scene.cluster.machine("commit-2").crash();
        TABLES.forEach(table -> scene.send(scene.upload(table, "", Scene.file(1, "1"))));
        Machine copy = scene.cluster.machine("serve-1");
        awaitVersion(scene, copy, TABLES, 1);
        return copy;
    }

    private static void editAll(Scene scene) {
        List<Ask> asks = TABLES.stream()
                .map(table -> scene.edit(table, Edit.Op.PUT, "k0", "a=2"))
                .toList();
        scene.call(engine -> {
            ManyEdits many = engine.tables().manyEdits();
            asks.forEach(ask -> many.add(
                    ask.table(), ask.caller, ((Batch) ask.intent).edits().getFirst()));
            return many.save(Deadlines.NONE);
        });
    }

    private static Predicate<Network.Message> readsOf(Machine copy) {
        return Scene.starting("get ").and(message -> message.from().equals(copy.id));
    }

    private static void awaitVersion(Scene scene, Machine copy, List<TableName> tables, long version) {
        scene.cluster.within(
                2000,
                "the copies have version " + version,
                () -> tables.stream().allMatch(table -> versionAt(copy, table) == version));
    }

    private static long versionAt(Machine copy, TableName table) {
        Answer answer = Asking.atOnce(copy.engine, table, Keys.of(List.of("k0")), 0);
        return answer == null ? 0 : answer.version();
    }
}
