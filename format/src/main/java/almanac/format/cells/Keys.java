package almanac.format.cells;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** The keys of one lookup, end to end in one array: key {@code i} ends at {@code ends[i]}. */
public record Keys(byte[] bytes, int[] ends) {
    public static Keys of(List<String> keys) {
        return of(keys.size(), index -> keys.get(index).getBytes(UTF_8));
    }

    public static Keys of(int count, IntFunction<byte[]> keys) {
        Encoder bytes = new Encoder(16 * count);
        int[] ends = new int[count];
        for (int index = 0; index < ends.length; index++) {
            byte[] key = keys.apply(index);
            ends[index] = bytes.raw(key, 0, key.length).size();
        }
        return new Keys(bytes.toBytes(), ends);
    }

    /** The first so many. */
    public Keys first(int count) {
        return new Keys(bytes, Arrays.copyOf(ends, count));
    }

    /** Those at some places. */
    public Keys at(int[] places) {
        int[] someEnds = new int[places.length];
        int size = 0;
        for (int index = 0; index < places.length; index++) {
            size += length(places[index]);
            someEnds[index] = size;
        }
        byte[] some = new byte[size];
        for (int index = 0; index < places.length; index++) {
            int length = length(places[index]);
            System.arraycopy(bytes, start(places[index]), some, someEnds[index] - length, length);
        }
        return new Keys(some, someEnds);
    }

    public int count() {
        return ends.length;
    }

    public int start(int index) {
        return index == 0 ? 0 : ends[index - 1];
    }

    public int length(int index) {
        return ends[index] - start(index);
    }

    /** For a call. The ends are copied as they are, since a rebase sends millions. */
    public void encode(Encoder out) {
        out.bytes(bytes).ints(ends);
    }

    public static Keys decode(Decoder in) {
        return new Keys(in.bytes(), in.ints());
    }
}
