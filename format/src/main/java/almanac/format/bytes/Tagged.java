package almanac.format.bytes;

import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The optional fields of a stored record: their number, and for each its tag, its length and its bytes. A new field
 * takes the record's next tag, and no new format version. A tag is never used again for something else.
 */
public final class Tagged {
    private final SortedMap<Integer, byte[]> fields = new TreeMap<>();

    /** Leaves the field out if it has the value that {@link #get} assumes then. */
    public <T> Tagged with(int tag, T value, T assumed, BiConsumer<T, Encoder> encode) {
        return with(tag, value.equals(assumed) ? null : value, encode);
    }

    public <T> T get(int tag, T assumed, Function<Decoder, T> decode) {
        return Objects.requireNonNullElse(get(tag, decode), assumed);
    }

    /** Leaves the field out if it is null. */
    public <T> Tagged with(int tag, @Nullable T value, BiConsumer<T, Encoder> encode) {
        if (value != null) {
            Encoder out = new Encoder(32);
            encode.accept(value, out);
            fields.put(tag, out.toBytes());
        }
        return this;
    }

    public <T> @Nullable T get(int tag, Function<Decoder, T> decode) {
        byte[] field = fields.get(tag);
        return field == null ? null : decode.apply(new Decoder(field));
    }

    public void encode(Encoder out) {
        out.number(fields.size());
        fields.forEach((tag, field) -> out.number(tag).bytes(field));
    }

    /**
     * Refuses a field that a later release added: a record that was written again without it would lose it.
     *
     * @param lastTag the record's tags count from 1 up to this
     */
    public static Tagged decode(Decoder in, int lastTag, String what) {
        Tagged tagged = new Tagged();
        for (int left = in.count(); left > 0; left--) {
            int tag = in.count();
            if (tag > lastTag) {
                throw new CorruptFileException(what + " has field " + tag + ", which this release can't read");
            }
            tagged.fields.put(tag, in.bytes());
        }
        return tagged;
    }
}
