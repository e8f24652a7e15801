package almanac.sync;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** A folder on a disk, or a prefix in a bucket, as one look shows it. {@link Export} decides which of its files are loaded. */
public interface Folder {
    /**
     * @param name its path within the folder. A folder inside the folder shows as its files, or as its name and a slash
     * @param size -1 for what is no plain file
     */
    record Entry(String name, long size, Instant modified) {}

    /** In the order of their names. */
    List<Entry> entries();

    /** At any depth. */
    Optional<Entry> find(String name) throws IOException;

    /** Whether it is a link to a file that lies elsewhere. */
    default boolean leadsOutside(Entry file) throws IOException {
        return false;
    }

    /** For small files only. */
    byte[] read(Entry file) throws IOException;

    /** The addresses under which a manifest may know this folder, each with a slash at its end. */
    List<String> addresses();

    /** Whether it may be a download of an export, whose manifest still names the place where that was written. */
    boolean mayBeCopy();

    /** How many folders lie above it. */
    int depth();

    /** Whether the reader may look into the folder so many levels above this one. */
    default boolean mayLook(int levelsUp) {
        return true;
    }

    /**
     * Whether this folder (0), or the one so many levels above it, has a wanted path. False if the reader may not look there.
     *
     * @param start a file's name, or a folder's and a slash to try the paths in it
     */
    boolean hasPath(int levelsUp, String start, Predicate<String> isWanted) throws IOException;
}
