package almanac.engine.storage;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.TableName;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Asks for some stored keys in one row set. That never changes, so the two nodes need agree on no version.
 *
 * @param set the row set's id
 * @param isOfLookup false for an edit's read, which is no use of the table, and is answered at once or not at all
 */
public record ShardCall(TableName table, long seed, long set, int mostBytes, boolean isOfLookup, Keys keys) {
    public static final String TAG = "shard-rows";

    /** Of the call and its reply. */
    private static final int FORMAT_VERSION = 1;

    private static final int CANNOT = 0;
    private static final int TOO_MANY_BYTES = 1;
    private static final int ROWS = 2;

    /** Whether it and its reply are small enough for an event loop. */
    public boolean isLight() {
        return keys.count() <= Limits.LIGHT_KEYS
                && keys.bytes().length <= Limits.LIGHT_BYTES
                && mostBytes <= Limits.LIGHT_BYTES;
    }

    /** For only some of its keys. */
    public ShardCall at(int[] places) {
        return new ShardCall(table, seed, set, mostBytes, isOfLookup, keys.at(places));
    }

    public byte[] encode() {
        Encoder out = new Encoder(128 + keys.bytes().length + Integer.BYTES * keys.count());
        keys.encode(out.text(TAG)
                .number(FORMAT_VERSION)
                .text(table.tenant())
                .text(table.table())
                .number(seed)
                .number(set)
                .number(mostBytes)
                .flag(isOfLookup));
        return out.toBytes();
    }

    /** After the tag. */
    public static ShardCall decode(Decoder in) {
        in.expectFormat(FORMAT_VERSION, "a call for a shard's rows");
        return new ShardCall(
                new TableName(in.text(), in.text()), in.number(), in.number(), in.count(), in.flag(), Keys.decode(in));
    }

    /** The reply of a node that lacks those rows, or has no room to read them now. */
    public static byte[] cannot() {
        return new byte[] {CANNOT};
    }

    /** Null if they hold more than {@code mostBytes}. */
    public static byte[] reply(@Nullable Rows rows) {
        if (rows == null) {
            return new byte[] {TOO_MANY_BYTES};
        }
        Encoder out = new Encoder(32 + rows.bytes().length + Long.BYTES * rows.count());
        rows.encode(out.number(ROWS));
        return out.toBytes();
    }

    static boolean hasRows(byte[] reply) {
        return reply[0] == ROWS;
    }

    /** Empty if they hold too many bytes. */
    public static Optional<Rows> rowsIn(byte[] reply) {
        return switch (reply[0]) {
            case ROWS -> Optional.of(Rows.decode(new Decoder(reply, 1)));
            case TOO_MANY_BYTES -> Optional.empty();
            default -> throw ErrorCode.UNAVAILABLE.because("A holder can't read its shard now. Try again.");
        };
    }
}
