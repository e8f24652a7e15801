package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.terminal.Exit;
import almanac.reference.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.HexFormat;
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
    void emptyPartIsLeftOutOnlyIfItIsWholeAndALaterMarkerVouchesForIt() throws Exception {
        Path folder = Files.createDirectory(almanac.home().resolve("sparse"));
        Path part = folder.resolve("part-0.json.gz");
        byte[] empty = HexFormat.of().parseHex("1f8b080000000000000303000000000000000000");
        Files.write(part, empty);
        almanac.write("sparse/part-1.json", "{\"id\":\"a\"}\n");
        assertSparseIsRefused("may have died");
        Path marker = Files.createFile(folder.resolve("_SUCCESS"));
        Files.setLastModifiedTime(marker, FileTime.fromMillis(0));
        assertSparseIsRefused("may have died");

        Files.write(part, new byte[0]);
        assertSparseIsRefused("only just opened");

        Files.write(part, Arrays.copyOf(empty, empty.length - 1));
        Files.setLastModifiedTime(marker, Files.getLastModifiedTime(part));
        assertSparseIsRefused("stops before its end");

        Files.write(part, empty);
        Files.setLastModifiedTime(marker, Files.getLastModifiedTime(part));
        assertThat(almanac.ok("upload acme/sparse sparse --json")
                        .json()
                        .required("rows")
                        .asLong())
                .isEqualTo(1);
    }

    @Test
    @KnownBug("r5-client-5")
    void folderWithAPartOfNoBytesAndALaterMarkerLoads() throws Exception {
        Files.createDirectory(almanac.home().resolve("plain"));
        almanac.write("plain/part-0.json", "");
        almanac.write("plain/part-1.json", "{\"id\":\"a\"}\n");
        almanac.write("plain/_SUCCESS", "");
        assertThat(almanac.run("upload acme/sparse-plain plain").err()).doesNotContain("plain/part-0.json");
    }

    private void assertSparseIsRefused(String cause) throws Exception {
        assertThat(almanac.run("upload acme/sparse sparse").expect(Exit.REFUSED).err())
                .contains("sparse/part-0.json.gz", cause);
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
