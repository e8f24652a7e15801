package almanac.format.rule;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.Places;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * What a purge keeps in the place of a value: enough to tell whether a later file has that value again. Another value is
 * taken for it once in 2^32.
 */
final class Fingerprints {
    private static final KeyHash HASH = new KeyHash(0);

    private Fingerprints() {}

    static byte[] of(byte[] array, long span) {
        long print = HASH.of(array, Span.start(span), Span.length(span));
        return new byte[] {(byte) print, (byte) (print >> 8), (byte) (print >> 16), (byte) (print >> 24)};
    }

    /** The fingerprint of a value, which may be {@code ABSENT}, as a number that is not negative. */
    static long asNumber(byte[] array, long span) {
        return span == Span.ABSENT
                ? 0
                : 1 + Integer.toUnsignedLong((int) HASH.of(array, Span.start(span), Span.length(span)));
    }

    /** The same of a stored fingerprint that isn't empty. */
    static long storedAsNumber(byte[] prints, long printSpan) {
        ByteBuffer print = ByteBuffer.wrap(prints).order(ByteOrder.LITTLE_ENDIAN);
        return 1 + Integer.toUnsignedLong(print.getInt(Span.start(printSpan)));
    }

    /** Of each cell of a stored row, laid out as a row. */
    static byte[] ofRow(byte[] row, int cellCount) {
        long[] cells = new long[cellCount];
        Places.readCells(row, 0, row.length, cells);
        Encoder out = new Encoder();
        for (long cell : cells) {
            out.bytes(of(row, cell));
        }
        return out.toBytes();
    }

    /** The fingerprints of a row, with those of empty cells for the columns that were added since. */
    static byte[] padded(byte[] prints, int cellCount) {
        Encoder out = new Encoder().raw(prints, 0, prints.length);
        Decoder in = new Decoder(prints);
        for (int cell = 0; cell < cellCount; cell++) {
            if (in.hasMore()) {
                in.span();
            } else {
                out.bytes(of(prints, Span.of(0, 0)));
            }
        }
        return out.toBytes();
    }

    /** A row whose cells are unknown. Their fingerprints are empty. */
    static byte[] ofUnknownRow(int cellCount) {
        return new byte[cellCount];
    }

    /** The value may be {@code ABSENT}. An empty fingerprint matches any other. */
    static boolean match(byte[] prints, long printSpan, byte[] array, long span) {
        if (span == Span.ABSENT) {
            return false;
        }
        if (Span.length(printSpan) == 0) {
            return true;
        }
        byte[] print = of(array, span);
        return Places.same(prints, printSpan, print, Span.of(0, print.length));
    }
}
