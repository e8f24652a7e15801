package almanac.server.sort;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.server.store.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A builder's scratch folder, and whether it has failed lately. Any thread. */
public final class Scratch {
    private static final Logger LOG = LoggerFactory.getLogger(Scratch.class);

    /** A disk that passes a small test may still fail a large file, so the work stays away this long. */
    private static final long DOUBT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Path folder;
    private volatile long failedAtNanos = System.nanoTime() - DOUBT_NANOS;

    /** Empties the folder. */
    Scratch(Path folder) {
        this.folder = folder;
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(Files.createDirectories(folder), Files::isRegularFile)) {
            for (Path file : files) {
                Files.delete(file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("can't prepare the scratch folder " + folder, e);
        }
    }

    public Path folder() {
        return folder;
    }

    boolean isSound() {
        return System.nanoTime() - failedAtNanos >= DOUBT_NANOS;
    }

    /** Notes a failure, and returns what to tell the upload that met it. */
    public AlmanacException failed(IOException cause) {
        if (isSound()) {
            LOG.warn("The scratch folder {} fails, so other builders get the uploads: {}", folder, cause.toString());
        }
        failedAtNanos = System.nanoTime();
        return Disk.isFull(folder, cause)
                ? ErrorCode.STORAGE_FULL.because(
                        "The builder's scratch disk can't take this upload. Free some space there, then try again.")
                : ErrorCode.UNAVAILABLE.because("The builder's scratch disk has failed; see its log. Try again.");
    }
}
