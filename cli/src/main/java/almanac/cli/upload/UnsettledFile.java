package almanac.cli.upload;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import almanac.cli.terminal.StateFolder;
import almanac.client.TableName;
import almanac.engine.core.Sha256;
import almanac.server.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** This user's unsettled uploads into the tables of one name, oldest first. Age removes none. Runs may share it. */
record UnsettledFile(Path path) {
    static final class DamagedException extends IOException {
        DamagedException(Path path, Throwable cause) {
            super(path + " is damaged", cause);
        }
    }

    interface Change {
        void applyTo(List<Unsettled> uploads) throws IOException;
    }

    private static final StateFolder STATE = StateFolder.lasting("uploads-2");

    /** Never closed, since that would free all of this process's locks on the file. */
    private static @Nullable FileChannel running;

    /** Marks a key as in use until this process ends. False if a run that is still alive has marked it. */
    static boolean tryToHold(String key) throws IOException {
        return tryToLock(key) != null;
    }

    /** Whether a run that is still alive has marked it. */
    static boolean isHeld(String key) throws IOException {
        try (FileLock lock = tryToLock(key)) {
            return lock == null;
        }
    }

    private static synchronized @Nullable FileLock tryToLock(String key) throws IOException {
        if (running == null) {
            running = FileChannel.open(Disk.createFolder(STATE.folder()).resolve("running"), CREATE, WRITE);
        }
        return running.tryLock(ByteBuffer.wrap(Sha256.of(key)).getLong() >>> 2, 1, /* shared= */ false);
    }

    static UnsettledFile of(TableName table) {
        return new UnsettledFile(STATE.fileFor(table.toString()));
    }

    List<Unsettled> read() throws IOException {
        try {
            return Files.exists(path)
                    ? List.of(JsonMapper.shared().readValue(Files.readAllBytes(path), Unsettled[].class))
                    : List.of();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (JacksonException e) {
            throw new DamagedException(path, e);
        }
    }

    /** Returns the changed list, once that outlasts a power cut. */
    List<Unsettled> change(Change change) throws IOException {
        try (FileChannel turn =
                        FileChannel.open(Disk.createFolder(STATE.folder()).resolve("lock"), CREATE, WRITE);
                FileLock _ = turn.lock()) {
            List<Unsettled> before = read();
            List<Unsettled> uploads = new ArrayList<>(before);
            change.applyTo(uploads);
            for (Unsettled earlier : before) {
                if (uploads.stream().noneMatch(earlier::isOfRunOf)) {
                    uploads.replaceAll(other -> other.outliving(earlier));
                }
            }
            // Even an empty list is written first, since a deletion that isn't synced may be undone.
            Disk.replace(path, JsonMapper.shared().writeValueAsString(uploads), "rw-------");
            if (uploads.isEmpty()) {
                Files.delete(path);
            }
            return uploads;
        }
    }
}
