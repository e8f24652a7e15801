package almanac.format.cells;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A key with its hash. Keys sort as they do in files. */
public record Key(long hash, byte[] bytes) implements Comparable<Key> {
    public static Key of(KeyHash hash, byte[] bytes) {
        return new Key(hash.of(bytes), bytes);
    }

    public String text() {
        return new String(bytes, UTF_8);
    }

    @Override
    public int compareTo(Key other) {
        int byHash = Long.compareUnsigned(hash, other.hash);
        return byHash != 0 ? byHash : Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Key key && hash == key.hash && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(hash);
    }
}
