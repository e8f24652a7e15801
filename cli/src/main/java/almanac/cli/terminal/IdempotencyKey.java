package almanac.cli.terminal;

import almanac.client.WriteOptions;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The key under which a write is sent and retried. */
public final class IdempotencyKey {
    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description = "Runs with the same key have one outcome between them. Default: a new key.")
    @Nullable
    String given;

    public Optional<String> given() {
        return Optional.ofNullable(given);
    }

    public WriteOptions options() {
        return given().map(WriteOptions.DEFAULT::idempotencyKey).orElse(WriteOptions.DEFAULT);
    }
}
