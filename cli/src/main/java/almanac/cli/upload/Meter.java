package almanac.cli.upload;

import almanac.cli.terminal.Progress;
import almanac.cli.terminal.Text;
import almanac.client.Csv;
import almanac.readers.csv.Slice;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Counts an upload's bytes as the network takes them. Thread-safe. */
final class Meter {
    private final long startNanos = System.nanoTime();
    private final AtomicLong sentBytes = new AtomicLong();
    private final AtomicLong skippedBytes = new AtomicLong();

    /** A request body that counts for {@code weightBytes} of the file once it is sent. */
    Csv body(List<Slice> bytes, long weightBytes) {
        long length = bytes.stream().mapToLong(Slice::length).sum();
        List<ByteBuffer> buffers = bytes.stream()
                .map(slice -> ByteBuffer.wrap(slice.array(), slice.from(), slice.length()))
                .toList();
        return counting(Csv.of(buffers), (double) weightBytes / length);
    }

    /** A request body whose bytes count once, however many tries it takes to send them. */
    Csv counting(Csv body, double weightPerByte) {
        AtomicLong counted = new AtomicLong();
        return body.reportingTo(position -> {
            long now = (long) ((double) position * weightPerByte);
            sentBytes.addAndGet(Math.max(0, now - counted.getAndAccumulate(now, Math::max)));
        });
    }

    /** Counts bytes that an earlier run sent: toward the whole, and not toward the rate. */
    void skip(long bytes) {
        skippedBytes.addAndGet(bytes);
    }

    /** @param totalBytes NaN if unknown */
    String line(double totalBytes) {
        long done = sentBytes.get() + skippedBytes.get();
        double bytesPerSecond = sentBytes.get() * 1e9 / (System.nanoTime() - startNanos);
        if (done >= totalBytes) {
            return "Sent " + Text.bytes(done) + ". Building";
        }
        return "Sending " + Progress.transfer(done, done / totalBytes, bytesPerSecond);
    }
}
