package almanac.format.cells;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** The stored form of a row's cells: see {@link Schema}. */
public final class Cells {
    private Cells() {}

    public static byte[] encode(List<String> cells) {
        Encoder out = new Encoder(32);
        cells.forEach(out::text);
        return out.toBytes();
    }

    public static List<String> decode(byte[] stored) {
        return decode(stored, 0, stored.length);
    }

    public static List<String> decode(byte[] stored, int from, int to) {
        List<String> cells = new ArrayList<>();
        for (Decoder in = new Decoder(stored, from); in.position() < to; ) {
            cells.add(in.text());
        }
        return cells;
    }

    /** A row that is cut to so many cells, or filled up with empty ones. */
    public static byte[] resized(byte[] stored, int cellCount) {
        int end = 0;
        int cells = 0;
        for (; cells < cellCount && end < stored.length; cells++) {
            end = Projection.endOfCell(stored, end);
        }
        int length = end + cellCount - cells;
        return length == stored.length ? stored : Arrays.copyOf(stored, length);
    }

    /** A quoted ETag that depends on the row's content alone: no upload, compaction or order of columns changes it. */
    public static String etag(Schema schema, List<String> cells) {
        long sum = 0;
        for (int column = 0, cell = 0; column < schema.columns().size(); column++) {
            String value = column == schema.keyIndex() ? "" : cells.get(cell++);
            sum += Hashing.xxh3_64()
                    .hashStream()
                    .putString(schema.columns().get(column))
                    .putString(value)
                    .getAsLong();
        }
        return '"' + HexFormat.of().toHexDigits(sum) + '"';
    }
}
