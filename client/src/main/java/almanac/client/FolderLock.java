package almanac.client;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a folder to one user, among all processes and all class loaders. One thread at a time.
 *
 * <p>Closing any channel to a file releases the whole process's lock on it. So only one in a process may even open the lock's file: the one
 * that holds the <em>gate</em>. That is a shared lock on another file, which keeps no other process out, and which the JVM
 * itself grants only once, whatever the system has released.
 */
final class FolderLock {
    private final Path folder;
    private @Nullable FileChannel gate;
    private @Nullable FileChannel lock;

    FolderLock(Path folder) {
        this.folder = folder;
    }

    boolean tryTake() throws IOException {
        boolean isTaken = false;
        try {
            gate = FileChannel.open(folder.resolve("almanac-gate"), CREATE, READ, WRITE);
            if (gate.tryLock(0, Long.MAX_VALUE, /* shared= */ true) != null) {
                lock = FileChannel.open(folder.resolve("almanac-lock"), CREATE, WRITE);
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
