package almanac.cli.table;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads a stream as batches of the lines that have arrived, so that a quiet one is never held back. Only a line feed ends a line. */
final class LineBatches {
    private static final int READ_BYTES = 128 << 10;
    private static final int MOST_LINE_BYTES = 64 << 20;

    private final InputStream in;
    private byte[] buffer = new byte[2 * READ_BYTES];

    /** Of the line that has begun. */
    private int length;

    private long linesRead;

    LineBatches(InputStream in) {
        this.in = in;
    }

    /** Each is without its line feed, or a carriage return before that. Empty at the end. */
    List<byte[]> next() throws IOException {
        List<byte[]> lines = new ArrayList<>();
        while (lines.isEmpty()) {
            if (length > MOST_LINE_BYTES) {
                throw new Failure(
                        Exit.FAILED, "line " + (linesRead + 1) + " is over 64 MiB. Give one event on each line");
            }
            if (length + READ_BYTES > buffer.length) {
                buffer = Arrays.copyOf(buffer, 2 * length);
            }
            int count = in.read(buffer, length, READ_BYTES);
            if (count < 0) {
                List<byte[]> last = length == 0 ? List.of() : List.of(Arrays.copyOf(buffer, length));
                length = 0;
                return last;
            }
            split(length + count, lines);
        }
        linesRead += lines.size();
        return lines;
    }

    private void split(int end, List<byte[]> lines) {
        int start = 0;
        for (int at = length; at < end; at++) {
            if (buffer[at] == '\n') {
                lines.add(Arrays.copyOfRange(buffer, start, at > start && buffer[at - 1] == '\r' ? at - 1 : at));
                start = at + 1;
            }
        }
        length = end - start;
        System.arraycopy(buffer, start, buffer, 0, start == 0 ? 0 : length);
    }
}
