package almanac.server.identity;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import almanac.engine.catalog.Family;
import almanac.format.bytes.CorruptFileException;
import almanac.server.disk.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a store node's folder from others that the node has used, and from earlier snapshots of itself. The id is kept as a
 * file's name, and the stamp as its content. Calls block.
 *
 * @param stamp a revision of the map, or 0. The folder has each stamp before the map does, so one with a lower stamp has been rolled back
 */
public record FolderTag(String id, long stamp) {
    /** By node: the folder in which it last took writes. */
    public static final Family<FolderTag> FAMILY = Family.of("folder/", FolderTag.class);

    private static final String PREFIX = "folder-";
    /** Damage to the file is no sign of a rollback. */
    private static final long UNKNOWN = Long.MAX_VALUE;

    static FolderTag random() {
        return new FolderTag(UUID.randomUUID().toString(), 0);
    }

    static @Nullable FolderTag of(Path folder) throws IOException {
        List<Path> files = filesIn(folder);
        if (files.isEmpty()) {
            return null;
        }
        Path file = files.getFirst();
        return new FolderTag(file.getFileName().toString().substring(PREFIX.length()), stampIn(file));
    }

    /** Whether this is the folder that the map names, and no earlier snapshot of it. */
    boolean covers(@Nullable FolderTag named) {
        return named != null && id.equals(named.id) && stamp >= named.stamp;
    }

    FolderTag at(long otherStamp) {
        return new FolderTag(id, otherStamp);
    }

    /** Without its stamp, so that it needs no room. */
    void createIn(Path folder) throws IOException {
        Files.write(folder.resolve(PREFIX + id), new byte[0]);
        Disk.sync(folder);
    }

    /** In place, which works on a full disk, or else anew, which works over a bad sector. */
    void saveStampIn(Path folder) throws IOException {
        Path file = folder.resolve(PREFIX + id);
        try {
            Files.writeString(file, textOf(stamp), WRITE, DSYNC);
        } catch (IOException _) {
            Disk.replace(file, textOf(stamp), "rw-r--r--");
        }
    }

    static void removeFrom(Path folder) throws IOException {
        for (Path file : filesIn(folder)) {
            Files.delete(file);
        }
        Disk.sync(folder);
    }

    private static String textOf(long stamp) {
        return "%016x %016x\n".formatted(stamp, ~stamp);
    }

    private static long stampIn(Path file) throws IOException {
        try {
            String text = new String(Disk.readOrCorrupt(file), ISO_8859_1);
            if (text.isEmpty()) {
                return 0;
            }
            long stamp = HexFormat.fromHexDigitsToLong(text, 0, 16);
            return text.equals(textOf(stamp)) ? stamp : UNKNOWN;
        } catch (CorruptFileException | IllegalArgumentException | IndexOutOfBoundsException _) {
            return UNKNOWN;
        }
    }

    private static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(Disk.createFolder(folder))) {
            return files.filter(file -> file.getFileName().toString().startsWith(PREFIX))
                    .sorted()
                    .toList();
        }
    }
}
