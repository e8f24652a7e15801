package almanac.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code almanac} command. */
@Command(name = "almanac", mixinStandardHelpOptions = true)
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Main()).execute(arguments));
    }
}
