package almanac.server.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;

/** What a node's folder holds. */
public record Footprint(long bytes, long files) {
    public static Footprint of(Path folder) {
        var counter = new SimpleFileVisitor<Path>() {
            long bytes;
            long files;

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                bytes += attributes.size();
                files++;
                return FileVisitResult.CONTINUE;
            }

            // The node deletes files while they are being counted.
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException gone) {
                return FileVisitResult.CONTINUE;
            }
        };
        try {
            Files.walkFileTree(folder.toRealPath(), counter);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Footprint(counter.bytes, counter.files);
    }
}
