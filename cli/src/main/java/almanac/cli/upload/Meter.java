package almanac.cli.upload;

import almanac.cli.terminal.Progress;
import almanac.client.Csv;
import almanac.server.csv.Slice;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Counts an upload's bytes as the network takes them. Thread-safe. */
final class Meter {
    private final long startNanos = System.nanoTime();
    private final AtomicLong sentBytes = new AtomicLong();
    private final AtomicLong skippedBytes = new AtomicLong();

    /** A request body that counts for {@code weightBytes} of the file once it is sent, however many tries that takes. */
    Csv body(List<Slice> bytes, long weightBytes) {
        long length = bytes.stream().mapToLong(Slice::length).sum();
        AtomicLong counted = new AtomicLong();
        return Csv.of(BodyPublishers.fromPublisher(
                BodyPublishers.ofByteArrays(() -> pieces(bytes, length, weightBytes, counted)), length));
    }

    private Iterator<byte[]> pieces(List<Slice> bytes, long length, long weightBytes, AtomicLong counted) {
        AtomicLong position = new AtomicLong();
        return bytes.stream()
                .map(slice -> {
                    long now = (long) ((double) position.addAndGet(slice.length()) / length * weightBytes);
                    sentBytes.addAndGet(Math.max(0, now - counted.getAndAccumulate(now, Math::max)));
                    return Arrays.copyOfRange(slice.array(), slice.from(), slice.to());
                })
                .iterator();
    }

    /** Counts bytes that an earlier run sent: toward the whole, and not toward the rate. */
    void skip(long bytes) {
        skippedBytes.addAndGet(bytes);
    }

    /** @param totalBytes NaN if unknown */
    String line(double totalBytes) {
        long done = sentBytes.get() + skippedBytes.get();
        double bytesPerSecond = sentBytes.get() * 1e9 / (System.nanoTime() - startNanos);
        return "Sending " + Progress.transfer(done, done / totalBytes, bytesPerSecond);
    }
}
