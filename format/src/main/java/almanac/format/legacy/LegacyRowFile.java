package almanac.format.legacy;

import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Words;
import almanac.format.keyed.FileLayout;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Records;
import almanac.format.keyed.StoredRows;
import com.github.luben.zstd.ZstdException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * A row file of format version 1. Its rows are in the order of their arrival.
 *
 * <pre>
 * header   'R', 1
 * frames   packed length, plain length, CRC-32C of those and the packed bytes (ints); whole records, as {@link FrameForm} says
 * trailer  CRC-32C of all the bytes before it (int)
 * </pre>
 */
public record LegacyRowFile(FileRef file, StoredRows.Ranges ranges) implements StoredRows {
    private static final int HEADER_BYTES = 2;
    private static final int FRAME_HEADER_BYTES = 3 * Integer.BYTES;
    private static final int FRAME_RECORD_BYTES = 128 << 10;

    /** Whether a row file is one of these. */
    public static boolean is(FileRef file) {
        return file.salt() == 0;
    }

    /** Hands over each frame's records, in a buffer that is used again. The file starts the array. */
    public static void read(FileRef file, byte[] bytes, Consumer<Records> each) {
        readFrames(bytes, HEADER_BYTES, framesEnd(file), each);
    }

    /** A place is a frame's offset. */
    @Override
    public int endPlace() {
        return framesEnd(file);
    }

    @Override
    public Window window(int place, int recordBytes) {
        int offset = Math.max(HEADER_BYTES, place);
        int left = framesEnd(file) - offset;
        long expected = (long) Math.max(recordBytes, FRAME_RECORD_BYTES) * file.length() / file.recordBytes();
        byte[] bytes = ranges.read(offset, (int) Math.min(left, expected + expected / 8 + 64));
        int length = frameBytes(bytes, 0, left);
        byte[] frames = length <= bytes.length ? bytes : ranges.read(offset, length);
        long held = recordBytes(frames, 0);
        while (held < recordBytes && length + FRAME_HEADER_BYTES <= frames.length) {
            int next = frameBytes(frames, length, left - length);
            if (length + next > frames.length) {
                break;
            }
            held += recordBytes(frames, length);
            length += next;
        }
        int end = length;
        return new Window(each -> readFrames(frames, 0, end, each), end == left ? 0 : offset + end);
    }

    private static void readFrames(byte[] bytes, int from, int to, Consumer<Records> each) {
        try (FrameUnpacker unpacker = new FrameUnpacker()) {
            for (int start = from; start < to; start += frameBytes(bytes, start, to - start)) {
                int packed = frameBytes(bytes, start, to - start) - FRAME_HEADER_BYTES;
                CRC32C crc = new CRC32C();
                crc.update(bytes, start, 2 * Integer.BYTES);
                crc.update(bytes, start + FRAME_HEADER_BYTES, packed);
                if (Words.getInt(bytes, start + 2 * Integer.BYTES) != (int) crc.getValue()) {
                    throw damage();
                }
                each.accept(unpacker.unpack(bytes, start + FRAME_HEADER_BYTES, packed, recordBytes(bytes, start)));
            }
        } catch (ZstdException e) {
            throw damage();
        }
    }

    private static int framesEnd(FileRef file) {
        return file.length() - FileLayout.TRAILER_BYTES;
    }

    /** The length of the frame whose header is at an offset, with that header. It can't be more than {@code most}. */
    private static int frameBytes(byte[] bytes, int offset, int most) {
        int packed = most < FRAME_HEADER_BYTES ? 0 : Words.getInt(bytes, offset);
        if (packed <= 0 || packed > most - FRAME_HEADER_BYTES) {
            throw damage();
        }
        return FRAME_HEADER_BYTES + packed;
    }

    private static int recordBytes(byte[] bytes, int offset) {
        return Words.getInt(bytes, offset + Integer.BYTES);
    }

    static CorruptFileException damage() {
        return new CorruptFileException("a frame of a row file fails its check");
    }
}
