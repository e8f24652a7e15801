package almanac.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.cli.terminal.Exit;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The command line against a builder that can't hold the file. */
class SmallBuilderTest {
    private static final int FOOTER_BYTES = 3 << 20;

    @Test
    void fileThatItsBuilderCannotHoldIsRefusedAndSoIsItsRetry(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        Files.write(home.resolve("wide.parquet"), parquetWithLongFooter());
        Installation.Result up = almanac.start(
                        Map.of("ALMANAC_BUILD_JAVA_OPTIONS", "-Xmx256m"),
                        "up --dir data --stores 1 --serving 1 --builders 1 --committers 1 --port " + FreePorts.find())
                .finish();
        try {
            up.expect(Exit.OK);
            almanac.ok("tenant create acme");
            for (String key : new String[] {"", " --idempotency-key nightly", " --idempotency-key nightly"}) {
                Installation.Result refused = almanac.run("upload acme/wide wide.parquet" + key);
                assertThat(refused.expect(Exit.REFUSED).err()).contains("MiB for that");
            }
        } finally {
            LocalCluster.open(home.resolve("data")).killAll();
        }
    }

    /** A footer is weighed before it is read, so only its length counts. */
    private static byte[] parquetWithLongFooter() {
        byte[] magic = "PAR1".getBytes(US_ASCII);
        return ByteBuffer.allocate(FOOTER_BYTES + 2 * magic.length + Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(magic)
                .put(new byte[FOOTER_BYTES])
                .putInt(FOOTER_BYTES)
                .put(magic)
                .array();
    }
}
