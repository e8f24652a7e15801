package almanac.format.codec;

import almanac.format.bytes.Buffer;
import almanac.format.bytes.Words;
import almanac.format.cells.KeyHash;
import org.jspecify.annotations.Nullable;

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

    /** The chunk whose first rows are packed already. */
    private @Nullable Begun begun;

    /**
     * Packs some of the rows that a chunk has so far, while those are in the cache. The next call of {@link #pack} must be for
     * the whole of that chunk.
     */
    public void packAhead(Chunk soFar, KeyHash hash, Learner learner) {
        Codec codec = begun == null && soFar.rows() >= Batch.MAX_ROWS ? learner.learnt(soFar.fields()) : null;
        if (codec != null) {
            begun = new Begun(soFar, hash, codec);
        }
        if (begun != null) {
            begun.add(soFar, Batch.MAX_ROWS);
        }
    }

    /** Whether it holds rows that were packed ahead. */
    public boolean hasBegun() {
        return begun != null;
    }

    /** The chunk has at least one row. */
    public Packed pack(Chunk chunk, KeyHash hash, Learner learner) {
        Begun all = begun == null ? new Begun(chunk, hash, learner.codecFor(chunk)) : begun;
        begun = null;
        all.finish(chunk);
        if (learner.review(chunk, all.codec, all.plainBytes, all.packedBytes)) {
            all = new Begun(chunk, hash, learner.codecFor(chunk));
            all.finish(chunk);
            learner.count(all.codec, all.plainBytes, all.packedBytes);
        }
        return new Packed(all.codec, stripes, order.bytes, chunk.rows(), all.recordBytes);
    }

    /** One chunk on its way into the stripes. */
    private final class Begun {
        final KeyHash hash;
        final Codec codec;
        final Batch batch;

        /** For each column. A plain cell counts one byte more than it has. */
        final long[] plainBytes;

        final long[] packedBytes;
        int recordBytes;
        int rows;

        Begun(Chunk chunk, KeyHash hash, Codec codec) {
            this.hash = hash;
            this.codec = codec;
            batch = new Batch(chunk, codec);
            plainBytes = new long[chunk.fields()];
            packedBytes = new long[chunk.fields()];
            stripes.clear(codec);
        }

        /** Goes on while at least so many rows are left. */
        void add(Chunk chunk, int leastRows) {
            batch.extendTo(chunk);
            for (; chunk.rows() - rows >= leastRows; rows += batch.rows) {
                batch.moveTo(rows);
                addBatch();
            }
        }

        void finish(Chunk chunk) {
            add(chunk, 1);
            for (int field = 0; field < chunk.fields(); field++) {
                plainBytes[field] += rows;
                packedBytes[field] += (long) codec.column(field).form().bits() * rows / Byte.SIZE;
            }
        }

        private void addBatch() {
            tails.clear();
            for (int field = 0; field < plainBytes.length; field++) {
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
