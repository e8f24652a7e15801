package almanac.reference;

/** Two texts that XXH3 can't tell apart where they begin at a multiple of their length, and more follows them. */
public final class Xxh3Twins {
    public static final int BYTES = 1024;
    public static final String FIRST = with(68);
    public static final String SECOND = with(708);

    private Xxh3Twins() {}

    /** The words at 64 and 704 have the same low half once XXH3's public secret is mixed in, so a bit can move between their high halves. */
    private static String with(int bitAt) {
        return new StringBuilder("0".repeat(BYTES))
                .replace(64, 68, "!!!!")
                .replace(704, 708, "e9OK")
                .replace(bitAt, bitAt + 1, "1")
                .toString();
    }
}
