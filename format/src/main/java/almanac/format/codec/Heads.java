package almanac.format.codec;

import almanac.format.bytes.Words;
import org.jspecify.annotations.Nullable;

/**
 * Compares a chunk's rows with packed ones that have no tail. It packs them a batch at a time, which for short rows is
 * quicker than unpacking the others one by one. A cell that doesn't fit gets code 0, which none of theirs has. One thread
 * at a time.
 */
public final class Heads {
    private final Chunk chunk;
    private @Nullable Codec codec;
    private @Nullable Batch batch;

    public Heads(Chunk chunk) {
        this.chunk = chunk;
    }

    /** True only if the row packs to the one at that offset. It may be false where the codec changes. Rows are asked for in order. */
    public boolean isLike(int row, Codec other, byte[] packed, int head) {
        Batch held = batch == null || row >= batch.firstRow + batch.rows ? packFrom(row, other) : batch;
        if (!other.equals(codec)) {
            return false;
        }
        long[][] lanes = held.heads;
        int at = row - held.firstRow;
        int last = lanes.length - 1;
        long difference =
                (lanes[last][at] ^ Words.get(packed, head + last * Long.BYTES)) << (-Byte.SIZE * other.headBytes());
        for (int lane = last - 1; lane >= 0 && difference == 0; lane--) {
            difference = lanes[lane][at] ^ Words.get(packed, head + lane * Long.BYTES);
        }
        return difference == 0;
    }

    private Batch packFrom(int row, Codec wanted) {
        Batch held = batch != null && wanted.equals(codec) ? batch : new Batch(chunk, wanted);
        batch = held;
        codec = wanted;
        held.moveTo(row);
        for (int field = 0; field < chunk.fields(); field++) {
            held.take(field);
            wanted.pack(held, field);
        }
        return held;
    }
}
