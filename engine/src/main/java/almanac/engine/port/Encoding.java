package almanac.engine.port;

import org.jspecify.annotations.Nullable;

/** What a request's headers say of its body. An upload's own {@code charset} option outranks the one here. */
public record Encoding(Compression compression, @Nullable String charset) {
    public static final Encoding PLAIN = new Encoding(Compression.NONE, null);

    public enum Compression {
        NONE,
        GZIP,
        ZSTD
    }
}
