package almanac.bench;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** What outlasts a run that went wrong: its findings and the nodes' logs. A run without findings makes no folder. */
final class FindingsFolder {
    private final Path parent;
    private @Nullable Path folder;

    FindingsFolder(Path parent) {
        this.parent = parent;
    }

    /** Nothing is buffered, so a run that is killed keeps what it has found. The time is that of the nodes' logs. */
    synchronized void add(String finding) {
        try {
            Files.writeString(path().resolve("findings.txt"), Instant.now() + " " + finding + "\n", CREATE, APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException("could not keep this finding: " + finding, e);
        }
    }

    synchronized Path path() throws IOException {
        if (folder == null) {
            folder = Files.createTempDirectory(Files.createDirectories(parent), "almanac-findings-");
        }
        return folder;
    }
}
