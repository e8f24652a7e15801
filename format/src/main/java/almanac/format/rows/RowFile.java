package almanac.format.rows;

import almanac.format.bytes.Address;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.LittleEndian;
import almanac.format.keyed.FileLayout;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Records;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Some of an upload's rows in the order of their arrival, packed. This is the form that is stored and sent; a node that
 * answers from it first turns it into {@link RowGroups}.
 *
 * <pre>
 * header   'R', format version (a byte each)
 * frames   packed length, plain length, CRC-32C of those and the packed bytes (ints); whole records, as {@link FrameForm} says
 * trailer  CRC-32C of all the bytes before it (int)
 * </pre>
 */
public final class RowFile {
    public static final int HEADER_BYTES = 2;
    public static final int FRAME_HEADER_BYTES = 3 * Integer.BYTES;

    /** The records of a frame, unless it has just one. Both packing and unpacking then stay within a core's cache. */
    public static final int FRAME_BYTES = 128 << 10;

    /** The records of a file. Unpacked they stay below the 64 MiB that a {@link RowHashes hash's position} can address. */
    public static final int MAX_RECORD_BYTES = 48 << 20;

    static final byte MAGIC = 'R';
    private static final byte FORMAT_VERSION = 1;

    private RowFile() {}

    /** Whether a file with that first byte is one of these. */
    public static boolean startsWith(byte first) {
        return first == MAGIC;
    }

    /** Whole frames, in order. */
    public record Frames(List<byte[]> frames, int rows, int recordBytes) {

        public int packedBytes() {
            return frames.stream().mapToInt(frame -> frame.length).sum();
        }
    }

    /** Each of the frames by itself. It unpacks them, to count their rows. */
    public static List<Frames> apart(Frames all) {
        List<Frames> each = new ArrayList<>();
        for (byte[] frame : all.frames()) {
            readFrames(frame, 0, frame.length, records -> {
                int rows = 0;
                while (records.next()) {
                    rows++;
                }
                each.add(new Frames(List.of(frame), rows, recordBytes(frame, 0)));
            });
        }
        return each;
    }

    /** Packs records. One thread at a time. */
    public static final class Packer {
        private final List<byte[]> frames = new ArrayList<>();
        private final Encoder scratch = new Encoder(0);
        private @Nullable FramePacker packer;
        private final Encoder loose = new Encoder(0);
        private @Nullable ZstdCompressCtx zstd;
        private int looseRows;
        private int rows;
        private int recordBytes;

        public void add(byte[] key, byte[] cells) {
            Records.write(key, cells, loose);
            countLoose();
        }

        /** Adds one record. */
        public void add(byte[] source, int from, int to) {
            loose.raw(source, from, to - from);
            countLoose();
        }

        /** Adds so many records as a frame of their own. */
        public void addFrame(byte[] records, int length, int count) {
            packLoose();
            pack(records, length, count);
        }

        public int recordBytes() {
            return recordBytes + loose.size();
        }

        /** Returns all that was added, and starts over. */
        public Frames take() {
            packLoose();
            if (zstd != null) {
                zstd.close();
                zstd = null;
            }
            Frames taken = new Frames(List.copyOf(frames), rows, recordBytes);
            frames.clear();
            rows = 0;
            recordBytes = 0;
            return taken;
        }

        private void countLoose() {
            looseRows++;
            if (loose.size() >= FRAME_BYTES) {
                packLoose();
            }
        }

        private void packLoose() {
            pack(loose.array(), loose.size(), looseRows);
            loose.clear();
            looseRows = 0;
        }

        private void pack(byte[] records, int length, int count) {
            if (count == 0) {
                return;
            }
            if (zstd == null || packer == null) {
                zstd = new ZstdCompressCtx().setLevel(1).setMinMatch(7).setHashLog(8);
                packer = new FramePacker();
            }
            packer.pack(records, length, count, zstd, scratch.cutTo(0).skip(FRAME_HEADER_BYTES));
            byte[] frame = scratch.toBytes();
            LittleEndian.INTS.set(frame, 0, frame.length - FRAME_HEADER_BYTES);
            LittleEndian.INTS.set(frame, Integer.BYTES, length);
            LittleEndian.INTS.set(frame, 2 * Integer.BYTES, checkOf(frame, 0));
            frames.add(frame);
            rows += count;
            recordBytes += length;
        }
    }

    /** A file of these frames, which hold at least one row. It is still in memory. */
    public static FileRef seal(List<Frames> content) {
        int length =
                HEADER_BYTES + content.stream().mapToInt(Frames::packedBytes).sum();
        byte[] file = new byte[length + FileLayout.TRAILER_BYTES];
        file[0] = MAGIC;
        file[1] = FORMAT_VERSION;
        int position = HEADER_BYTES;
        int rows = 0;
        int recordBytes = 0;
        for (Frames frames : content) {
            for (byte[] frame : frames.frames()) {
                System.arraycopy(frame, 0, file, position, frame.length);
                position += frame.length;
            }
            rows += frames.rows();
            recordBytes += frames.recordBytes();
        }
        if (recordBytes > MAX_RECORD_BYTES) {
            throw new IllegalArgumentException("a row file can't hold " + recordBytes + " bytes");
        }
        int checksum = FileRef.crc(MemorySegment.ofArray(file));
        LittleEndian.INTS.set(file, length, checksum);
        return new FileRef(new Address.Inline(file), file.length, checksum, rows, 0, recordBytes);
    }

    /** Hands over each frame's records, in a buffer that is used again. The file starts the array. */
    public static void read(FileRef file, byte[] bytes, Consumer<Records> each) {
        if (bytes[0] != MAGIC || bytes[1] != FORMAT_VERSION) {
            throw new CorruptFileException("not a row file of format version " + FORMAT_VERSION);
        }
        readFrames(bytes, HEADER_BYTES, framesEnd(file), each);
    }

    /** As {@link #read}, for whole frames between two offsets. */
    public static void readFrames(byte[] bytes, int from, int to, Consumer<Records> each) {
        try (FrameUnpacker unpacker = new FrameUnpacker()) {
            for (int start = from; start < to; start += frameBytes(bytes, start, to - start)) {
                int packed = frameBytes(bytes, start, to - start) - FRAME_HEADER_BYTES;
                if ((int) LittleEndian.INTS.get(bytes, start + 2 * Integer.BYTES) != checkOf(bytes, start)) {
                    throw damage();
                }
                each.accept(unpacker.unpack(bytes, start + FRAME_HEADER_BYTES, packed, recordBytes(bytes, start)));
            }
        } catch (ZstdException e) {
            throw damage();
        }
    }

    /** The offset at which a file's last frame ends. */
    public static int framesEnd(FileRef file) {
        return file.length() - FileLayout.TRAILER_BYTES;
    }

    /** The length of the frame whose header is at an offset, with that header. It can't be more than {@code most}. */
    public static int frameBytes(byte[] bytes, int offset, int most) {
        int packed = most < FRAME_HEADER_BYTES ? 0 : (int) LittleEndian.INTS.get(bytes, offset);
        if (packed <= 0 || packed > most - FRAME_HEADER_BYTES) {
            throw damage();
        }
        return FRAME_HEADER_BYTES + packed;
    }

    /** The length of the records in the frame whose header is at an offset, unchecked. */
    public static int recordBytes(byte[] bytes, int offset) {
        return (int) LittleEndian.INTS.get(bytes, offset + Integer.BYTES);
    }

    private static int checkOf(byte[] bytes, int start) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, start, 2 * Integer.BYTES);
        crc.update(bytes, start + FRAME_HEADER_BYTES, (int) LittleEndian.INTS.get(bytes, start));
        return (int) crc.getValue();
    }

    static CorruptFileException damage() {
        return new CorruptFileException("a frame of a row file fails its check");
    }
}
