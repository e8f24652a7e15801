package almanac.server.store;

import almanac.engine.port.Troubles;
import almanac.server.config.ClusterConfig;
import almanac.server.disk.Rounds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The large files of one folder that are no longer needed. Deleting gigabytes at once can stall a whole virtual machine,
 * so they go slowly, and meanwhile may be written over. Blank files stay until they are. When the disk is short of space all go at once.
 */
public final class Trash implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Trash.class);
    private static final String PREFIX = "trash_";
    private static final long TICK_MILLIS = 250;
    /** The pace rises so that any amount is gone in about this long. */
    private static final long LONGEST_SECONDS = 1200;

    /** More than a store node wants free for uploads, however large its disk. */
    private static final long AMPLE_BYTES = 6L << 30;

    private record Spare(long bytes, long number, boolean isBlank) {
        Spare(long bytes, long number) {
            this(bytes, number, false);
        }
    }

    private final Path folder;
    private final FileStore disk;
    private final Troubles troubles;
    private final Set<Path> undeleted = ConcurrentHashMap.newKeySet();
    private final long leastBytesPerSecond;
    private final long wantedFreeBytes;
    private final NavigableSet<Spare> spares =
            new TreeSet<>(Comparator.comparingLong(Spare::bytes).thenComparingLong(Spare::number));
    private final ScheduledExecutorService timer = Rounds.timer("trash");
    private final AtomicLong numbers = new AtomicLong();
    private long heldBytes;
    private long blankBytes;
    private long bytesPerSecond;
    /** What may be deleted now. It goes below zero by up to a file. */
    private long creditBytes;

    /** At a pace of 0, files are deleted as they come. */
    public Trash(Path folder, long bytesPerSecond, Troubles troubles) throws IOException {
        this(
                folder,
                bytesPerSecond,
                Math.min(AMPLE_BYTES, Files.getFileStore(folder).getTotalSpace() / 4),
                troubles);
    }

    /** @param wantedFreeBytes with less free on the disk, files go at once */
    public Trash(Path folder, long bytesPerSecond, long wantedFreeBytes, Troubles troubles) throws IOException {
        this.troubles = troubles;
        this.folder = folder;
        this.disk = Files.getFileStore(folder);
        this.leastBytesPerSecond = bytesPerSecond;
        this.wantedFreeBytes = wantedFreeBytes;
        try (DirectoryStream<Path> left = Files.newDirectoryStream(folder, Trash::holds)) {
            for (Path path : left) {
                long number = Long.parseLong(path.getFileName().toString().substring(PREFIX.length()));
                numbers.accumulateAndGet(number, Math::max);
                keep(new Spare(Files.size(path), number));
            }
        }
        var _ = Rounds.repeat(timer, "empty the trash", TICK_MILLIS, this::tick);
    }

    public static long bytesPerSecond(ClusterConfig cluster) {
        return cluster.setting("delete_mib_per_second", 8) << 20;
    }

    /** Whether a file in the folder is one of the trash's own. */
    public static boolean holds(Path path) {
        return path.getFileName().toString().matches(PREFIX + "\\d{1,18}");
    }

    /** Takes a file, if there is one. After a {@link #reuse}, whoever still has it open reads other bytes. */
    public void add(Path file) throws IOException {
        if (leastBytesPerSecond == 0 || !moveIn(file, /* isBlank= */ false)) {
            Files.deleteIfExists(file);
        }
    }

    /** Takes a file whose path will never name another, so that it can go on trying if the disk refuses. */
    void addForGood(Path file) {
        if (leastBytesPerSecond == 0 || !moveIn(file, /* isBlank= */ false)) {
            deleteOrRetry(file);
        }
    }

    /** Takes a file that has nobody's data in it. */
    public void addBlank(Path file) throws IOException {
        if (!moveIn(file, /* isBlank= */ true)) {
            Files.deleteIfExists(file);
        }
    }

    public void deleteBlank() {
        delete(takeLargest(Spare::isBlank));
    }

    public boolean keepsFiles() {
        return leastBytesPerSecond > 0;
    }

    /** With the blank files. */
    public synchronized long heldBytes() {
        return heldBytes;
    }

    public synchronized long blankBytes() {
        return blankBytes;
    }

    /** Moves a file of about that size to the path, if there is one, so that its pages and blocks are used again. */
    public boolean reuse(Path target, long bytes) {
        Spare spare = takeNear(bytes);
        if (spare != null) {
            try {
                Files.move(pathOf(spare), target);
                return true;
            } catch (IOException e) {
                LOG.debug("{} can't be used again", pathOf(spare), e);
                delete(spare);
            }
        }
        return false;
    }

    /** Deletes files until the disk has so much free, or none is left. */
    public void makeRoom(long freeBytes) throws IOException {
        while (!isEmpty() && disk.getUsableSpace() < freeBytes) {
            delete(takeLargest(_ -> true));
        }
    }

    @Override
    public void close() {
        timer.close();
    }

    /** On a full disk even a new name may find no room. It holds no lock, since tasks ask for the sizes, and a disk may hang. */
    private boolean moveIn(Path file, boolean isBlank) {
        try {
            Spare spare = new Spare(Files.size(file), numbers.incrementAndGet(), isBlank);
            Files.move(file, pathOf(spare));
            keep(spare);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private void tick() {
        undeleted.removeIf(this::tryDelete);
        try {
            makeRoom(leastBytesPerSecond == 0 ? Long.MAX_VALUE : wantedFreeBytes);
        } catch (IOException e) {
            LOG.debug("The free space of {} is unknown", folder, e);
        }
        earn();
        for (Spare due = takeDue(); due != null; due = takeDue()) {
            delete(due);
        }
    }

    private synchronized void earn() {
        long oldBytes = heldBytes - blankBytes;
        bytesPerSecond = oldBytes == 0 ? 0 : Math.max(bytesPerSecond, oldBytes / LONGEST_SECONDS);
        creditBytes = Math.min(0, creditBytes) + Math.max(leastBytesPerSecond, bytesPerSecond) * TICK_MILLIS / 1000;
    }

    private synchronized @Nullable Spare takeDue() {
        Spare spare = creditBytes > 0 ? takeOldest() : null;
        creditBytes -= spare == null ? 0 : spare.bytes();
        return spare;
    }

    /** In any other order, later files could keep one with purged rows waiting for good. */
    private synchronized @Nullable Spare takeOldest() {
        return spares.stream()
                .filter(spare -> !spare.isBlank())
                .min(Comparator.comparingLong(Spare::number))
                .map(this::take)
                .orElse(null);
    }

    private synchronized @Nullable Spare takeLargest(Predicate<Spare> isWanted) {
        return spares.reversed().stream()
                .filter(isWanted)
                .findFirst()
                .map(this::take)
                .orElse(null);
    }

    /** Not one that is much larger, since cutting it would free its pages all at once. */
    private synchronized @Nullable Spare takeNear(long bytes) {
        return Stream.of(spares.floor(new Spare(bytes, 0)), spares.ceiling(new Spare(bytes, 0)))
                .filter(spare -> spare != null && spare.bytes() <= bytes + bytes / 4)
                .min(Comparator.comparingLong(spare -> Math.abs(spare.bytes() - bytes)))
                .map(this::take)
                .orElse(null);
    }

    private synchronized boolean isEmpty() {
        return spares.isEmpty();
    }

    private synchronized void keep(Spare spare) {
        spares.add(spare);
        heldBytes += spare.bytes();
        blankBytes += spare.isBlank() ? spare.bytes() : 0;
    }

    private synchronized Spare take(Spare spare) {
        spares.remove(spare);
        heldBytes -= spare.bytes();
        blankBytes -= spare.isBlank() ? spare.bytes() : 0;
        return spare;
    }

    private void delete(@Nullable Spare spare) {
        if (spare != null) {
            deleteOrRetry(pathOf(spare));
        }
    }

    /** Deletes at once, or else as soon as the disk lets it. The path must never name another file. */
    void deleteOrRetry(Path file) {
        if (!tryDelete(file)) {
            undeleted.add(file);
        }
    }

    private boolean tryDelete(Path file) {
        return troubles.attempt("delete a file", file, () -> {
            try {
                Files.deleteIfExists(file);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private Path pathOf(Spare spare) {
        return folder.resolve(PREFIX + spare.number());
    }
}
