package almanac.cli.table;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.client.WriteOptions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** When a put or a delete ends by itself. */
final class Expiry {
    @Option(
            names = "--expires-in",
            paramLabel = "SECONDS|never",
            description = "Clear the key after so long, unless it is edited again.")
    @Nullable
    String given;

    WriteOptions applyTo(WriteOptions options) {
        if (given == null) {
            return options;
        }
        if (!given.matches("never|\\d{1,18}")) {
            throw new Failure(Exit.USAGE, "--expires-in takes a number of seconds, or never");
        }
        return given.equals("never")
                ? options.neverExpires()
                : options.expiresIn(Duration.ofSeconds(Long.parseLong(given)));
    }
}
