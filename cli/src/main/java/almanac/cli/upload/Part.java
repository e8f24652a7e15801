package almanac.cli.upload;

import almanac.server.csv.Slice;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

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

    List<Slice> gzipped() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream gzip = new FastGzip(bytes)) {
            for (Slice slice : text()) {
                gzip.write(slice.array(), slice.from(), slice.length());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return List.of(Slice.of(bytes.toByteArray()));
    }

    /** A line ends with LF, CRLF or CR, as on the server. */
    static long countLines(List<Slice> text) {
        long lines = 0;
        byte previous = 0;
        for (Slice slice : text) {
            byte[] bytes = slice.array();
            for (int at = slice.from(); at < slice.to(); at++) {
                byte next = bytes[at];
                if (next == '\r' || (next == '\n' && previous != '\r')) {
                    lines++;
                }
                previous = next;
            }
        }
        return lines;
    }

    private static final class FastGzip extends GZIPOutputStream {
        FastGzip(ByteArrayOutputStream sink) throws IOException {
            super(sink, 64 << 10);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
