package almanac.checker.nemesis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A command that has been started, and the file that takes its output. */
record Command(List<String> words, Process process, Path output) {
    private static final Duration LIMIT = Duration.ofMinutes(10);

    /** Waits for its end. It may fail, but not hang. */
    boolean succeeds() throws IOException, InterruptedException {
        if (!process.waitFor(LIMIT)) {
            kill();
            throw broken("never ended");
        }
        return process.exitValue() == 0;
    }

    void awaitSuccess() throws IOException, InterruptedException {
        if (!succeeds()) {
            throw broken("failed");
        }
    }

    void kill() throws InterruptedException {
        process.destroyForcibly().waitFor();
    }

    BrokenClusterException broken(String how) throws IOException {
        return new BrokenClusterException(String.join(" ", words) + " " + how + ":\n" + Files.readString(output));
    }
}
