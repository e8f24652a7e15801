package almanac.format.rows;

import almanac.format.bytes.Address;
import almanac.format.bytes.Words;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileLayout;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Records;
import almanac.format.keyed.StoredRows;
import almanac.format.legacy.LegacyRowFile;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Some of an upload's rows, packed. The store, the links and the copies all have these same bytes, and a lookup reads them
 * in place.
 *
 * <pre>
 * header   'R', format version; zeros up to a block's length
 * frames   the blocks of each {@link Frame}
 * catalog  see {@link Catalog}
 * trailer  CRC-32C of all the bytes before it (int)
 * </pre>
 */
public final class RowFile {
    static final int HEADER_BYTES = Blocks.BYTES;

    private static final byte MAGIC = 'R';
    private static final byte FORMAT_VERSION = 2;

    private RowFile() {}

    /** Whether a file with that first byte is one of these. */
    public static boolean startsWith(byte first) {
        return first == MAGIC;
    }

    /** Whole frames, in order. */
    public record Frames(List<PackedFrame> frames) {
        public static Frames joined(List<Frames> pieces) {
            return new Frames(
                    pieces.stream().flatMap(piece -> piece.frames.stream()).toList());
        }

        public List<Frames> apart() {
            return frames.stream().map(frame -> new Frames(List.of(frame))).toList();
        }

        public int rows() {
            return frames.stream().mapToInt(packed -> packed.frame().rows()).sum();
        }

        public int recordBytes() {
            return frames.stream()
                    .mapToInt(packed -> packed.frame().recordBytes())
                    .reduce(0, Math::addExact);
        }

        public int packedBytes() {
            return frames.stream().mapToInt(packed -> packed.blocks().length).sum();
        }
    }

    /** A file of these frames. It is still in memory. */
    public static FileRef seal(List<Frames> content) {
        Frames all = Frames.joined(content);
        byte[] catalog =
                Catalog.of(all.frames().stream().map(PackedFrame::frame).toList());
        byte[] file = new byte[HEADER_BYTES + all.packedBytes() + catalog.length + FileLayout.TRAILER_BYTES];
        ByteBuffer out = ByteBuffer.wrap(file).put(MAGIC).put(FORMAT_VERSION).position(HEADER_BYTES);
        all.frames().forEach(frame -> out.put(frame.blocks()));
        out.put(catalog);
        int checksum = FileRef.crc(MemorySegment.ofArray(file));
        Words.setInt(file, out.position(), checksum);
        int salt = Words.getInt(catalog, catalog.length - Integer.BYTES);
        return new FileRef(new Address.Inline(file), file.length, checksum, all.rows(), salt, all.recordBytes());
    }

    /** Whether a node must {@link #upgrade} the file before it can answer from it. */
    public static boolean needsUpgrade(FileRef file) {
        return LegacyRowFile.is(file);
    }

    /** The rows of an earlier release's file in today's format. Every node makes the same bytes. */
    public static byte[] upgrade(FileRef file, byte[] bytes, KeyHash hash) {
        return seal(List.of(unseal(file, bytes, hash))).inlineBytes();
    }

    /** Throws {@link CorruptFileException} unless the source ends as the file or its upgrade does. It reads no block. */
    public static void verifyCatalog(FileRef file, Source source) {
        new Catalog().read(file, source);
    }

    /** The frames of a file that has passed its checksum, for another file. */
    public static Frames unseal(FileRef file, byte[] bytes, KeyHash hash) {
        if (LegacyRowFile.is(file)) {
            RowPacker packer = new Packing(hash).packer();
            LegacyRowFile.read(file, bytes, packer::addAll);
            return packer.take();
        }
        return new Frames(new Catalog()
                .read(file, Source.of(bytes)).stream()
                        .map(in -> new PackedFrame(
                                in.frame(),
                                Arrays.copyOfRange(
                                        bytes,
                                        in.origin(),
                                        in.origin() + in.frame().blockBytes())))
                        .toList());
    }

    /** Hands over a whole file's records in the order in which they came, in a buffer that is used again. */
    public static void read(FileRef file, byte[] bytes, Consumer<Records> each) {
        if (LegacyRowFile.is(file)) {
            LegacyRowFile.read(file, bytes, each);
        } else {
            new Catalog().read(file, Source.of(bytes)).forEach(frame -> new FrameScan(frame).asSent(each));
        }
    }

    /** Opens a file that stays in the store. Its windows have the rows in their stored order. */
    public static StoredRows inStore(FileRef file, StoredRows.Ranges ranges) {
        return LegacyRowFile.is(file) ? new LegacyRowFile(file, ranges) : new StoredRowFile(file, ranges);
    }
}
