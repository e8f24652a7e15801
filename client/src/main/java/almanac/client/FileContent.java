package almanac.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A file as it was when the call began. One that is written to afterwards may be half old and half new. */
final class FileContent implements Content.Seekable {
    private final Path file;
    private final Map<String, Object> stamp;
    private final long length;
    private OptionalInt crc32c = OptionalInt.empty();

    FileContent(Path file) throws IOException {
        this.file = file;
        this.stamp = stampOf(file);
        this.length = (Long) Objects.requireNonNull(stamp.get("size"));
    }

    @Override
    public long length() {
        return length;
    }

    @Override
    public synchronized OptionalInt crc32c() {
        if (crc32c.isEmpty()) {
            try (FileChannel channel = FileChannel.open(file)) {
                crc32c = OptionalInt.of(FileChecksum.crc32c(channel, length));
            } catch (IOException failure) {
                throw new RefusedException(Payload.problemOf(failure));
            }
        }
        return crc32c;
    }

    @Override
    public Reading open(long from, long to) throws IOException {
        return read(from, to, ByteBuffer::allocate);
    }

    /** One buffer stays in the processor's cache, and is zeroed only once. */
    @Override
    public Reading scan(long from, long to) throws IOException {
        ByteBuffer only = ByteBuffer.allocate((int) Math.min(PIECE_BYTES, to - from));
        return read(from, to, bytes -> only.clear().limit(bytes));
    }

    private Reading read(long from, long to, IntFunction<ByteBuffer> buffers) throws IOException {
        requireUnchanged();
        FileChannel channel = FileChannel.open(file);
        return new Reading() {
            private long left = to - from;

            @Override
            public @Nullable ByteBuffer next() throws IOException {
                if (left == 0) {
                    return null;
                }
                ByteBuffer piece = buffers.apply((int) Math.min(PIECE_BYTES, left));
                if (channel.read(piece, to - left) <= 0) {
                    throw changed();
                }
                left -= piece.position();
                if (left == 0) {
                    requireUnchanged();
                }
                return piece.flip();
            }

            @Override
            public void close() throws IOException {
                channel.close();
            }
        };
    }

    private void requireUnchanged() throws IOException {
        try {
            if (stampOf(file).equals(stamp)) {
                return;
            }
        } catch (NoSuchFileException gone) {
            throw changed();
        }
        throw changed();
    }

    private ChangedException changed() {
        return new ChangedException(file + " changed while it was being read. Upload it once it is complete.");
    }

    /** Unlike the time of modification, ctime can't be set back. */
    private static Map<String, Object> stampOf(Path file) throws IOException {
        boolean unix = file.getFileSystem().supportedFileAttributeViews().contains("unix");
        return Files.readAttributes(file, unix ? "unix:size,fileKey,ctime" : "size,fileKey,lastModifiedTime");
    }
}
