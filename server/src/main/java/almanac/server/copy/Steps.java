package almanac.server.copy;

import almanac.engine.port.ObjectStore;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Reused;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Gathers the pieces of a file, which come in order, into writes of 2 MiB. Linux then keeps and maps it in huge pages, which
 * spares faults now and lookups' TLB misses later. A RAM disk's file has its pages already, so its steps stay within a core's cache.
 * It sums the pieces on the way. A thread has one at a time.
 */
final class Steps implements ObjectStore.Sink {
    private static final int STEP_BYTES = 2 << 20;

    /** A checksum goes in steps, because the JVM can't reach a safepoint inside one. */
    private static final int SUMMED_BYTES = 256 << 10;

    /** The CRC-32C of any bytes that end in that of the others. */
    private static final int RESIDUE = 0x48674bc7;

    private static final ThreadLocal<ByteBuffer> BUFFERS =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(STEP_BYTES));

    private final ObjectStore.Sink file;
    private final ByteBuffer step;
    private final CRC32C crc = new CRC32C();
    private long written;

    Steps(CopyDisk.Draft file) {
        step = BUFFERS.get().slice(0, file.isInMemory() ? SUMMED_BYTES : STEP_BYTES);
        this.file = file;
    }

    /** A stream may start over. */
    @Override
    public void accept(long position, ByteBuffer piece) {
        if (position == 0) {
            written = 0;
            step.clear();
            crc.reset();
        }
        add(piece);
    }

    void add(ByteBuffer piece) {
        while (piece.hasRemaining()) {
            if (!step.hasRemaining()) {
                flush();
            }
            int bytes = Math.min(SUMMED_BYTES, Math.min(step.remaining(), piece.remaining()));
            crc.update(piece.slice(piece.position(), bytes));
            if (bytes == step.capacity() && piece.isDirect()) {
                write(piece.slice(piece.position(), bytes));
            } else {
                step.put(piece.slice(piece.position(), bytes));
            }
            piece.position(piece.position() + bytes);
        }
    }

    int checksum() {
        return (int) crc.getValue();
    }

    /** Throws {@link CorruptFileException} unless the file ends in its checksum. */
    void finish() {
        if (checksum() != RESIDUE) {
            throw new CorruptFileException("a file that was fetched fails its checksum");
        }
        flush();
    }

    private void flush() {
        int bytes = step.position();
        write(step.flip());
        Reused.spoil(step, bytes);
        step.clear();
    }

    private void write(ByteBuffer bytes) {
        long position = written;
        written += bytes.remaining();
        file.accept(position, bytes);
    }
}
