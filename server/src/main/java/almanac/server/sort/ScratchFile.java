package almanac.server.sort;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;

/**
 * Bytes that one thread appends and then any may read. Each page ends with its CRC-32C, so that a bad disk can't put
 * wrong rows into a data file. It has no format version because it never outlives the process.
 */
final class ScratchFile implements AutoCloseable {
    private static final int PAGE_BYTES = 4 << 10;
    private static final int PAYLOAD_BYTES = PAGE_BYTES - Integer.BYTES;
    private static final int TRANSFER_PAGES = 64;
    private static final ThreadLocal<ByteBuffer> TRANSFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(TRANSFER_PAGES * PAGE_BYTES));

    private final FileChannel channel;

    ScratchFile(FileChannel channel) {
        this.channel = channel;
    }

    /** Call once. The thread may use no other scratch file until the writer has finished. */
    Writer writer() {
        return new Writer();
    }

    void read(long offset, byte[] target, int position, int length) throws IOException {
        ByteBuffer pages = TRANSFER.get();
        for (int done = 0; done < length; ) {
            long firstPage = (offset + done) / PAYLOAD_BYTES;
            int skipped = (int) ((offset + done) % PAYLOAD_BYTES);
            int count = Math.min(TRANSFER_PAGES, Math.ceilDiv(skipped + length - done, PAYLOAD_BYTES));
            pages.clear().limit(count * PAGE_BYTES);
            while (pages.hasRemaining()) {
                if (channel.read(pages, firstPage * PAGE_BYTES + pages.position()) < 0) {
                    throw new EOFException("a scratch file is short");
                }
            }
            for (int page = 0; page < count * PAGE_BYTES; page += PAGE_BYTES) {
                if (pages.getInt(page + PAYLOAD_BYTES) != checksum(pages, page)) {
                    throw new IOException("a scratch file is corrupt");
                }
                int part = Math.min(PAYLOAD_BYTES - skipped, length - done);
                pages.get(page + skipped, target, position + done, part);
                done += part;
                skipped = 0;
            }
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static int checksum(ByteBuffer pages, int page) {
        CRC32C checksum = new CRC32C();
        checksum.update(pages.slice(page, PAYLOAD_BYTES));
        return (int) checksum.getValue();
    }

    final class Writer {
        private final ByteBuffer pages = TRANSFER.get().clear();
        private final MemorySegment target = MemorySegment.ofBuffer(pages);

        void append(MemorySegment source, int offset, int length) throws IOException {
            for (int done = 0; done < length; ) {
                int part = Math.min(room(), length - done);
                MemorySegment.copy(source, offset + done, target, pages.position(), part);
                pages.position(pages.position() + part);
                done += part;
                if (room() == 0) {
                    pages.putInt(checksum(pages, pages.position() - PAYLOAD_BYTES));
                }
                if (!pages.hasRemaining()) {
                    flush();
                }
            }
        }

        void finish() throws IOException {
            append(MemorySegment.ofArray(new byte[room()]), 0, room());
            flush();
        }

        private int room() {
            return PAYLOAD_BYTES - pages.position() % PAGE_BYTES;
        }

        private void flush() throws IOException {
            pages.flip();
            while (pages.hasRemaining()) {
                channel.write(pages);
            }
            pages.clear();
        }
    }
}
