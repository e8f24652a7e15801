package almanac.engine.port;

import almanac.format.FileRef;
import almanac.format.KeyedFile;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A serving node's own copies of large files. They outlast a restart, which makes each one a checkpoint. */
public interface MappedFiles {
    /**
     * How a file comes to this node.
     *
     * @param neighbours serving nodes to try in turn before the store, which spares it
     * @param passedOn whether other serving nodes are likely to ask this one for it
     */
    record Route(List<String> neighbours, boolean passedOn) {
        public static final Route STORE = new Route(List.of(), false);
    }

    /**
     * Maps the local copy of a file that is an object of its own, first downloading it unless one that passes its
     * checksum is there. It takes as long as the download does. A file isn't opened again before its release.
     */
    CompletableFuture<KeyedFile> open(FileRef file, Route route);

    /** Soon after, reading it throws {@link IllegalStateException}, and it is deleted unless it has been opened again. */
    void release(FileRef file);

    /** Deletes what an earlier process left and this one hasn't opened. */
    void deleteLeftovers();
}
