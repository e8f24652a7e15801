package almanac.engine.catalog;

import almanac.engine.Cbor;
import java.util.function.Function;

/** The records of one type: those whose keys start with a prefix. */
public record Family<T>(String prefix, Class<T> type, Function<T, byte[]> encoder, Function<byte[], T> decoder) {
    public static <T> Family<T> of(String prefix, Class<T> type) {
        return new Family<>(prefix, type, Cbor::encode, bytes -> Cbor.decode(bytes, 0, type));
    }

    public String key(String name) {
        return prefix + name;
    }
}
