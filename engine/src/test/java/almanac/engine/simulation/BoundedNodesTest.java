package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.cluster.Calls;
import almanac.engine.core.Cbor;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.port.ObjectStore;
import almanac.engine.protocol.Edit;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Encoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a node holds for others, or while it waits for them, has a bound too. */
class BoundedNodesTest {
    @Test
    void committerHoldsTheOutputOfFewLastRoundsWhileTheirPacksWait() {
        Scene.small(scene -> {
            List<TableName> tables = IntStream.range(0, 8)
                    .mapToObj(index -> new TableName("acme", "t" + index))
                    .toList();
            for (TableName table : tables) {
                scene.send(scene.upload(table, "", "id,a,b", "k,1," + "x".repeat(200_000)));
                scene.send(scene.edit(table, Edit.Op.PATCH, "k", "a=ok"));
            }
            Network.Hold packs = scene.network.holdRequests(starting("put " + ObjectNames.PACKS));

            List<CompletableFuture<Long>> uploads = new ArrayList<>();
            for (TableName table : tables) {
                uploads.add(scene.start(scene.upload(table, "", "id,a,b", "k,1,short")));
                scene.outside.sleep(100);
            }

            assertThat(packs.count())
                    .isBetween(1, scene.cluster.with(Role.COMMIT).size());
            packs.release();
            assertThat(uploads.stream().map(scene.outside::await)).containsOnly(3L);
        });
    }

    @Test
    void segmentStopsGrowingWhileItsCommitterHasNoNewClaim() {
        Scene.small(scene -> {
            scene.replace("", file(1, "0"));
            scene.network.holdRequests(starting("swap claim"));
            Batch wide = new Batch(Stream.of("k0", "k1")
                    .map(key -> new Batch.Step(Edit.of(Edit.Op.PUT, key, Map.of("a", "x".repeat(1_000_000))), null))
                    .toList());

            for (int edit = 0; edit < 30; edit++) {
                scene.outside.awaitDone(scene.start(scene.auditor.ask(scene.ledger, wide)), 100);
            }

            Map<Long, Long> bytesByClaim = packs(scene).stream()
                    .collect(Collectors.groupingBy(
                            pack -> ObjectNames.owner(pack.name()),
                            Collectors.summingLong(ObjectStore.Listed::length)));
            assertThat(Collections.max(bytesByClaim.values())).isBetween(40L << 20, 52L << 20);
        });
    }

    private static List<ObjectStore.Listed> packs(Scene scene) {
        return scene.call(engine -> {
            List<ObjectStore.Listed> all = new ArrayList<>();
            for (int known = -1; known < all.size(); ) {
                known = all.size();
                String after = all.isEmpty() ? "" : all.getLast().name();
                all.addAll(engine.node().await(engine.node().store().list(ObjectNames.PACKS, after, 1000)));
            }
            return all;
        });
    }

    @Test
    void nodeRefusesToPassOnMoreThanItCanHoldAndStillPassesOnLightCalls() {
        Scene.small(scene -> {
            CompletableFuture<byte[]> answer = new CompletableFuture<>();
            List<byte[]> sent = new ArrayList<>();
            Calls calls = new Calls("way", scene.front.engine.node().scheduler(), (_, message, _) -> {
                sent.add(message);
                return answer;
            });

            List<CompletableFuture<byte[]>> heavy = Stream.generate(() -> calls.receive(onward(1 << 20)))
                    .limit(100)
                    .toList();
            CompletableFuture<byte[]> light = calls.receive(onward(100));
            scene.outside.sleep(100);

            assertThat(sent).hasSize(8 + 1);
            assertThat(light).isNotDone();
            assertThat(Cbor.decode(heavy.getLast().join(), 1, Problem.class).code())
                    .isEqualTo(ErrorCode.TOO_MANY_REQUESTS);
            answer.complete(new byte[] {1});
            assertThat(scene.outside.await(calls.receive(onward(1 << 20)))).containsExactly(1);
        });
    }

    private static byte[] onward(int bytes) {
        return new Encoder()
                .text("onward")
                .text("far")
                .number(1000)
                .raw(new byte[bytes], 0, bytes)
                .toBytes();
    }

    @Test
    void workThatOutlivesItsReplyStaysCharged() {
        Scene.small(scene -> {
            Budget budget = new Budget(scene.front.engine.node().scheduler(), "node", 1 << 20);
            Charge charge = budget.charge("acme", 5000);
            CompletableFuture<Boolean> work = new CompletableFuture<>();

            charge.keepUntil(work);
            charge.close();
            assertThat(charge.tryAdd(1000)).isFalse();
            assertThat(budget.usedBytes()).isEqualTo(5000);

            work.completeExceptionally(new IllegalStateException());
            assertThat(budget.usedBytes()).isZero();
        });
    }

    @Test
    void cleanerJoinsMorePacksThanItKeepsOfAListing() {
        Scene.small(scene -> {
            scene.replace("", file(1, "0"));
            Network.Hold cleaning = scene.network.holdRequests(starting("list"));
            IntStream.rangeClosed(1, 2500).forEach(value -> scene.put("k0", "a=" + value));
            cleaning.release();

            scene.outside.sleep(5 * scene.front.engine.node().settings().cleaningMillis());

            assertThat(packs(scene)).isEmpty();
            assertThat(scene.rows()).containsExactly("k0,2500");
        });
    }
}
