package almanac.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/** The keys of one lookup, end to end in one array: key {@code i} ends at {@code ends[i]}. */
public record Keys(byte[] bytes, int[] ends) {
    public static Keys of(List<String> keys) {
        Encoder bytes = new Encoder(16 * keys.size());
        int[] ends = new int[keys.size()];
        for (int index = 0; index < ends.length; index++) {
            byte[] key = keys.get(index).getBytes(UTF_8);
            ends[index] = bytes.raw(key, 0, key.length).size();
        }
        return new Keys(bytes.toBytes(), ends);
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
}
