package almanac.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.cli.terminal.Exit;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A builder and a command line that have threads enough to share one zstd frame out. */
class ManyCoresTest {
    private static final Map<String, String> LARGE = Map.of(
            "ALMANAC_BUILD_JAVA_OPTIONS", "-Xmx4g",
            "ALMANAC_CLI_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=8");

    @Test
    void aZstdFileGivesItsRowsWhoeverUnzipsItAndAFlawedOneGivesNone(@TempDir Path home) throws Exception {
        String csv = new SplittableRandom(1)
                .longs(300_000)
                .mapToObj(key -> Long.toHexString(key) + "," + key % 100_000 + "\n")
                .collect(Collectors.joining("", "k,v\n", ""));
        byte[] zipped;
        try (ZstdCompressCtx zstd = new ZstdCompressCtx()) {
            zipped = zstd.setChecksum(true).compress(csv.getBytes(UTF_8));
        }
        Files.write(home.resolve("whole.zst"), zipped);
        Files.write(home.resolve("cut.zst"), Arrays.copyOf(zipped, zipped.length - 1));
        zipped[zipped.length - 1] ^= 1;
        Files.write(home.resolve("damaged.zst"), zipped);
        Installation almanac = Installation.in(home);
        Installation.Result up = almanac.start(
                        LARGE,
                        "up --dir data --stores 1 --serving 1 --builders 1 --committers 1 --set build_threads=6 --port "
                                + FreePorts.find())
                .finish();
        try {
            up.expect(Exit.OK);
            almanac.ok("tenant create acme");
            for (String way : new String[] {"acme/parts --part-size 1 --parallel 2", "acme/one --idempotency-key a"}) {
                almanac.ok(LARGE, "upload " + way + " whole.zst");
                String exported = almanac.ok("export " + way.substring(0, way.indexOf(' ')))
                        .out();

                assertThat(exported.lines()
                                .sorted()
                                .toList()
                                .equals(csv.lines().sorted().toList()))
                        .as(way)
                        .isTrue();
            }
            assertThat(almanac.run("upload acme/none cut.zst --idempotency-key b")
                            .expect(Exit.REFUSED)
                            .err())
                    .contains("stops before its end");
            assertThat(almanac.run("upload acme/none damaged.zst --idempotency-key c")
                            .expect(Exit.REFUSED)
                            .err())
                    .contains("not valid zstd");
        } finally {
            LocalCluster.open(home.resolve("data")).killAll();
        }
    }
}
