package almanac.readers.gzip;

import almanac.format.bytes.Words;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Inflated data that may copy from a window which isn't known yet. Each byte is a <em>symbol</em> of two: its place in a
 * <em>legend</em>, which is the 32 KiB before the stretch and then each byte's value. It is used again and again, by one thread at a
 * time.
 */
final class Stretch {
    static final int WINDOW = 32 << 10;
    static final int LONGEST_COPY = 258;

    /** Where its own symbols start. Before them, each of the window's stands for itself. */
    static final int START = Character.BYTES * WINDOW;

    private static final byte[] UNKNOWN_WINDOW = new byte[START];

    static {
        for (int place = 0; place < WINDOW; place++) {
            Words.setShort(UNKNOWN_WINDOW, Character.BYTES * place, (short) place);
        }
    }

    /** A member ends after so many of the stretch's bytes. Its trailer has its length above its CRC. */
    record MemberEnd(int offset, long trailer) {}

    final byte[] symbols;

    /** No further code is decoded from here on. */
    final int limit;

    final List<MemberEnd> memberEnds = new ArrayList<>();
    int end = START;

    Stretch(int bytes) {
        limit = START + Character.BYTES * bytes;
        symbols = Arrays.copyOf(UNKNOWN_WINDOW, limit + Character.BYTES * LONGEST_COPY + 4 * Long.BYTES);
    }

    static byte[] firstLegend() {
        byte[] legend = new byte[WINDOW + 256];
        for (int value = 0; value < 256; value++) {
            legend[WINDOW + value] = (byte) value;
        }
        return legend;
    }

    void clear() {
        end = START;
        memberEnds.clear();
    }

    int bytes() {
        return (end - START) / Character.BYTES;
    }

    /** Empty members take room too. */
    boolean isFull() {
        return end >= limit || memberEnds.size() >= limit / 256;
    }

    byte[] resolve(byte[] legend) {
        byte[] bytes = new byte[bytes()];
        resolve(symbols, START, legend, bytes, bytes.length);
        return bytes;
    }

    /** That of the stretch after it. */
    byte[] nextLegend(byte[] legend) {
        byte[] next = legend.clone();
        resolve(symbols, end - START, legend, next, WINDOW);
        return next;
    }

    private static void resolve(byte[] symbols, int from, byte[] legend, byte[] bytes, int count) {
        for (int at = 0; at < count; at++) {
            bytes[at] = legend[Words.getChar(symbols, from + Character.BYTES * at)];
        }
    }
}
