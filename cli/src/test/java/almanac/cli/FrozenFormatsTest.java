package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.engine.catalog.Family;
import almanac.engine.core.Levels;
import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterFiles;
import almanac.server.net.PeerNetwork;
import almanac.server.node.OperatorMap;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Every release reads what each earlier one wrote. If this fails, mend the code: an archive of a release that is out is never
 * written again. {@link FrozenFormatsWriter} makes the archives.
 */
class FrozenFormatsTest {
    static final Path ARCHIVES = Path.of("src/test/frozen");
    static final String TRANSCRIPT = "transcript.json";

    private static final Set<String> VARYING =
            Set.of("stale", "message", "used", "progress", "limits", "last_read", "last_upload_age_seconds");
    private static final Set<String> VARYING_AFTER_RECOVERY = Set.of(
            "stale",
            "message",
            "used",
            "limits",
            "line",
            "kept_versions",
            "undoable",
            "bytes",
            "version",
            "oldest_version",
            "oldest_version_after_upload",
            "replaced_at",
            "columns_named_at",
            "columns_tag",
            "last_read",
            "last_upload_age_seconds");
    private static final FileTime LONG_AGO = FileTime.fromMillis(1_000_000);

    /**
     * What the cluster said before it was stopped, in the order in which to ask again.
     *
     * @param lasting what a backup keeps
     * @param past history, uploads and the retries of writes
     * @param onward writes that finish what was left open, and their effects
     */
    record Transcript(List<Exchange> lasting, List<Exchange> past, List<Exchange> onward) {}

    private final List<LocalCluster> clusters = new ArrayList<>();
    private Installation almanac;

    static List<Path> archives() throws IOException {
        return list(ARCHIVES);
    }

    @BeforeEach
    void install(@TempDir Path home) throws IOException {
        almanac = Installation.in(home);
    }

    @AfterEach
    void stop() throws Exception {
        for (LocalCluster cluster : clusters) {
            cluster.retire();
        }
    }

    @ParameterizedTest
    @MethodSource("archives")
    void clusterStartsOnAnEarlierReleasesFolderAndReadsAllOfIt(Path archive) throws Exception {
        Transcript transcript = unpack(archive);
        ClusterConfig config = movedToFreePorts();
        List<Path> copies = list(config.folderOf(config.nodes().getFirst()).resolve("copies")).stream()
                .filter(file -> !file.endsWith("shelf") && !isOnlyStaged(file, transcript))
                .toList();
        List<Path> outdated = new ArrayList<>();
        for (Path file : copies) {
            Files.setLastModifiedTime(file, LONG_AGO);
            if (hasUnpackedRows(archive) && !isKeyedFile(file)) {
                outdated.add(file);
            }
        }
        clusters.add(LocalCluster.open(config.folder()));
        clusters.getLast().up();

        try (OperatorMap map = new OperatorMap(config, new PeerNetwork(config.secret()))) {
            OperatorMap.Records records = map.read();
            for (Family<?> family : FrozenFormatsWriter.FAMILIES) {
                assertThat(records.of(family)).as(family.prefix()).isNotEmpty();
            }
        }
        replay(transcript.lasting(), config, VARYING);
        replay(transcript.past(), config, VARYING);
        for (Path file : copies) {
            assertThat(file.toFile().lastModified() == LONG_AGO.toMillis())
                    .as("%s is used as it is, unless it has unpacked rows or their index", file)
                    .isEqualTo(!outdated.contains(file));
        }
        replay(underTodaysRule(transcript.onward()), config, VARYING);
        clusters.getLast().down();
        assertKeepsEarlierReleasesOut(config.folder());
    }

    @Test
    void repeatOfAFileFromBeforeTenuresNamesItsFirstSending() throws Exception {
        Exchange first = unpack(ARCHIVES.resolve("0.2.0.zip")).past().stream()
                .filter(exchange -> exchange.request().path().contains("/ports/replace"))
                .findFirst()
                .orElseThrow();
        ClusterConfig config = started();

        Exchange again = new Exchange.Request(
                        "POST", first.request().path(), "", "", first.request().body())
                .sendTo(config);

        assertThat(again.reply().path("first")).isEqualTo(first.reply().path("upload"));
    }

    @Test
    void fileFromBeforeTenuresIsKeptUndoable() throws Exception {
        unpack(ARCHIVES.resolve("0.2.0.zip"));

        ClusterConfig config = started();
        Exchange.Request describe = new Exchange.Request("GET", "/v1/tenants/acme/tables/noted", "", "", "");

        Exchange table = describe.sendTo(config);

        assertThat(table.reply().hasNonNull("undoable")).as("%s", table).isTrue();
        Installation.await(
                "the version before it is kept",
                () -> describe.sendTo(config).reply().path("kept_versions").size() == 1);

        Exchange.Request undo =
                new Exchange.Request("POST", describe.path() + "/uploads/7900eb8c7a1e9dae/undo", "", "undo", "");
        Installation.await("the undo is saved", () -> undo.sendTo(config).status() == 200);

        Exchange.Request export = new Exchange.Request("GET", describe.path() + "/export", "", "", "");
        List<Exchange> tries = new ArrayList<>();
        Installation.await(
                "the table is exported",
                () -> tries.add(export.sendTo(config)) && tries.getLast().status() == 200);
        assertThat(tries.getLast().reply().valueStream().map(JsonNode::asString))
                .containsExactly("agreed,2", "clashed,2", "k,v", "other,1", "stands,2");
    }

    /** Without {@code history_uploads} the version before that file is never kept, as it otherwise isn't until the cleaner's first round. */
    @Test
    void mergeJustAfterTheUpgradeEndsTheEditThatAnOldFilesUndoBringsBack() throws Exception {
        Exchange overwriting = unpack(ARCHIVES.resolve("0.1.0.zip")).past().stream()
                .filter(exchange -> exchange.request().path().matches(".*/prices/uploads/.*/commit"))
                .findFirst()
                .orElseThrow();
        ClusterConfig frozen = ClusterFiles.read(almanac.home().resolve("cluster/cluster.json"));
        new ClusterConfig(frozen.folder(), frozen.nodes(), Map.of("history_uploads", "0")).write();
        ClusterConfig config = started();
        String prices = "/v1/tenants/acme/tables/prices";

        new Exchange.Request("POST", prices + "/merge?on_clash=file", "", "", "sku,name,price\nb,Bread,15\n")
                .sendTo(config);
        Exchange undone = new Exchange.Request(
                        "POST", overwriting.request().path().replace("/commit", "/undo"), "", "", "")
                .sendTo(config);

        assertThat(undone.status()).as("%s", undone).isEqualTo(200);
        Exchange row = new Exchange.Request("GET", prices + "/rows?where=sku:b", "", "", "").sendTo(config);
        assertThat(row.reply().at("/rows/0/price").asString()).as("%s", row).isEqualTo("15");
    }

    @Test
    void onlyMergesAfterTheUpgradeStand() throws Exception {
        unpack(ARCHIVES.resolve("0.3.0-final.zip"));
        ClusterConfig config = started();
        String fed = "/v1/tenants/acme/tables/fed";

        new Exchange.Request("POST", fed + "/merge", "", "", "k,v,note\nplain,7,\n").sendTo(config);
        Exchange replaced = new Exchange.Request("POST", fed + "/replace", "", "", "k,v,note\nedited,5,\nplain,5,\n")
                .sendTo(config);

        assertThat(replaced.reply().path("kept_merged_rows").asLong(-1))
                .as("%s", replaced)
                .isOne();
        Exchange export = new Exchange.Request("GET", fed + "/export", "", "", "").sendTo(config);
        assertThat(export.reply().toString()).contains("edited,5,", "plain,7,");
    }

    private ClusterConfig started() throws Exception {
        ClusterConfig config = movedToFreePorts();
        clusters.add(LocalCluster.open(config.folder()));
        clusters.getLast().up();
        return config;
    }

    /** The unpacked cluster. */
    private ClusterConfig movedToFreePorts() throws IOException {
        ClusterConfig frozen = ClusterFiles.read(almanac.home().resolve("cluster/cluster.json"));
        ClusterConfig config =
                new ClusterConfig(frozen.folder(), onFreePorts("ports").nodes(), frozen.settings());
        config.write();
        return config;
    }

    /** They refuse a store's folder, and a pointer snapshot, of a format above their own. */
    private static void assertKeepsEarlierReleasesOut(Path folder) throws IOException {
        List<Path> files;
        try (Stream<Path> all = Files.walk(folder)) {
            files = all.toList();
        }
        assertThat(files.stream().filter(file -> file.endsWith("format-1")))
                .isNotEmpty()
                .allSatisfy(lock -> assertThat(lock.resolveSibling("format-" + Levels.FIRST))
                        .exists());
        assertThat(files.stream().filter(file -> file.endsWith("snapshot")))
                .isNotEmpty()
                .allSatisfy(file -> assertThat(file).binaryContent().startsWith(Levels.FIRST));
    }

    @ParameterizedTest
    @MethodSource("archives")
    void earlierReleasesBackupIsRecovered(Path archive) throws Exception {
        Transcript transcript = unpack(archive);
        ClusterConfig config = onFreePorts("recovered");
        clusters.add(LocalCluster.open(config.folder()));
        // With a version given, a clock that reads before the backup is no obstacle.
        almanac.ok("recover backups --dir recovered --above-version 1000");
        almanac.ok("token resume --dir recovered");
        replay(transcript.lasting(), config, VARYING_AFTER_RECOVERY);
    }

    /** One process with every role. */
    static ClusterConfig create(Path folder, Map<String, String> settings) throws IOException {
        ClusterFiles.Member only = new ClusterFiles.Member("127.0.0.1", List.of(Role.values()));
        return ClusterFiles.create(folder, List.of(only), FreePorts.find(), settings);
    }

    static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }

    /** An open upload's file, or the hashes from which its index would be built. A node may drop those. */
    private static boolean isOnlyStaged(Path file, Transcript transcript) {
        String[] name = file.getFileName().toString().split("-");
        return name[0].equals("hashes")
                || transcript.onward().stream()
                        .anyMatch(exchange -> exchange.request().path().contains("/uploads/" + name[1]));
    }

    /** Row files are packed from format 4 on. */
    private static boolean hasUnpackedRows(Path archive) {
        return archive.getFileName().toString().matches("0\\.[12]\\..*");
    }

    private static boolean isKeyedFile(Path file) throws IOException {
        try (InputStream bytes = Files.newInputStream(file)) {
            return Arrays.equals(bytes.readNBytes(2), new byte[] {'A', 1});
        }
    }

    private ClusterConfig onFreePorts(String folder) throws IOException {
        return create(almanac.home().resolve(folder), Map.of());
    }

    private Transcript unpack(Path archive) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            copy(zip.getPath("/"), almanac.home());
        }
        return JsonMapper.shared().readValue(almanac.home().resolve(TRANSCRIPT), Transcript.class);
    }

    /** Leaves out what only a running process needs. */
    static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Path target = to.resolve(from.relativize(file).toString());
                if (Files.isDirectory(file)) {
                    Files.createDirectories(target);
                } else if (!file.getFileName().toString().matches("pid|node\\.log|.*lock")) {
                    Files.copy(file, target);
                }
            }
        }
    }

    /** The upload that was left open gives the same rows as it did in 0.1.0, but no longer ends any of their edits. */
    private static List<Exchange> underTodaysRule(List<Exchange> exchanges) {
        String json = JsonMapper.shared()
                .writeValueAsString(exchanges)
                .replace("\"kept_edits\":3,\"overwritten_edits\":1", "\"kept_edits\":4,\"overwritten_edits\":0");
        return List.of(JsonMapper.shared().readValue(json, Exchange[].class));
    }

    private static void replay(List<Exchange> exchanges, ClusterConfig config, Set<String> varying) throws Exception {
        assertThat(exchanges).isNotEmpty();
        for (Exchange exchange : exchanges) {
            exchange.assertRepeatsOn(config, varying);
        }
    }
}
