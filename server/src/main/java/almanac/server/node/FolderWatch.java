package almanac.server.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import almanac.engine.port.Troubles;
import almanac.server.disk.Disk;
import almanac.server.disk.Rounds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves, at the start and then every few seconds, that the folders of a node's roles can be written and read.
 */
final class FolderWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FolderWatch.class);
    private static final long SOUND_PAUSE_MILLIS = 5000;
    private static final long FAILING_PAUSE_MILLIS = 500;
    private static final int PROBE_BYTES = 512;

    /** One error proves little. */
    private static final int FAILURES_TO_BREAK = 3;

    /** A disk that takes longer over one probe hangs. */
    private static final long HUNG_MILLIS = 15_000;

    /** Longer than a put or a swap is waited for. */
    private static final long STALLED_MILLIS = 5000;

    /** @param durable whether it holds saved writes, so that its role needs syncs to work too */
    record Folder(Path path, boolean durable, Consumer<IOException> onFailure) {}

    private record Probe(Folder folder, long begunMillis) {}

    private final List<Folder> folders;
    private final LongSupplier clockMillis;
    private final Troubles troubles;
    private final ScheduledExecutorService thread = Rounds.timer("folder-watch");
    private volatile int failures = FAILURES_TO_BREAK;
    private volatile int durableFailures;
    private volatile @Nullable Probe underWay;
    private boolean warned;

    FolderWatch(List<Folder> folders, Troubles troubles, LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
        this.folders = folders;
        this.troubles = troubles;
        Rounds.repeat(
                thread,
                troubles,
                "watch the folders",
                0,
                () -> failures > 0 ? FAILING_PAUSE_MILLIS : SOUND_PAUSE_MILLIS,
                this::round);
    }

    /** A full disk counts as sound. Disks tend to fill together, and must still be read from and cleared. */
    boolean isSound() {
        return failures < FAILURES_TO_BREAK && !hasLostDisk() && !hangs();
    }

    /** Whether a folder with saved writes fails or hangs. The node then counts as lost, although it answers. Any thread. */
    boolean hasLostDisk() {
        return failsOrWaits(HUNG_MILLIS);
    }

    /** The same, or it has yet to be seen whether the disk is only slow. No write gets through in time either way. */
    boolean isStalled() {
        return failsOrWaits(STALLED_MILLIS);
    }

    /** Whether any of the folders does, be it one without saved writes. Any thread. */
    boolean hangs() {
        return waitingFor(HUNG_MILLIS) != null;
    }

    private boolean failsOrWaits(long millis) {
        Folder waiting = waitingFor(millis);
        return durableFailures == FAILURES_TO_BREAK || (waiting != null && waiting.durable());
    }

    /** The folder whose probe has taken longer than that, if there is one. */
    private @Nullable Folder waitingFor(long millis) {
        Probe probe = underWay;
        return probe != null && clockMillis.getAsLong() - probe.begunMillis() > millis ? probe.folder() : null;
    }

    private void round() {
        boolean broken = false;
        boolean lost = false;
        for (Folder folder : folders) {
            underWay = new Probe(folder, clockMillis.getAsLong());
            try {
                probe(folder);
                troubles.ended("use folder", folder.path());
            } catch (IOException e) {
                troubles.failed("use folder", folder.path(), e);
                folder.onFailure().accept(e);
                if (!Disk.isFull(folder.path(), e)) {
                    broken = true;
                    lost |= folder.durable();
                    warnIfBroken(folder, e);
                }
            }
        }
        failures = broken ? Math.min(failures + 1, FAILURES_TO_BREAK) : 0;
        durableFailures = lost ? Math.min(durableFailures + 1, FAILURES_TO_BREAK) : 0;
        underWay = null;
        warned &= broken;
        try {
            Needs.checkSpareDescriptors();
            troubles.ended("open files", "");
        } catch (IOException e) {
            troubles.failed("open files", "", e);
        }
    }

    private void warnIfBroken(Folder folder, IOException failure) {
        if (!warned && failures + 1 >= FAILURES_TO_BREAK) {
            warned = true;
            LOG.warn("This node is not ready until {} can be written and read: {}", folder.path(), failure.toString());
        }
    }

    private static void probe(Folder folder) throws IOException {
        try (FileChannel file =
                FileChannel.open(folder.path().resolve("probe"), CREATE, READ, WRITE, DELETE_ON_CLOSE)) {
            file.write(ByteBuffer.allocate(PROBE_BYTES), 0);
            if (folder.durable()) {
                file.force(false);
            }
            file.read(ByteBuffer.allocate(PROBE_BYTES), 0);
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
