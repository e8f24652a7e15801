package almanac.cli.upload;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A file's bytes in order, read by several threads. One alone gets under 2 GB/s even from the system's cache. For one reader. */
final class ReadAhead extends InputStream {
    private static final int BLOCK_BYTES = 1 << 20;
    private static final int THREADS = 4;
    private static final int MOST_BLOCKS = 4 * THREADS;

    private final FileChannel file;
    private final ExecutorService threads = Executors.newFixedThreadPool(
            THREADS, Thread.ofPlatform().daemon().name("read-ahead").factory());
    private final Queue<CompletableFuture<ByteBuffer>> ahead = new ArrayDeque<>();
    private long askedBytes;

    ReadAhead(Path path) throws IOException {
        file = FileChannel.open(path);
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] into, int offset, int most) throws IOException {
        if (ahead.isEmpty()) {
            askFor(ByteBuffer.allocateDirect(BLOCK_BYTES));
        }
        ByteBuffer block = first();
        if (block.position() == BLOCK_BYTES) {
            askFor(ahead.remove().join().clear());
            if (ahead.size() < MOST_BLOCKS) {
                askFor(ByteBuffer.allocateDirect(BLOCK_BYTES));
            }
            block = first();
        }
        int count = Math.min(most, block.remaining());
        block.get(into, offset, count);
        return count == 0 && most > 0 ? -1 : count;
    }

    @Override
    public void close() throws IOException {
        threads.shutdown();
        file.close();
    }

    private ByteBuffer first() throws IOException {
        try {
            return ahead.element().join();
        } catch (CompletionException failed) {
            throw failed.getCause() instanceof IOException cause ? cause : new IOException(failed.getCause());
        }
    }

    /** Only the file's last block is left short. */
    private void askFor(ByteBuffer block) {
        long from = askedBytes;
        askedBytes += BLOCK_BYTES;
        ahead.add(CompletableFuture.supplyAsync(
                () -> {
                    try {
                        while (block.hasRemaining() && file.read(block, from + block.position()) >= 0) {}
                        return block.flip();
                    } catch (IOException e) {
                        throw new CompletionException(e);
                    }
                },
                threads));
    }
}
