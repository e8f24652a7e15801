package almanac.server.backup;

import almanac.format.keyed.FileRef;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;

/** The files of a {@link BackupFolder}, on a disk or in a bucket. A name may have one folder before it. Any thread. */
interface Vault extends Closeable {
    /** As a person would name the file. */
    String locate(String name);

    /** Keeps other writers out until it is closed. */
    Closeable lock() throws IOException;

    /** Fails if another writer has taken the lock. */
    void requireLock() throws IOException;

    /** The names in a folder, which is empty or ends with a slash. They start with it. */
    List<String> list(String folder) throws IOException;

    InputStream read(String name) throws IOException;

    /** Whether it has a sound copy, as far as it can tell without a download. */
    boolean has(String name, FileRef file) throws IOException;

    /** An empty local file that only its owner can read. */
    Path draft() throws IOException;

    /** Gives a draft a name, all at once. The draft is then gone. It may be tried again. */
    void publish(Path draft, String name) throws IOException;

    void delete(List<String> names) throws IOException;

    /** Makes all names that have come or gone safe from a power cut. */
    void sync() throws IOException;

    /** Leaves an empty file, unless the vault can only be read. */
    void note(String name) throws IOException;
}
