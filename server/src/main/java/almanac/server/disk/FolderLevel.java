package almanac.server.disk;

import almanac.engine.core.Levels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** The empty files {@code format-N} in a node's folder. The highest is the level that the node has seen the cluster reach. */
public final class FolderLevel {
    private static final String PREFIX = "format-";

    private FolderLevel() {}

    /** 0 for a folder that has none. */
    public static int of(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            return 0;
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.matches(PREFIX + "[0-9]{1,9}"))
                    .mapToInt(name -> Integer.parseInt(name.substring(PREFIX.length())))
                    .max()
                    .orElse(0);
        }
    }

    /** Why this release must leave the folder alone, if so. It takes any from before there were levels. */
    public static Optional<String> objectionTo(Path folder) throws IOException {
        int level = of(folder);
        return level < Levels.FIRST ? Optional.empty() : Levels.OWN.objectionTo("The folder " + folder, level);
    }

    public static void mark(Path folder, int level) throws IOException {
        Files.write(Files.createDirectories(folder).resolve(PREFIX + level), new byte[0]);
        Disk.sync(folder);
    }
}
