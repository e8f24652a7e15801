package almanac.readers.parquet;

import almanac.readers.csv.CsvFault;
import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;
import org.xerial.snappy.Snappy;

/** Unpacks pages, never beyond the size that their header states. */
final class Codecs {
    private Codecs() {}

    /** Fills {@code plain} from the same offset on at which the packed bytes start. */
    static void unpack(CompressionCodec codec, byte[] packed, byte[] plain, int offset) throws IOException {
        int length = packed.length - offset;
        int room = plain.length - offset;
        long unpacked = room == 0
                ? 0
                : switch (codec) {
                    case SNAPPY ->
                        Snappy.uncompressedLength(packed, offset, length) == room
                                ? Snappy.uncompress(packed, offset, length, plain, offset)
                                : -1;
                    case ZSTD -> Zstd.decompressByteArray(plain, offset, room, packed, offset, length);
                    case LZ4_RAW ->
                        LZ4Factory.safeInstance()
                                .safeDecompressor()
                                .decompress(packed, offset, length, plain, offset, room);
                    case GZIP ->
                        fill(
                                new GZIPInputStream(new ByteArrayInputStream(packed, offset, length), 16 << 10),
                                plain,
                                offset);
                    case BROTLI ->
                        fill(new BrotliInputStream(new ByteArrayInputStream(packed, offset, length)), plain, offset);
                    default ->
                        throw CsvFault.ofFile("the file is compressed with " + codec
                                + ". Write it with snappy, zstd, gzip, brotli or lz4_raw instead.");
                };
        if (unpacked != room) {
            throw new IOException("a page has another size than stated");
        }
    }

    private static int fill(InputStream stream, byte[] plain, int offset) throws IOException {
        try (stream) {
            int count = stream.readNBytes(plain, offset, plain.length - offset);
            return stream.read() < 0 ? count : -1;
        }
    }
}
