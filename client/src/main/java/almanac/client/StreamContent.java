package almanac.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Streams that a caller opens. Each must repeat what the earlier ones gave: a stream that is handed over twice would
 * otherwise pass its remainder off as the whole file.
 */
final class StreamContent implements Content {
    /** The checksum of the first {@code length} bytes. */
    private record Prefix(long length, long crc) {}

    private static final Prefix NOTHING = new Prefix(0, 0);

    private final Supplier<? extends InputStream> opener;
    private Prefix shortest = NOTHING;
    private Prefix longest = NOTHING;
    private boolean longestIsWhole;
    private boolean hadBytes;
    private volatile @Nullable InputStream latest;

    StreamContent(Supplier<? extends InputStream> opener) {
        this.opener = opener;
    }

    /** Once a stream was read to its end, the next call may bring other bytes, though not a stream that is used up. */
    synchronized StreamContent forNextCall() {
        if (longestIsWhole) {
            shortest = NOTHING;
            longest = NOTHING;
            longestIsWhole = false;
        }
        return this;
    }

    @Override
    public long length() {
        return -1;
    }

    @Override
    public OptionalInt crc32c() {
        return OptionalInt.empty();
    }

    @Override
    public Reading open() {
        InputStream stream = opener.get();
        boolean isUsed = stream.equals(latest);
        latest = stream;
        return new Reading() {
            private final byte[] buffer = new byte[PIECE_BYTES];
            private final CRC32C crc = new CRC32C();
            private long position;

            @Override
            public @Nullable ByteBuffer next() throws IOException {
                int length;
                try {
                    length = readSome(stream, buffer);
                } catch (IOException failure) {
                    // The earlier attempt has closed it, so trying again can't help.
                    require(!isUsed || position > 0);
                    throw failure;
                }
                if (length < 0) {
                    endedAt(position);
                    return null;
                }
                compare(position, buffer, length, crc);
                position += length;
                return ByteBuffer.wrap(Arrays.copyOf(buffer, length));
            }

            @Override
            public void close() throws IOException {
                stream.close();
            }
        };
    }

    /** A stream that has nothing ready may give 0 bytes, which is not its end. Asking for one byte waits. */
    private static int readSome(InputStream stream, byte[] buffer) throws IOException {
        int length = stream.read(buffer, 0, buffer.length);
        if (length != 0) {
            return length;
        }
        int next = stream.read();
        buffer[0] = (byte) next;
        return next < 0 ? -1 : 1;
    }

    private synchronized void compare(long position, byte[] bytes, int length, CRC32C crc) throws ChangedException {
        int summed = 0;
        for (Prefix known : new Prefix[] {shortest, longest}) {
            if (known.length() > position && known.length() <= position + length) {
                int end = (int) (known.length() - position);
                crc.update(bytes, summed, end - summed);
                summed = end;
                require(crc.getValue() == known.crc());
            }
        }
        crc.update(bytes, summed, length - summed);
        if (position + length > longest.length()) {
            require(!longestIsWhole);
            longest = new Prefix(position + length, crc.getValue());
            shortest = shortest.length() == 0 ? longest : shortest;
            hadBytes = true;
        }
    }

    private synchronized void endedAt(long position) throws ChangedException {
        require(position == longest.length() && (position > 0 || !hadBytes));
        longestIsWhole = true;
    }

    private static void require(boolean same) throws ChangedException {
        if (!same) {
            throw new ChangedException("The stream gave other bytes than before, as one does that was used already."
                    + " Make a new Csv, whose opener gives a new stream of the same bytes each time.");
        }
    }
}
