package almanac.format.bytes;

/** A range of bytes in one {@code long}, so that a search allocates nothing. */
public final class Span {
    /** What a search returns when the key isn't there. */
    public static final long ABSENT = -1;

    private Span() {}

    public static long of(int start, int length) {
        return (long) start << 32 | length;
    }

    public static int start(long span) {
        return (int) (span >>> 32);
    }

    public static int length(long span) {
        return (int) span;
    }
}
