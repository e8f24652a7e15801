package almanac.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Cuts CSV between rows, by a look at the bytes around each cut. That is a guess, which the cluster checks: the part before a cut
 * inside quotes ends inside them, and is refused.
 */
final class Cuts {
    static final int WINDOW_BYTES = 256 << 10;

    private Cuts() {}

    /** The offset of a row that starts soon after {@code from}, or -1 if no line does. */
    static long after(Content.Seekable file, long from) throws IOException {
        int row = rowIn(read(file, from));
        return row < 0 ? -1 : from + row;
    }

    /** A window's worth, or what is left. */
    static byte[] read(Content.Seekable file, long from) throws IOException {
        ByteBuffer window = ByteBuffer.allocate((int) Math.min(WINDOW_BYTES, file.length() - from));
        try (Content.Reading reading = file.open(from, from + window.capacity())) {
            for (ByteBuffer piece; (piece = reading.next()) != null; ) {
                window.put(piece);
            }
        }
        return window.array();
    }

    /** An odd run of quotes that can't open a cell leaves the text after it outside quotes. Without one, the first line will do. */
    static int rowIn(byte[] text) {
        int firstLine = -1;
        boolean isOutside = false;
        for (int at = 0; at < text.length; at++) {
            if (text[at] == '\n') {
                if (isOutside) {
                    return at + 1;
                }
                firstLine = firstLine < 0 ? at + 1 : firstLine;
            } else if (text[at] == '"') {
                int run = at;
                while (at + 1 < text.length && text[at + 1] == '"') {
                    at++;
                }
                if ((at - run) % 2 == 0) {
                    isOutside = run > 0 && ",;|\t\r\n".indexOf(text[run - 1]) < 0;
                }
            }
        }
        return firstLine;
    }

    /** A range of a file under a top. Its checksum is taken when it is asked for. */
    static Content part(byte[] top, Content.Seekable file, long from, long to) {
        return new Content() {
            @Override
            public long length() {
                return top.length + to - from;
            }

            @Override
            public OptionalInt crc32c() {
                CRC32C crc = new CRC32C();
                crc.update(top);
                try (Reading reading = file.scan(from, to)) {
                    for (ByteBuffer piece; (piece = reading.next()) != null; ) {
                        crc.update(piece);
                    }
                } catch (IOException failure) {
                    throw new RefusedException(Payload.problemOf(failure));
                }
                return OptionalInt.of((int) crc.getValue());
            }

            @Override
            public Reading open() throws IOException {
                Reading rows = file.open(from, to);
                return new Reading() {
                    private boolean hasGivenTop = top.length == 0;

                    @Override
                    public @Nullable ByteBuffer next() throws IOException {
                        ByteBuffer piece = hasGivenTop ? rows.next() : ByteBuffer.wrap(top);
                        hasGivenTop = true;
                        return piece;
                    }

                    @Override
                    public void close() throws IOException {
                        rows.close();
                    }
                };
            }
        };
    }
}
