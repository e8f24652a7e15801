package almanac.engine.catalog;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.Table;
import java.util.OptionalLong;

/**
 * Where a table's current snapshot is. Its record's generation guards the swap; its version moves only with users'
 * changes.
 *
 * @param freshBytes the files that came with the snapshot lie just before it, so that a copy gets all with one read
 * @param seed the snapshot's, by which a purge finds the table's earlier bytes even if that is lost. Format 1 has none
 */
public record Pointer(long version, boolean exists, FileRef snapshot, int freshBytes, OptionalLong seed) {
    public static final Family<Pointer> FAMILY =
            new Family<>("table/", Pointer.class, Pointer::encode, Pointer::decode);
    private static final int FORMAT_VERSION = 2;

    /** Copies fetch up to this much along with a snapshot. */
    private static final int MAX_FRESH_BYTES = 1 << 20;

    /** One of format 1. */
    public Pointer(long version, boolean exists, FileRef snapshot, int freshBytes) {
        this(version, exists, snapshot, freshBytes, OptionalLong.empty());
    }

    /** For a snapshot that was placed right after {@code newBytes} of the files that copies need. */
    public static Pointer to(Table table, FileRef stored, int newBytes) {
        return new Pointer(
                table.version(),
                table.exists(),
                stored,
                newBytes <= MAX_FRESH_BYTES ? newBytes : 0,
                OptionalLong.of(table.snapshot().seed()));
    }

    private byte[] encode() {
        Encoder out = new Encoder(48)
                .number(seed.isPresent() ? FORMAT_VERSION : 1)
                .number(version)
                .flag(exists);
        snapshot.encode(out);
        out.number(freshBytes);
        seed.ifPresent(out::number);
        return out.toBytes();
    }

    private static Pointer decode(byte[] bytes) {
        int format = bytes[0] == 1 ? 1 : FORMAT_VERSION;
        Decoder in = new Decoder(bytes).expectFormat(format, "a pointer");
        return new Pointer(
                in.number(),
                in.flag(),
                FileRef.decode(in),
                in.count(),
                format == 1 ? OptionalLong.empty() : OptionalLong.of(in.number()));
    }
}
