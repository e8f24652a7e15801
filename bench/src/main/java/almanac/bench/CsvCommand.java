package almanac.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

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

    @Option(
            names = "--row-style",
            paramLabel = "STYLE",
            description = "What its keys and cells look like: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    RowStyle style = RowStyle.DIGITS;

    @Mixin
    NightOptions changes = new NightOptions();

    @Option(
            names = "--night",
            paramLabel = "N",
            converter = Count.class,
            description = "Which file to write, where 0 is the first. Default: 0, or with --changed 1.")
    @Nullable
    Integer night;

    @Option(
            names = "--shape",
            paramLabel = "SHAPE",
            description = "Write the rows in another shape: ${COMPLETION-CANDIDATES}.")
    @Nullable
    CsvShape shape;

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    @Parameters(paramLabel = "FILE", description = "The file to write.")
    @SuppressWarnings("NullAway.Init")
    Path file;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (shape != null && style != RowStyle.DIGITS) {
            throw new ParameterException(spec.commandLine(), "--shape takes no --row-style");
        }
        int number = night != null ? night : changes.changed == null ? 0 : 1;
        Nights nights = changes.nights(number, rows, spec.commandLine());
        Dataset dataset = new Dataset(
                seed,
                "bench",
                Dataset.Shape.oneTable(rows, RowText.of(style, 0)).with(nights));
        if (shape == null) {
            new CsvFile(dataset, Dataset.HOT, number)
                    .write(file, Runtime.getRuntime().availableProcessors());
        } else {
            shape.write(dataset, number, file);
        }
        return 0;
    }
}
