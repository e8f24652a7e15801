package almanac.server.compress;

import almanac.engine.port.ObjectStore.Sink;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Reused;
import almanac.server.store.Frames;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Takes a data file as it streams in, compressed or not, and passes on its plain bytes. A stream may start over. */
public final class Unpacker implements Sink {
    private static final int PIECE_BYTES = 8 * Frames.BLOCK_BYTES;
    private static final ThreadLocal<ByteBuffer> PIECE =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(PIECE_BYTES));

    private final int plainBytes;
    private final Sink sink;
    private final byte[] frame = new byte[Frames.MAX_FRAME_BYTES];
    private byte[] prefix = new byte[0];
    /** Null while the table is on its way. */
    private @Nullable Frames frames;

    private int block;

    public Unpacker(int plainBytes, Sink sink) {
        this.plainBytes = plainBytes;
        this.sink = sink;
    }

    /** Whether the file that starts with this piece is compressed. */
    public static boolean isCompressed(ByteBuffer firstPiece) {
        return firstPiece.hasRemaining() && firstPiece.get(firstPiece.position()) == Frames.MAGIC;
    }

    @Override
    public void accept(long position, ByteBuffer piece) {
        if (position == 0) {
            block = 0;
            frames = isCompressed(piece) ? null : Frames.NONE;
        }
        if (frames == null) {
            frames = gatherTable((int) position, piece);
        }
        if (Frames.NONE.equals(frames)) {
            sink.accept(position, piece);
        } else if (frames != null) {
            unpack(frames, position, piece);
        }
    }

    private @Nullable Frames gatherTable(int position, ByteBuffer piece) {
        prefix = position == 0 ? new byte[Frames.prefixBytes(plainBytes)] : prefix;
        int length = Math.min(piece.remaining(), prefix.length - position);
        piece.get(piece.position(), prefix, position, length);
        if (position + length < prefix.length) {
            return null;
        }
        boolean fits = Frames.prefixBytes(prefix) == prefix.length;
        Frames table = fits ? Frames.read(prefix) : null;
        if (table == null || table.plainBytes() != plainBytes) {
            throw new CorruptFileException("a compressed file has the wrong size");
        }
        return table;
    }

    private void unpack(Frames table, long position, ByteBuffer piece) {
        int end = (int) position + piece.remaining();
        ByteBuffer plain = PIECE.get().clear();
        try (ZstdDecompressCtx zstd = new ZstdDecompressCtx()) {
            while (block < table.blocks() && table.offset(block) < end) {
                int start = table.offset(block);
                int from = Math.max(start, (int) position);
                int to = Math.min(table.offset(block + 1), end);
                piece.get(piece.position() + from - (int) position, frame, from - start, to - from);
                if (to < table.offset(block + 1)) {
                    break;
                }
                int length = zstd.decompressByteArrayToDirectByteBuffer(
                        plain, plain.position(), Frames.BLOCK_BYTES, frame, 0, to - start);
                table.check(block++, length);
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
            long end = Math.min((long) block * Frames.BLOCK_BYTES, plainBytes);
            int bytes = plain.position();
            sink.accept(end - bytes, plain.flip());
            Reused.spoil(plain, bytes);
            plain.clear();
        }
    }
}
