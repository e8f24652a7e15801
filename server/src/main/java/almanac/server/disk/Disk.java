package almanac.server.disk;

import static java.util.Objects.requireNonNull;

import almanac.engine.port.ObjectStore;
import almanac.format.bytes.CorruptFileException;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/** Whole reads and writes, and durable folders. */
public final class Disk {
    /** Every folder that is in use has it. */
    public static final String IDENTITY_FILE = "identity";

    private static final long LEAST_FREE_BYTES = 1 << 20;
    public static final int READ_ATTEMPTS = 3;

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
    public static Seal.Source from(FileChannel channel, long start) {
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

    public static ByteBuffer read(FileChannel channel, long position, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        from(channel, position).fill(buffer);
        return buffer.flip();
    }

    /** As {@link #read}, where a disk's lasting error is damage like a bad checksum: a {@link CorruptFileException}. */
    public static ByteBuffer readOrCorrupt(FileChannel channel, long position, int length) {
        for (int attempt = 1; ; attempt++) {
            try {
                return read(channel, position, length);
            } catch (IOException e) {
                if (attempt == READ_ATTEMPTS) {
                    throw new CorruptFileException(
                            "it can't be read from byte " + position + " (" + e.getMessage() + ")");
                }
            }
        }
    }

    /** The same for a whole file. One that can't even be opened is no sign of damage. */
    public static byte[] readOrCorrupt(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return readOrCorrupt(channel, 0, Math.toIntExact(channel.size())).array();
        }
    }

    public static void write(FileChannel channel, long position, ByteBuffer bytes) throws IOException {
        for (long next = position; bytes.hasRemaining(); ) {
            next += channel.write(bytes, next);
        }
    }

    /** Whether a failure in a folder came from a want of space, and not from a fault. Java gives no error number. */
    public static boolean isFull(Path folder, IOException failure) {
        String message = String.valueOf(failure.getMessage());
        return message.contains("No space left")
                || message.contains("quota exceeded")
                || (Files.isDirectory(folder) && folder.toFile().getUsableSpace() < LEAST_FREE_BYTES);
    }

    public static void sync(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder)) {
            channel.force(true);
        }
    }

    /** Makes a folder and its parents, so that they outlast a power cut. */
    public static Path createFolder(Path folder, FileAttribute<?>... attributes) throws IOException {
        Path parent = folder.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createFolder(parent);
            Files.createDirectories(folder, attributes);
            sync(parent);
        }
        return folder;
    }

    /** As {@link #createFolder}, for its owner alone. One that exists stays as it is. */
    public static Path createPrivateFolder(Path folder) throws IOException {
        return createFolder(folder, permissions("rwx------"));
    }

    /**
     * Gives a file its whole content or leaves it as it was, and returns once that outlasts a power cut.
     *
     * @param permissions such as {@code rw-------}, less what the umask takes
     */
    public static void replace(Path file, String text, String permissions) throws IOException {
        Path folder = createFolder(requireNonNull(file.toAbsolutePath().getParent()));
        Path draft = Files.createTempFile(folder, file.getFileName() + ".", ".new", permissions(permissions));
        try {
            Files.writeString(draft, text, StandardOpenOption.SYNC);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
        sync(folder);
    }

    private static FileAttribute<?> permissions(String text) {
        return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(text));
    }

    /** What a folder holds, in order. It is synced first: a killed process may have left entries that weren't. */
    public static List<Path> durableFiles(Path folder) throws IOException {
        sync(createFolder(folder));
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }
}
