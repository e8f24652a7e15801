package almanac.server.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import almanac.server.disk.Rounds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Times a synced write on each of a node's disks. It overwrites one block in place, so the file system commits no journal,
 * and the sync waits for no other file's pages.
 */
final class DiskDelay implements AutoCloseable {

    private static final long PAUSE_MILLIS = 1000;
    private static final int PROBE_BYTES = 4096;

    private final List<Path> folders;
    private final Map<Object, FileChannel> probesByDevice = new HashMap<>();
    private final ScheduledExecutorService thread = Rounds.timer("disk-delay");

    private volatile long lastNanos;
    private volatile @Nullable Long begunAtNanos;

    DiskDelay(List<Path> folders) {
        this.folders = folders;
        var _ = Rounds.repeat(thread, "time the disks", PAUSE_MILLIS, this::measure);
    }

    /** Of the last round, or of the present one if that has taken longer. Any thread. */
    long millis() {
        Long begun = begunAtNanos;
        return NANOSECONDS.toMillis(Math.max(lastNanos, begun == null ? 0 : System.nanoTime() - begun));
    }

    private void measure() {
        long begun = System.nanoTime();
        begunAtNanos = begun;
        try {
            for (Path folder : folders) {
                Object device = Files.getAttribute(folder, "unix:dev");
                if (!probesByDevice.containsKey(device)) {
                    probesByDevice.put(
                            device, FileChannel.open(folder.resolve("pace"), CREATE, WRITE, DELETE_ON_CLOSE));
                }
            }
            for (FileChannel probe : probesByDevice.values()) {
                probe.write(ByteBuffer.allocate(PROBE_BYTES), 0);
                probe.force(false);
            }
        } catch (IOException _) {
            // A disk that fails is not slow, and the FolderWatch reports it.
        } finally {
            lastNanos = System.nanoTime() - begun;
            begunAtNanos = null;
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
