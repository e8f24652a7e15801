package almanac.format.codec;

import static java.util.Objects.requireNonNull;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The stored form of some codecs: their distinct columns, and then each codec as its columns' numbers. An instance reads
 * them, and keeps one of each that it meets again, so that a table's few stay in the cache. One thread at a time.
 */
public final class Codecs {
    private static final int COLUMN_BYTES = 200;
    private static final int FIELD_BYTES = 32;

    private final Map<ByteBuffer, Column> knownColumns = new HashMap<>();
    private final Map<List<Column>, Codec> knownCodecs = new HashMap<>();

    public static void encode(List<Codec> codecs, Encoder out) {
        Map<Column, Integer> columns = new LinkedHashMap<>();
        codecs.forEach(codec -> codec.columns().forEach(column -> columns.putIfAbsent(column, columns.size())));
        out.list(List.copyOf(columns.keySet()), (column, to) -> to.bytes(column.encode()));
        out.list(
                codecs,
                (codec, to) -> to.list(codec.columns(), (column, _) -> to.number(requireNonNull(columns.get(column)))));
    }

    /** Two codecs with the same bytes pack every row alike. */
    public static byte[] toBytes(Codec codec) {
        Encoder out = new Encoder();
        encode(List.of(codec), out);
        return out.toBytes();
    }

    public static Codec fromBytes(byte[] bytes) {
        return new Codecs().decode(new Decoder(bytes)).getFirst();
    }

    public List<Codec> decode(Decoder in) {
        List<Column> columns = in.list(_ -> column(in.bytes()));
        return in.list(_ -> knownCodecs.computeIfAbsent(in.list(_ -> columns.get(in.count())), Codec::new));
    }

    /** About what all that it has read take of the heap. */
    public long heapBytes() {
        return knownColumns.keySet().stream()
                        .mapToLong(stored -> COLUMN_BYTES + 2L * stored.remaining())
                        .sum()
                + knownCodecs.keySet().stream()
                        .mapToLong(columns -> (long) FIELD_BYTES * columns.size())
                        .sum();
    }

    private Column column(byte[] stored) {
        return knownColumns.computeIfAbsent(ByteBuffer.wrap(stored), _ -> Column.decode(stored));
    }
}
