package almanac.format.rule;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;

/**
 * The terms on which an upload meets a table's edits.
 *
 * @param base edits after this version are applied last, and {@code earlier} is for the others
 * @param settleMillis how long files must agree with an edit to settle it
 * @param nowMillis the time from which an agreement counts. It may fall behind, and never runs ahead
 * @param sender stands for whoever opened the upload. It is not negative
 */
public record Terms(long base, Earlier earlier, OnClash onClash, long settleMillis, long nowMillis, long sender) {
    /** The sender of every upload up to release 0.3.0, whose agreements anybody can settle. */
    static final long EVERYBODY = 0;

    /** Sends exports, which agree with nothing. Earlier releases also had it agree with a later merge's row. No sender has an even number. */
    static final long NOBODY = 2;

    /** What becomes of the edits at or before the base. */
    public enum Earlier {
        /** Nothing shows that the file has seen them. */
        STAND,
        /** The file was made from the base. Those that it contradicts end, and the others stay as they were. */
        STAY_IF_REPEATED,
        /** The file is the whole truth. */
        END,
        /** Those of the version that is restored take their place, and later edits don't agree with its file. */
        GIVE_WAY
    }

    public enum OnClash {
        EDIT,
        FILE,
        REFUSE
    }

    /** For a file that has the edits' values from the table itself. */
    public Terms settlingNothing() {
        return new Terms(base, earlier, onClash, Long.MAX_VALUE / 2, nowMillis, NOBODY);
    }

    /** The enums are stored by position, so a new constant goes last. */
    @SuppressWarnings("EnumOrdinal")
    void encode(Encoder out) {
        out.number(base)
                .number(earlier.ordinal())
                .number(onClash.ordinal())
                .number(settleMillis)
                .number(nowMillis)
                .number(sender);
    }

    static Terms decode(Decoder in, boolean hasSender) {
        return new Terms(
                in.number(),
                Earlier.values()[in.count()],
                OnClash.values()[in.count()],
                in.number(),
                in.number(),
                hasSender ? in.number() : EVERYBODY);
    }
}
