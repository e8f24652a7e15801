package almanac.format.keyed;

import almanac.format.bytes.Encoder;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Records that can be reached by their number, with the hashes of their keys. Record {@code i} ends where the next starts. */
public record RecordBatch(byte[] bytes, int[] starts, long[] hashes) {
    /** Takes all the records that are left. Without a hash, theirs are 0. */
    public static RecordBatch of(Records records, @Nullable KeyHash hash) {
        int[] starts = new int[1024];
        long[] hashes = new long[starts.length];
        int count = 0;
        for (; records.next(); count++) {
            if (count + 1 == starts.length) {
                starts = Arrays.copyOf(starts, 4 * count);
                hashes = Arrays.copyOf(hashes, starts.length);
            }
            starts[count] = records.start();
            hashes[count] = hash == null ? 0 : records.hash(hash);
        }
        starts[count] = records.end();
        return new RecordBatch(records.array(), starts, Arrays.copyOf(hashes, count));
    }

    public int count() {
        return hashes.length;
    }

    public Records at(int index) {
        Records at = new Records(bytes, starts[index], starts[index + 1]);
        at.next();
        return at;
    }

    public byte[] key(int index) {
        return at(index).key();
    }

    public void copyTo(int index, Encoder out) {
        out.raw(bytes, starts[index], starts[index + 1] - starts[index]);
    }

    public Keys keys() {
        return Keys.of(count(), this::key);
    }

    /** Before the first. */
    public Records all() {
        return new Records(bytes, starts[0], starts[count()]);
    }
}
