package almanac.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * A stream for {@code BodyPublishers.ofInputStream}, which takes an {@code IOException} for the end of the stream if it is
 * asked for more meanwhile, and so may send half a file as a whole one. Here a failure is unchecked, and every later read
 * repeats it.
 */
final class FailsForGood extends FilterInputStream {
    private volatile @Nullable IOException failure;

    FailsForGood(InputStream source) {
        super(source);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) {
        IOException cause = failure;
        if (cause == null) {
            try {
                return in.read(bytes, offset, length);
            } catch (IOException | RuntimeException e) {
                cause = e instanceof IOException checked ? checked : new IOException(e);
                failure = cause;
                closeAfter(cause);
            }
        }
        throw new UncheckedIOException(cause);
    }

    private void closeAfter(IOException cause) {
        try {
            in.close();
        } catch (IOException e) {
            cause.addSuppressed(new IOException("The stream could not be closed either.", e));
        }
    }
}
