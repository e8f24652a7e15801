package almanac.readers.csv;

import almanac.engine.core.Limits;

/** Tells the lines that need no judgement: those with a fit key without spaces around it, which don't start as a report's line may. */
final class OrdinaryLines {
    private final ReportLines report;

    /** Where the key is among a line's bounds, counted from their end. */
    private final int keyPlace;

    private final boolean doubtsPadding;

    /** By a line's first byte, the length up to which it needs no closer look. */
    private final short[] surely = new short[256];

    OrdinaryLines(Header header, int keyColumn) {
        report = header.reportLines();
        doubtsPadding = header.padding() != null;
        keyPlace = 2 * (keyColumn - header.names().size());
        for (int first = 0; first < surely.length; first++) {
            boolean startsKey = keyColumn == 0 && first > ' ' && first != '"' && first != header.separator();
            surely[first] = (short) (startsKey && !report.mayStartWith((byte) first) ? Limits.KEY_BYTES : -1);
        }
    }

    /** Of the line between two offsets, whose bounds are in the file's order and lie before {@code boundsEnd}. */
    boolean include(byte[] text, int start, int end, int[] bounds, int boundsEnd) {
        int keyEnd = bounds[boundsEnd + keyPlace + 1];
        if (end - start <= surely[text[start] & 0xff]) {
            return endsPlainly(text, keyEnd);
        }
        int key = bounds[boundsEnd + keyPlace];
        int length = keyEnd - key;
        return length > 0
                && length <= Limits.KEY_BYTES
                && (text[key] & 0xff) > ' '
                && endsPlainly(text, keyEnd)
                && !report.mayStartAt(text, start);
    }

    private boolean endsPlainly(byte[] text, int keyEnd) {
        return (text[keyEnd - 1] & 0xff) > ' ' || !doubtsPadding;
    }
}
