package almanac.sync;

import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Tells a whole gzip or zstd file of no text, as jobs write for a partition without rows. A pipe into gzip whose writer died gives the
 * same bytes, so only an export's {@code _SUCCESS} shows that such a part may be left out.
 */
public final class EmptyPart {
    /** Enough for a gzip header with a file's name. */
    public static final int MOST_BYTES = 512;

    /** The header and perhaps a name, empty blocks, the last block, and a checksum and length of 0. See RFC 1952. */
    private static final String GZIP = "1f8b08(00.{12}|08.{12}((?!00)..)*+00)(000000ffff)*(0300|010000ffff)0{16}";

    /** A frame header with a size of 0 or none, one empty block, and the checksum if the header tells of one. See RFC 8878. */
    private static final String ZSTD = "28b52ffd((2000|00..)010000|(2400|04..)01000099e9d851)";

    /** Not a decoder, since Java's ignores a second gzip member that is cut in its header. */
    private static final Pattern WHOLE = Pattern.compile(GZIP + "|" + ZSTD);

    private EmptyPart() {}

    public static boolean is(byte[] file) {
        return file.length <= MOST_BYTES
                && WHOLE.matcher(HexFormat.of().formatHex(file)).matches();
    }
}
