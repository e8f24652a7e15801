package almanac.server.copy;

import almanac.format.bytes.Address;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Output;
import almanac.format.keyed.FileRef;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * A file that a node makes for itself: its content, the CRC-32C of its name, and that of both, by which it is trusted after
 * a restart. Files are written over old ones, so a power cut may keep a new name and lose the new bytes.
 */
final class MadeFile {
    private static final ValueLayout.OfInt CHECKSUM = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private static final int TRAILER_BYTES = 2 * Integer.BYTES;

    private MadeFile() {}

    static void write(Path path, Consumer<Output> content, CopyDisk.Draft draft) {
        Steps steps = new Steps(draft);
        content.accept((bytes, length) -> steps.add(ByteBuffer.wrap(bytes, 0, length)));
        steps.add(ByteBuffer.wrap(bytesOf(checkOfName(path))));
        steps.add(ByteBuffer.wrap(bytesOf(steps.checksum())));
        steps.finish();
    }

    static MemorySegment content(MemorySegment file) {
        return file.asSlice(0, file.byteSize() - TRAILER_BYTES);
    }

    /** Throws {@link CorruptFileException} unless the file is whole, and was written under that name. */
    static void verify(Path path, MemorySegment file) {
        verifyEnd(path, file);
        int length = (int) file.byteSize();
        new FileRef(new Address.Inline(new byte[0]), length, file.get(CHECKSUM, length - Integer.BYTES), 0, 0)
                .verifyMapped(file);
    }

    /** The same, as far as its last bytes tell. */
    static void verifyEnd(Path path, MemorySegment file) {
        long length = file.byteSize();
        if (length <= TRAILER_BYTES || length > Integer.MAX_VALUE) {
            throw new CorruptFileException("a local file has been cut short");
        }
        if (file.get(CHECKSUM, length - TRAILER_BYTES) != checkOfName(path)) {
            throw new CorruptFileException("a local file wasn't written under its name");
        }
    }

    private static byte[] bytesOf(int check) {
        return ByteBuffer.allocate(Integer.BYTES)
                .order(CHECKSUM.order())
                .putInt(check)
                .array();
    }

    private static int checkOfName(Path path) {
        CRC32C crc = new CRC32C();
        crc.update(path.getFileName().toString().getBytes(StandardCharsets.UTF_8));
        return (int) crc.getValue();
    }
}
