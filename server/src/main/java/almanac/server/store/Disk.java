package almanac.server.store;

import almanac.engine.port.ObjectStore;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Whole reads and writes, and durable folders. */
public final class Disk {
    private Disk() {}

    /** Writes an object's pieces at their places in a file. */
    public static ObjectStore.Sink into(FileChannel channel) {
        return (position, piece) -> {
            try {
                write(channel, position, piece);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    /** The bytes of a file from a position on. */
    static Seal.Source from(FileChannel channel, long start) {
        long[] position = {start};
        return buffer -> {
            while (buffer.hasRemaining()) {
                int read = channel.read(buffer, position[0]);
                if (read < 0) {
                    throw new EOFException("the file is cut short");
                }
                position[0] += read;
            }
        };
    }

    static ByteBuffer read(FileChannel channel, long position, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        from(channel, position).fill(buffer);
        return buffer.flip();
    }

    static void write(FileChannel channel, long position, ByteBuffer bytes) throws IOException {
        for (long next = position; bytes.hasRemaining(); ) {
            next += channel.write(bytes, next);
        }
    }

    public static void sync(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder)) {
            channel.force(true);
        }
    }

    static Path createFolder(Path folder) throws IOException {
        Path parent = folder.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createFolder(parent);
            Files.createDirectories(folder);
            sync(parent);
        }
        return folder;
    }

    /** What a folder holds, in order. It is synced first: a killed process may have left entries that weren't. */
    static List<Path> durableFiles(Path folder) throws IOException {
        sync(createFolder(folder));
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }
}
