package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterFiles;
import almanac.server.config.NodeConfig;
import almanac.server.pointer.PointerService;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a node with every role, the builder reads the files that the copy holds open. */
class DamagedCopyTest {
    @Test
    void damageThatOnlyTheBuilderMeetsIsMended(@TempDir Path home) throws Exception {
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
            String rows = IntStream.range(0, 100_000)
                    .mapToObj(row -> "key-" + row + ",name of row " + row + "\n")
                    .collect(Collectors.joining("", "sku,name\n", ""));
            almanac.write("first.csv", rows);
            almanac.write("next.csv", rows.replace("name of", "title of"));
            almanac.ok("tenant create acme");
            almanac.ok("upload acme/prices first.csv");
            almanac.ok("get acme/prices key-1 --min-version 1");
            try (Stream<Path> files = Files.list(config.folderOf(node).resolve("copies"));
                    FileChannel file = FileChannel.open(
                            files.filter(path -> path.getFileName().toString().startsWith("base"))
                                    .findAny()
                                    .orElseThrow(),
                            StandardOpenOption.WRITE)) {
                file.write(ByteBuffer.allocate(4096), file.size() / 2);
            }

            assertThat(almanac.ok("upload acme/prices next.csv --dry-run --json")
                            .json()
                            .required("changed")
                            .asInt())
                    .isEqualTo(100_000);
        } finally {
            cluster.retire();
        }
    }
}
