package almanac.format.block;

import almanac.format.Encoder;
import almanac.format.KeyHash;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Turns a parser's chunks into frames of checked blocks, sorted by slice. Its buffers serve chunk after chunk. One thread at a time. */
public final class Packer {
    /**
     * The buffers are the packer's own again at its next call.
     *
     * @param order each row's slice, in the order of the chunk. Only with it can a row's line be told
     */
    public record Packed(Frame frame, ByteBuffer blocks, ByteBuffer order) {}

    private final KeyHash hash;
    private final Learner learner;
    private final Stripes stripes = new Stripes();
    private final Buffer blocks = new Buffer(0);
    private final Tails tails = new Tails();
    private final Buffer order = new Buffer(0);

    /** For each column of the chunk in hand. A plain cell counts one byte more than it has. */
    private long[] plainBytes = new long[0];

    private long[] packedBytes = new long[0];

    public Packer(KeyHash hash, Learner learner) {
        this.hash = hash;
        this.learner = learner;
    }

    /** The chunk has at least one row. {@code salt} is random, and no other frame's. */
    public Packed pack(Chunk chunk, long salt) {
        Codec codec = learner.codecFor(chunk);
        fillStripes(chunk, codec);
        if (learner.review(chunk, codec, plainBytes, packedBytes)) {
            codec = learner.codecFor(chunk);
            fillStripes(chunk, codec);
        }
        Frame frame = stripes.seal(codec, salt, blocks);
        return new Packed(frame, ByteBuffer.wrap(blocks.bytes, 0, blocks.size), ByteBuffer.wrap(order.bytes, 0, chunk.rows()));
    }

    private void fillStripes(Chunk chunk, Codec codec) {
        stripes.clear(codec);
        plainBytes = new long[chunk.fields()];
        packedBytes = new long[chunk.fields()];
        Arrays.fill(plainBytes, chunk.rows());
        Arrays.setAll(packedBytes, field -> (long) codec.column(field).form().bits() * chunk.rows() / Byte.SIZE);
        Batch batch = new Batch(chunk, codec);
        for (int first = 0; first < chunk.rows(); first += Batch.MAX_ROWS) {
            batch.moveTo(first);
            tails.clear();
            for (int field = 0; field < chunk.fields(); field++) {
                plainBytes[field] += batch.take(field);
                if (field == 0) {
                    chooseSlices(batch);
                }
                codec.pack(batch, field);
                packedBytes[field] += tails.add(batch, codec.column(field).symbols());
            }
            stripes.add(batch, tails, order.bytes);
        }
    }

    private void chooseSlices(Batch batch) {
        byte[] text = batch.chunk.text();
        int[] starts = batch.starts;
        int[] lengths = batch.lengths;
        byte[] slices = order.reach(batch.chunk.rows());
        for (int row = 0, count = batch.rows, first = batch.firstRow; row < count; row++) {
            slices[first + row] = (byte) Slices.of(hash.of(text, starts[row], lengths[row]));
        }
    }
}
