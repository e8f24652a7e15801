package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.history.TableScan;
import almanac.engine.node.Node;
import almanac.engine.storage.Gateways;
import almanac.engine.storage.LocalTables;
import almanac.engine.storage.OpenFiles;
import almanac.engine.storage.OpenRowSets;
import almanac.engine.storage.Residences;
import almanac.format.keyed.Records;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read of a file that was let go fails the simulation. */
class AbandonedScanTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void filesOutlastTheWorkThatIsUnderWay(boolean hasBegun) {
        Scene.nightly(scene -> {
            scene.replace("", file(1000, "x".repeat(40)));
            for (int row = 0; row < 40; row++) {
                scene.put("k" + row, "a=" + "y".repeat(500));
            }
            scene.outside.sleep(1000);
            NavigableMap<String, byte[]> files = new TreeMap<>();
            Life life = scene.front.life;

            scene.outside.await(scene.front.serve(engine -> {
                Node node = engine.node();
                node.catalog().sync();
                FakeDisk disk = new FakeDisk(life, node.store(), files);
                LocalTables local = new LocalTables(
                        life,
                        new OpenFiles(
                                life,
                                node.files(),
                                disk,
                                new Residences(life, disk.memory()),
                                new Gateways(life, node.calls(), node.members()),
                                0,
                                0),
                        new OpenRowSets(
                                life,
                                disk,
                                new Residences(life, disk.memory()),
                                node.store(),
                                new Gateways(life, node.calls(), node.members()),
                                _ -> {}),
                        (_, _) -> {});
                CompletableFuture<Boolean> work;
                try (TableScan scan = TableScan.of(node, local, node.table(TABLE))) {
                    assertThat(files).isNotEmpty();
                    life.computeMicros = 300_000;
                    work = scan.next(Records::next);
                    if (hasBegun) {
                        life.await(life.spawn(() -> true));
                    }
                    assertThat(work).isNotDone();
                }
                assertThat(life.awaitDone(work, 10_000)).isTrue();
                return true;
            }));

            scene.cluster.within(10_000, "the files are let go", files::isEmpty);
        });
    }
}
