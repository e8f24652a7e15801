package almanac.cli.api;

import static almanac.cli.Installation.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.Installation;
import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.pointer.PointerService;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForcedStartTest {
    private static final String TABLES = "/v1/tenants/acme/tables/";
    private static final String PRICES = TABLES + "prices";
    private static final Pattern STORED_MAP = Pattern.compile("map/[0-9a-f]{16}x");

    @Test
    void noVersionThatWasLostIsGivenOutAgain(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        almanac.ok(
                Map.of(),
                "cluster init --dir data --port " + FreePorts.find()
                        + " 127.0.0.1=pointer 127.0.0.1=store,commit,build,serve");
        LocalCluster cluster = LocalCluster.open(almanac.home().resolve("data"));
        ClusterConfig config = cluster.config();
        NodeConfig pointer = config.nodes().getFirst();
        Path log = config.folderOf(pointer).resolve("pointer");
        Http http = new Http(config.nodes().getLast().url(), config.adminToken(), Map.of());
        PointerService.format(config, pointer);
        try {
            cluster.up();
            http.put("/v1/tenants/acme", "").ok();
            http.post(PRICES + "/replace", "sku,price\na,1\nb,1\n").ok();
            long kept = http.patch(PRICES + "/rows/a", "{'price':'2'}").version();
            http.post(TABLES + "quiet/replace", "k\na\n").ok();
            var token =
                    http.post("/v1/tenants/acme/tokens", "{'access':'read'}").ok();
            Http revoked =
                    new Http(config.nodes().getLast().url(), token.path("token").asString(), Map.of());
            cluster.kill(pointer.id());
            copy(log, home.resolve("older"));
            cluster.up();
            long lost = put(http, "b", "lost");
            http.delete("/v1/tenants/acme/tokens/" + token.path("id").asString())
                    .ok();
            long lostTable = http.post(TABLES + "later/replace", "k\na\n").version();
            await(
                    "a copy has it",
                    () -> http.get(PRICES + "/rows/b?min_version=" + lost).status() == 200);

            cluster.killAll();
            Files.move(log, home.resolve("lost"));
            Files.move(home.resolve("older"), log);
            PointerService.force(config, pointer);
            cluster.up();

            http.get(PRICES + "/rows/b?min_version=" + lost).fails(410, "version_expired");
            http.get(PRICES + "/rows/a?min_version=" + kept).ok();
            revoked.get(PRICES + "/rows/a").fails(401, "unauthorized");
            await(
                    "a quiet table jumps",
                    () -> http.get(TABLES + "quiet/rows/a").ok().path("version").asLong() > 1L << 37);
            long next = put(http, "c", "3");
            assertThat(List.of(
                            next,
                            http.post(TABLES + "quiet/replace", "k\nb\n").version(),
                            http.post(TABLES + "later/replace", "k\nb\n").version()))
                    .allMatch(version -> version > 1L << 37);
            http.get(PRICES + "/rows/b?min_version=" + lost).fails(410, "version_expired");
            http.get(TABLES + "later/rows/a?min_version=" + lostTable).fails(410, "version_expired");
            assertThat(http.get(PRICES + "/rows/c?min_version=" + next)
                            .ok()
                            .at("/row/price")
                            .asString())
                    .isEqualTo("3");

            assertThat(http.post(PRICES + "/replace", "sku,price\na,1\nb,5\n").version())
                    .isEqualTo(next + 1);
            assertThat(http.get(PRICES + "/export").text().lines())
                    .containsExactlyInAnyOrder("sku,price", "a,2", "b,5", "c,3");
            assertThat(http.get(PRICES + "/history").ok().findValuesAsString("kind"))
                    .containsExactly("replace", "edit", "recover", "edit", "replace");
            http.get(PRICES + "/export?version=" + lost).fails(410, "version_expired");
            http.get(PRICES + "/changes?after=" + lost).fails(410, "version_expired");
            http.post(PRICES + "/restore", "{'version':" + kept + "}").ok();
            assertThat(http.get(PRICES + "/export").text().lines())
                    .containsExactlyInAnyOrder("sku,price", "a,2", "b,1");
        } finally {
            cluster.killAll();
        }
    }

    /** Neither the disk nor the stored map names the node that has the objects. */
    @Test
    void diskFromBeforeTheStoreMovedGoesOnFromTheStoredMapOnTheNewNode(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        almanac.ok(
                Map.of(),
                "cluster init --dir data --port " + FreePorts.find()
                        + " 127.0.0.1=pointer 127.0.0.1=commit,build,serve 127.0.0.1=store");
        Path data = almanac.home().resolve("data");
        LocalCluster cluster = LocalCluster.open(data);
        ClusterConfig config = cluster.config();
        NodeConfig pointer = config.nodes().getFirst();
        NodeConfig store = config.nodes().getLast();
        Http http = new Http(config.nodes().get(1).url(), config.adminToken(), Map.of());
        PointerService.format(config, pointer);
        try {
            cluster.up();
            http.put("/v1/tenants/acme", "").ok();
            http.post(PRICES + "/replace", "sku,price\na,1\nb,1\n").ok();
            cluster.kill(pointer.id());
            copy(config.folderOf(pointer), home.resolve("older"));
            cluster.up();
            put(http, "a", "2");
            http.delete(PRICES + "/rows/b").ok();
            http.post(PRICES + "/purge", "").ok();
            await("the store has a map", () -> hasStoredMap(config.folderOf(store)));
            almanac.ok(Map.of(), "cluster add --dir data store");
            almanac.ok(Map.of(), "cluster remove --force --dir data " + store.id());

            cluster = LocalCluster.open(data);
            cluster.kill(pointer.id());
            Files.move(config.folderOf(pointer), home.resolve("lost"));
            Files.move(home.resolve("older"), config.folderOf(pointer));
            PointerService.force(cluster.config(), pointer);
            cluster.up();

            put(http, "c", "3");
            await(
                    "the table has had its visit",
                    () -> http.get(PRICES + "/export").status() != 503);
            assertThat(http.get(PRICES + "/export").text().lines())
                    .containsExactlyInAnyOrder("sku,price", "a,2", "c,3");
        } finally {
            LocalCluster.open(data).killAll();
        }
    }

    private static boolean hasStoredMap(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (STORED_MAP.matcher(Files.readString(file, ISO_8859_1)).find()) {
                    return true;
                }
            }
        } catch (NoSuchFileException | UncheckedIOException _) {
            // The node has just replaced a file.
        }
        return false;
    }

    /** The first write after a restart, which may have to be sent again. */
    private static long put(Http http, String key, String price) throws Exception {
        Supplier<Http.Reply> send =
                () -> http.with("Idempotency-Key", key).put(PRICES + "/rows/" + key, "{'price':'" + price + "'}");
        await("it has an outcome", () -> send.get().status() != 503);
        return send.get().version();
    }

    private static void copy(Path from, Path to) throws Exception {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }
}
