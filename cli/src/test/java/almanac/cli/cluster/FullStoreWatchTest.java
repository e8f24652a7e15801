package almanac.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.client.JsonTree;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FullStoreWatchTest {
    private long nowNanos;
    private final FullStoreWatch watch = new FullStoreWatch("store-3", () -> nowNanos);

    @Test
    void fullNodeWhoseRepairsStandStillEndsTheWait() {
        look(false, 2, 7);
        look(false, 2, 7);

        assertThatThrownBy(() -> look(false, 2, 7)).hasMessageContainingAll("no room", "cluster remove store-3");
    }

    @Test
    void nodeThatRepairsOrMakesRoomOrHasItIsWaitedFor() {
        assertThatCode(() -> {
                    for (int step = 0; step < 15; step++) {
                        look(step >= 10, Math.max(5, 9 - step), Math.max(4, step));
                    }
                })
                .doesNotThrowAnyException();
    }

    private void look(boolean hasRoom, int backlog, int freeBytes) {
        nowNanos += TimeUnit.SECONDS.toNanos(40);
        watch.requireProgress(JsonTree.parse("{\"store\":{\"has_room\":%b,\"repair_backlog\":%d,\"free_bytes\":%d}}"
                .formatted(hasRoom, backlog, freeBytes)));
    }
}
