package almanac.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps a log whose disk or pipe hangs from stopping the threads that write to it. A line is usually out when its write returns. Once
 * one has taken too long, the next ones wait in memory until the log has caught up, and past a limit they are counted and left out.
 */
final class LogOutput extends OutputStream {
    static final int MOST_WAITING_BYTES = 2 << 20;

    /** What a waiting write holds beside its bytes. */
    private static final int WRITE_BYTES = 128;

    private final OutputStream target;
    private final Duration patience;
    private final Executor writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("log").factory());
    private final AtomicLong waitingBytes = new AtomicLong();
    private final AtomicLong lostBytes = new AtomicLong();

    LogOutput(OutputStream target, Duration patience) {
        this.target = target;
        this.patience = patience;
    }

    @Override
    public void write(int one) {
        write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int from, int length) {
        long before = waitingBytes.get();
        if (before > MOST_WAITING_BYTES) {
            lostBytes.addAndGet(length);
            return;
        }
        byte[] copy = Arrays.copyOfRange(bytes, from, from + length);
        waitingBytes.addAndGet(WRITE_BYTES + length);
        CompletableFuture<Void> written = CompletableFuture.runAsync(() -> pass(copy), writer);
        if (before == 0) {
            written.copy()
                    .completeOnTimeout(null, patience.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    private void pass(byte[] bytes) {
        send(bytes);
        long lost = waitingBytes.addAndGet(-WRITE_BYTES - bytes.length) == 0 ? lostBytes.getAndSet(0) : 0;
        if (lost > 0) {
            send("%n%d bytes of this log were left out while it could not be written.%n"
                    .formatted(lost)
                    .getBytes(UTF_8));
        }
    }

    private void send(byte[] bytes) {
        try {
            target.write(bytes);
        } catch (IOException _) {
            // There is nowhere to report it.
        }
    }
}
