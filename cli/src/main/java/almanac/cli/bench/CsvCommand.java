package almanac.cli.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Gives other stores the same data. */
@Command(
        name = "csv",
        mixinStandardHelpOptions = true,
        description = "Write the file that the benchmarks load first, for the same --rows and --seed.")
final class CsvCommand implements Callable<Integer> {
    @Option(
            names = "--rows",
            paramLabel = "N",
            required = true,
            converter = Count.Positive.class,
            description = "Rows.")
    int rows;

    @Option(names = "--seed", paramLabel = "N", required = true, description = "Decides the keys and values.")
    long seed;

    @Parameters(paramLabel = "FILE", description = "The file to write.")
    @SuppressWarnings("NullAway.Init")
    Path file;

    @Override
    public Integer call() throws IOException, InterruptedException {
        new CsvFile(new Dataset(seed, "bench", Dataset.Shape.oneTable(rows, 0)), Dataset.HOT, 0).write(file);
        return 0;
    }
}
