package almanac.server.identity;

import almanac.server.disk.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** How far a store node's folder can be relied on for its share of the objects. It is kept as an empty file. */
public enum Standing {
    /** Without a mark it is empty. With one, it has been there from the store's start. */
    NEW,
    /** It joined a store that was in use, or came back to it, and may still lack objects. */
    HEALING,
    /** It holds its share, and the store is past its first start. */
    SETTLED;

    static Standing of(Path folder) {
        return Files.exists(SETTLED.fileIn(folder)) ? SETTLED : Files.exists(HEALING.fileIn(folder)) ? HEALING : NEW;
    }

    /** Blocks. */
    void saveIn(Path folder) throws IOException {
        Files.write(fileIn(Disk.createFolder(folder)), new byte[0]);
        if (this != SETTLED) {
            Files.deleteIfExists(SETTLED.fileIn(folder));
        }
        Disk.sync(folder);
    }

    private Path fileIn(Path folder) {
        return folder.resolve(name().toLowerCase(Locale.ROOT));
    }
}
