package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The archive of classes that shortens the start of {@code almanac upload}. */
@ExtendWith(SharedCluster.Resolver.class)
class UploadArchiveTest {
    @Test
    void theFirstUploadLeavesOneForTheNextAndADamagedOneCostsOnlyTime(SharedCluster cluster, @TempDir Path home)
            throws Exception {
        Installation almanac = Installation.in(home, entry -> Files.isDirectory(entry) ? jarOf(entry, home) : entry);
        // Beside other tests, a process that gives way might never end.
        almanac.write("bin/nice", "#!/bin/sh\nexec \"$@\"\n").toFile().setExecutable(true);
        Map<String, String> asShipped = Map.of(
                "ALMANAC_CLI_JAVA_OPTIONS",
                "",
                "XDG_CACHE_HOME",
                home.toString(),
                "PATH",
                home.resolve("bin") + ":" + System.getenv("PATH"));
        String upload =
                "upload acme/archives --json --dir " + cluster.almanac().home().resolve("data")
                        + " --from 'echo name; echo none; grep -om1 \"upload-.*jsa\" /proc/$PPID/maps || true'";
        File cache = home.resolve("almanac").toFile();

        assertThat(almanac.ok(asShipped, upload).json().required("rows").asInt())
                .isEqualTo(1);
        Installation.await(
                "the list of classes has gone", () -> cache.list((_, name) -> !name.endsWith(".jsa")).length == 0);
        assertThat(almanac.ok(asShipped, upload).json().required("rows").asInt())
                .isEqualTo(2);

        Path archive = cache.listFiles()[0].toPath();
        byte[] start = Arrays.copyOf(Files.readAllBytes(archive), 1 << 20);
        Files.delete(archive);
        Files.write(archive, start);
        Installation.Result without = almanac.ok(asShipped, upload);

        assertThat(without.json().required("rows").asInt()).isEqualTo(1);
        assertThat(without.err()).doesNotContainIgnoringCase("archive ");
    }

    /** Java archives no class from a folder. */
    private static Path jarOf(Path folder, Path home) {
        Path jar = home.resolve(UUID.randomUUID() + ".jar");
        ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(System.out, System.err, "cf0", jar.toString(), "-C", folder.toString(), ".");
        return jar;
    }
}
