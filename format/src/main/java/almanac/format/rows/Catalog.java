package almanac.format.rows;

import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Tagged;
import almanac.format.bytes.Words;
import almanac.format.codec.Codec;
import almanac.format.codec.Codecs;
import almanac.format.keyed.FileLayout;
import almanac.format.keyed.FileRef;
import almanac.format.legacy.LegacyRowFile;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The end of a {@link RowFile}, which says what its blocks hold. An instance reads catalogs, and keeps one of each codec
 * that they repeat. One thread at a time.
 *
 * <pre>
 * catalog  the {@link Codecs}; for each {@link Frame} its codec's number, and itself; {@link Tagged} fields
 * footer   the catalog's length, and its CRC-32C or else 1 (ints)
 * </pre>
 *
 * A file's reference has that checksum as its salt, and the catalog has the frames' salts. So the reference vouches for each
 * block, though the others are never read.
 */
final class Catalog {
    /** The footer and the file's trailer. */
    static final int END_BYTES = 2 * Integer.BYTES + FileLayout.TRAILER_BYTES;

    private static final int LAST_TAG = 0;

    /** Most catalogs come with the first read. */
    private static final int FIRST_READ_BYTES = 16 << 10;

    private final Codecs codecs = new Codecs();

    /** With the footer. */
    static byte[] of(List<Frame> frames) {
        List<Codec> used = frames.stream().map(Frame::codec).distinct().toList();
        Encoder out = new Encoder();
        Codecs.encode(used, out);
        out.list(frames, (frame, to) -> frame.encode(to.number(used.indexOf(frame.codec()))));
        new Tagged().encode(out);
        int length = out.size();
        byte[] bytes = out.skip(2 * Integer.BYTES).toBytes();
        Words.setInt(bytes, length, length);
        Words.setInt(bytes, length + Integer.BYTES, checksumOf(bytes, length));
        return bytes;
    }

    /** The source has the file, or what {@link RowFile#upgrade} made of it. */
    List<OpenFrame> read(FileRef file, Source source) {
        long end = source.size() - END_BYTES;
        if (end < RowFile.HEADER_BYTES) {
            throw damage();
        }
        long guessed = Math.max(0, end - FIRST_READ_BYTES);
        source.expect(guessed, (int) (source.size() - guessed));
        byte[] footer = new byte[END_BYTES];
        source.copy(end, footer, 0, END_BYTES);
        int length = Words.getInt(footer, 0);
        if (length <= 0 || length > end) {
            throw damage();
        }
        byte[] catalog = new byte[length];
        source.expect(end - length, length);
        source.copy(end - length, catalog, 0, length);
        if (checksumOf(catalog, length)
                != (LegacyRowFile.is(file) ? Words.getInt(footer, Integer.BYTES) : file.salt())) {
            throw damage();
        }
        return place(new Decoder(catalog), source);
    }

    long codecHeapBytes() {
        return codecs.heapBytes();
    }

    private List<OpenFrame> place(Decoder in, Source source) {
        List<Codec> used = codecs.decode(in);
        List<OpenFrame> frames = new ArrayList<>();
        int origin = RowFile.HEADER_BYTES;
        for (Frame frame : in.list(_ -> Frame.decode(used.get(in.count()), in))) {
            frames.add(new OpenFrame(frame, source, origin));
            origin += frame.blockBytes();
        }
        Tagged.decode(in, LAST_TAG, "a row file");
        return frames;
    }

    /** Never 0, which marks a {@link LegacyRowFile}. */
    private static int checksumOf(byte[] catalog, int length) {
        CRC32C crc = new CRC32C();
        crc.update(catalog, 0, length);
        return (int) Math.max(1, crc.getValue());
    }

    private static CorruptFileException damage() {
        return new CorruptFileException("the catalog of a row file fails its checksum");
    }
}
