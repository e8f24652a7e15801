package almanac.format.block;

import almanac.format.CorruptFileException;
import almanac.format.Decoder;
import almanac.format.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Names one shard's share of some consecutive frames. The store, the link and a copy all have the same bytes.
 *
 * <pre>
 * blocks   of each frame, those that hold the shard's stripes
 * catalog  format version; the slices; the columns; the codecs, as numbers of columns; each frame's codec and {@link Frame};
 *          zeros up to a multiple of a block
 * </pre>
 *
 * @param checksum the catalog's CRC-32C. The catalog has the salts, so it vouches for every block
 */
public record Section(int blockBytes, int catalogBytes, int checksum) {
    private static final int FORMAT_VERSION = 1;

    /** Passes blocks on as they come. One thread at a time. */
    public static final class Writer {
        private final Slices slices;
        private final Consumer<ByteBuffer> output;
        private final List<Frame> frames = new ArrayList<>();
        private int blockBytes;

        public Writer(Slices slices, Consumer<ByteBuffer> output) {
            this.slices = slices;
            this.output = output;
        }

        /** Frames come in the order of the file. */
        public void add(Packer.Packed packed) {
            Frame frame = packed.frame().only(slices);
            frames.add(frame);
            blockBytes = Math.addExact(blockBytes, frame.blocks() * Blocks.BYTES);
            output.accept(packed.blocks().slice(frame.firstBlock() * Blocks.BYTES, frame.blocks() * Blocks.BYTES));
        }

        public Section finish() {
            Map<Codec, Integer> codecs = new LinkedHashMap<>();
            Map<Column, Integer> columns = new LinkedHashMap<>();
            frames.forEach(frame -> codecs.putIfAbsent(frame.codec(), codecs.size()));
            for (Codec codec : codecs.keySet()) {
                codec.columns().forEach(column -> columns.putIfAbsent(column, columns.size()));
            }
            Encoder out = new Encoder().number(FORMAT_VERSION).number(slices.first()).number(slices.count());
            out.list(List.copyOf(columns.keySet()), (column, to) -> to.bytes(column.encode()));
            out.list(
                    List.copyOf(codecs.keySet()),
                    (codec, to) -> to.list(codec.columns(), (column, _) -> to.number(columns.get(column))));
            out.list(frames, (frame, to) -> frame.encode(to.number(codecs.get(frame.codec()))));
            int padding = Math.floorMod(-out.size(), Blocks.BYTES);
            byte[] catalog = out.raw(new byte[padding], 0, padding).toBytes();
            output.accept(ByteBuffer.wrap(catalog));
            return new Section(blockBytes, catalog.length, checksumOf(catalog));
        }
    }

    /** Reads catalogs, and keeps one of each column and codec that they repeat. One thread at a time. */
    static final class Reader {
        private final Map<ByteBuffer, Column> knownColumns = new HashMap<>();
        private final Map<List<Column>, Codec> knownCodecs = new HashMap<>();

        List<Frame> frames(Section section, Source source, Slices slices) {
            byte[] catalog = new byte[section.catalogBytes()];
            source.copy(section.blockBytes(), catalog, 0, catalog.length);
            if (checksumOf(catalog) != section.checksum()) {
                throw new CorruptFileException("the catalog of a table's rows fails its checksum");
            }
            Decoder in = new Decoder(catalog).expectFormat(FORMAT_VERSION, "a section of rows");
            if (!slices.equals(new Slices(in.count(), in.count()))) {
                throw new CorruptFileException("a section of rows is of another shard");
            }
            List<Column> columns = in.list(_ -> column(in.bytes()));
            List<Codec> codecs =
                    in.list(_ -> knownCodecs.computeIfAbsent(in.list(_ -> columns.get(in.count())), Codec::new));
            return in.list(_ -> Frame.decode(in, codecs.get(in.count()), slices));
        }

        private Column column(byte[] encoded) {
            return knownColumns.computeIfAbsent(ByteBuffer.wrap(encoded), _ -> Column.decode(encoded));
        }
    }

    public int bytes() {
        return blockBytes + catalogBytes;
    }

    private static int checksumOf(byte[] catalog) {
        CRC32C crc = new CRC32C();
        crc.update(catalog);
        return (int) crc.getValue();
    }
}
