package almanac.server.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.util.concurrent.atomic.AtomicInteger;

/** An open file that reports each failure once, to whoever asks first, as Linux does. */
final class FailingChannel extends FileChannel {
    private final FileChannel file;
    boolean failsNextSync;
    boolean failsNextWrite;
    boolean failsNextRead;
    /** The sector that starts here fails every read, and every write of only part of it. */
    volatile long badSector = -4096;

    final AtomicInteger badReads = new AtomicInteger();

    FailingChannel(FileChannel file) {
        this.file = file;
    }

    @Override
    public void force(boolean metadata) throws IOException {
        if (failsNextSync) {
            failsNextSync = false;
            throw new IOException("Input/output error");
        }
        file.force(metadata);
    }

    @Override
    public int write(ByteBuffer from, long position) throws IOException {
        long covered = Math.min(position + from.remaining(), badSector + 4096) - Math.max(position, badSector);
        if (failsNextWrite || (covered > 0 && covered < 4096)) {
            failsNextWrite = false;
            throw new IOException("Input/output error");
        }
        return file.write(from, position);
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
        return file.read(into);
    }

    @Override
    public long read(ByteBuffer[] into, int offset, int length) throws IOException {
        return file.read(into, offset, length);
    }

    @Override
    public int write(ByteBuffer from) throws IOException {
        return file.write(from);
    }

    @Override
    public long write(ByteBuffer[] from, int offset, int length) throws IOException {
        return file.write(from, offset, length);
    }

    @Override
    public long position() throws IOException {
        return file.position();
    }

    @Override
    public FileChannel position(long position) throws IOException {
        return file.position(position);
    }

    @Override
    public long size() throws IOException {
        return file.size();
    }

    @Override
    public FileChannel truncate(long size) throws IOException {
        return file.truncate(size);
    }

    @Override
    public long transferTo(long position, long count, WritableByteChannel target) throws IOException {
        return file.transferTo(position, count, target);
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long position, long count) throws IOException {
        return file.transferFrom(source, position, count);
    }

    @Override
    public int read(ByteBuffer into, long position) throws IOException {
        if (failsNextRead) {
            failsNextRead = false;
            throw new IOException("Input/output error");
        }
        if (position < badSector + 4096 && position + into.remaining() > badSector) {
            badReads.incrementAndGet();
            throw new IOException("Input/output error");
        }
        return file.read(into, position);
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long position, long size) throws IOException {
        return file.map(mode, position, size);
    }

    @Override
    public FileLock lock(long position, long size, boolean shared) throws IOException {
        return file.lock(position, size, shared);
    }

    @Override
    public FileLock tryLock(long position, long size, boolean shared) throws IOException {
        return file.tryLock(position, size, shared);
    }

    @Override
    protected void implCloseChannel() throws IOException {
        file.close();
    }
}
