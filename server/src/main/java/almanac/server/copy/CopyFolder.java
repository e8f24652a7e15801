package almanac.server.copy;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.ObjectNames;
import almanac.format.Address;
import almanac.format.CorruptFileException;
import almanac.format.FileRef;
import almanac.format.KeyedFile;
import almanac.server.store.Disk;
import almanac.server.store.Neighbours;
import almanac.server.store.ObjectRules;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads large files into one folder, verifies them and maps them. Nothing is synced: a file that a crash leaves torn
 * fails its checksum at the next start, and is fetched again.
 */
public final class CopyFolder implements MappedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(CopyFolder.class);
    /** Lookups that began on the last view finish meanwhile. One that is slower still fails safely, and starts over. */
    private static final long UNMAP_DELAY_MILLIS = 2000;
    /** Unmapping holds up page faults, so the files of a large base go one at a time. */
    private static final long UNMAP_PAUSE_MILLIS = 10;

    private static final long MAX_RESERVE_BYTES = 512 << 20;

    private interface Transfer {
        void into(ObjectStore.Sink sink) throws IOException;
    }

    private final Path folder;
    private final FileStore disk;
    private final long reserveBytes;
    private final ObjectStore store;
    private final Neighbours neighbours;
    private final FairQueue downloads;
    private final ScheduledExecutorService upkeep = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("copy-upkeep").factory());
    private final Map<FileRef, Arena> mapped = new ConcurrentHashMap<>();
    /** The files that are open or being opened. Guards their deletion. */
    private final Set<Path> inUse = new HashSet<>();

    private long nextUnmapNanos = System.nanoTime();

    public CopyFolder(Path folder, ObjectStore store, Neighbours neighbours, int threads) throws IOException {
        this(
                folder,
                store,
                neighbours,
                threads,
                Math.min(
                        MAX_RESERVE_BYTES,
                        Files.getFileStore(Files.createDirectories(folder)).getTotalSpace() / 64));
    }

    CopyFolder(Path folder, ObjectStore store, Neighbours neighbours, int threads, long reserveBytes)
            throws IOException {
        this.folder = folder;
        this.disk = Files.getFileStore(folder);
        this.reserveBytes = reserveBytes;
        this.store = store;
        this.neighbours = neighbours;
        this.downloads = new FairQueue("copy-download-", threads);
    }

    @Override
    public CompletableFuture<KeyedFile> open(FileRef file, @Nullable String source) {
        Path path = pathOf(file);
        synchronized (inUse) {
            inUse.add(path);
        }
        return CompletableFuture.supplyAsync(
                () -> load(file, path, source), downloads.of(address(file).owner()));
    }

    @Override
    public void release(FileRef file) {
        Path path = pathOf(file);
        synchronized (inUse) {
            inUse.remove(path);
        }
        Arena closing = mapped.remove(file);
        long now = System.nanoTime();
        nextUnmapNanos = Math.max(
                nextUnmapNanos + TimeUnit.MILLISECONDS.toNanos(UNMAP_PAUSE_MILLIS),
                now + TimeUnit.MILLISECONDS.toNanos(UNMAP_DELAY_MILLIS));
        upkeep.schedule(
                () -> {
                    // Deleted first, so that the disk's work is done by the unmapping and not under the lock.
                    deleteIfUnused(path);
                    if (closing != null) {
                        closing.close();
                    }
                },
                nextUnmapNanos - now,
                TimeUnit.NANOSECONDS);
    }

    @Override
    public void deleteLeftovers() {
        upkeep.execute(() -> {
            try (Stream<Path> files = Files.list(folder)) {
                files.forEach(this::deleteIfUnused);
            } catch (IOException e) {
                LOG.warn("Old copies in {} can't be listed", folder, e);
            }
        });
    }

    private KeyedFile load(FileRef file, Path path, @Nullable String source) {
        try {
            if (Files.exists(path)) {
                try {
                    return map(file, path, file::verifyMapped);
                } catch (CorruptFileException _) {
                    // Torn by a crash, or gone bad. An old view may still map it, so it is replaced and not rewritten.
                    Files.delete(path);
                }
            }
            String name = ObjectNames.of(address(file));
            if (source != null) {
                try {
                    download(file, path, sink -> neighbours.stream(source, name, file.length(), sink));
                    return map(file, path, file::verify);
                } catch (IOException | RuntimeException e) {
                    LOG.debug("{} didn't send a sound {}", source, name, e);
                    Files.deleteIfExists(path);
                }
            }
            download(file, path, sink -> store.stream(name, file.length(), sink).join());
            return map(file, path, file::verify);
        } catch (IOException | RuntimeException e) {
            synchronized (inUse) {
                inUse.remove(path);
            }
            deleteIfUnused(path);
            Throwable cause = AlmanacException.unwrap(e);
            throw cause instanceof AlmanacException || cause instanceof MissingObjectException
                    ? (RuntimeException) cause
                    : diskFailure(cause);
        }
    }

    /** The disk may be shared, so a base leaves room for edits and their runs, and a run for the pointer's log. */
    private void download(FileRef file, Path path, Transfer transfer) throws IOException {
        long keptBytes = address(file).kind() == Address.Kind.RUN ? reserveBytes / 4 : reserveBytes;
        if (disk.getUsableSpace() - file.length() < keptBytes) {
            throw new IOException("the disk is full; drop tables or add space");
        }
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            transfer.into(Disk.into(channel));
        }
    }

    /** Verifying through the mapping also takes the page faults that lookups would otherwise meet. */
    @SuppressWarnings("MustBeClosedChecker") // The arena lives until the file is released.
    private KeyedFile map(FileRef file, Path path, Consumer<MemorySegment> verify) throws IOException {
        Arena arena = Arena.ofShared();
        try (FileChannel channel = FileChannel.open(path)) {
            MemorySegment bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            verify.accept(bytes);
            KeyedFile keyed = new KeyedFile(bytes);
            mapped.put(file, arena);
            return keyed;
        } catch (IOException | RuntimeException e) {
            arena.close();
            throw e;
        }
    }

    private void deleteIfUnused(Path path) {
        synchronized (inUse) {
            try {
                if (!inUse.contains(path)) {
                    Files.deleteIfExists(path);
                }
            } catch (IOException e) {
                LOG.warn("{} can't be deleted", path, e);
            }
        }
    }

    private AlmanacException diskFailure(Throwable cause) {
        return ErrorCode.UNAVAILABLE.because("A copy can't be written to " + folder + ": " + cause.getMessage());
    }

    private Path pathOf(FileRef file) {
        return pathOf(ObjectNames.of(address(file)));
    }

    /** Where an object's copy is, if this node has one. */
    public Path pathOf(String name) {
        return folder.resolve(ObjectRules.checkName(name).replace('/', '-'));
    }

    private static Address.Stored address(FileRef file) {
        return (Address.Stored) file.address();
    }
}
