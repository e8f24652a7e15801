package almanac.cli.upload;

import almanac.cli.terminal.StateFolder;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.zip.CRC32C;

/**
 * Remembers the idempotency key of an unfinished upload. That is all a later run needs: the key leads to the same upload,
 * and the cluster knows which parts it has.
 */
record Bookmark(Path file) {
    /** The cluster aborts an upload long before this. */
    private static final StateFolder STATE = StateFolder.of("uploads-1", Duration.ofDays(7));

    /** @param request everything that must be the same for the earlier parts to count */
    static Bookmark of(String request) throws IOException {
        return new Bookmark(STATE.fileFor(request + build()));
    }

    /** For a request that is known by its key alone. */
    static Bookmark ofKey(String key) {
        return new Bookmark(STATE.fileFor(key));
    }

    /**
     * Another build may cut the file elsewhere, and the rows between its cuts and the saved parts' would be in no part.
     * Images and packages may give all builds the same path and times. The jars' manifests name the libraries' versions.
     */
    private static String build() throws IOException {
        File program = new File(System.getProperty("java.class.path")).getAbsoluteFile();
        File[] jars = program.getParentFile().listFiles((_, name) -> name.matches("almanac-.*\\.jar"));
        CRC32C content = new CRC32C();
        for (File jar : new TreeSet<>(jars == null ? List.of() : List.of(jars))) {
            content.update(Files.readAllBytes(jar.toPath()));
        }
        return List.of(program, program.lastModified(), content.getValue(), Runtime.version())
                .toString();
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
