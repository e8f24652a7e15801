package almanac.readers.parquet;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.dictionary.DictionaryValuesReader;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridDecoder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;

/** Reads the values of one column of a row group in batches, with one page in memory besides the dictionary. One thread at a time. */
final class ColumnPages {
    /** A header holds its page's least and greatest value. */
    private static final int MAX_HEADER_BYTES = 4 << 20;

    static final int BATCH_ROWS = 256;

    /** Of the text that is spelled for one batch, but for its last value. */
    private static final int BATCH_BYTES = 8 << 10;

    /** Its bounds, and about the text of a time or a number. */
    private static final int DICTIONARY_ENTRY_BYTES = 56;

    /**
     * @param heldBytes the most that reading holds of it
     * @param packedBytes its largest page as stored, which is held while it is unpacked
     * @param plainBytes all its pages, unpacked
     */
    record Sizes(long heldBytes, long packedBytes, long plainBytes) {}

    /** Those of one page that aren't null. */
    private interface Values {
        /** Makes the batch of the next ones: at least one, and at most so many. */
        void read(int wanted);
    }

    /** The values from {@link #next} on are still to be taken. A null is empty. */
    final Texts batch;

    int next;

    private final Column column;
    private final CompressionCodec codec;
    private final FileRange pages;
    private final Spelling spelling = new Spelling();
    private Texts dictionary = new Texts(0);
    private @Nullable RunLengthBitPackingHybridDecoder levels;
    private @Nullable Values values;
    private int leftInPage;

    /** Between two offsets, the levels that have been read and are in no batch yet. */
    private final byte[] present;

    private int presentFrom;
    private int presentTo;

    /** Of the value after the batch. */
    private @Nullable RuntimeException flaw;

    ColumnPages(Spool file, Column column, Footer.Chunk chunk, long rows) {
        this.column = column;
        present = new byte[(int) Math.min(rows, BATCH_ROWS)];
        batch = new Texts(present.length);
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
        long batchBytes = Math.min(pageBytes, Limits.ROW_BYTES) + 2 * BATCH_BYTES;
        return new Sizes(dictionaryBytes + pageBytes + batchBytes, packedBytes, plainBytes);
    }

    /** Reads the next batch if this one is used up. It throws only for a flaw in the next value. */
    void fill() throws IOException {
        while (next == batch.count) {
            if (flaw != null) {
                throw flaw;
            }
            while (leftInPage == 0) {
                readPage();
            }
            readBatch();
        }
    }

    private void readBatch() throws IOException {
        int rows = Math.min(leftInPage, present.length);
        int wanted = levels == null ? rows : readLevels(levels, rows);
        next = 0;
        batch.count = 0;
        try {
            if (wanted > 0) {
                requireNonNull(values, "a page lacks its values").read(wanted);
            }
        } catch (RuntimeException e) {
            flaw = e;
        }
        if (levels != null) {
            batch.spread(present, presentFrom, presentTo);
            presentFrom += batch.count;
        }
        leftInPage -= batch.count;
    }

    /** Reads so many, unless some are left over. Returns how many of their rows have a value. */
    private int readLevels(RunLengthBitPackingHybridDecoder from, int rows) throws IOException {
        if (presentFrom == presentTo) {
            for (int row = 0; row < rows; row++) {
                present[row] = (byte) Math.min(1, from.readInt());
            }
            presentFrom = 0;
            presentTo = rows;
        }
        int count = 0;
        for (int row = presentFrom; row < presentTo; row++) {
            count += present[row];
        }
        return count;
    }

    private void readPage() throws IOException {
        levels = null;
        values = null;
        batch.bytes = new byte[0];
        PageHeader header = nextHeader(pages);
        if (header.getType() == PageType.INDEX_PAGE) {
            pages.pass(header.getCompressed_page_size());
            return;
        }
        ByteBuffer page = ByteBuffer.wrap(unpack(header)).order(ByteOrder.LITTLE_ENDIAN);
        int count = valuesIn(header);
        if (header.getType() == PageType.DICTIONARY_PAGE) {
            if (count > (long) Byte.SIZE * page.remaining()) {
                throw new IOException("a dictionary lacks its values");
            }
            dictionary = new Texts(count);
            if (column.isString()) {
                dictionary.readStrings(page, count);
            } else {
                dictionary.spell(
                        readerOf(Encoding.PLAIN, page, count), column.text(), new Spelling(), count, Integer.MAX_VALUE);
            }
            return;
        }
        int levelBytes = levelBytes(header, page);
        int filled = count;
        if (column.mayBeNull()) {
            ByteBuffer runs = page.slice(page.position(), levelBytes);
            StatedSizes.checkRuns(runs, 1, count);
            filled = StatedSizes.countPresent(runs, count);
            levels = filled == count ? null : new RunLengthBitPackingHybridDecoder(1, ByteBufferInputStream.wrap(runs));
        }
        ByteBuffer rest = page.position(page.position() + levelBytes).slice();
        values = filled > 0 && rest.hasRemaining() ? valuesOf(encodingOf(header), rest, count, filled) : null;
        leftInPage = count;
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

    private Values valuesOf(Encoding encoding, ByteBuffer bytes, int count, int filled) throws IOException {
        StatedSizes.checkValues(encoding, bytes, count, filled);
        if (column.isString() && encoding == Encoding.PLAIN) {
            return wanted -> batch.readStrings(bytes, wanted);
        }
        ValuesReader reader = readerOf(encoding, bytes, count);
        return decoder(encoding).usesDictionary()
                ? wanted -> batch.lookUp(reader, dictionary, wanted)
                : wanted -> batch.spell(reader, column.text(), spelling, wanted, BATCH_BYTES);
    }

    private ValuesReader readerOf(Encoding encoding, ByteBuffer bytes, int count) throws IOException {
        if (column.isNumber() && encoding == Encoding.PLAIN) {
            return new PlainNumbers(bytes);
        }
        ValuesReader reader = decoder(encoding).usesDictionary()
                ? new DictionaryValuesReader(null)
                : decoder(encoding).getValuesReader(column.descriptor(), ValuesType.VALUES);
        reader.initFromPage(count, ByteBufferInputStream.wrap(bytes));
        return reader;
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
