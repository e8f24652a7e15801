package almanac.server.store;

import almanac.engine.port.ObjectStore;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

class ReplicatedObjectStoreTest extends ObjectStoreContract {
    private StoreCluster cluster;

    @BeforeAll
    void start(@TempDir Path folder) {
        cluster = new StoreCluster(folder, 3, Map.of("store_repair_millis", "1000")).startAll();
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Override
    protected ObjectStore store() {
        return cluster.client();
    }

    @Override
    protected int pagedObjects() {
        return Wire.MAX_PAGE + 100;
    }

    @Override
    protected void awaitAllCopies(String prefix) {
        StoreCluster.await(
                "all nodes have the same objects",
                () -> cluster.sealsAt(0, prefix).equals(cluster.sealsAt(1, prefix))
                        && cluster.sealsAt(0, prefix).equals(cluster.sealsAt(2, prefix)));
    }
}
