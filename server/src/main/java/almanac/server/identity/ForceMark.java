package almanac.server.identity;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import almanac.server.disk.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;

/**
 * The operator's consent to a loss, as a file with the time at which it was given. It lapses, since a folder may be started
 * much later or come back from a snapshot, and would then give up writes that the operator never did. Calls block.
 */
public record ForceMark(Path folder) {
    /** The command and the docs name it too. */
    private static final Duration LIFE = Duration.ofHours(1);

    public void set(Instant now) throws IOException {
        Disk.replace(file(), now.toString(), "rw-r--r--");
    }

    /** One that can't be read doesn't. Nor does one of an earlier release, which is empty and of any age. */
    public boolean holds() {
        try {
            Instant given = Instant.parse(Files.readString(file(), ISO_8859_1));
            return Duration.between(given, Instant.now()).abs().compareTo(LIFE) < 0;
        } catch (IOException | DateTimeParseException _) {
            return false;
        }
    }

    public void remove() throws IOException {
        if (Files.deleteIfExists(file())) {
            Disk.sync(folder);
        }
    }

    private Path file() {
        return folder.resolve("force");
    }
}
