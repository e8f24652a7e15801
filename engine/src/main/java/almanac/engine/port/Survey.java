package almanac.engine.port;

import almanac.format.bytes.Words;
import java.util.zip.CRC32C;

/**
 * What the one thread that reads a body in order must know of all of a piece's bytes. The thread that fills the piece finds it
 * out, while they are in its cache.
 */
public final class Survey {
    private final CRC32C crc = new CRC32C();
    private boolean hasQuote;

    /** Takes the piece's next bytes. */
    public void add(byte[] piece, int from, int to) {
        crc.update(piece, from, to - from);
        hasQuote = hasQuote || Words.contains(piece, from, to, (byte) '"');
    }

    public int crc() {
        return (int) crc.getValue();
    }

    public boolean hasQuote() {
        return hasQuote;
    }
}
