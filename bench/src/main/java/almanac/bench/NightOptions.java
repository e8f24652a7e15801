package almanac.bench;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** How a file differs from the one before it. */
final class NightOptions {
    @Option(
            names = "--changed",
            paramLabel = "FRACTION",
            description = "The share of rows that differ from the last file's, from 0 to 1. A tenth of them are new,"
                    + " and as many rows go. Default: the main job's two files, which differ in 94%%.")
    @Nullable
    Double changed;

    @Option(names = "--shuffled", description = "With --changed, put each later file's rows in a new random order.")
    boolean shuffled;

    @Option(names = "--fleeting", description = "With --changed, the rows that go are those that the last file added.")
    boolean fleeting;

    /** Null for the main job's two files. */
    @Nullable
    Nights nights(int count, int rows, CommandLine command) {
        if (changed == null) {
            if (shuffled || fleeting) {
                throw new ParameterException(command, (shuffled ? "--shuffled" : "--fleeting") + " needs --changed");
            }
            return null;
        }
        if (!(changed >= 0 && changed <= 1)) {
            throw new ParameterException(command, "--changed is a fraction from 0 to 1, such as 0.01");
        }
        Nights nights = new Nights(changed, shuffled, count, fleeting);
        if (count > Nights.MOST || nights.keyLimit(rows) > Dataset.MOST_ROWS) {
            throw new ParameterException(
                    command, "--changed allows 1000 files, with 1000M keys in all; ask for fewer files or rows");
        }
        return nights;
    }
}
