package almanac.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.zip.CRC32C;

/** The CRC-32C of a file. It must be known before the first byte is sent, so a large file is read on several threads. */
final class FileChecksum {
    private static final long LEAST_RANGE_BYTES = 8 << 20;
    private static final int MOST_THREADS = 16;

    /** Castagnoli's polynomial, and the polynomial 1. The highest bit stands for x^0. */
    private static final int POLYNOMIAL = 0x82F63B78;

    private static final int ONE = 1 << 31;

    private FileChecksum() {}

    static int crc32c(FileChannel file, long length) throws IOException {
        int threads = Math.min(MOST_THREADS, Runtime.getRuntime().availableProcessors());
        long rangeBytes = Math.max(LEAST_RANGE_BYTES, length / threads + 1);
        if (length <= rangeBytes) {
            return ofRange(file, 0, length);
        }
        ExecutorService readers = Executors.newFixedThreadPool(threads);
        try {
            List<Future<Integer>> ranges = new ArrayList<>();
            for (long at = 0; at < length; at += rangeBytes) {
                long from = at;
                long to = Math.min(length, from + rangeBytes);
                ranges.add(readers.submit(() -> followedBy(ofRange(file, from, to), length - to)));
            }
            int crc = 0;
            for (Future<Integer> range : ranges) {
                crc ^= range.get();
            }
            return crc;
        } catch (ExecutionException failed) {
            throw failed.getCause() instanceof IOException cause ? cause : new IOException(failed);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The thread was interrupted.");
        } finally {
            readers.shutdownNow();
        }
    }

    private static int ofRange(FileChannel file, long from, long to) throws IOException {
        CRC32C crc = new CRC32C();
        ByteBuffer piece = ByteBuffer.allocate((int) Math.min(Content.PIECE_BYTES, to - from));
        for (long at = from; at < to; at += piece.limit()) {
            if (file.read(piece.clear().limit((int) Math.min(piece.capacity(), to - at)), at) < 0) {
                throw new Content.ChangedException(
                        "The file shrank while it was being read. Upload it once it is complete.");
            }
            crc.update(piece.flip());
        }
        return (int) crc.getValue();
    }

    /** A range's share in the checksum of the whole: its own, times x to the number of bits after it. */
    private static int followedBy(int crc, long bytes) {
        int share = crc;
        int power = ONE >>> Byte.SIZE;
        for (long rest = bytes; rest > 0; rest >>= 1) {
            share = (rest & 1) == 0 ? share : times(share, power);
            power = times(power, power);
        }
        return share;
    }

    private static int times(int left, int right) {
        int product = 0;
        int shifted = right;
        for (int term = ONE; term != 0; term >>>= 1) {
            product ^= (left & term) == 0 ? 0 : shifted;
            shifted = (shifted >>> 1) ^ ((shifted & 1) == 0 ? 0 : POLYNOMIAL);
        }
        return product;
    }
}
