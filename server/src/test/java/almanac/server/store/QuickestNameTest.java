package almanac.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuickestNameTest {
    private static final int BYTES = 14 << 20;
    private static final int OBJECTS = 1000;

    @Test
    void largePutsAvoidWaitingForBusyNodesWhichStillHoldObjects(@TempDir Path folder) {
        try (StoreCluster cluster = new StoreCluster(folder, 6, Map.of())) {
            Placement placement = new Placement(cluster.config(), null, "");
            List<Replica> busy = placement.nodes().subList(0, 3);
            busy.forEach(node -> node.beginLargePut(BYTES));

            List<Long> busyHolders = IntStream.range(0, OBJECTS)
                    .mapToObj(object -> IntStream.range(0, 8)
                            .mapToObj(choice -> "base/" + object + "-" + choice)
                            .toList())
                    .map(names -> placement.holders(names.get(placement.quickestOf(names, BYTES))))
                    .map(holders -> holders.stream().filter(busy::contains).count())
                    .toList();

            assertThat(busyHolders).filteredOn(count -> count > 1).hasSizeLessThan(OBJECTS / 50);
            assertThat(busyHolders).filteredOn(count -> count == 1).hasSizeGreaterThan(OBJECTS * 3 / 4);
        }
    }
}
