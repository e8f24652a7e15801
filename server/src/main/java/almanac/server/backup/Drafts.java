package almanac.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Predicate;

/** The temporary files of one writer to a bucket. They hold rows, so they go when it ends, or else when the next takes its lock. */
final class Drafts implements AutoCloseable {
    private final Path folder = Path.of(System.getProperty("java.io.tmpdir"));
    private final Thread atExit = new Thread(this::deleteOwn);
    private final String ofTarget;
    private final String own;

    Drafts(String target) {
        ofTarget = "almanac-backup-" + UUID.nameUUIDFromBytes(target.getBytes(UTF_8)) + "-";
        own = ofTarget + UUID.randomUUID() + "-";
        Runtime.getRuntime().addShutdownHook(atExit);
    }

    Path create() throws IOException {
        return Files.createTempFile(folder, own, "");
    }

    /** For the holder of the lock. */
    void deleteOthers() {
        delete(name -> !name.startsWith(own));
    }

    @Override
    public void close() {
        deleteOwn();
        Runtime.getRuntime().removeShutdownHook(atExit);
    }

    private void deleteOwn() {
        delete(name -> name.startsWith(own));
    }

    /** Another user's files stay. */
    private void delete(Predicate<String> which) {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, ofTarget + "*")) {
            for (Path file : files) {
                if (which.test(String.valueOf(file.getFileName()))) {
                    var _ = file.toFile().delete();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
