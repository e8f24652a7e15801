package almanac.readers.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.readers.csv.CsvFault;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;

/** What reading needs of a file's footer, checked against the file's size. Methods throw {@link CsvFault}. */
public record Footer(List<Column> columns, List<Group> groups) {
    static final String MAGIC = "PAR1";

    private static final int TAIL_BYTES = 8;

    /** The most memory that Thrift's objects take for each byte that they are read from. */
    private static final int EXPANSION = 32;

    /** A row group that has rows. */
    public record Group(long rows, List<Chunk> chunks) {}

    /** One column of a row group. */
    record Chunk(long start, long end, CompressionCodec codec) {}

    /** What {@link #read} needs. */
    public static long memoryFor(Spool file) {
        return EXPANSION * lengthIn(file);
    }

    public static Footer read(Spool file) {
        long end = file.size() - TAIL_BYTES;
        long start = end - lengthIn(file);
        FileMetaData stated = new FileRange(file, start, end).read(new FileMetaData(), end - start, "its footer");
        List<Column> columns = columnsOf(stated.getSchema());
        List<Integer> order =
                PandasIndex.order(stated, columns.stream().map(Column::name).toList());
        List<Group> groups = new ArrayList<>();
        long rows = 0;
        long bytes = 0;
        for (RowGroup group : stated.getRow_groups()) {
            if (group.getNum_rows() < 0 || (group.getNum_rows() > 0 && group.getColumnsSize() != columns.size())) {
                throw FileRange.damaged("a row group doesn't fit its columns");
            }
            Limits.checkUpload(group.getNum_rows(), 0);
            rows += group.getNum_rows();
            if (group.getNum_rows() > 0) {
                List<Chunk> chunks = order.stream()
                        .map(position -> chunkOf(group.getColumns().get(position), group.getNum_rows(), start))
                        .toList();
                bytes += chunks.stream()
                        .mapToLong(chunk -> chunk.end - chunk.start)
                        .sum();
                groups.add(new Group(group.getNum_rows(), chunks));
            }
        }
        if (rows != stated.getNum_rows() || bytes > start) {
            throw FileRange.damaged("its row groups don't add up to it");
        }
        Limits.checkUpload(rows, 0);
        return new Footer(order.stream().map(columns::get).toList(), groups);
    }

    public List<String> names() {
        return columns.stream().map(column -> column.name().strip()).toList();
    }

    private static long lengthIn(Spool file) {
        long size = file.size();
        if (size == 0) {
            throw ErrorCode.EMPTY_UPLOAD.because("The file is empty. Check the job that wrote it.");
        }
        String head =
                new String(new FileRange(file, 0, size).readBytes((int) Math.min(size, MAGIC.length())), ISO_8859_1);
        if (!head.equals(MAGIC)) {
            throw CsvFault.ofFile(
                    head.equals("PARE")
                            ? "the file is encrypted. Write it without encryption."
                            : "the file is not Parquet. Give its format with format=, and any compression with Content-Encoding.");
        }
        byte[] tail =
                new FileRange(file, Math.max(0, size - TAIL_BYTES), size).readBytes((int) Math.min(size, TAIL_BYTES));
        long length = Integer.toUnsignedLong(
                ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt());
        if (!new String(tail, ISO_8859_1).endsWith(MAGIC) || length > size - TAIL_BYTES - MAGIC.length()) {
            throw CsvFault.ofFile("the file has no Parquet footer, so it was cut short. Send the whole file.");
        }
        return length;
    }

    private static List<Column> columnsOf(List<SchemaElement> schema) {
        List<SchemaElement> fields = schema.subList(Math.min(1, schema.size()), schema.size());
        for (SchemaElement field : fields) {
            if (field.getNum_children() > 0 || field.getRepetition_type() == FieldRepetitionType.REPEATED) {
                throw CsvFault.ofFile("column " + Problem.quote(field.getName())
                        + " is a list, a map or a struct. Write it as text (DuckDB: to_json), or leave it out.");
            }
        }
        if (fields.isEmpty() || schema.getFirst().getNum_children() != fields.size()) {
            throw FileRange.damaged("its columns don't add up");
        }
        // One more than a file may have with its delete column, so that it is refused.
        return fields.stream().limit(Limits.COLUMNS + 2).map(Column::of).toList();
    }

    private static Chunk chunkOf(ColumnChunk chunk, long rows, long footerStart) {
        if (chunk.isSetCrypto_metadata()
                || (chunk.isSetFile_path() && !chunk.getFile_path().isEmpty())) {
            throw CsvFault.ofFile("a column is encrypted or lies in another file. Send plain, whole files.");
        }
        ColumnMetaData stated = chunk.getMeta_data();
        if (stated == null || stated.getNum_values() != rows) {
            throw FileRange.damaged("a column lacks some rows");
        }
        long dictionary = stated.getDictionary_page_offset();
        long start = dictionary > 0 ? Math.min(dictionary, stated.getData_page_offset()) : stated.getData_page_offset();
        long length = stated.getTotal_compressed_size();
        if (start < MAGIC.length() || length < 0 || length > footerStart - start) {
            throw FileRange.damaged("a column lies outside it");
        }
        return new Chunk(start, start + length, stated.getCodec());
    }
}
