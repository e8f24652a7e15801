package almanac.readers.parquet;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;

/**
 * A Parquet file on the builder's disk. It is never synced, so a write may be lost unseen: each block ends with a check,
 * and the bytes after the last whole block stay in memory. One thread appends all of it, and then any may read.
 */
public final class Spool implements AutoCloseable {
    private static final int BLOCK_BYTES = 4096;
    private static final int CONTENT_BYTES = BLOCK_BYTES - Integer.BYTES;

    /** The JDK reads and writes the heap through a direct buffer of the same size, which each thread keeps. */
    private static final int STEP_BLOCKS = 16;

    /** The disk has failed, which says nothing about the file that was sent. */
    public static final class DiskException extends UncheckedIOException {
        private static final long serialVersionUID = 1L;

        DiskException(IOException cause) {
            super(cause);
        }
    }

    private final FileChannel file;

    /** So that no block passes in another's place, nor one of an earlier file. */
    private final int salt = ThreadLocalRandom.current().nextInt();

    private final ByteBuffer tail = ByteBuffer.allocate(CONTENT_BYTES);
    private long blocks;

    public Spool(FileChannel emptyFile) {
        file = emptyFile;
    }

    public long size() {
        return blocks * CONTENT_BYTES + tail.position();
    }

    public void append(byte[] bytes, int from, int length) throws IOException {
        ByteBuffer step =
                ByteBuffer.allocate(Math.min(STEP_BLOCKS, (tail.position() + length) / CONTENT_BYTES) * BLOCK_BYTES);
        for (int done = 0; done < length; ) {
            int count = Math.min(tail.remaining(), length - done);
            tail.put(bytes, from + done, count);
            done += count;
            if (!tail.hasRemaining()) {
                step.put(tail.flip()).putInt(checkOf(blocks++, tail.flip()));
                tail.clear();
            }
            if (!step.hasRemaining() || done == length) {
                for (step.flip(); step.hasRemaining(); ) {
                    file.write(step);
                }
                step.clear();
            }
        }
    }

    /** Fills the target with bytes that were appended, or throws {@link DiskException}. */
    void read(long position, ByteBuffer target) {
        long at = position;
        long endBlock = Math.min(blocks, Math.ceilDiv(position + target.remaining(), CONTENT_BYTES));
        while (target.hasRemaining() && at / CONTENT_BYTES < endBlock) {
            long first = at / CONTENT_BYTES;
            int count = (int) Math.min(STEP_BLOCKS, endBlock - first);
            ByteBuffer step = checkedBlocks(first, count);
            for (int block = 0; block < count; block++) {
                int skipped = (int) (at % CONTENT_BYTES);
                int length = Math.min(CONTENT_BYTES - skipped, target.remaining());
                target.put(step.slice(block * BLOCK_BYTES + skipped, length));
                at += length;
            }
        }
        if (target.hasRemaining()) {
            target.put(tail.array(), (int) (at % CONTENT_BYTES), target.remaining());
        }
    }

    private ByteBuffer checkedBlocks(long first, int count) {
        ByteBuffer step = ByteBuffer.allocate(count * BLOCK_BYTES);
        try {
            while (step.hasRemaining()) {
                if (file.read(step, first * BLOCK_BYTES + step.position()) < 0) {
                    throw new EOFException("a scratch file has been cut short");
                }
            }
            for (int block = 0; block < count; block++) {
                int start = block * BLOCK_BYTES;
                if (step.getInt(start + CONTENT_BYTES) != checkOf(first + block, step.slice(start, CONTENT_BYTES))) {
                    throw new IOException("a scratch file doesn't hold what was written to it");
                }
            }
            return step;
        } catch (IOException e) {
            throw new DiskException(e);
        }
    }

    private int checkOf(long block, ByteBuffer content) {
        CRC32C crc = new CRC32C();
        crc.update(content);
        return (int) crc.getValue() ^ (salt + (int) block);
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException _) {
            // Nothing in it is needed any more.
        }
    }
}
