package almanac.format;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What a layer holds for a key. */
public record Value(Layer.Kind kind, byte[] bytes) {
    /** The row's cells, or null if it is deleted. */
    public byte @Nullable [] cells() {
        return switch (kind) {
            case BASE -> bytes;
            case DELETES -> null;
            case INSERTS -> {
                Decoder in = new Decoder(bytes);
                int stampBytes = in.count();
                yield Arrays.copyOfRange(bytes, in.position() + stampBytes, bytes.length);
            }
        };
    }

    /** A row of the base reads as an entry that no edit has written. */
    public Entry entry(int cellCount) {
        return kind == Layer.Kind.BASE
                ? Entry.put(0, Cells.decode(bytes))
                : Entry.decode(bytes, kind == Layer.Kind.DELETES, cellCount);
    }
}
