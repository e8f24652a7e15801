package almanac.server.identity;

import almanac.server.disk.Disk;
import almanac.server.store.StoreService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** How far a store node's folder can be relied on for its share of the objects. It is kept as an empty file. */
public enum Standing {
    /** Without a mark it is empty. With one, it has been there from the store's start. */
    NEW,
    /** An earlier release has opened it, and left neither an object nor a mark. Its peers will show whether it should have objects. */
    UNUSED,
    /** An earlier release has used it, and left it no standing. It has no file. */
    INHERITED,
    /** It joined a store that was in use, or came back to it, and may still lack objects. */
    HEALING,
    /** It holds its share, and the store is past its first start. */
    SETTLED;

    /** It must come before the store opens the folder, and notes one that has never been used. Blocks. */
    static Standing open(Path folder) throws IOException {
        for (Standing standing : List.of(SETTLED, HEALING, NEW, UNUSED)) {
            if (Files.exists(standing.fileIn(folder))) {
                return standing;
            }
        }
        if (!StoreService.hasOpened(folder)) {
            NEW.saveIn(folder);
            return NEW;
        }
        if (Files.exists(folder.resolve(Witness.FILE)) || StoreService.hasObjects(folder)) {
            return INHERITED;
        }
        UNUSED.saveIn(folder);
        return UNUSED;
    }

    /** Blocks. */
    void saveIn(Path folder) throws IOException {
        if (this != INHERITED) {
            Files.write(fileIn(Disk.createFolder(folder)), new byte[0]);
        }
        for (Standing former : List.of(SETTLED, UNUSED)) {
            if (former != this) {
                Files.deleteIfExists(former.fileIn(folder));
            }
        }
        Disk.sync(folder);
    }

    private Path fileIn(Path folder) {
        return folder.resolve(name().toLowerCase(Locale.ROOT));
    }
}
