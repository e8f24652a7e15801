package almanac.server.copy;

import almanac.server.disk.Disk;
import almanac.server.disk.Threads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uses a disk that would be idle, so that a start after a power cut has less to wait for. Nothing rests on this work: it moves bytes
 * between the disk and the system's cache, and each file is checked as it would be without it. See journal/power-cut.md. Any thread.
 */
final class BackgroundDisk {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundDisk.class);
    private static final int STEP_BYTES = 256 << 10;

    private interface Work {
        void run() throws IOException;
    }

    private final Executor thread = Threads.pool(1, Threads.yielding("copy-background"));

    /** Gives whether that worked. */
    CompletableFuture<Boolean> sync(Path file) {
        return submit(file, () -> Disk.sync(file));
    }

    /** Reads a file into the system's cache, for as long as that is wanted. */
    CompletableFuture<Boolean> readAhead(Path file, BooleanSupplier isWanted) {
        return submit(file, () -> {
            ByteBuffer step = ByteBuffer.allocate(STEP_BYTES);
            try (FileChannel channel = FileChannel.open(file)) {
                for (int read = 0; read >= 0 && isWanted.getAsBoolean(); ) {
                    read = channel.read(step.clear());
                }
            }
        });
    }

    private CompletableFuture<Boolean> submit(Path file, Work work) {
        return Threads.submit(thread, () -> {
            try {
                work.run();
                return true;
            } catch (IOException e) {
                // Most likely it has been discarded. A disk that fails is reported by the work that needs it.
                LOG.debug("{} is left as it is", file, e);
                return false;
            }
        });
    }
}
