package almanac.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.LocalCluster;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Lookups;
import almanac.client.Query;
import almanac.client.Rows;
import almanac.client.Table;
import almanac.client.TableName;
import almanac.engine.core.Role;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A table in eight shards, each on two of three serving nodes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ShardedLookupsTest {
    private static final TableName NAME = TableName.parse("acme/big");

    /** Too many for a keyed file. */
    private static final int ROWS = 40_000;

    private static final String FILLER = "x".repeat(1000);

    private LocalCluster cluster;
    private Almanac client;
    private Table table;

    @BeforeAll
    void start(@TempDir Path home) throws Exception {
        cluster = ServingNodes.format(Installation.in(home), 3);
        cluster.up();
        client = connect(cluster.config().nodes().getFirst());
        client.createTenant("acme");
        table = client.table(NAME);
        table.create("k", List.of("k", "v", "filler"));
        table.configure(Map.of("shards", 8, "copies", 2));
        table.replace(file("first"));
    }

    @AfterAll
    void stop() throws Exception {
        client.close();
        cluster.killAll();
    }

    @Test
    void everyNodeAnswersFewAndManyKeysOverHttp() {
        long version = table.put("edited", Map.of("v", "put")).version();
        assertThat(table.info().json().required("copies").valueStream())
                .hasSize(3)
                .allMatch(copy -> copy.required("shards").size() < 8);

        for (NodeConfig node : cluster.config().nodes()) {
            try (Almanac through = connect(node)) {
                // The last two have too many bytes, and too many keys, for an event loop.
                for (int count : List.of(1, 50, 600, 5000)) {
                    List<Optional<Map<String, String>>> rows =
                            through.table(NAME).lookup(keys(0, count), version).rows();
                    assertThat(rows).map(row -> row.orElseThrow().get("k")).isEqualTo(keys(0, count));
                }
                assertThat(through.lookup(List.of(new Query(NAME, List.of("none", "edited", "k7"), version)))
                                .getFirst()
                                .rows())
                        .map(Optional::isPresent)
                        .containsExactly(false, true, true);
            }
        }
    }

    @Test
    void eachLookupOverRespIsOfOneFileThroughAReplaceAndAKilledHolder() throws Exception {
        String victim = cluster.config().with(Role.SERVE).getFirst().id();
        AtomicBoolean isOver = new AtomicBoolean();
        try (Lookups lookups = client.openLookups()) {
            CompletableFuture<Integer> reading = CompletableFuture.supplyAsync(() -> {
                int answered = 0;
                for (; !isOver.get(); answered++) {
                    int from = answered * 20 % (ROWS - 20);
                    Rows rows = lookups.get(new Query(NAME, keys(from, from + 20)));
                    String file = String.valueOf(rows.value(0, "v")).split("-", -1)[0];
                    assertThat(IntStream.range(0, 20))
                            .allMatch(key -> (file + "-" + (from + key)).equals(rows.value(key, "v")));
                }
                return answered;
            });
            try {
                long version = table.replace(file("second")).version();
                cluster.kill(victim);
                for (int round = 0; round < 50; round++) {
                    Rows rows = lookups.get(new Query(NAME, keys(0, 100), version));
                    assertThat(rows.value(round, "v")).isEqualTo("second-" + round);
                }
            } finally {
                isOver.set(true);
                cluster.start(victim);
            }
            assertThat(reading.get()).isPositive();
        }
        cluster.up();
    }

    @Test
    void aPipelineGetsItsRepliesInOrderThoughSomeRowsAreTooLargeToComeTogether() throws IOException {
        NodeConfig node = cluster.config().with(Role.SERVE).getLast();
        long version = table.put("wide", Map.of("v", "wide", "filler", "x".repeat(50_000)))
                .version();
        try (Almanac through = connect(node)) {
            through.table(NAME).get("wide", version);
        }
        List<String> asked = IntStream.range(0, 1500)
                .mapToObj(
                        index -> index % 100 == 99 ? "PING" : index / 300 == 2 && index % 3 == 0 ? "wide" : "k" + index)
                .toList();

        for (boolean inAnyOrder : List.of(false, true)) {
            try (Socket socket = new Socket(node.host(), node.respPort())) {
                socket.setSoTimeout(60_000);
                String greeting = "AUTH " + cluster.config().adminToken() + (inAnyOrder ? "\r\nANYORDER\r\n" : "\r\n");
                socket.getOutputStream()
                        .write(asked.stream()
                                .map(key -> key.equals("PING") ? key : "HGET " + NAME + ":" + key + " k")
                                .collect(Collectors.joining("\r\n", greeting, "\r\n"))
                                .getBytes(UTF_8));
                socket.shutdownOutput();

                assertThat(inOrder(new String(socket.getInputStream().readAllBytes(), UTF_8)))
                        .isEqualTo(asked);
            }
        }
    }

    /** The values of some replies, with each that came later in its command's place. */
    private static List<String> inOrder(String replies) {
        List<String> values = new ArrayList<>();
        List<Integer> later = new ArrayList<>();
        Iterator<String> lines = replies.lines()
                .filter(line -> !line.startsWith("$") && !line.equals("+OK"))
                .iterator();
        while (lines.hasNext()) {
            String line = lines.next();
            if (line.equals("+LATER")) {
                later.add(values.size());
            }
            if (line.startsWith(":")) {
                values.set(later.get(Integer.parseInt(line.substring(1)) - 1), lines.next());
            } else {
                values.add(line.equals("+PONG") ? "PING" : line);
            }
        }
        return values;
    }

    private Almanac connect(NodeConfig node) {
        return Almanac.connect(node.url().toString(), cluster.config().adminToken());
    }

    private static Csv file(String value) {
        return Csv.of(IntStream.range(0, ROWS)
                .mapToObj(row -> "k" + row + "," + value + "-" + row + "," + FILLER + "\n")
                .collect(Collectors.joining("", "k,v,filler\n", "")));
    }

    private static List<String> keys(int from, int to) {
        return IntStream.range(from, to).mapToObj(row -> "k" + row).toList();
    }
}
