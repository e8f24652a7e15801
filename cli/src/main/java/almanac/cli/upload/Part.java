package almanac.cli.upload;

import almanac.readers.csv.Slice;
import java.util.ArrayList;
import java.util.List;

/** Some whole rows of a file, under the header that makes them a file of their own. Numbers count from 1. */
record Part(int number, byte[] top, List<Slice> rows) {
    long rowBytes() {
        return rows.stream().mapToLong(Slice::length).sum();
    }

    long rowLines() {
        return countLines(rows);
    }

    List<Slice> text() {
        List<Slice> text = new ArrayList<>(rows);
        text.addFirst(Slice.of(top));
        return text;
    }

    /** A line ends with LF, CRLF or CR, as on the server. */
    static long countLines(List<Slice> text) {
        long lines = 0;
        byte previous = 0;
        for (Slice slice : text) {
            if (slice.length() > 0) {
                lines += slice.lineBreaks() - (previous == '\r' && slice.array()[slice.from()] == '\n' ? 1 : 0);
                previous = slice.array()[slice.to() - 1];
            }
        }
        return lines;
    }
}
