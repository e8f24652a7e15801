package almanac.client;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;
import java.util.zip.CRC32C;

/** Bytes in memory, which are sent without being copied. */
final class MemoryContent implements Content.Seekable {
    private final List<ByteBuffer> pieces = new ArrayList<>();
    private final long length;

    MemoryContent(List<ByteBuffer> buffers) {
        this.length = buffers.stream().mapToLong(ByteBuffer::remaining).sum();
        for (ByteBuffer buffer : buffers) {
            for (int at = buffer.position(), length; at < buffer.limit(); at += length) {
                length = Math.min(PIECE_BYTES, buffer.limit() - at);
                pieces.add(buffer.slice(at, length));
            }
        }
    }

    @Override
    public long length() {
        return length;
    }

    @Override
    public OptionalInt crc32c() {
        CRC32C crc = new CRC32C();
        pieces.forEach(piece -> crc.update(piece.duplicate()));
        return OptionalInt.of((int) crc.getValue());
    }

    @Override
    public Reading open(long from, long to) {
        List<ByteBuffer> within = new ArrayList<>();
        long start = 0;
        for (ByteBuffer piece : pieces) {
            long first = Math.max(from, start);
            long end = Math.min(to, start + piece.remaining());
            if (first < end) {
                within.add(piece.slice((int) (first - start), (int) (end - first)));
            }
            start += piece.remaining();
        }
        Iterator<ByteBuffer> rest = within.iterator();
        return () -> rest.hasNext() ? rest.next() : null;
    }
}
