package almanac.server.backup;

import almanac.format.keyed.FileRef;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;

/**
 * The files of a {@link BackupFolder}, on a disk or in a bucket. A name may have one folder before it. A file's <em>stamp</em>
 * changes whenever the file is written. Any thread.
 */
interface Vault extends Closeable {
    /** As a person would name the file. */
    String locate(String name);

    /** Keeps other writers out until it is closed. Once it is lost, what needs it throws {@link BackupException.Ousted}. */
    Closeable lock() throws IOException;

    /** Takes the lock again if it was lost, and returns whether it was. Another writer may then have added or deleted any file. */
    boolean relock() throws IOException;

    /** The names in a folder, which is empty or ends with a slash. They start with it. */
    List<String> list(String folder) throws IOException;

    /** The same, with their stamps. */
    SortedMap<String, String> stamps(String folder) throws IOException;

    /** Empty only if there surely is no such file. */
    Optional<String> stamp(String name) throws IOException;

    InputStream read(String name) throws IOException;

    /** Whether it has a sound copy. It reads all of it. */
    boolean has(String name, FileRef file) throws IOException;

    /** An empty local file that only its owner can read. */
    Path draft() throws IOException;

    /** Gives a draft a name, all at once. The draft is then gone. It may be tried again. */
    void publish(Path draft, String name) throws IOException;

    /** The same under the lock, for a full backup or a step that needs those objects. */
    void publish(Path draft, String name, Set<String> objects) throws IOException;

    /** Under the lock. It may spare objects that a backup which is still on its way needs. */
    void delete(List<String> names) throws IOException;

    /** Deletes a file of this writer's own, with or without the lock. */
    void withdraw(String name) throws IOException;

    /** Makes all names that have come or gone safe from a power cut. */
    void sync() throws IOException;

    /** Leaves an empty file. */
    void note(String name) throws IOException;
}
