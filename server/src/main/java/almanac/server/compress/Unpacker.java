package almanac.server.compress;

import almanac.engine.port.ObjectStore.Sink;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;

/** Takes a compressed object as it streams in, and passes on its plain bytes. A stream may start over. */
final class Unpacker implements Sink {
    private static final int PIECE_BYTES = 8 * Frames.BLOCK_BYTES;
    private static final ThreadLocal<ByteBuffer> PIECE =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(PIECE_BYTES));

    private final Frames frames;
    private final Sink sink;
    private final byte[] frame = new byte[Frames.MAX_FRAME_BYTES];
    private int block;

    Unpacker(Frames frames, Sink sink) {
        this.frames = frames;
        this.sink = sink;
    }

    @Override
    public void accept(long position, ByteBuffer piece) {
        if (position == 0) {
            block = 0;
        }
        int end = (int) position + piece.remaining();
        ByteBuffer plain = PIECE.get().clear();
        try (ZstdDecompressCtx zstd = new ZstdDecompressCtx()) {
            while (block < frames.blocks() && frames.offset(block) < end) {
                int start = frames.offset(block);
                int from = Math.max(start, (int) position);
                int to = Math.min(frames.offset(block + 1), end);
                piece.get(piece.position() + from - (int) position, frame, from - start, to - from);
                if (to < frames.offset(block + 1)) {
                    break;
                }
                int length = zstd.decompressByteArrayToDirectByteBuffer(
                        plain, plain.position(), Frames.BLOCK_BYTES, frame, 0, to - start);
                frames.check(block++, length);
                if (!plain.position(plain.position() + length).hasRemaining()) {
                    pass(plain);
                }
            }
        } catch (ZstdException e) {
            throw Frames.corrupt(e);
        }
        pass(plain);
    }

    /** The buffer ends with the last block unpacked. */
    private void pass(ByteBuffer plain) {
        if (plain.position() > 0) {
            long end = Math.min((long) block * Frames.BLOCK_BYTES, frames.plainBytes());
            sink.accept(end - plain.position(), plain.flip());
            plain.clear();
        }
    }
}
