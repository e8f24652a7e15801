package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.engine.catalog.Membership;
import almanac.engine.core.Role;
import almanac.engine.port.StoreEpoch;
import almanac.server.config.ClusterConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.node.OperatorMap;
import almanac.server.pointer.PointerService;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullStoreRemovalTest {
    /** So many that every node has a share of them. */
    private static final int TABLES = 8;

    private static final int ROWS = 60_000;

    private final Random random = new Random(1);
    private Installation almanac;

    @BeforeEach
    void start(@TempDir Path home) throws Exception {
        almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --port " + FreePorts.find() + " 127.0.0.1=pointer,commit,build,serve"
                + " 127.0.0.1=store".repeat(4));
        ClusterConfig config = cluster().config();
        PointerService.format(config, config.nodes().getFirst());
        cluster().up();
    }

    @AfterEach
    void stop() throws Exception {
        cluster().retire();
    }

    @Test
    void fullNodeIsRemovedDuringTheChangeThatItHoldsUp() throws Exception {
        ClusterConfig config = cluster().config();
        String full = config.with(Role.STORE).getLast().id();
        upload(config);
        cluster().kill(full);
        upload(config);
        startWithLittleRoom(config, full);
        try (OperatorMap map = new OperatorMap(config, PeerNetwork.forOperator(config))) {
            // As `cluster add` leaves it until the new node has copied its share.
            Membership now = map.read().of(Membership.FAMILY).get("");
            List<String> list = now.stores().list();
            map.set(
                    Membership.FAMILY,
                    "",
                    now.withStores(StoreEpoch.first(now.epoch() + 1, list, List.of(list.subList(0, 3)))));
        }

        almanac.ok("cluster remove --dir data --force " + full);

        assertThat(cluster().config().with(Role.STORE)).hasSize(3);
        assertThat(almanac.ok("export acme/t0 --dir data").out().lines()).hasSize(1 + ROWS);
    }

    /** Each file is an object of its own, which the cleaner won't join with others. */
    private void upload(ClusterConfig config) {
        try (Almanac admin = Almanac.connect(List.of(config.nodes().getFirst().url()), config.adminToken())) {
            admin.createTenant("acme");
            for (int table = 0; table < TABLES; table++) {
                String rows = IntStream.range(0, ROWS)
                        .mapToObj(row -> row + "," + random.nextLong() + random.nextLong() + "\n")
                        .collect(Collectors.joining());
                admin.table("acme/t" + table).replace(Csv.of("id,value\n" + rows));
            }
        }
    }

    /** The setting is the whole cluster's, so the file has it only while that node starts. */
    private void startWithLittleRoom(ClusterConfig config, String id) throws Exception {
        Map<String, String> settings = new HashMap<>(config.settings());
        settings.put("store_capacity_bytes", "1000");
        new ClusterConfig(config.folder(), config.nodes(), settings).write();
        cluster().launch(id);
        Installation.await(id + " is full", () -> status().contains("\"has_room\":false"));
        config.write();
        Installation.await(
                "the others have the file as it was", () -> status().split("\"needs_restart\":true", -1).length == 2);
    }

    private String status() throws Exception {
        return almanac.run("status --json --dir data").json().toString();
    }

    private LocalCluster cluster() {
        return LocalCluster.open(almanac.home().resolve("data"));
    }
}
