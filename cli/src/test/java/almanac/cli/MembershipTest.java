package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.cli.terminal.Exit;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Lookups;
import almanac.client.Table;
import almanac.client.TableInfo;
import almanac.engine.core.Role;
import almanac.server.config.NodeConfig;
import almanac.server.pointer.PointerService;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
    private static final int ROWS = 30_000;

    private final AtomicBoolean loading = new AtomicBoolean(true);
    private final ExecutorService load = Executors.newVirtualThreadPerTaskExecutor();
    private Installation almanac;

    @BeforeEach
    void start(@TempDir Path home) throws Exception {
        almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --port " + FreePorts.find() + " 127.0.0.1=pointer,store".repeat(3)
                + " 127.0.0.1=commit,build,serve".repeat(2));
        LocalCluster cluster = cluster();
        cluster.config().with(Role.POINTER).forEach(node -> PointerService.format(cluster.config(), node));
        cluster.up();
    }

    @AfterEach
    void stop() throws Exception {
        loading.set(false);
        cluster().killAll();
    }

    @Test
    void aNodeOfEveryRoleIsReplacedWithNoFailedLookupOrEdit() throws Exception {
        Almanac admin = connect();
        admin.createTenant("acme");
        Table prices = admin.table("acme/prices");
        prices.replace(Csv.of(IntStream.range(0, ROWS)
                .mapToObj(row -> "k" + row + ",price" + row + "\n")
                .collect(Collectors.joining("", "sku,price\n", ""))));
        Almanac reader = connect();
        try (Lookups lookups = reader.openLookups()) {
            Future<Integer> edits = repeat(count -> prices.put("edit" + count, Map.of("price", "1")));
            Future<Integer> overResp = repeat(count -> assertThat(
                            lookups.get(prices.name(), "k" + count % ROWS).row(0))
                    .contains(Map.of("sku", "k" + count % ROWS, "price", "price" + count % ROWS)));
            Future<Integer> overHttp = repeat(count -> assertThat(
                            reader.table(prices.name()).get("k" + count % ROWS).row())
                    .isPresent());

            long untouched = cluster().process("node-5").orElseThrow().pid();
            almanac.ok("cluster add --dir data commit,build,serve");
            LocalCluster before = cluster();
            almanac.ok("cluster remove --dir data node-4");
            assertThat(before.process("node-4")).isEmpty();
            assertThat(cluster().process("node-5").orElseThrow().pid()).isEqualTo(untouched);
            assertThat(prices.info().copies())
                    .extracting(TableInfo.Copy::node)
                    .containsExactlyInAnyOrder("node-5", "node-6");

            assertThat(almanac.run("cluster remove --dir data node-1")
                            .expect(Exit.FAILED)
                            .err())
                    .contains("Add another first");
            almanac.ok("cluster add --dir data pointer,store");
            almanac.ok("cluster remove --dir data node-1");
            loading.set(false);
            assertThat(List.of(edits.get(), overResp.get(), overHttp.get())).allMatch(count -> count > 0);

            // What is left of the first three can't answer alone: the newcomer must vote, and hold the objects.
            cluster().kill("node-2");
            Table after = connect().table(prices.name());
            after.put("last", Map.of("price", "1"));
            assertThat(almanac.ok("export acme/prices --dir data").out().lines())
                    .hasSize(1 + ROWS + edits.get() + 1);
        }
    }

    /** Any failure ends the loop, and fails the test. Returns how many steps it made. */
    private Future<Integer> repeat(IntConsumer step) {
        return load.submit(() -> {
            int count = 0;
            while (loading.get()) {
                step.accept(count++);
                Thread.sleep(10);
            }
            return count;
        });
    }

    private LocalCluster cluster() {
        return LocalCluster.open(almanac.home().resolve("data"));
    }

    private Almanac connect() {
        return Almanac.connect(
                cluster().config().nodes().stream().map(NodeConfig::url).toList(),
                cluster().config().adminToken());
    }
}
