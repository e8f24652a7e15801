package almanac.cli.table;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Output;
import almanac.client.AlmanacClientException;
import almanac.client.Paging;
import almanac.client.RefusedException;
import almanac.client.Table;
import java.io.IOException;
import java.time.Duration;

/** Exports a table again whenever it has changed, through outages and while it is dropped. */
final class Following {
    private static final Duration POLL = Duration.ofSeconds(30);

    interface Exporter {
        /** Returns the version that it has saved. */
        long export() throws IOException;
    }

    private final Table table;
    private final Output output;
    private final Duration pause;

    Following(Table table, Output output, Duration pause) {
        this.table = table;
        this.output = output;
        this.pause = pause;
    }

    /** Ends only by throwing: if the first export fails, the file can't be written, or the token no longer serves. */
    void run(Exporter exporter) throws IOException, InterruptedException {
        long version = exporter.export();
        for (Duration rest = pause; ; ) {
            Thread.sleep(rest);
            try {
                awaitChangeAfter(version);
                long startNanos = System.nanoTime();
                version = exporter.export();
                // A large table that keeps changing is exported for at most half of the time.
                rest = Duration.ofNanos(Math.max(pause.toNanos(), System.nanoTime() - startNanos));
            } catch (AlmanacClientException | Failure trouble) {
                if (isLasting(trouble)) {
                    throw trouble;
                }
                output.remark("The file stays at version " + version + " for now. " + trouble.getMessage());
            }
        }
    }

    private void awaitChangeAfter(long version) {
        try {
            while (table.changes(version, Paging.first(1), POLL)
                            .json()
                            .required("version")
                            .asLong()
                    == version) {
                // The poll has timed out.
            }
        } catch (RefusedException _) {
            // That version has expired, or a recovery has lost it. Any other refusal meets the export too.
        }
    }

    private static boolean isLasting(RuntimeException trouble) {
        return trouble instanceof Failure failure
                ? failure.exit() != Exit.UNAVAILABLE
                : trouble instanceof RefusedException refused && !refused.code().equals("table_not_found");
    }
}
