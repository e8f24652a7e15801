package almanac.engine.port;

/** A way to name a file by its unzipped bytes. Digests of two kinds say nothing of each other. */
public enum DigestKind {
    /** Release 0.1.0's. Two files can be crafted to share one, so it is only ever compared with an outcome of that release. */
    XXH3,

    /** What {@code sha256sum} prints. One core must do it all, so a large file gets it only for an outcome of 0.2.0. */
    SHA_256,

    /**
     * A file of up to {@link #FIRST_PIECE_BYTES} has its {@link #SHA_256}. A larger one is cut there, and then after each
     * {@link #PIECE_BYTES}. It has {@link #PREFIX} and the SHA-256 of its pieces' hexadecimal SHA-256s, end to end.
     * The Java client, which shares no module with this one, has the same in {@code FileDigest}.
     */
    PIECES;

    public static final int FIRST_PIECE_BYTES = 64 << 20;
    public static final int PIECE_BYTES = 1 << 20;
    public static final String PREFIX = "pieces-";

    private static final int XXH3_DIGITS = 32;

    public static DigestKind of(String digest) {
        if (digest.startsWith(PREFIX)) {
            return PIECES;
        }
        return digest.length() == XXH3_DIGITS ? XXH3 : SHA_256;
    }
}
