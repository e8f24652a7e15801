package almanac.engine.core;

import org.jspecify.annotations.Nullable;

/** What a request's headers say of its body. An upload's own {@code charset} and {@code format} options outrank these. */
public record Encoding(Compression compression, @Nullable String charset, FileFormat format) {
    public static final Encoding PLAIN = new Encoding(Compression.NONE, null);

    public Encoding(Compression compression, @Nullable String charset) {
        this(compression, charset, FileFormat.CSV);
    }

    public enum Compression {
        NONE,
        GZIP,
        ZSTD
    }
}
