package almanac.cli.terminal;

import picocli.CommandLine.Option;

/** The leave to give up what a damaged table can't read. */
public final class AbandonHistory {
    @Option(
            names = "--abandon-history",
            description =
                    "Go on though the store can't read the table's history or recent outcomes, and give those up for good.")
    public boolean isGiven;
}
