package almanac.engine.catalog;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;

/**
 * What a table's pointer tells of the edits that expire, so that finding the tables which are due reads no file. The deadlines
 * themselves are in the entries, and these bounds may be too early. All are in the {@link SteadyClock}'s time.
 *
 * @param nextMillis no held edit is due before this
 * @param freshMillis the same, of those that came since the last sweep ended. A sweep that is under way may not have seen them
 * @param sweeps how many have ended
 */
public record Deadlines(long nextMillis, long freshMillis, long sweeps) {
    public static final long NEVER = Long.MAX_VALUE;

    /** Of a table that has never had one. */
    public static final Deadlines NONE = new Deadlines(NEVER, NEVER, 0);

    /** Of a table whose entries must be read to tell. */
    public static final Deadlines UNKNOWN = new Deadlines(0, 0, 0);

    public Deadlines and(long dueMillis) {
        return new Deadlines(Math.min(nextMillis, dueMillis), Math.min(freshMillis, dueMillis), sweeps);
    }

    /** Once earlier edits have come back, with whatever deadlines they had. */
    public Deadlines restored() {
        return equals(NONE) ? this : and(0);
    }

    /** After a sweep that began when so many had ended, and that left no edit which is due before a time. */
    public Deadlines swept(long sweepsBefore, long leftMillis) {
        return sweepsBefore == sweeps ? new Deadlines(Math.min(leftMillis, freshMillis), NEVER, sweeps + 1) : this;
    }

    void encode(Encoder out) {
        out.number(nextMillis).number(freshMillis).number(sweeps);
    }

    static Deadlines decode(Decoder in) {
        return new Deadlines(in.number(), in.number(), in.number());
    }
}
