package almanac.format.codec;

import almanac.format.bytes.Buffer;
import almanac.format.bytes.Words;
import almanac.format.cells.KeyHash;
import java.util.Arrays;

/** Packs chunks into {@link Stripes}. Its buffers serve chunk after chunk. One thread at a time. */
public final class ChunkPacker {
    /**
     * The arrays are the packer's own again at its next call.
     *
     * @param order each row's stripe, in the order of the chunk
     * @param recordBytes what the rows take as records
     */
    public record Packed(Codec codec, Stripes stripes, byte[] order, int rows, int recordBytes) {}

    private final Stripes stripes = new Stripes();
    private final Tails tails = new Tails();
    private final Buffer order = new Buffer(0);

    /** For each column of the chunk in hand. A plain cell counts one byte more than it has. */
    private long[] plainBytes = new long[0];

    private long[] packedBytes = new long[0];

    private int recordBytes;

    /** The chunk has at least one row. */
    public Packed pack(Chunk chunk, KeyHash hash, Learner learner) {
        Codec codec = learner.codecFor(chunk);
        fillStripes(chunk, hash, codec);
        if (learner.review(chunk, codec, plainBytes, packedBytes)) {
            codec = learner.codecFor(chunk);
            fillStripes(chunk, hash, codec);
            learner.count(codec, plainBytes, packedBytes);
        }
        return new Packed(codec, stripes, order.bytes, chunk.rows(), recordBytes);
    }

    private void fillStripes(Chunk chunk, KeyHash hash, Codec codec) {
        stripes.clear(codec);
        recordBytes = 0;
        plainBytes = new long[chunk.fields()];
        packedBytes = new long[chunk.fields()];
        Arrays.fill(plainBytes, chunk.rows());
        Arrays.setAll(packedBytes, field -> (long) codec.column(field).form().bits() * chunk.rows() / Byte.SIZE);
        Batch batch = new Batch(chunk, codec);
        for (int first = 0; first < chunk.rows(); first += batch.rows) {
            batch.moveTo(first);
            tails.clear();
            for (int field = 0; field < chunk.fields(); field++) {
                plainBytes[field] += batch.take(field);
                if (field == 0) {
                    chooseStripes(batch, hash);
                    recordBytes += batch.keyBytes();
                } else {
                    batch.countCells();
                }
                codec.pack(batch, field);
                packedBytes[field] += tails.add(batch, codec.column(field).symbols());
            }
            recordBytes += batch.cellBytes();
            stripes.add(batch, tails, order.bytes);
        }
    }

    private void chooseStripes(Batch batch, KeyHash hash) {
        byte[] text = batch.chunk.text();
        int[] starts = batch.starts;
        int[] lengths = batch.lengths;
        byte[] chosen = order.reach(batch.chunk.rows());
        int even = batch.isEven() ? batch.lengthBits : 0;
        if (even > 0 && even <= KeyHash.MAX_SHORT_BYTES) {
            long firstKept = Words.firstBytes(even);
            long secondKept = Words.firstBytes(even - Long.BYTES);
            long secondMark = even < Long.BYTES ? 0 : secondKept + 1;
            for (int row = 0, count = batch.rows, first = batch.firstRow; row < count; row++) {
                int start = starts[row];
                chosen[first + row] = (byte) Stripes.of(hash.ofMarked(
                        (Words.get(text, start) & firstKept) | (firstKept + 1),
                        (Words.get(text, start + Long.BYTES) & secondKept) | secondMark));
            }
            return;
        }
        for (int row = 0, count = batch.rows, first = batch.firstRow; row < count; row++) {
            int start = starts[row];
            int length = lengths[row];
            chosen[first + row] = (byte) Stripes.of(
                    length > 0 && length <= KeyHash.MAX_SHORT_BYTES
                            ? hash.ofShort(Words.get(text, start), Words.get(text, start + Long.BYTES), length)
                            : hash.of(text, start, length));
        }
    }
}
