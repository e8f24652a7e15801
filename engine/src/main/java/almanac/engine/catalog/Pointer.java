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
 * @param deadlines only format 3 has any
 */
public record Pointer(
        long version, boolean exists, FileRef snapshot, int freshBytes, OptionalLong seed, Deadlines deadlines) {
    public static final Family<Pointer> FAMILY =
            new Family<>("table/", Pointer.class, Pointer::encode, Pointer::decode);
    private static final int FORMAT_VERSION = 3;

    /** Copies fetch up to this much along with a snapshot. */
    private static final int MAX_FRESH_BYTES = 1 << 20;

    /** One of format 1. */
    public Pointer(long version, boolean exists, FileRef snapshot, int freshBytes) {
        this(version, exists, snapshot, freshBytes, OptionalLong.empty());
    }

    /** One of format 2. */
    public Pointer(long version, boolean exists, FileRef snapshot, int freshBytes, OptionalLong seed) {
        this(version, exists, snapshot, freshBytes, seed, Deadlines.NONE);
    }

    public Pointer with(Deadlines next) {
        return new Pointer(version, exists, snapshot, freshBytes, seed, next);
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
        int format = seed.isEmpty() ? 1 : deadlines.equals(Deadlines.NONE) ? 2 : FORMAT_VERSION;
        Encoder out = new Encoder(48).number(format).number(version).flag(exists);
        snapshot.encode(out);
        out.number(freshBytes);
        seed.ifPresent(out::number);
        if (format == FORMAT_VERSION) {
            deadlines.encode(out);
        }
        return out.toBytes();
    }

    private static Pointer decode(byte[] bytes) {
        int format = Math.clamp(bytes[0], 1, FORMAT_VERSION);
        Decoder in = new Decoder(bytes).expectFormat(format, "a pointer");
        return new Pointer(
                in.number(),
                in.flag(),
                FileRef.decode(in),
                in.count(),
                format == 1 ? OptionalLong.empty() : OptionalLong.of(in.number()),
                format < FORMAT_VERSION ? Deadlines.NONE : Deadlines.decode(in));
    }
}
