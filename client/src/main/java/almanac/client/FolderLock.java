package almanac.client;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a folder to one user, among all processes and all class loaders. One thread at a time.
 *
 * <p>Closing any channel to a file releases the whole process's lock on it. So only one in a process may even open the lock's file: the one
 * that holds the <em>gate</em>. That is a shared lock on another file, which keeps no other process out, and which the JVM
 * itself grants only once, whatever the system has released.
 */
final class FolderLock {
    private static final String GATE = "almanac-gate";
    private static final String LOCK = "almanac-lock";

    private final Path folder;
    private List<@Nullable Object> takenFiles = List.of();
    private @Nullable FileChannel gate;
    private @Nullable FileChannel lock;

    FolderLock(Path folder) {
        this.folder = folder;
    }

    boolean tryTake() throws IOException {
        boolean isTaken = false;
        try {
            gate = FileChannel.open(folder.resolve(GATE), CREATE, READ, WRITE);
            if (gate.tryLock(0, Long.MAX_VALUE, /* shared= */ true) != null) {
                lock = FileChannel.open(folder.resolve(LOCK), CREATE, WRITE);
                takenFiles = files();
                isTaken = lock.tryLock() != null;
            }
            return isTaken;
        } catch (OverlappingFileLockException heldInThisProcess) {
            return false;
        } finally {
            if (!isTaken) {
                release();
            }
        }
    }

    /** For one that was taken. False once either file has been deleted, since another may then take the folder too. */
    boolean holds() throws IOException {
        try {
            return files().equals(takenFiles);
        } catch (NoSuchFileException deleted) {
            return false;
        }
    }

    /** Opens neither. */
    private List<@Nullable Object> files() throws IOException {
        return Arrays.asList(
                Files.readAttributes(folder.resolve(GATE), BasicFileAttributes.class)
                        .fileKey(),
                Files.readAttributes(folder.resolve(LOCK), BasicFileAttributes.class)
                        .fileKey());
    }

    void release() throws IOException {
        try {
            if (lock != null) {
                lock.close();
            }
        } finally {
            if (gate != null) {
                gate.close();
            }
        }
    }
}
