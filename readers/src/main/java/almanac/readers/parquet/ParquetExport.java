package almanac.readers.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Schema;
import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/**
 * Streams a table as Parquet whose columns are all strings. Slices of rows become {@link #pages} on any thread, and
 * one thread {@link #add}s those up to row groups.
 */
public final class ParquetExport {
    private static final int GROUP_PACKED_BYTES = 4 << 20;
    private static final int GROUP_ROWS = 1 << 18;
    private static final int ZSTD_LEVEL = 1;

    /** What the footer takes for a column of a row group, apart from its name, here and once it is written. */
    private static final int FOOTER_BYTES_PER_CHUNK = 64;

    private record Group(long start, int rows, int[] packedBytes, long[] plainBytes) {}

    private final List<String> names;
    private final long version;
    private final List<Group> groups = new ArrayList<>();
    private Encoder[] chunks;
    private long[] plainBytes;
    private int rows;
    private int packedBytes;
    private long position = Footer.MAGIC.length();

    public ParquetExport(Schema schema, long version) {
        names = schema.columns();
        this.version = version;
        chunks = new Encoder[0];
        plainBytes = new long[0];
        startGroup();
    }

    public static byte[] start() {
        return Footer.MAGIC.getBytes(US_ASCII);
    }

    /** One page for each column, in a form for {@link #add}. The cells are in stored form. */
    public static byte[] pages(Schema schema, List<byte[]> keys, List<byte[]> cells) {
        Decoder[] stored = cells.stream().map(Decoder::new).toArray(Decoder[]::new);
        Encoder out = new Encoder().number(keys.size());
        Encoder plain = new Encoder(16 * keys.size());
        ByteBuffer length = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int column = 0; column < schema.columns().size() && !keys.isEmpty(); column++) {
            plain.clear();
            for (int row = 0; row < stored.length; row++) {
                byte[] value = column == schema.keyIndex() ? keys.get(row) : stored[row].bytes();
                plain.raw(length.putInt(0, value.length).array(), 0, Integer.BYTES)
                        .raw(value, 0, value.length);
            }
            byte[] packed = Zstd.compress(plain.toBytes(), ZSTD_LEVEL);
            PageHeader header = new PageHeader(PageType.DATA_PAGE, plain.size(), packed.length)
                    .setCrc(ColumnPages.checksum(packed))
                    .setData_page_header(new DataPageHeader(keys.size(), Encoding.PLAIN, Encoding.RLE, Encoding.RLE));
            byte[] head = written(to -> Util.writePageHeader(header, to));
            out.number(head.length + plain.size()).number(head.length + packed.length);
            out.raw(head, 0, head.length).raw(packed, 0, packed.length);
        }
        return out.toBytes();
    }

    /** Returns the next bytes of the file: a row group if these pages fill one, or else none. */
    public byte[] add(byte[] pages) {
        Decoder in = new Decoder(pages);
        int count = in.count();
        for (int column = 0; column < chunks.length && count > 0; column++) {
            plainBytes[column] += in.number();
            byte[] page = in.bytes();
            chunks[column].raw(page, 0, page.length);
            packedBytes += page.length;
        }
        rows += count;
        return packedBytes >= GROUP_PACKED_BYTES || rows >= GROUP_ROWS
                ? endGroup().toBytes()
                : new byte[0];
    }

    /** About the memory that it holds, or will need for the footer. */
    public long heldBytes() {
        long perGroup = names.stream()
                .mapToLong(name -> FOOTER_BYTES_PER_CHUNK + name.length())
                .sum();
        return 2 * (packedBytes + groups.size() * perGroup);
    }

    /** The rest of the file. */
    public byte[] end() {
        Encoder out = endGroup();
        List<SchemaElement> schema = new ArrayList<>(List.of(new SchemaElement("row").setNum_children(names.size())));
        names.forEach(name -> schema.add(new SchemaElement(name)
                .setType(Type.BYTE_ARRAY)
                .setRepetition_type(FieldRepetitionType.REQUIRED)
                .setConverted_type(ConvertedType.UTF8)
                .setLogicalType(LogicalType.STRING(new StringType()))));
        // Made one at a time as they are written, since the library's objects are many times their bytes.
        List<RowGroup> described = new AbstractList<>() {
            @Override
            public RowGroup get(int index) {
                return describe(groups.get(index));
            }

            @Override
            public int size() {
                return groups.size();
            }
        };
        FileMetaData footer = new FileMetaData(
                        1, schema, groups.stream().mapToLong(Group::rows).sum(), described)
                .setCreated_by("almanac")
                .setKey_value_metadata(List.of(new KeyValue("almanac.version").setValue(Long.toString(version))));
        byte[] bytes = written(to -> Util.writeFileMetaData(footer, to));
        byte[] tail = ByteBuffer.allocate(8)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(bytes.length)
                .put(start())
                .array();
        return out.raw(bytes, 0, bytes.length).raw(tail, 0, tail.length).toBytes();
    }

    private Encoder endGroup() {
        Encoder out = new Encoder(packedBytes);
        if (rows > 0) {
            groups.add(new Group(
                    position,
                    rows,
                    Arrays.stream(chunks).mapToInt(Encoder::size).toArray(),
                    plainBytes));
            Arrays.stream(chunks).forEach(chunk -> out.raw(chunk.array(), 0, chunk.size()));
            position += packedBytes;
            startGroup();
        }
        return out;
    }

    private void startGroup() {
        chunks = names.stream().map(_ -> new Encoder()).toArray(Encoder[]::new);
        plainBytes = new long[chunks.length];
        rows = 0;
        packedBytes = 0;
    }

    private RowGroup describe(Group group) {
        List<ColumnChunk> columns = new ArrayList<>();
        long start = group.start();
        for (int column = 0; column < names.size(); column++) {
            columns.add(new ColumnChunk(0)
                    .setMeta_data(new ColumnMetaData(
                            Type.BYTE_ARRAY,
                            List.of(Encoding.PLAIN),
                            List.of(names.get(column)),
                            CompressionCodec.ZSTD,
                            group.rows(),
                            group.plainBytes()[column],
                            group.packedBytes()[column],
                            start)));
            start += group.packedBytes()[column];
        }
        return new RowGroup(columns, Arrays.stream(group.plainBytes()).sum(), group.rows());
    }

    private interface Writing {
        void to(ByteArrayOutputStream out) throws IOException;
    }

    private static byte[] written(Writing writing) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try {
            writing.to(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toByteArray();
    }
}
