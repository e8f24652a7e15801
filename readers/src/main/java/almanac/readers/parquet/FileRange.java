package almanac.readers.parquet;

import almanac.readers.csv.CsvFault;
import java.io.InputStream;
import java.nio.ByteBuffer;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Reads a stretch of a file from front to back. A failure of the disk is a {@link Spool.DiskException}. */
final class FileRange {
    private static final int BUFFER_BYTES = 512;

    private final Spool file;
    private final long end;
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).limit(0);
    private long position;

    FileRange(Spool file, long start, long end) {
        this.file = file;
        this.position = start;
        this.end = end;
    }

    static CsvFault damaged(String what) {
        return CsvFault.ofFile("the file is damaged: " + what + ". Write it again.");
    }

    long left() {
        return end - position;
    }

    /** Thrift allocates a string or list at its stated length, so none may be longer than {@code maxBytes}. */
    <T extends TBase<?, ?>> T read(T structure, long maxBytes, String what) {
        long limit = Math.min(maxBytes, left());
        long start = position;
        InputStream limited = new InputStream() {
            @Override
            public int read() {
                return position - start < limit ? FileRange.this.read() : -1;
            }

            @Override
            public int read(byte[] target, int offset, int length) {
                int count = 0;
                for (int next; count < length && (next = read()) >= 0; count++) {
                    target[offset + count] = (byte) next;
                }
                return count == 0 && length > 0 ? -1 : count;
            }
        };
        try {
            structure.read(new TCompactProtocol(new TIOStreamTransport(limited), limit, limit));
            return structure;
        } catch (Spool.DiskException e) {
            throw e;
        } catch (TException | RuntimeException | StackOverflowError _) {
            throw damaged(what + " can't be read");
        }
    }

    byte[] readBytes(int length) {
        byte[] bytes = new byte[length];
        fill(ByteBuffer.wrap(bytes), position);
        pass(length);
        return bytes;
    }

    void pass(int length) {
        position += length;
        buffer.limit(0);
    }

    private int read() {
        if (position >= end) {
            return -1;
        }
        if (!buffer.hasRemaining()) {
            fill(buffer.clear().limit((int) Math.min(BUFFER_BYTES, left())), position);
            buffer.flip();
        }
        position++;
        return buffer.get() & 0xff;
    }

    private void fill(ByteBuffer target, long from) {
        if (from + target.remaining() > file.size()) {
            throw damaged("it ends too soon");
        }
        file.read(from, target);
    }
}
