package almanac.readers.parquet;

import almanac.readers.csv.RowText;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Dictionary;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.dictionary.DictionaryValuesReader;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridDecoder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/** Reads the values of one column of a row group, with one page in memory besides the dictionary. One thread at a time. */
final class ColumnPages {
    /** A header holds its page's least and greatest value. */
    private static final int MAX_HEADER_BYTES = 4 << 20;

    /** The library makes an object of each string in a dictionary. */
    private static final int DICTIONARY_ENTRY_BYTES = 56;

    /**
     * @param heldBytes the most that reading holds of it
     * @param packedBytes its largest page as stored, which is held while it is unpacked
     * @param plainBytes all its pages, unpacked
     */
    record Sizes(long heldBytes, long packedBytes, long plainBytes) {}

    /** Those of one page. */
    private interface Values {
        void appendNext(RowText row);
    }

    private record StringDictionary(PlainStrings page, int[] starts) {}

    private final Column column;
    private final CompressionCodec codec;
    private final FileRange pages;
    private @Nullable Dictionary dictionary;
    private @Nullable StringDictionary strings;
    private @Nullable RunLengthBitPackingHybridDecoder levels;
    private @Nullable Values values;
    private int leftInPage;

    ColumnPages(Spool file, Column column, Footer.Chunk chunk) {
        this.column = column;
        codec = chunk.codec();
        pages = new FileRange(file, chunk.start(), chunk.end());
    }

    /** Reads and checks only the pages' headers. */
    static Sizes measure(Spool file, Footer.Chunk chunk, long rows) {
        FileRange pages = new FileRange(file, chunk.start(), chunk.end());
        long dictionaryBytes = 0;
        long pageBytes = 0;
        long packedBytes = 0;
        long plainBytes = 0;
        for (long left = rows; left > 0; ) {
            PageHeader header = nextHeader(pages);
            int size = header.getUncompressed_page_size();
            if (header.getType() == PageType.DICTIONARY_PAGE) {
                dictionaryBytes += size + (long) DICTIONARY_ENTRY_BYTES * valuesIn(header);
            } else if (header.getType() != PageType.INDEX_PAGE) {
                left -= valuesIn(header);
                pageBytes = Math.max(
                        pageBytes, size + StatedSizes.decoderBytes(encodingOf(header), valuesIn(header), size));
            }
            if (left < 0) {
                throw FileRange.damaged("a column has more rows than its row group");
            }
            packedBytes = Math.max(packedBytes, header.getCompressed_page_size());
            plainBytes += size;
            pages.pass(header.getCompressed_page_size());
        }
        return new Sizes(dictionaryBytes + pageBytes, packedBytes, plainBytes);
    }

    /** Appends nothing for a null. */
    void appendNext(RowText row) throws IOException {
        while (leftInPage == 0) {
            readPage();
        }
        leftInPage--;
        if (levels == null || levels.readInt() != 0) {
            if (values == null) {
                throw new IOException("a page lacks its values");
            }
            values.appendNext(row);
        }
    }

    private void readPage() throws IOException {
        levels = null;
        values = null;
        PageHeader header = nextHeader(pages);
        if (header.getType() == PageType.INDEX_PAGE) {
            pages.pass(header.getCompressed_page_size());
            return;
        }
        ByteBuffer page = ByteBuffer.wrap(unpack(header)).order(ByteOrder.LITTLE_ENDIAN);
        int count = valuesIn(header);
        if (header.getType() == PageType.DICTIONARY_PAGE) {
            if (column.isString()) {
                PlainStrings entries = new PlainStrings(page);
                strings = new StringDictionary(
                        entries, IntStream.generate(entries::next).limit(count).toArray());
            } else {
                dictionary = dictionaryOf(page.array(), count);
            }
            return;
        }
        int levelBytes = levelBytes(header, page);
        int present = count;
        if (column.mayBeNull()) {
            ByteBuffer runs = page.slice(page.position(), levelBytes);
            StatedSizes.checkRuns(runs, 1, count);
            present = StatedSizes.countPresent(runs, count);
            levels = new RunLengthBitPackingHybridDecoder(1, ByteBufferInputStream.wrap(runs));
        }
        ByteBuffer rest = page.position(page.position() + levelBytes).slice();
        values = present > 0 && rest.hasRemaining() ? valuesOf(encodingOf(header), rest, count, present) : null;
        leftInPage = count;
    }

    private Dictionary dictionaryOf(byte[] page, int count) throws IOException {
        if (column.descriptor().getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BOOLEAN) {
            return new BooleanDictionary(page, count);
        }
        DictionaryPage entries = new DictionaryPage(BytesInput.from(page), count, decoder(Encoding.PLAIN));
        return entries.getEncoding().initDictionary(column.descriptor(), entries);
    }

    /** Moves to where the levels start, which say what is null. */
    private int levelBytes(PageHeader header, ByteBuffer page) throws IOException {
        if (header.getType() == PageType.DATA_PAGE_V2) {
            page.position(header.getData_page_header_v2().getRepetition_levels_byte_length());
            return header.getData_page_header_v2().getDefinition_levels_byte_length();
        }
        if (column.mayBeNull() && header.getData_page_header().getDefinition_level_encoding() != Encoding.RLE) {
            throw new IOException("a page's nulls have an obsolete encoding");
        }
        return column.mayBeNull() ? page.getInt() : 0;
    }

    private Values valuesOf(Encoding encoding, ByteBuffer bytes, int count, int present) throws IOException {
        StatedSizes.checkValues(encoding, bytes, count, present);
        if (column.isString() && encoding == Encoding.PLAIN) {
            PlainStrings page = new PlainStrings(bytes);
            return row -> page.appendTo(row, page.next());
        }
        ValuesReader reader = decoder(encoding).usesDictionary()
                ? dictionaryReader()
                : decoder(encoding).getValuesReader(column.descriptor(), ValuesType.VALUES);
        reader.initFromPage(count, ByteBufferInputStream.wrap(bytes));
        if (decoder(encoding).usesDictionary()
                && strings instanceof StringDictionary(PlainStrings page, int[] starts)) {
            return row -> page.appendTo(row, starts[reader.readValueDictionaryId()]);
        }
        return row -> column.text().append(reader, row);
    }

    private ValuesReader dictionaryReader() {
        return dictionary instanceof BooleanDictionary booleans
                ? booleans.reader()
                : new DictionaryValuesReader(dictionary);
    }

    private byte[] unpack(PageHeader header) throws IOException {
        byte[] packed = pages.readBytes(header.getCompressed_page_size());
        if (header.isSetCrc() && header.getCrc() != checksum(packed)) {
            throw new IOException("a page fails its checksum");
        }
        DataPageHeaderV2 second = header.getType() == PageType.DATA_PAGE_V2 ? header.getData_page_header_v2() : null;
        if (codec == CompressionCodec.UNCOMPRESSED || (second != null && !second.isIs_compressed())) {
            if (packed.length != header.getUncompressed_page_size()) {
                throw new IOException("a page has another size than stated");
            }
            return packed;
        }
        // The second version leaves its levels unpacked.
        int offset = second == null
                ? 0
                : second.getRepetition_levels_byte_length() + second.getDefinition_levels_byte_length();
        byte[] plain = new byte[header.getUncompressed_page_size()];
        System.arraycopy(packed, 0, plain, 0, offset);
        Codecs.unpack(codec, packed, plain, offset);
        return plain;
    }

    static int checksum(byte[] page) {
        CRC32 crc = new CRC32();
        crc.update(page);
        return (int) crc.getValue();
    }

    private static PageHeader nextHeader(FileRange pages) {
        PageHeader header = pages.read(new PageHeader(), MAX_HEADER_BYTES, "a page's header");
        int packed = header.getCompressed_page_size();
        if (packed < 0 || packed > pages.left() || header.getUncompressed_page_size() < 0 || valuesIn(header) < 0) {
            throw FileRange.damaged("a page doesn't fit its column");
        }
        return header;
    }

    /** Negative if the header lacks what its type needs. */
    private static int valuesIn(PageHeader header) {
        return switch (header.getType()) {
            case DATA_PAGE ->
                header.isSetData_page_header() ? header.getData_page_header().getNum_values() : -1;
            case DATA_PAGE_V2 ->
                header.isSetData_page_header_v2()
                        ? header.getData_page_header_v2().getNum_values()
                        : -1;
            case DICTIONARY_PAGE ->
                header.isSetDictionary_page_header()
                        ? header.getDictionary_page_header().getNum_values()
                        : -1;
            case INDEX_PAGE -> 0;
        };
    }

    private static Encoding encodingOf(PageHeader header) {
        return header.getType() == PageType.DATA_PAGE
                ? header.getData_page_header().getEncoding()
                : header.getData_page_header_v2().getEncoding();
    }

    private static org.apache.parquet.column.Encoding decoder(Encoding stated) {
        return org.apache.parquet.column.Encoding.valueOf(stated.name());
    }
}
