package almanac.readers.parse;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.readers.csv.Slice;
import almanac.readers.parquet.Spool;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scratch files for uploads that can only be read from their end. They have no name, so a crash leaves none behind.
 *
 * @param isFull whether a failure is for lack of room
 * @param onFailure learns that the disk fails or is full, so that other builders get the uploads
 */
public record Spools(Path folder, Predicate<IOException> isFull, Consumer<IOException> onFailure) {
    private static final Logger LOG = LoggerFactory.getLogger(Spools.class);
    private static final long MAX_RESERVE_BYTES = 4L << 30;

    Spool create() {
        try {
            return new Spool(
                    FileChannel.open(Files.createTempFile(folder, "upload", ".spool"), READ, WRITE, DELETE_ON_CLOSE));
        } catch (IOException e) {
            throw failed(e);
        }
    }

    /** Leaves as much of the disk free as a store node that shares it does before it turns uploads away. */
    void append(Spool spool, Slice bytes) {
        File disk = folder.toFile();
        long totalBytes = disk.getTotalSpace();
        // A disk that can't be measured has a size of 0, and the write will say what is wrong with it.
        if (totalBytes > 0 && disk.getUsableSpace() - bytes.length() < Math.min(MAX_RESERVE_BYTES, totalBytes / 8)) {
            throw failed(new IOException("No space left beside the disk's reserve"));
        }
        try {
            spool.append(bytes.array(), bytes.from(), bytes.length());
        } catch (IOException e) {
            throw failed(e);
        }
    }

    /** Notes a failure of the disk, and returns what to tell the upload that met it. */
    AlmanacException failed(IOException cause) {
        LOG.warn("A Parquet file can't be kept in {}: {}", folder, cause.toString());
        onFailure.accept(cause);
        return isFull.test(cause)
                ? ErrorCode.STORAGE_FULL.because(
                        "A builder's disk has no room for this Parquet file. Try again, which goes to another builder"
                                + " if there is one. Otherwise send it as several smaller parts, or add space.")
                : ErrorCode.UNAVAILABLE.because("A builder's disk failed while it held this Parquet file. Try again.");
    }
}
