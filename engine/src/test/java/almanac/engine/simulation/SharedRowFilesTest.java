package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import org.junit.jupiter.api.Test;

class SharedRowFilesTest {
    @Test
    void copyGetsPastAPurgeThatKeepsFilesWhichItsDiskHasDamaged() {
        Scene.large(scene -> {
            Machine node = scene.cluster.machine("serve-1");
            scene.replace("", file(40, "a value that fills the file"));
            scene.delete("k0");
            scene.awaitCopy(node);
            node.disk.rotRows();

            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
            long version = scene.put("k1", "a=new");
            // A lookup would find the damage by itself.
            scene.outside.sleep(5000);
            assertThat(node.engine.copies().lagging(1)).isEmpty();
            assertThat(Scene.copy(node, "k39").version()).isEqualTo(version);
        });
    }
}
