package almanac.format;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Names one immutable file. Every file ends in the CRC-32C of the bytes before it, which is repeated here. */
public record FileRef(Address address, int length, int checksum, int rows) {
    /** Refers to a file that is still in memory. */
    public static FileRef inline(byte[] file, int rows) {
        return new FileRef(new Address.Inline(file), file.length, trailer(MemorySegment.ofArray(file)), rows);
    }

    public static FileRef inlineKeyed(byte[] file) {
        return inline(file, KeyedFile.of(file).layout().rows());
    }

    /** Ends a file of metadata with its checksum. */
    static FileRef seal(Encoder content) {
        byte[] file = Arrays.copyOf(content.array(), content.size() + FileLayout.TRAILER_BYTES);
        MemorySegment bytes = MemorySegment.ofArray(file);
        bytes.set(FileLayout.INT, content.size(), crc(bytes));
        return inline(file, 0);
    }

    public FileRef at(Address moved) {
        return new FileRef(moved, length, checksum, rows);
    }

    /** Throws {@link CorruptFileException} unless these are the file's bytes. */
    public void verify(MemorySegment bytes) {
        if (bytes.byteSize() != length || trailer(bytes) != checksum || crc(bytes) != checksum) {
            throw new CorruptFileException("the file at " + address + " fails its checksum");
        }
    }

    public void encode(Encoder out) {
        switch (address) {
            case Address.Inline(byte[] bytes) -> out.number(0).bytes(bytes);
            case Address.Packed(long claim, int pack, int offset) ->
                out.number(1).number(claim).number(pack).number(offset);
            case Address.Stored(Address.Kind kind, long owner, long sequence) ->
                out.number(2 + kind.ordinal()).number(owner).number(sequence);
        }
        out.number(length).number(Integer.toUnsignedLong(checksum)).number(rows);
    }

    public static FileRef decode(Decoder in) {
        int tag = in.count();
        Address address = switch (tag) {
            case 0 -> new Address.Inline(in.bytes());
            case 1 -> new Address.Packed(in.number(), in.count(), in.count());
            default -> new Address.Stored(Address.Kind.values()[tag - 2], in.number(), in.number());
        };
        return new FileRef(address, in.count(), (int) in.number(), in.count());
    }

    private static int trailer(MemorySegment file) {
        return file.get(FileLayout.INT, file.byteSize() - FileLayout.TRAILER_BYTES);
    }

    private static int crc(MemorySegment file) {
        // In steps, because the JVM can't reach a safepoint inside one.
        int stepBytes = 256 << 10;
        long end = file.byteSize() - FileLayout.TRAILER_BYTES;
        CRC32C crc = new CRC32C();
        for (long position = 0; position < end; position += stepBytes) {
            crc.update(
                    file.asSlice(position, Math.min(stepBytes, end - position)).asByteBuffer());
        }
        return (int) crc.getValue();
    }
}
