package almanac.bench;

import almanac.server.disk.PageCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Times the disk alone: for lookups of the usual sizes, some blocks for each key that is present, all at once. */
final class BareDisk {
    private static final int BLOCK_BYTES = 4096;
    private static final int FILE_BYTES = 128 << 20;
    private static final int THREADS = 32;
    private static final int[] READS = {1, 1, 8, 80};
    private static final int LOOKUPS = 1000;
    private static final ThreadLocal<ByteBuffer> BLOCK =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(BLOCK_BYTES));

    private BareDisk() {}

    /** It writes a file of its own in the folder, since pages that are mapped can't be taken out of the cache. */
    static Timings.Summary time(Path folder, int blocksPerKey) throws IOException {
        Path largeFile = folder.resolve("bare-disk");
        byte[] noise = new byte[FILE_BYTES];
        ThreadLocalRandom.current().nextBytes(noise);
        Files.write(largeFile, noise);
        PageCache.writeBack(largeFile);
        Timings timings = new Timings();
        try (FileChannel file = FileChannel.open(largeFile, StandardOpenOption.READ);
                ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
            long blocks = file.size() / BLOCK_BYTES;
            for (int lookup = 0; lookup < LOOKUPS; lookup++) {
                PageCache.forget(largeFile, 0);
                long startNanos = System.nanoTime();
                CompletableFuture.allOf(Stream.generate(
                                        () -> CompletableFuture.runAsync(() -> read(file, blocks), threads))
                                .limit((long) blocksPerKey * READS[lookup % READS.length])
                                .toArray(CompletableFuture[]::new))
                        .join();
                timings.recordSince(Series.LOOKUP_OTHERS, startNanos);
            }
        }
        Files.delete(largeFile);
        return timings.endWindow().of(Series.LOOKUP_OTHERS);
    }

    private static void read(FileChannel file, long blocks) {
        try {
            file.read(BLOCK.get().clear(), ThreadLocalRandom.current().nextLong(blocks) * BLOCK_BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
