import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The file that {@code almanac bench csv} writes. The peers rely on its fixed layout and check nothing, which is to their
 * advantage.
 */
record Csv(MemorySegment lines) {
    static final int LINE_BYTES = 27;
    static final int KEY_BYTES = 12;
    static final int VALUE_OFFSET = KEY_BYTES + 1;
    static final int VALUE_BYTES = LINE_BYTES - VALUE_OFFSET - 1;
    private static final int CHUNK_BYTES = 300_000 * LINE_BYTES;

    static Csv map(String file) throws IOException {
        try (FileChannel channel = FileChannel.open(Path.of(file))) {
            MemorySegment all = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.global());
            return new Csv(all.asSlice("sku,price,team\n".length()));
        }
    }

    long rows() {
        return lines.byteSize() / LINE_BYTES;
    }

    int chunks() {
        return (int) Math.ceilDiv(lines.byteSize(), CHUNK_BYTES);
    }

    /** About 8 MB of whole lines. */
    byte[] chunk(int number) {
        long from = (long) number * CHUNK_BYTES;
        return lines.asSlice(from, Math.min(CHUNK_BYTES, lines.byteSize() - from)).toArray(ValueLayout.JAVA_BYTE);
    }

    long randomRow() {
        return ThreadLocalRandom.current().nextLong(rows());
    }

    byte[] randomKey() {
        return bytes(randomRow(), 0, KEY_BYTES);
    }

    byte[] bytes(long row, int offset, int length) {
        return lines.asSlice(row * LINE_BYTES + offset, length).toArray(ValueLayout.JAVA_BYTE);
    }
}
