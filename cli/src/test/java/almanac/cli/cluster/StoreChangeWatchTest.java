package almanac.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.client.JsonTree;
import almanac.engine.catalog.StoreLists;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StoreChangeWatchTest {
    private static final JsonTree ROOMY = JsonTree.parse("{\"store\":{\"has_room\":true}}");
    private static final JsonTree FULL = JsonTree.parse("{\"store\":{\"has_room\":false,\"repair_backlog\":2}}");
    private static final Map<String, JsonTree> STORES = Map.of("a", ROOMY, "b", ROOMY, "c", FULL, "d", ROOMY);

    private long nowNanos;

    @Test
    void fullNodeMayLeaveThoughItHoldsUpTheLastChange() {
        assertThat(look(new StoreChangeWatch("c", () -> nowNanos), "a", "b", "c"))
                .isTrue();
    }

    @Test
    void removalOfAnotherNodeWaitsAndThenNamesTheFullOne() {
        StoreChangeWatch watch = new StoreChangeWatch("a", () -> nowNanos);
        assertThat(look(watch, "a", "b", "c")).isFalse();

        assertThatThrownBy(() -> look(watch, "a", "b", "c")).hasMessageContaining("cluster remove c");
    }

    @Test
    void fullNodeStaysIfObjectsMayLieOnlyOnItAndOnOneThatHasLeft() {
        StoreChangeWatch watch = new StoreChangeWatch("c", () -> nowNanos);
        assertThat(look(watch, "a", "b", "c", "d", "gone")).isFalse();

        assertThatThrownBy(() -> look(watch, "a", "b", "c", "d", "gone"))
                .hasMessageContaining("c has no room")
                .hasMessageNotContaining("cluster remove");
    }

    private boolean look(StoreChangeWatch watch, String... old) {
        nowNanos += TimeUnit.SECONDS.toNanos(70);
        return watch.mayGoOn(List.of(new StoreLists.Use(List.of(old), List.of())), STORES);
    }
}
