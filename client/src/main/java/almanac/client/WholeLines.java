package almanac.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** A stream of text, which fails in place of its end unless that follows a line break. */
record WholeLines(Content stream) implements Content {
    @Override
    public long length() {
        return -1;
    }

    @Override
    public OptionalInt crc32c() {
        return OptionalInt.empty();
    }

    @Override
    public Reading open() throws IOException {
        Reading reading = stream.open();
        return new Reading() {
            private byte last = '\n';

            @Override
            public @Nullable ByteBuffer next() throws IOException {
                ByteBuffer piece = reading.next();
                if (piece != null) {
                    // In UTF-16 a zero may follow the line break.
                    for (int at = Math.max(piece.position(), piece.limit() - 2); at < piece.limit(); at++) {
                        last = piece.get(at) == 0 ? last : piece.get(at);
                    }
                } else if (last != '\n' && last != '\r') {
                    throw new CommandOutput.FailedException(
                            "the stream stops inside a line, as if its writer had died. To trust it, use Csv.ofWhole");
                }
                return piece;
            }

            @Override
            public void close() throws IOException {
                reading.close();
            }
        };
    }
}
