package almanac.server.identity;

import almanac.engine.catalog.Family;
import almanac.server.disk.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells a store node's folder from others that the node has used. It is kept as an empty file's name. Calls block. */
public record FolderTag(String id) {
    /** By node: the folder in which it last took writes. */
    public static final Family<FolderTag> FAMILY = Family.of("folder/", FolderTag.class);

    private static final String PREFIX = "folder-";

    static FolderTag random() {
        return new FolderTag(UUID.randomUUID().toString());
    }

    static @Nullable FolderTag of(Path folder) throws IOException {
        return filesIn(folder).stream()
                .map(file -> new FolderTag(file.getFileName().toString().substring(PREFIX.length())))
                .findFirst()
                .orElse(null);
    }

    void saveIn(Path folder) throws IOException {
        Files.write(folder.resolve(PREFIX + id), new byte[0]);
        Disk.sync(folder);
    }

    static void removeFrom(Path folder) throws IOException {
        for (Path file : filesIn(folder)) {
            Files.delete(file);
        }
        Disk.sync(folder);
    }

    private static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(Disk.createFolder(folder))) {
            return files.filter(file -> file.getFileName().toString().startsWith(PREFIX))
                    .sorted()
                    .toList();
        }
    }
}
