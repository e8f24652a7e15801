package almanac.server.http;

import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Compresses a streamed reply, at the quickest level. Any thread. */
final class ReplyCoding implements AutoCloseable {
    /** About the most that one holds, nearly all of it outside the heap. */
    static final int HELD_BYTES = 1400 << 10;

    /** The quicker first. */
    private static final List<String> NAMES = List.of("zstd", "gzip");

    private final ByteArrayOutputStream packed = new ByteArrayOutputStream();
    private final OutputStream stream;

    ReplyCoding(String name) {
        try {
            stream = name.equals("zstd")
                    ? new ZstdOutputStream(packed, 1).setChecksum(true)
                    : new GZIPOutputStream(packed, 1 << 16, true) {
                        {
                            def.setLevel(Deflater.BEST_SPEED);
                        }
                    };
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The one to use for these values of {@code Accept-Encoding}, or null. */
    static @Nullable String choose(List<String> accepted) {
        List<String> offered = accepted.stream()
                .flatMap(header -> Stream.of(
                        header.toLowerCase(Locale.ROOT).replace(" ", "").split(",")))
                .filter(offer -> !offer.matches(".*;q=0(\\.0*)?"))
                .map(offer -> offer.split(";", -1)[0])
                .toList();
        return NAMES.stream().filter(offered::contains).findFirst().orElse(null);
    }

    synchronized byte[] pack(byte[] bytes, boolean isLast) {
        try {
            stream.write(bytes);
            if (isLast) {
                stream.close();
            } else {
                stream.flush();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        byte[] ready = packed.toByteArray();
        packed.reset();
        return ready;
    }

    /** Frees its native memory. Nothing more is sent, so a reply that was cut stays so. */
    @Override
    public synchronized void close() {
        try {
            stream.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
