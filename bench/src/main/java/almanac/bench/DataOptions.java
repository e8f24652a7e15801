package almanac.bench;

import almanac.engine.core.FileFormat;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What the replaced table holds, and how its file is sent. */
final class DataOptions {
    @Option(
            names = "--rows",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Rows of the replaced table. Default: ${DEFAULT-VALUE}.")
    int rows;

    @Option(
            names = "--wide-columns",
            paramLabel = "N",
            converter = Count.class,
            description = "Further columns in it, each adding 25 bytes to a row of 27. Default: ${DEFAULT-VALUE}.")
    int wideColumns;

    @Option(
            names = "--row-style",
            paramLabel = "STYLE",
            description = "What its keys and cells look like: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    RowStyle style = RowStyle.DIGITS;

    @Option(
            names = "--shards",
            paramLabel = "N",
            converter = Count.class,
            description = "Split its file into so many shards. Default: the cluster's choice.")
    int shards;

    @Option(names = "--seed", paramLabel = "N", description = "Decides all data. Default: a new one.")
    long seed = ThreadLocalRandom.current().nextLong(1_000_000_000_000L);

    @Option(
            names = "--csv-dir",
            paramLabel = "DIR",
            description = "Where its CSV files are made, before the clock starts. Default: ${DEFAULT-VALUE}.")
    Path csvDir = Path.of("/dev/shm");

    @Option(
            names = "--parts",
            paramLabel = "N",
            converter = Count.class,
            description = "Upload in so many parts. Default: in one request.")
    int parts;

    @Option(
            names = "--upload-connections",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Parts sent at once. Default: ${DEFAULT-VALUE}.")
    int uploadConnections = 8;

    @Option(
            names = "--pace",
            paramLabel = "SECONDS",
            converter = Count.class,
            description = "Spread each timed upload over so long. Default: full speed.")
    int paceSeconds;

    @Option(names = "--curl", description = "Send the file in one request with curl, as a user would.")
    boolean curl;

    @Option(names = "--cli", description = "Send it with almanac upload, whose start counts too.")
    boolean cli;

    @Option(names = "--client", description = "Send it with the Java client.")
    boolean client;

    @Option(
            names = "--elsewhere",
            paramLabel = "NAME",
            description = "Send no file, but wait for another machine's uploads of the table NAME-0/t0.")
    @Nullable
    String elsewhere;

    @Option(
            names = "--format",
            paramLabel = "csv|parquet|jsonl",
            description = "With --client, the file's format. Default: csv.")
    FileFormat format = FileFormat.CSV;

    @Option(
            names = "--set-up-uploads",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Tables made at once in the set-up. Default: ${DEFAULT-VALUE}.")
    int setUpUploads = 256;

    DataOptions(int rows) {
        this.rows = rows;
    }

    RowText text() {
        return RowText.of(style, wideColumns);
    }
}
