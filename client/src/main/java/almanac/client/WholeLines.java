package almanac.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * A stream of text, which fails in place of its end unless that follows a line break.
 *
 * @param mayEscape whether a backslash may make a line break a part of its cell
 */
record WholeLines(Content stream, boolean mayEscape) implements Content {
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
            private boolean isInsideLine;
            private boolean isAfterBackslash;
            private boolean isAfterEscapedReturn;

            @Override
            public @Nullable ByteBuffer next() throws IOException {
                ByteBuffer piece = reading.next();
                if (piece != null) {
                    for (int at = piece.position(); at < piece.limit(); at++) {
                        pass(piece.get(at));
                    }
                } else if (isInsideLine) {
                    throw new CommandOutput.FailedException(
                            "the stream stops inside a line, as if its writer had died. To trust it, use Csv.ofWhole");
                }
                return piece;
            }

            private void pass(byte next) {
                // In UTF-16 each of these characters has a zero beside it.
                if (next != 0) {
                    boolean isEscaped = isAfterBackslash || (isAfterEscapedReturn && next == '\n');
                    isInsideLine = isEscaped || (next != '\n' && next != '\r');
                    isAfterEscapedReturn = isEscaped && next == '\r';
                    isAfterBackslash = mayEscape && !isEscaped && next == '\\';
                }
            }

            @Override
            public void close() throws IOException {
                reading.close();
            }
        };
    }
}
