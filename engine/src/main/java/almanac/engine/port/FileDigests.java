package almanac.engine.port;

/**
 * The digests of a file's unzipped bytes, in hexadecimal.
 *
 * @param sha256 by which a file is known
 * @param xxh3 by which earlier builds knew it. Two files can be crafted to share one, so it serves only to recognise the
 *     retry of a request that such a build answered
 */
public record FileDigests(String sha256, String xxh3) {
    private static final int XXH3_DIGITS = 32;

    public static boolean isXxh3(String digest) {
        return digest.length() == XXH3_DIGITS;
    }

    /** The one that can be compared with a stored digest. */
    public String like(String stored) {
        return isXxh3(stored) ? xxh3 : sha256;
    }
}
