package almanac.format;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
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

    /** A quoted ETag that depends on the row's content alone, so no upload or compaction changes it by itself. */
    public static String etag(Schema schema, List<String> cells) {
        long hash = Hashing.xxh3_64()
                .hashStream()
                .putOrderedIterable(schema.columns(), (text, sink) -> sink.putString(text))
                .putOrderedIterable(cells, (text, sink) -> sink.putString(text))
                .getAsLong();
        return '"' + HexFormat.of().toHexDigits(hash) + '"';
    }
}
