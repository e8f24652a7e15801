package almanac.engine.build;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.rows.FramePart;

/**
 * The head of the call that has a {@link ComparingHost} compare some rows. A {@link FramePart} follows it. It codes its own
 * bytes, since a whole file is sent this way.
 *
 * @param baseVersion the copy's file must be that base's, or have later merges
 * @param rowSet the id that its row files must have
 * @param setRows how many rows those have
 */
record CompareCall(TableName table, long uploadBase, long baseVersion, long rowSet, long setRows) {
    static final String TAG = "compare-rows";

    /** Of the call, the part that follows it, and the reply. */
    private static final int FORMAT_VERSION = 1;

    /**
     * As {@link Matched}.
     *
     * @param baseVersion of the copy's file
     * @param fresh the offsets of those rows in the part
     * @param codec one in which the comparison would have been quicker, or else empty
     */
    record Reply(long baseVersion, int[] fresh, byte[] repeated, int[] strays, int[] replaced, byte[] codec) {
        private static final int LENGTHS_BYTES = 64;

        static byte[] cannot() {
            return new Encoder().flag(false).toBytes();
        }

        /** Throws if the holder could not compare. */
        static byte[] required(byte[] reply) {
            if (!new Decoder(reply).flag()) {
                throw ErrorCode.UNAVAILABLE.because("The copy doesn't have those rows now.");
            }
            return reply;
        }

        byte[] encode() {
            return new Encoder(Integer.BYTES * (fresh.length + strays.length + replaced.length)
                            + repeated.length
                            + codec.length
                            + LENGTHS_BYTES)
                    .flag(true)
                    .number(baseVersion)
                    .ints(fresh)
                    .bytes(repeated)
                    .ints(strays)
                    .ints(replaced)
                    .bytes(codec)
                    .toBytes();
        }

        static Reply decode(byte[] reply) {
            Decoder in = new Decoder(reply, 1);
            return new Reply(in.number(), in.ints(), in.bytes(), in.ints(), in.ints(), in.bytes());
        }
    }

    /** With its tag. */
    Encoder encode() {
        return new Encoder()
                .text(TAG)
                .number(FORMAT_VERSION)
                .text(table.tenant())
                .text(table.table())
                .number(uploadBase)
                .number(baseVersion)
                .number(rowSet)
                .number(setRows);
    }

    static CompareCall decode(Decoder in) {
        in.expectFormat(FORMAT_VERSION, "a call to compare rows");
        return new CompareCall(new TableName(in.text(), in.text()), in.number(), in.number(), in.number(), in.number());
    }
}
