package almanac.engine.port;

import almanac.format.FileRef;
import almanac.format.KeyedFile;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A serving node's own copies of large files. They outlast a restart, which makes each one a checkpoint. */
public interface MappedFiles {
    /**
     * Maps the local copy of a file that is an object of its own, first downloading it unless one that passes its
     * checksum is there. It takes as long as the download does. A file isn't opened again before its release.
     *
     * @param source a serving node that a download tries first, to spare the store
     */
    CompletableFuture<KeyedFile> open(FileRef file, @Nullable String source);

    /** Soon after, reading it throws {@link IllegalStateException}, and it is deleted unless it has been opened again. */
    void release(FileRef file);

    /** Deletes what an earlier process left and this one hasn't opened. */
    void deleteLeftovers();
}
