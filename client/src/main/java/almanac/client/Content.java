package almanac.client;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** The bytes that one call means to send. Each attempt reads them from the start. */
interface Content {
    int PIECE_BYTES = 256 << 10;

    /** One pass. It gives its last piece, or its end, only if all of it was the content. */
    interface Reading extends Closeable {
        /** Null at the end. Never empty. */
        @Nullable
        ByteBuffer next() throws IOException;

        @Override
        default void close() throws IOException {}
    }

    /** The bytes are no longer those that the call began with, so no further attempt can help. */
    final class ChangedException extends IOException {
        ChangedException(String message) {
            super(message);
        }
    }

    /** -1 if it is unknown. */
    long length();

    /** Empty if it can't be known before the bytes are sent. */
    OptionalInt crc32c();

    Reading open() throws IOException;

    /** Content of which any range can be read by itself. */
    interface Seekable extends Content {
        Reading open(long from, long to) throws IOException;

        /** As {@link #open(long, long)}, for a reader that is done with each piece when it asks for the next. */
        default Reading scan(long from, long to) throws IOException {
            return open(from, to);
        }

        @Override
        default Reading open() throws IOException {
            return open(0, length());
        }
    }
}
