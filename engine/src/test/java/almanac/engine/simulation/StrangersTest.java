package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.clean.StoredMaps;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.ObjectNames;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StrangersTest {
    @Test
    void cleanerLeavesObjectsThatNoClusterNamed() {
        Scene.large(scene -> {
            List<String> strangers = List.of(
                    "base/readme", "pack/2027/list", "segment/base/0000000000000001/0000000000000001", "part/x");
            String garbage = "base/4000000000000001/0000000000000000";
            assertThat(ObjectNames.isOurs(garbage)).isTrue();
            scene.call(engine -> {
                strangers.forEach(
                        name -> engine.node().await(engine.node().store().put(name, new byte[1], Lane.BULK)));
                engine.node().await(engine.node().store().put(garbage, new byte[1], Lane.BULK));
                return true;
            });

            scene.passHours(72);

            List<String> left = new ArrayList<>(scene.cluster.objects.names(StoredMaps.PREFIX));
            assertThat(left).as("the map that the deletion went by").hasSize(1);
            left.addAll(strangers);
            assertThat(scene.cluster.objects.names("")).containsExactlyInAnyOrderElementsOf(left);
        });
    }
}
