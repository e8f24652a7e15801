package almanac.engine.catalog;

import almanac.format.Decoder;
import almanac.format.Encoder;
import almanac.format.FileRef;
import almanac.format.Table;

/**
 * Where a table's current snapshot is. Its record's generation guards the swap; its version moves only with users'
 * changes.
 *
 * @param freshBytes the files that came with the snapshot lie just before it, so that a copy gets all with one read
 */
public record Pointer(long version, boolean exists, FileRef snapshot, int freshBytes) {
    public static final Family<Pointer> FAMILY =
            new Family<>("table/", Pointer.class, Pointer::encode, Pointer::decode);
    private static final int FORMAT_VERSION = 1;

    /** Copies fetch up to this much along with a snapshot. */
    private static final int MAX_FRESH_BYTES = 1 << 20;

    /** For a snapshot that was placed right after {@code newBytes} of the files that copies need. */
    public static Pointer to(Table table, FileRef stored, int newBytes) {
        return new Pointer(table.version(), table.exists(), stored, newBytes <= MAX_FRESH_BYTES ? newBytes : 0);
    }

    private byte[] encode() {
        Encoder out = new Encoder(48).number(FORMAT_VERSION).number(version).flag(exists);
        snapshot.encode(out);
        return out.number(freshBytes).toBytes();
    }

    private static Pointer decode(byte[] bytes) {
        Decoder in = new Decoder(bytes).expectFormat(FORMAT_VERSION, "a pointer");
        return new Pointer(in.number(), in.flag(), FileRef.decode(in), in.count());
    }
}
