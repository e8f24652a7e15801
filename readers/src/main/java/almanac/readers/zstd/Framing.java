package almanac.readers.zstd;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes zstd data apart into frames and blocks, as its pieces are handed in. One thread at a time. */
final class Framing {
    /** What comes next. */
    private enum Part {
        MAGIC,
        SKIPPED_LENGTH,
        DESCRIPTOR,
        FRAME_HEADER,
        BLOCK_HEADER,
        BLOCK,
        CHECKSUM
    }

    private final Deque<ByteBuffer> pieces = new ArrayDeque<>();
    private final List<Block> blocks = new ArrayList<>();
    private Part part = Part.MAGIC;
    private ByteBuffer gathered = withSlack(Integer.BYTES);
    private long bytesToSkip;
    private @Nullable Frame frame;
    private @Nullable Block lastBlock;
    private boolean startsFrame;
    private int blockHeader;

    void add(byte[] piece) {
        pieces.add(ByteBuffer.wrap(piece));
    }

    boolean isUsedUp() {
        return pieces.isEmpty();
    }

    boolean isBetweenFrames() {
        return part == Part.MAGIC && gathered.position() == 0 && bytesToSkip == 0;
    }

    /** Null if no further block has come whole. */
    @Nullable
    Batch next(int mostBlocks) {
        while ((blocks.size() < mostBlocks || part == Part.CHECKSUM) && gather()) {
            ByteBuffer whole = gathered.flip();
            switch (part) {
                case MAGIC -> {
                    boolean isSkippable = Frame.isSkippable(whole.getInt(0));
                    Frame.require(isSkippable || whole.getInt(0) == Frame.MAGIC);
                    expect(
                            isSkippable ? Part.SKIPPED_LENGTH : Part.DESCRIPTOR,
                            isSkippable ? Long.BYTES : Frame.START_BYTES);
                    gathered.put(whole);
                }
                case SKIPPED_LENGTH -> {
                    bytesToSkip = whole.getLong() >>> Integer.SIZE;
                    expect(Part.MAGIC, Integer.BYTES);
                }
                case DESCRIPTOR -> {
                    expect(Part.FRAME_HEADER, Frame.headerBytes(whole.get(Integer.BYTES)));
                    gathered.put(whole);
                }
                case FRAME_HEADER -> startFrame(Frame.read(whole));
                case BLOCK_HEADER -> {
                    blockHeader = (int) Frame.number(whole, Block.HEADER_BYTES);
                    startBlock(Block.contentBytes(blockHeader));
                }
                case BLOCK -> addBlock(whole);
                case CHECKSUM -> {
                    expect(Part.MAGIC, Integer.BYTES);
                    return take(/* endsFrame= */ true, (int) Frame.number(whole, whole.limit()));
                }
            }
        }
        return blocks.isEmpty() || part == Part.CHECKSUM ? null : take(/* endsFrame= */ false, 0);
    }

    private void startFrame(Frame next) {
        if (Long.compareUnsigned(next.windowBytes(), 1 << ZstdStream.WINDOW_BITS) > 0) {
            throw new ZstdException(Zstd.errFrameParameterWindowTooLarge(), "The window is too large");
        }
        frame = next;
        lastBlock = null;
        startsFrame = true;
        expect(Part.BLOCK_HEADER, Block.HEADER_BYTES);
    }

    /** It is copied only if it lies at a seam. */
    private void startBlock(int bytes) {
        ByteBuffer piece = pieces.peek();
        if (piece == null || piece.remaining() < bytes + Long.BYTES) {
            expect(Part.BLOCK, bytes);
        } else {
            addBlock(piece.duplicate().limit(piece.position() + bytes));
            piece.position(piece.position() + bytes);
        }
    }

    private void addBlock(ByteBuffer content) {
        lastBlock = new Block(blockHeader, content, lastBlock);
        blocks.add(lastBlock);
        if (Block.isLast(blockHeader)) {
            expect(Part.CHECKSUM, requireNonNull(frame).hasChecksum() ? Integer.BYTES : 0);
        } else {
            expect(Part.BLOCK_HEADER, Block.HEADER_BYTES);
        }
    }

    private Batch take(boolean endsFrame, int checksum) {
        Batch batch = new Batch(requireNonNull(frame), List.copyOf(blocks), startsFrame, endsFrame, checksum);
        blocks.clear();
        startsFrame = false;
        return batch;
    }

    private void expect(Part next, int bytes) {
        part = next;
        gathered = withSlack(bytes);
    }

    private static ByteBuffer withSlack(int bytes) {
        return ByteBuffer.allocate(bytes + Long.BYTES).limit(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns whether the next part is whole. */
    private boolean gather() {
        while (gathered.hasRemaining() && !pieces.isEmpty()) {
            ByteBuffer piece = pieces.element();
            int skipped = (int) Math.min(bytesToSkip, piece.remaining());
            int count = Math.min(gathered.remaining(), piece.remaining() - skipped);
            bytesToSkip -= skipped;
            gathered.put(piece.slice(piece.position() + skipped, count));
            if (!piece.position(piece.position() + skipped + count).hasRemaining()) {
                pieces.remove();
            }
        }
        return !gathered.hasRemaining();
    }
}
