package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.build.Outbox;
import almanac.engine.port.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutboxTest {
    private static final int SAVES_OF_EACH = 100;

    private int smallSaves;

    @Test
    void smallFilesPassALargeOneOnlyForAWhile() {
        Scene.small(scene -> {
            Scheduler scheduler = scene.outside;
            Outbox outbox = new Outbox(scheduler, 200);
            List<CompletableFuture<Boolean>> senders = IntStream.of(7, 11, 13)
                    .mapToObj(millis -> scheduler.spawn(() -> saveSmallFiles(scheduler, outbox, millis)))
                    .toList();
            scheduler.sleep(1);

            int savedBefore = scheduler.await(outbox.send(100, () -> smallSaves));

            assertThat(savedBefore).isBetween(20, 25);
            senders.forEach(scheduler::await);
        });
    }

    private boolean saveSmallFiles(Scheduler scheduler, Outbox outbox, int millisEach) {
        for (int file = 0; file < SAVES_OF_EACH; file++) {
            scheduler.await(outbox.send(10, () -> {
                scheduler.sleep(millisEach);
                return ++smallSaves;
            }));
        }
        return true;
    }
}
