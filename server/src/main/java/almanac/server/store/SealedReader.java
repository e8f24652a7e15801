package almanac.server.store;

import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Reused;
import almanac.server.disk.Seal;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads a sealed object from start to end, and hands out only content that has passed its checksums. */
final class SealedReader {
    private static final int PIECE_BYTES = 128 * Seal.BLOCK_BYTES;
    static final ThreadLocal<ByteBuffer> PIECE = ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(PIECE_BYTES));

    interface Pieces {
        void accept(long position, ByteBuffer piece) throws IOException;
    }

    private final Seal.Source source;
    private final Seal seal;
    private final ByteBuffer prefix;

    SealedReader(String name, Seal.Source source) throws IOException {
        this.source = source;
        this.seal = Seal.read(name, source);
        this.prefix = ByteBuffer.allocate(seal.prefixBytes()).put(seal.header());
        source.fill(prefix);
        if (Seal.checksum(checksums()) != seal.digest()) {
            throw new CorruptFileException("the checksums of " + name + " are corrupt");
        }
    }

    Seal seal() {
        return seal;
    }

    ByteBuffer prefix() {
        return prefix.slice(0, seal.prefixBytes());
    }

    void readContent(Pieces pieces) throws IOException {
        ByteBuffer checksums = checksums();
        ByteBuffer piece = PIECE.get();
        for (int position = 0; position < seal.length(); position += PIECE_BYTES) {
            source.fill(piece.clear().limit(Math.min(PIECE_BYTES, seal.length() - position)));
            seal.verify(position / Seal.BLOCK_BYTES, checksums, piece.flip());
            int length = piece.limit();
            pieces.accept(position, piece);
            Reused.spoil(piece, length);
        }
    }

    private ByteBuffer checksums() {
        return prefix.slice(Seal.HEADER_BYTES, 4 * seal.blocks());
    }
}
