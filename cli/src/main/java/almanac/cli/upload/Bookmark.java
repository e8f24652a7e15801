package almanac.cli.upload;

import almanac.cli.terminal.StateFolder;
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
        return new Bookmark(STATE.fileFor(request));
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
