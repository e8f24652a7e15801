package almanac.cli.upload;

import almanac.cli.terminal.StateFolder;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Optional;

/**
 * Remembers the idempotency key of an unfinished upload. That is all a later run needs: the key leads to the same upload,
 * and the cluster knows which parts it has.
 */
record Bookmark(Path file) {
    /** The cluster aborts an upload long before this. */
    private static final StateFolder STATE = StateFolder.of("uploads-1", Duration.ofDays(7));

    /** @param request everything that must be the same for the earlier parts to count */
    static Bookmark of(String request) {
        // Another build may cut the file elsewhere, and the rows between its cuts and the saved parts' would be in no
        // part.
        File program = new File(System.getProperty("java.class.path"));
        return new Bookmark(STATE.fileFor(request + program + program.lastModified()));
    }

    Optional<String> key() throws IOException {
        return Files.exists(file)
                ? Optional.of(Files.readString(file)).filter(key -> !key.isEmpty())
                : Optional.empty();
    }

    void save(String key) throws IOException {
        Path draft = Files.writeString(Files.createTempFile(STATE.prepare(), "draft", ""), key);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    void remove() {
        try {
            Files.deleteIfExists(file);
        } catch (IOException _) {
            // That must not hide the upload's outcome. A later run checks whether a bookmark still counts.
        }
    }
}
