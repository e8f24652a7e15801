package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.LastRead;
import almanac.engine.core.Role;
import almanac.engine.history.Activity;
import almanac.engine.protocol.Edit;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ActivityTest {
    @Test
    void readsAreNotedOnceAnHourAndGoWithTheTable() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            Machine server = scene.cluster.with(Role.SERVE).getFirst();
            scene.outside.sleep(70_000);
            assertThat(activity(scene).readMillis()).isZero();

            scene.awaitCopy(server);
            scene.outside.sleep(70_000);
            long first = activity(scene).readMillis();
            assertThat(first).isPositive();
            scene.rows();
            scene.outside.sleep(70_000);
            assertThat(activity(scene).readMillis()).isEqualTo(first);

            scene.passHours(1);
            scene.rows();
            scene.outside.sleep(70_000);
            assertThat(activity(scene).readMillis()).isGreaterThan(first + Scene.HOUR_MILLIS);

            scene.drop();
            assertThat(scene.cluster.pointers.names(LastRead.FAMILY)).isEmpty();
        });
    }

    @Test
    void manyClashesAreEstimated() {
        Scene.small(scene -> {
            scene.replace("", file(4000, "1"));
            scene.send(scene.auditor.ask(
                    scene.ledger,
                    new Batch(IntStream.range(0, 3000)
                            .mapToObj(row -> new Batch.Step(Edit.of(Edit.Op.PATCH, "k" + row, Map.of("a", "2")), null))
                            .toList())));
            scene.replace("", file(4000, "3"));

            assertThat(activity(scene).clashes()).isBetween(2700L, 3300L);
        });
    }

    private static Activity activity(Scene scene) {
        return scene.call(engine -> Activity.of(
                engine.node(),
                engine.budget(),
                TABLE,
                engine.tables().describe(TABLE).table()));
    }
}
