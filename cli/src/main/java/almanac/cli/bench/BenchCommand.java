package almanac.cli.bench;

import picocli.CommandLine.Command;

/** The root of {@code almanac bench}. */
@Command(name = "bench", description = "Time a cluster under load, checking every answer.")
public final class BenchCommand {}
