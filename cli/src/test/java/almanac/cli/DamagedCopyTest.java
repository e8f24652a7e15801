package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterFiles;
import almanac.server.config.NodeConfig;
import almanac.server.pointer.PointerService;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

/** On a node with every role, the builder reads the files that the copy holds open. */
class DamagedCopyTest {
    @ParameterizedTest
    @CsvSource({"100000, base", "1200000, base index"})
    void damageThatOnlyTheBuilderMeetsIsMendedAndSoIsWhatARestartDoesNotRead(
            int count, String kinds, @TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        ClusterConfig config = ClusterFiles.create(
                home.resolve(".almanac"),
                List.of(new ClusterFiles.Member("127.0.0.1", List.of(Role.values()))),
                FreePorts.find(),
                Map.of());
        NodeConfig node = config.nodes().getFirst();
        PointerService.format(config, node);
        LocalCluster cluster = LocalCluster.open(config.folder());
        try {
            cluster.up();
            String rows = IntStream.range(0, count)
                    .mapToObj(row -> "key-" + row + ",name of row " + row + "\n")
                    .collect(Collectors.joining("", "sku,name\n", ""));
            almanac.write("first.csv", rows);
            almanac.write("next.csv", rows.replace("name of", "title of"));
            almanac.ok("tenant create acme");
            almanac.ok("upload acme/prices first.csv");
            almanac.ok("get acme/prices key-1 --min-version 1");
            List<Path> files = new ArrayList<>();
            for (String kind : kinds.split(" ", -1)) {
                files.add(fileOf(config.folderOf(node), kind));
            }
            damage(files.getFirst());

            assertThat(almanac.ok("upload acme/prices next.csv --dry-run --json")
                            .json()
                            .required("changed")
                            .asInt())
                    .isEqualTo(count);

            assertAllRowsAreRight(config, count);
            for (Path file : files) {
                cluster.killAll();
                byte[] sound = Files.readAllBytes(file);
                damage(file);
                cluster.up();
                assertAllRowsAreRight(config, count);
                assertThat(file).hasBinaryContent(sound);
            }
        } finally {
            cluster.retire();
        }
    }

    private static Path fileOf(Path node, String kind) throws IOException {
        try (Stream<Path> files = Files.list(node.resolve("copies"))) {
            return files.filter(path -> path.getFileName().toString().startsWith(kind))
                    .findAny()
                    .orElseThrow();
        }
    }

    private static void damage(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.allocate(4096), file.size() / 2);
        }
    }

    /** The only copy can't answer while it is mended. */
    private static void assertAllRowsAreRight(ClusterConfig config, int count) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            for (int first = 0; first < count; first += 10_000) {
                List<Integer> rows =
                        IntStream.range(first, first + 10_000).boxed().toList();
                HttpRequest lookup = HttpRequest.newBuilder(
                                config.nodes().getFirst().url().resolve("/v1/tenants/acme/tables/prices/lookup"))
                        .header("Authorization", "Bearer " + config.adminToken())
                        .POST(HttpRequest.BodyPublishers.ofString(JsonMapper.shared()
                                .writeValueAsString(Map.of(
                                        "keys",
                                        rows.stream().map(row -> "key-" + row).toList()))))
                        .build();
                Installation.await("the copy answers", () -> {
                    HttpResponse<String> reply = client.send(lookup, HttpResponse.BodyHandlers.ofString());
                    if (reply.statusCode() != 503) {
                        assertThat(JsonMapper.shared().readTree(reply.body()).findValuesAsString("name"))
                                .isEqualTo(rows.stream()
                                        .map(row -> "name of row " + row)
                                        .toList());
                    }
                    return reply.statusCode() != 503;
                });
            }
        }
    }
}
