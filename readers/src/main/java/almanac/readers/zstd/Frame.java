package almanac.readers.zstd;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;

/**
 * What a frame's header says (RFC 8878, 3.1.1.1).
 *
 * @param contentBytes -1 if it doesn't say
 */
record Frame(long windowBytes, long contentBytes, boolean hasChecksum) {
    static final int MAGIC = 0xFD2FB528;

    /** The magic number, and the descriptor that tells the header's length. */
    static final int START_BYTES = 5;

    static boolean isSkippable(int magic) {
        return (magic & ~15) == 0x184D2A50;
    }

    static int headerBytes(int descriptor) {
        return START_BYTES + (isOneSegment(descriptor) ? 0 : 1) + dictionaryBytes(descriptor) + sizeBytes(descriptor);
    }

    static Frame read(ByteBuffer header) {
        require((int) number(header, Integer.BYTES) == MAGIC);
        int descriptor = (int) number(header, 1);
        int window = (int) number(header, isOneSegment(descriptor) ? 0 : 1);
        require((descriptor & 8) == 0 && number(header, dictionaryBytes(descriptor)) == 0);
        long content = switch (sizeBytes(descriptor)) {
            case 0 -> -1;
            case 2 -> 256 + number(header, 2);
            default -> number(header, sizeBytes(descriptor));
        };
        return new Frame(
                isOneSegment(descriptor) ? content : (8L + (window & 7)) << (7 + (window >> 3)),
                content,
                (descriptor & 4) != 0);
    }

    /** The next so many bytes, the lowest first. */
    static long number(ByteBuffer from, int bytes) {
        long number = 0;
        for (int at = 0; at < bytes; at++) {
            number |= (from.get() & 0xffL) << (Byte.SIZE * at);
        }
        return number;
    }

    /** Fails as the library does. */
    static void require(boolean holds) {
        if (!holds) {
            throw damaged();
        }
    }

    static ZstdException damaged() {
        return new ZstdException(Zstd.errCorruptionDetected(), "The data is damaged");
    }

    private static boolean isOneSegment(int descriptor) {
        return (descriptor & 32) != 0;
    }

    private static int dictionaryBytes(int descriptor) {
        return 1 << (descriptor & 3) >> 1;
    }

    private static int sizeBytes(int descriptor) {
        int flag = descriptor >> 6 & 3;
        return flag > 0 || isOneSegment(descriptor) ? 1 << flag : 0;
    }
}
