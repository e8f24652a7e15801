package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Erasure;
import almanac.engine.core.Caller;
import almanac.engine.core.Settings;
import almanac.engine.members.Policy;
import almanac.engine.port.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReturningStoreTest {
    private static final long HISTORY_MILLIS = 600_000;

    /** Of three store nodes none is replaced, and of four one is. */
    @ParameterizedTest
    @ValueSource(strings = {"", " store-4"})
    void erasureIsPendingUntilWhatAStoreNodeBringsBackIsErasedAgain(String fourth) {
        Scene.play(HISTORY_MILLIS, Settings.Sizes.DEFAULT, 1000, scene -> {
            scene.auditor.stop();
            Fleet fleet = new Fleet(
                    scene,
                    new Policy(0, Fleet.REPLACE_AFTER_MILLIS),
                    List.of(("pointer-1 store-1 store-2 store-3" + fourth).split(" ", -1)));
            scene.replace("", "id,a", "k,plain");
            scene.put("other", "a=secret");
            scene.delete("other");
            fleet.pass(HISTORY_MILLIS / 2 + 90_000);
            Map<String, byte[]> kept = holding(scene);
            assertThat(kept).isNotEmpty();
            fleet.crash("store-3");
            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
            fleet.pass(2 * HISTORY_MILLIS);
            assertThat(holding(scene)).isEmpty();
            assertThat(isDone(scene)).isFalse();

            // The fake store nodes forget what is deleted, even while they are down.
            ObjectStore store = scene.front.engine.node().store();
            kept.forEach((name, bytes) -> scene.outside.await(store.put(name, bytes, ObjectStore.Lane.BULK)));
            fleet.start("store-3");
            fleet.await("the erasure is done", () -> isDone(scene));

            assertThat(holding(scene)).isEmpty();
            fleet.pass(2 * HISTORY_MILLIS);
            assertThat(scene.cluster.pointers.names(Erasure.FAMILY)).isEmpty();
        });
    }

    @Test
    void erasureIsPendingUntilThePointerNodesHaveDroppedTheirLogs() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,plain");
            scene.cluster.pointers.keepsLog = true;
            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
            long purgedAt =
                    scene.cluster.pointers.get(Erasure.FAMILY, TABLE.toString()).revision();
            scene.outside.sleep(300_000);
            assertThat(isDone(scene)).isFalse();

            scene.cluster.pointers.keepsLog = false;
            scene.outside.sleep(120_000);

            assertThat(isDone(scene)).isTrue();
            assertThat(scene.cluster.pointers.forgottenThrough).isGreaterThan(purgedAt);
        });
    }

    @Test
    void erasureEndsThoughTheStoreNodesRepairSeldom() {
        assertErasureEndsIf(stores -> stores.usualLagMillis = 90_000);
    }

    @Test
    void erasureEndsThoughAStoreNodeHasNoRoomForRepairs() {
        assertErasureEndsIf(stores -> stores.stuck.add("store-3"));
    }

    private static void assertErasureEndsIf(Consumer<FakeStoreNodes> trouble) {
        Scene.small(scene -> {
            scene.auditor.stop();
            Fleet fleet = new Fleet(
                    scene,
                    new Policy(0, Fleet.REPLACE_AFTER_MILLIS),
                    List.of("pointer-1", "store-1", "store-2", "store-3"));
            scene.replace("", "id,a", "k,plain", "other,secret");
            scene.delete("other");
            trouble.accept(fleet.stores);
            fleet.pass(90_000);

            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
            fleet.pass(300_000);

            assertThat(holding(scene)).isEmpty();
            assertThat(isDone(scene)).isTrue();
        });
    }

    private static boolean isDone(Scene scene) {
        return scene.cluster.pointers.get(Erasure.FAMILY, TABLE.toString()).isDone();
    }

    private static Map<String, byte[]> holding(Scene scene) {
        return scene.cluster.objects.names("").stream()
                .filter(name -> new String(scene.cluster.objects.saved(name), ISO_8859_1).contains("secret"))
                .collect(Collectors.toMap(name -> name, scene.cluster.objects::saved));
    }
}
