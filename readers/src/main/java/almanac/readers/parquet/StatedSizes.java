package almanac.readers.parquet;

import almanac.engine.core.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesReader;
import org.apache.parquet.format.Encoding;

/** Checks the sizes inside a page by which the library's decoders allocate. A few bytes could ask for gigabytes. */
final class StatedSizes {
    /** Writers fill up the last run or block of a page. */
    private static final int SLACK_VALUES = 1 << 14;

    private StatedSizes() {}

    /** The most that the decoders of a page take besides the page, once it has passed these checks. */
    static long decoderBytes(Encoding encoding, int values, int pageBytes) {
        long mostValues = (long) values + SLACK_VALUES;
        long mostPacked = Math.min(mostValues, 8L * pageBytes + SLACK_VALUES);
        return Integer.BYTES * mostPacked
                + switch (encoding) {
                    case DELTA_BINARY_PACKED, DELTA_LENGTH_BYTE_ARRAY -> Long.BYTES * mostValues;
                    case DELTA_BYTE_ARRAY -> 2 * Long.BYTES * mostValues + Limits.ROW_BYTES;
                    case BYTE_STREAM_SPLIT -> pageBytes;
                    case RLE, RLE_DICTIONARY, PLAIN_DICTIONARY -> Integer.BYTES * mostPacked;
                    default -> 0;
                };
    }

    /**
     * Looks only as far as the decoder will, since writers leave padding and empty runs after the last value.
     *
     * @param values counts the nulls too
     * @param present those that are not null
     */
    static void checkValues(Encoding encoding, ByteBuffer page, int values, int present) throws IOException {
        ByteBufferInputStream in = ByteBufferInputStream.wrap(page);
        switch (encoding) {
            case RLE -> checkRuns(in.slice(BytesUtils.readIntLittleEndian(in)), 1, present);
            case RLE_DICTIONARY, PLAIN_DICTIONARY -> {
                int width = in.available() == 0 ? 0 : in.read();
                checkRuns(in.slice(in.available()), width, present);
            }
            case DELTA_BINARY_PACKED, DELTA_LENGTH_BYTE_ARRAY -> checkDeltas(page, values);
            case DELTA_BYTE_ARRAY -> {
                int count = checkDeltas(page, values);
                DeltaBinaryPackingValuesReader prefixes = new DeltaBinaryPackingValuesReader();
                prefixes.initFromPage(values, in);
                for (int index = 0; index < count; index++) {
                    require(Integer.compareUnsigned(prefixes.readInteger(), Limits.ROW_BYTES) <= 0);
                }
                checkDeltas(in.slice(in.available()), values);
            }
            default -> {}
        }
    }

    /** For the hybrid of run lengths and bit packing. */
    static void checkRuns(ByteBuffer runs, int width, int values) throws IOException {
        ByteBufferInputStream in = ByteBufferInputStream.wrap(runs);
        for (long seen = 0; seen < values && in.available() > 0; ) {
            int header = BytesUtils.readUnsignedVarInt(in);
            long count = Integer.toUnsignedLong(header) >>> 1;
            boolean isPacked = (header & 1) == 1;
            require(count > 0 && (!isPacked || 8 * count <= Math.min(values, 8L * runs.remaining()) + SLACK_VALUES));
            seen += isPacked ? 8 * count : count;
            in.skipFully(Math.min(in.available(), isPacked ? count * width : Math.ceilDiv(width, 8)));
        }
    }

    /** How many of a page's values are not null. Its levels, of one bit each, have passed {@link #checkRuns}. */
    static int countPresent(ByteBuffer levels, int values) throws IOException {
        ByteBufferInputStream in = ByteBufferInputStream.wrap(levels);
        int present = 0;
        for (int left = values; left > 0; ) {
            int header = BytesUtils.readUnsignedVarInt(in);
            if ((header & 1) == 0) {
                int repeats = Math.min(left, header >>> 1);
                present += in.read() == 0 ? 0 : repeats;
                left -= repeats;
                continue;
            }
            for (int bytes = header >>> 1; bytes > 0 && left > 0; bytes--) {
                int bits = Math.min(left, Byte.SIZE);
                present += Integer.bitCount(in.read() & ((1 << bits) - 1));
                left -= bits;
            }
        }
        return present;
    }

    /** Returns how many values there are. */
    private static int checkDeltas(ByteBuffer deltas, int values) throws IOException {
        ByteBufferInputStream in = ByteBufferInputStream.wrap(deltas);
        int block = BytesUtils.readUnsignedVarInt(in);
        int miniBlocks = BytesUtils.readUnsignedVarInt(in);
        int count = BytesUtils.readUnsignedVarInt(in);
        require(miniBlocks > 0 && miniBlocks <= block && block <= SLACK_VALUES && count >= 0 && count <= values);
        return count;
    }

    private static void require(boolean holds) throws IOException {
        if (!holds) {
            throw new IOException("a page states a size that it can't have");
        }
    }
}
