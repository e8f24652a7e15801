package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Pointer;
import almanac.engine.copy.StagedFiles;
import almanac.format.keyed.FileRef;
import almanac.format.rows.RowSet;
import almanac.format.rows.StripeSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedRowFilesTest {
    @Test
    void setIsIndexedAtALaterTryThoughAnotherHadItsDamagedFilesOpen() {
        Scene.large(scene -> {
            Machine copy = scene.cluster.machine("serve-1");
            scene.replace("", file(40, "a value that fills the file"));
            scene.awaitCopy(copy);
            copy.disk.rotRows();

            assertThat(indexesSomeOfItsFiles(scene, copy)).isFalse();
            scene.outside.sleep(2000);
            assertThat(indexesSomeOfItsFiles(scene, copy)).isTrue();
        });
    }

    private static boolean indexesSomeOfItsFiles(Scene scene, Machine copy) {
        return scene.call(engine -> {
            var node = engine.node();
            var base = node.table(TABLE).base();
            List<FileRef> files = base.file().rowSet().files();
            StagedFiles.Index index = new StagedFiles.Index(
                    TABLE,
                    node.catalog().read(Pointer.FAMILY, TABLE.toString()).unchanged(),
                    node.table(TABLE).snapshot().seed(),
                    new RowSet(files.subList(1, files.size())),
                    StripeSet.ALL);
            return node.await(node.calls().send(copy.id, index, 1000).exceptionally(_ -> false));
        });
    }
}
