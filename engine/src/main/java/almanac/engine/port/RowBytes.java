package almanac.engine.port;

import almanac.format.bytes.Crcs;
import java.util.zip.CRC32C;

/** The length and CRC-32C of a CSV file's text from its first row on. Those of its parts give the file's, wherever it was cut. */
public record RowBytes(long length, int crc) {
    public static final RowBytes NONE = new RowBytes(0, 0);

    public RowBytes then(RowBytes next) {
        return new RowBytes(length + next.length, Crcs.joined(crc, next.crc, next.length));
    }

    /** Takes the text below a header in order, from one thread at a time. */
    public static final class Sum {
        private final CRC32C crc = new CRC32C();
        private long length;

        public void add(byte[] text, int from, int to) {
            int start = from;
            // A part has a blank line below its header.
            while (length == 0 && start < to && text[start] == '\n') {
                start++;
            }
            crc.update(text, start, to - start);
            length += to - start;
        }

        public RowBytes soFar() {
            return new RowBytes(length, (int) crc.getValue());
        }
    }
}
