package almanac.cli.upload;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import almanac.cli.terminal.StateFolder;
import almanac.client.TableName;
import almanac.server.disk.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** This user's unsettled uploads into the tables of one name, oldest first. Age removes none. Runs may share it. */
record UnsettledFile(Path path) {
    static final class DamagedException extends IOException {
        DamagedException(Path path, Throwable cause) {
            super(path + " is damaged", cause);
        }
    }

    private static final StateFolder STATE = StateFolder.lasting("uploads-2");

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
    List<Unsettled> change(Consumer<List<Unsettled>> change) throws IOException {
        try (FileChannel turn =
                        FileChannel.open(Disk.createFolder(STATE.folder()).resolve("lock"), CREATE, WRITE);
                FileLock _ = turn.lock()) {
            List<Unsettled> uploads = new ArrayList<>(read());
            change.accept(uploads);
            // Even an empty list is written first, since a deletion that isn't synced may be undone.
            Disk.replace(path, JsonMapper.shared().writeValueAsString(uploads), "rw-------");
            if (uploads.isEmpty()) {
                Files.delete(path);
            }
            return uploads;
        }
    }
}
