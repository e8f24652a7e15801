package almanac.cli.upload;

import almanac.cli.terminal.ClientCommand;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.TableName;
import almanac.engine.core.FileFormat;
import almanac.server.s3.S3Settings;
import almanac.sync.Pass;
import almanac.sync.Sources;
import almanac.sync.Spool;
import almanac.sync.Sync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import software.amazon.awssdk.services.s3.S3Client;

@Command(
        name = "sync",
        description = {
            "Keep tables current from S3 objects, S3 prefixes and URLs.",
            "It prints each upload, and each trouble once. It keeps no state, so it is safe to kill it or to run two."
        },
        footer = {"  almanac sync sources.json", "  almanac sync sources.json --once"})
public final class SyncCommand extends ClientCommand {
    @Parameters(paramLabel = "FILE", description = "The sources, as JSON: see docs/use/sync.md.")
    Path file = Path.of("sources.json");

    @Option(
            names = "--once",
            description =
                    "Make one pass, and exit with 0 only if every table is current. It waits while a changed source is watched.")
    boolean once;

    @Option(
            names = "--spool",
            paramLabel = "DIR",
            description = "Holds files on their way. Default: the folder for temporary files.")
    Path spool = Path.of(System.getProperty("java.io.tmpdir"));

    private final Map<Map<String, String>, S3Client> buckets = new HashMap<>();
    private final Map<TableName, String> troubles = new HashMap<>();

    @Override
    protected Exit run(Almanac almanac) throws IOException {
        Sync sync;
        try {
            sync = new Sync(
                    almanac,
                    Sources.parse(Files.readAllBytes(file)),
                    source -> buckets.computeIfAbsent(source.s3(), SyncCommand::connect),
                    new Spool(spool),
                    SyncCommand::labelled,
                    Thread::sleep,
                    this::print);
        } catch (IllegalArgumentException flaw) {
            throw new Failure(Exit.USAGE, file + ": " + flaw.getMessage());
        }
        if (once) {
            return sync.once() ? Exit.OK : Exit.FAILED;
        }
        sync.keepUp();
        return Exit.OK;
    }

    private static S3Client connect(Map<String, String> settings) {
        return S3Settings.ofAnyBucket(settings, System.getenv())
                .client(4 * Sync.PASSES_AT_ONCE, Duration.ofSeconds(60));
    }

    private static Csv labelled(Path fetched, String name) throws IOException {
        FileFormat named = Source.formatByName(name);
        try (Source source = Source.open(fetched, named == FileFormat.CSV ? null : named)) {
            return source.labelled(Csv.of(fetched));
        }
    }

    private synchronized void print(Pass pass) {
        String earlier = pass.isCurrent() ? troubles.remove(pass.table()) : troubles.put(pass.table(), pass.message());
        boolean isNews = pass.result() == Pass.Result.UNCHANGED
                ? earlier != null
                : !pass.message().equals(earlier);
        if (isNews || once) {
            String time = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
            String result = pass.result().name().toLowerCase(Locale.ROOT);
            output.result(
                    Map.of("time", time, "table", pass.table().toString(), "result", result, "message", pass.message()),
                    () -> String.join(" ", List.of(time, pass.table().toString(), result + ":", pass.message())));
        }
    }
}
