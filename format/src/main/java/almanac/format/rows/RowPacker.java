package almanac.format.rows;

import almanac.format.codec.Chunk;
import almanac.format.codec.ChunkBuffer;
import almanac.format.codec.ChunkPacker;
import almanac.format.keyed.Records;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/** Packs rows into frames. Rows that are added one by one are gathered first. One thread at a time. */
public final class RowPacker {
    /**
     * Holds a parser's usual chunk. It also decides the numbers of an {@link RowFile#upgrade
     * upgraded} file's rows, which saved parts refer to.
     */
    private static final int GATHERED_BYTES = 5 << 20;

    /** Megabytes of buffers, which serve chunk after chunk. */
    private record Scratch(ChunkBuffer gathered, ChunkPacker packer) {}

    /** As many as were ever in use at once, while the heap has room. */
    private static final Deque<SoftReference<Scratch>> SPARES = new ConcurrentLinkedDeque<>();

    private final Packing packing;
    private final List<PackedFrame> frames = new ArrayList<>();
    private @Nullable Scratch scratch;

    RowPacker(Packing packing) {
        this.packing = packing;
    }

    /** Begins on the rows that a chunk has so far. The next rows that are added must be the whole of that chunk. */
    public void lookAhead(Chunk soFar) {
        endFrame();
        scratch().packer().packAhead(soFar, packing.hash(), packing.learner());
    }

    /** Adds its rows as a frame of their own. */
    public void add(Chunk chunk) {
        endFrame();
        pack(chunk);
    }

    public void add(Chunk chunk, int row) {
        gathering().add(chunk, row);
    }

    public void add(byte[] key, byte[] cells) {
        gathering().add(key, cells);
    }

    /** Adds all the records that are left. */
    public void addAll(Records records) {
        while (records.next()) {
            gathering().add(records);
        }
    }

    /** Rows are sorted only within their frame, so what is added later stays behind what was added so far. */
    public void endFrame() {
        if (scratch != null) {
            ChunkBuffer gathered = scratch.gathered();
            pack(gathered.chunk());
            gathered.clear();
        }
    }

    /** Returns all that was added, and starts over. */
    public RowFile.Frames take() {
        endFrame();
        // Rows that were packed ahead and never added must not reach the scratch's next user, who may be another
        // tenant.
        if (scratch != null && !scratch.packer().hasBegun()) {
            SPARES.push(new SoftReference<>(scratch));
        }
        scratch = null;
        RowFile.Frames taken = new RowFile.Frames(List.copyOf(frames));
        frames.clear();
        return taken;
    }

    private ChunkBuffer gathering() {
        ChunkBuffer gathered = scratch().gathered();
        if (gathered.textBytes() >= GATHERED_BYTES || gathered.isCrowded()) {
            endFrame();
        }
        return gathered;
    }

    private void pack(Chunk chunk) {
        if (chunk.rows() > 0) {
            frames.add(FrameWriter.write(
                    scratch().packer().pack(chunk, packing.hash(), packing.learner()), packing.hash()));
        }
    }

    private Scratch scratch() {
        while (scratch == null) {
            SoftReference<Scratch> spare = SPARES.poll();
            scratch = spare != null ? spare.get() : new Scratch(new ChunkBuffer(), new ChunkPacker());
        }
        return scratch;
    }
}
