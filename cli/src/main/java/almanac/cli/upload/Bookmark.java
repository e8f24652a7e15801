package almanac.cli.upload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Remembers the idempotency key of an unfinished upload. That is all a later run needs: the key leads to the same upload,
 * and the cluster knows which parts it has.
 */
record Bookmark(Path file) {
    /** The cluster aborts an upload long before this. */
    private static final Duration LIFETIME = Duration.ofDays(7);

    /** @param request everything that must be the same for the earlier parts to count */
    static Bookmark of(String request) {
        String state = System.getenv().getOrDefault("XDG_STATE_HOME", "");
        Path folder = state.isEmpty() ? Path.of(System.getProperty("user.home"), ".local", "state") : Path.of(state);
        return new Bookmark(folder.resolve(
                "almanac",
                "uploads-1",
                UUID.nameUUIDFromBytes(request.getBytes(UTF_8)).toString()));
    }

    Optional<String> key() throws IOException {
        return Files.exists(file)
                ? Optional.of(Files.readString(file)).filter(key -> !key.isEmpty())
                : Optional.empty();
    }

    void save(String key) throws IOException {
        Path folder = Files.createDirectories(file.getParent());
        long oldestMillis = Instant.now().minus(LIFETIME).toEpochMilli();
        try (Stream<Path> others = Files.list(folder)) {
            others.map(Path::toFile)
                    .filter(other -> other.lastModified() < oldestMillis)
                    .forEach(File::delete);
        }
        Path draft = Files.writeString(Files.createTempFile(folder, "draft", ""), key);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    void remove() throws IOException {
        Files.deleteIfExists(file);
    }
}
