package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Engine;
import almanac.engine.admit.Charge;
import almanac.engine.core.ErrorCode;
import almanac.engine.history.Reads;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads that take a builder long: they take turns within their tenant, and end with their clients. */
class LongReadsTest {
    private static final int ROWS = 3000;

    private record Client<T>(CompletableFuture<T> reply, CompletableFuture<Boolean> hangUp) {}

    @Test
    void thoseWhoAskForAnUploadsRowsAtOnceShareOneComparison() {
        Scene.aged(scene -> {
            replaceAll(scene);
            Charge first = scene.front.engine.budget().open(TABLE.tenant());
            var _ = scene.front.serve(engine -> engine.reads().changedRows(TABLE, 1, 0, null, 10, 0, first));
            scene.outside.sleep(100);
            List<Client<Reads.Changes>> later =
                    Stream.generate(() -> changedRows(scene)).limit(20).toList();
            scene.cluster.within(60_000, "the first has found many rows", () -> first.bytes() > 100 * ROWS);

            assertThat(scene.front.engine.budget().usedBytes()).isLessThan(2 * first.bytes());
            later.forEach(client ->
                    assertThat(scene.outside.await(client.reply()).changes()).hasSize(10));
        });
    }

    @Test
    void comparisonEndsSoonAfterItsClientHasGone() {
        Scene.aged(scene -> {
            replaceAll(scene);
            Client<Reads.Changes> client = changedRows(scene);
            scene.outside.sleep(1000);

            client.hangUp().complete(true);

            scene.cluster.within(4000, "it ends", client.reply()::isDone);
            assertRefused(ErrorCode.REQUEST_TIMEOUT, () -> scene.outside.await(client.reply()));
        });
    }

    @Test
    void clientWhoseTimeoutIsShorterThanAComparisonGetsItsPageByRetrying() {
        Scene.aged(scene -> {
            replaceAll(scene);
            Client<Reads.Changes> client = changedRows(scene);
            int tries = 1;
            for (; !scene.outside.awaitDone(client.reply(), 3000); tries++) {
                assertThat(tries).isLessThan(100);
                client.hangUp().complete(true);
                scene.outside.sleep(500);
                client = changedRows(scene);
            }

            assertThat(tries).isGreaterThan(2);
            assertThat(scene.outside.await(client.reply()).changes()).hasSize(10);
        });
    }

    @Test
    void tenantsLookupsInReviewsTakeOneRoundAtATimeAndEndWithTheirClients() {
        Scene.small(scene -> {
            scene.replace("", file(10, "old"));
            long upload = scene.replace("review=true", file(10, "new")).upload();
            List<String> keys = Collections.nCopies(10_000, "k1");
            BiFunction<Engine, Charge, Integer> lookup = (engine, charge) -> engine.builder()
                    .reviews()
                    .lookup(TABLE, "", upload, keys, charge)
                    .rows()
                    .size();
            scene.front.life.computeMicros = 100_000;
            long startMillis = scene.cluster.world.nowMillis();
            assertThat(scene.outside.await(ask(scene, lookup).reply())).isEqualTo(10_000);
            long aloneMillis = scene.cluster.world.nowMillis() - startMillis;

            List<Client<Integer>> clients =
                    Stream.generate(() -> ask(scene, lookup)).limit(20).toList();
            scene.outside.sleep(4 * aloneMillis);
            assertThat(clients).noneMatch(client -> client.reply().isDone());
            clients.forEach(client -> client.hangUp().complete(true));

            scene.cluster.within(
                    aloneMillis, "all end", () -> scene.front.engine.budget().usedBytes() == 0);
        });
    }

    /** On a builder that then computes slowly. */
    private static void replaceAll(Scene scene) {
        scene.replace("", file(ROWS, "old"));
        scene.replace("", file(ROWS, "new"));
        scene.front.life.computeMicros = 1_000_000;
    }

    private static Client<Reads.Changes> changedRows(Scene scene) {
        return ask(scene, (engine, charge) -> engine.reads().changedRows(TABLE, 1, 0, null, 10, 0, charge));
    }

    private static <T> Client<T> ask(Scene scene, BiFunction<Engine, Charge, T> read) {
        CompletableFuture<Boolean> hangUp = new CompletableFuture<>();
        return new Client<>(
                scene.front.serve(engine -> Readers.charged(engine, charge -> {
                    charge.abandonAt(hangUp);
                    return read.apply(engine, charge);
                })),
                hangUp);
    }
}
