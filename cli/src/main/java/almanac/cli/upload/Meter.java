package almanac.cli.upload;

import almanac.cli.terminal.Progress;
import almanac.cli.terminal.Text;
import almanac.client.Csv;
import almanac.server.csv.Slice;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Counts an upload's bytes as the network takes them. Thread-safe. */
final class Meter {
    private final long startNanos = System.nanoTime();
    private final AtomicLong sentBytes = new AtomicLong();
    private final AtomicLong skippedBytes = new AtomicLong();

    /** A request body that counts for {@code weightBytes} of the file once it is sent. */
    Csv body(List<Slice> bytes, long weightBytes) {
        long length = bytes.stream().mapToLong(Slice::length).sum();
        Supplier<InputStream> opener = () -> new SequenceInputStream(Collections.enumeration(bytes.stream()
                .map(slice -> new ByteArrayInputStream(slice.array(), slice.from(), slice.length()))
                .toList()));
        return body(opener, (double) weightBytes / length);
    }

    /** A request body whose bytes count once, however many tries it takes to send them. */
    Csv body(Supplier<InputStream> opener, double weightPerByte) {
        AtomicLong counted = new AtomicLong();
        return Csv.of(() -> new FilterInputStream(opener.get()) {
            private long position;

            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                int read = in.read(buffer, offset, length);
                position += Math.max(0, read);
                long now = (long) ((double) position * weightPerByte);
                sentBytes.addAndGet(Math.max(0, now - counted.getAndAccumulate(now, Math::max)));
                return read;
            }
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
