package almanac.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Export;
import almanac.client.Table;
import almanac.client.Upload;
import almanac.client.UploadOptions;
import almanac.server.pointer.PointerService;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** One upload on several builders. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ManyBuildersTest {
    private static final List<String> BUILDERS = List.of("build-1", "build-2");
    private static final String HEADER = "sku,note,price\n";

    /** Too many for a keyed file. */
    private static final int ROWS = 160_000;

    private Installation almanac;
    private LocalCluster cluster;
    private URI entry;
    private Almanac client;

    @BeforeAll
    void start(@TempDir Path home) throws Exception {
        almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --port " + FreePorts.find()
                + " 127.0.0.1=pointer,store,commit,serve 127.0.0.1=build 127.0.0.1=build");
        cluster = LocalCluster.open(home.resolve("data"));
        PointerService.format(cluster.config(), cluster.config().nodes().getFirst());
        cluster.up();
        entry = cluster.config().nodes().getFirst().url();
        client = Almanac.connect(entry.toString(), cluster.config().adminToken());
        client.createTenant("acme");
    }

    @AfterAll
    void stop() throws Exception {
        client.close();
        cluster.killAll();
    }

    @Test
    void commandSharesAFileAmongThemAndANightlyOneIsADifference() throws Exception {
        awaitBoth();
        almanac.write("first.csv", HEADER + rows(0, ROWS, _ -> false));
        uploadOnBoth("first.csv", entry.toString());
        String night = HEADER + rows(10, ROWS + 20, row -> row % 1000 == 500);
        almanac.write("night.csv", night);
        try (Valve proxy = new Valve(entry)) {
            JsonNode result = uploadOnBoth("night.csv", proxy.url());
            assertThat(proxy.parts()).hasSizeGreaterThan(8);
            assertThat(List.of("added", "changed", "removed"))
                    .map(count -> result.required(count).asInt())
                    .containsExactly(20, ROWS / 1000, 10);
        }
        assertThat(get(entry, "/v1/tenants/acme/tables/nightly/last-file")).contains("\"differences\":1");
        assertHolds(client.table("acme/nightly"), night);
    }

    @Test
    void partsThatABuilderSavedOutliveIt() throws Exception {
        awaitBoth();
        Table table = client.table("acme/survivor");
        Upload upload = table.openUpload(UploadOptions.DEFAULT);
        int parts = 8;
        int rows = ROWS / parts;
        try {
            for (int part = 1; part <= parts; part++) {
                if (part == 5) {
                    cluster.kill(BUILDERS.getFirst());
                }
                upload.putPart(part, Csv.of(HEADER + rows((part - 1) * rows, part * rows, _ -> false)));
            }
            assertThat(upload.commit(parts).rows()).isEqualTo(ROWS);
        } finally {
            cluster.start(BUILDERS.getFirst());
        }
        assertHolds(table, HEADER + rows(0, ROWS, _ -> false));
    }

    private JsonNode uploadOnBoth(String file, String url) throws Exception {
        List<Long> before = partsTaken();
        JsonNode result = almanac.ok("upload acme/nightly " + file
                        + " --part-size 4 --json --token-file data/admin.token --url " + url)
                .json();
        assertOnBothSince(before);
        return result;
    }

    private void assertOnBothSince(List<Long> before) throws Exception {
        List<Long> after = partsTaken();
        assertThat(List.of(after.get(0) - before.get(0), after.get(1) - before.get(1)))
                .allMatch(parts -> parts > 0);
    }

    /** Until every node has seen that both are up. */
    private void awaitBoth() throws Exception {
        Installation.await("both builders take parts", () -> {
            List<Long> before = partsTaken();
            Upload upload = client.table("acme/trial").openUpload(UploadOptions.DEFAULT);
            Upload byWayOfANode = client.table("acme/trial").upload(upload.id());
            List.of(1, 2)
                    .forEach(part -> List.of(upload, byWayOfANode).forEach(way -> way.putPart(part, Csv.of(HEADER))));
            upload.abort();
            return partsTaken().equals(before.stream().map(parts -> parts + 2).toList());
        });
    }

    private List<Long> partsTaken() throws Exception {
        List<Long> counts = new ArrayList<>();
        for (String builder : BUILDERS) {
            counts.add(get(cluster.config().node(builder).url(), "/metrics")
                    .lines()
                    .filter(line -> line.matches(".*request_seconds_count.*/parts/.*\"200\".*"))
                    .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum());
        }
        return counts;
    }

    private String get(URI node, String path) throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(
                            HttpRequest.newBuilder(node.resolve(path))
                                    .version(HttpClient.Version.HTTP_1_1)
                                    .header(
                                            "Authorization",
                                            "Bearer " + cluster.config().adminToken())
                                    .build(),
                            HttpResponse.BodyHandlers.ofString())
                    .body();
        }
    }

    private static void assertHolds(Table table, String file) throws IOException {
        try (Export export = table.export()) {
            List<String> lines = new String(export.stream().readAllBytes(), UTF_8)
                    .lines()
                    .sorted()
                    .toList();
            assertThat(lines.equals(file.lines().sorted().toList()))
                    .as("the export is the file")
                    .isTrue();
        }
    }

    private static String rows(int from, int to, IntPredicate isChanged) {
        return IntStream.range(from, to)
                .mapToObj(row -> "k" + row + "," + "n".repeat(250) + row + "," + (isChanged.test(row) ? 2 : 1) + "\n")
                .collect(Collectors.joining());
    }
}
