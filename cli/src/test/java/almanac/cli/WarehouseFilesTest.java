package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.terminal.Exit;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** Several files as one upload, and exports that are what their names say. */
@ExtendWith(SharedCluster.Resolver.class)
class WarehouseFilesTest {
    private final Installation almanac;

    WarehouseFilesTest(SharedCluster cluster) {
        this.almanac = cluster.almanac();
    }

    @Test
    void longSpellingsOfASuffixCompressToo() throws Exception {
        almanac.write("spelled.csv", "k,v\na,1\n");
        almanac.ok("upload acme/spelled spelled.csv");
        almanac.ok("export acme/spelled -o spelled.zstd");
        almanac.ok("export acme/spelled -o spelled.csv.gzip");

        assertThat(Files.readAllBytes(almanac.home().resolve("spelled.zstd"))).startsWith(0x28, 0xb5, 0x2f, 0xfd);
        assertThat(Files.readAllBytes(almanac.home().resolve("spelled.csv.gzip")))
                .startsWith(0x1f, 0x8b);
        almanac.ok("upload acme/spelled spelled.zstd");
        almanac.ok("upload acme/spelled spelled.csv.gzip");
    }

    @Test
    void exportsInAFolderComeBackAsOneUploadThatNamesAFlawedFile() throws Exception {
        Files.createDirectory(almanac.home().resolve("dump"));
        almanac.write("ports.jsonl", "{\"name\":\"https\",\"port\":443,\"proto\":\"TCP\"}\n");
        almanac.ok("upload acme/ports ports.jsonl --key proto --key port --match ignore_case");
        almanac.ok("export acme/ports -o dump/a.parquet");
        almanac.ok("export acme/ports -o dump/b.csv.gz");
        almanac.write("dump/_SUCCESS", "");
        almanac.write("dump/c.csv", "proto,port,name\nudp,53\n");
        assertThat(Files.readAllBytes(almanac.home().resolve("dump/a.parquet"))).startsWith('P', 'A', 'R', '1');
        assertThat(Files.readAllBytes(almanac.home().resolve("dump/b.csv.gz"))).startsWith(0x1f, 0x8b);

        assertThat(almanac.run("upload acme/ports dump").expect(Exit.REFUSED).err())
                .contains("dump/c.csv, line 2: ");

        almanac.write("dump/c.csv", "proto,port,name\nudp,53,dns\n");
        JsonNode result = almanac.ok("upload acme/ports dump --json").json();
        assertThat(result.required("rows").asLong()).isEqualTo(2);
        assertThat(almanac.ok("get acme/ports tcp,443 UDP,53 --column name").out())
                .isEqualTo("https\ndns\n");
    }
}
