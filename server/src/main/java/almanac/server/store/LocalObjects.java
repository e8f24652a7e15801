package almanac.server.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import almanac.engine.core.HeapShares;
import almanac.engine.core.Levels;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.Troubles;
import almanac.server.disk.Disk;
import almanac.server.disk.FolderLevel;
import almanac.server.disk.Seal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and deletes the objects in this node's folder. An object enters the catalog only once it is durable. */
final class LocalObjects implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LocalObjects.class);

    static final String FORMAT_AND_LOCK = "format-1";
    static final String SMALL = "small";
    static final String LARGE = "large";

    private final Catalog catalog;
    private final HiddenRecords hidden = new HiddenRecords(record ->
            publish(record, old -> old == null || record.seal().supersedes(old.seal())));
    private final RecentObjects recent;
    private final Set<LogFile> logFiles = ConcurrentHashMap.newKeySet();
    private final Map<String, Integer> arriving = new ConcurrentHashMap<>();
    private final AtomicLong logNumbers = new AtomicLong();
    private final Path logFolder;
    private final LogFile.Reopening oldLogs;
    private final FileChannel lock;
    private final DiskSpace space;
    private final BulkSyncs bulkSyncs;
    private final LargeObjectFiles largeFiles;
    private final Trash trash;
    private final SmallObjectLog promptLog;
    private final SmallObjectLog bulkLog;

    LocalObjects(
            Path folder,
            StoreSettings settings,
            HeapShares heap,
            Ledger ledger,
            LogFile.Reopening oldLogs,
            Troubles troubles)
            throws IOException {
        this.oldLogs = oldLogs;
        catalog = new Catalog(ledger);
        recent = new RecentObjects(heap.heapBytes());
        Disk.sync(Disk.createFolder(folder));
        // Records of a newer format would look like damage, and their logs would be deleted.
        if (FolderLevel.of(folder) > Levels.OWN.highest()) {
            throw new IOException(folder + " was written by a newer release; use that release");
        }
        lock = FileChannel.open(folder.resolve(FORMAT_AND_LOCK), CREATE, WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw new IOException("another process is using " + folder + "; stop it first");
        }
        logFolder = folder.resolve(SMALL);
        space = new DiskSpace(folder, settings.capacityBytes(), heap.objectBytes(), catalog::objects);
        bulkSyncs = new BulkSyncs(settings);
        largeFiles = new LargeObjectFiles(folder.resolve(LARGE), bulkSyncs);
        trash = new Trash(Disk.createFolder(folder.resolve(LARGE)), settings.deletedBytesPerSecond(), troubles);
        int fileBytes = settings.logFileBytes();
        promptLog = new SmallObjectLog(
                "store-log", logFolder, fileBytes, space, logNumbers::incrementAndGet, logFiles::add);
        bulkLog = new SmallObjectLog(
                "store-bulk-log", logFolder, fileBytes, space, logNumbers::incrementAndGet, logFiles::add);
    }

    /** Finds what earlier runs left. It comes before any other call, and may be tried again if it fails. */
    void recover() throws IOException {
        List<Stored> found = new ArrayList<>(largeFiles.recover());
        long largeBytes =
                found.stream().mapToLong(stored -> stored.seal().sealedBytes()).sum();
        try {
            for (Path path : Disk.durableFiles(logFolder)) {
                if (LogFile.isLog(path)) {
                    LogFile file = LogFile.open(path, oldLogs);
                    logFiles.add(file);
                    logNumbers.set(file.number());
                    found.addAll(file.recover());
                }
            }
            space.measure(() -> largeBytes + logBytes());
        } catch (IOException | RuntimeException e) {
            List<LogFile> opened = List.copyOf(logFiles);
            logFiles.clear();
            for (LogFile file : opened) {
                file.channel().close();
            }
            throw e;
        }
        // Nothing may fail from here on: a second try would take each object for a duplicate, and free it.
        for (Stored stored : found) {
            publish(stored, old -> old == null || !old.seal().supersedes(stored.seal()));
        }
        hidden.watch(logFiles);
    }

    /** Never blocks. The condition is asked, once the object is durable, about what has its name then. */
    CompletableFuture<Void> saveSmall(
            String name, ByteBuffer sealed, Purpose purpose, Predicate<@Nullable Stored> condition) {
        Seal seal = Seal.verified(name, sealed);
        if (seal.length() > Stored.MAX_SMALL_BYTES) {
            throw new IllegalArgumentException(name + " is too large for a log");
        }
        space.claim(LogFile.recordBytes(seal), purpose);
        if (purpose.lane == Lane.PROMPT) {
            recent.add(seal, sealed.slice(sealed.position() + seal.prefixBytes(), seal.length()));
        }
        CompletableFuture<Void> saved = (purpose.lane == Lane.PROMPT ? promptLog : bulkLog)
                .append(seal, sealed, stored -> publish(stored, condition));
        if (purpose.lane == Lane.PROMPT) {
            bulkSyncs.notePromptWrite(saved);
        }
        return saved.whenComplete((done, failure) -> space.settle(LogFile.recordBytes(seal)));
    }

    void saveLarge(String name, Seal.Source source, Purpose purpose, Predicate<@Nullable Stored> condition)
            throws IOException {
        SealedReader reader = new SealedReader(name, source);
        space.claim(reader.seal().sealedBytes(), purpose);
        arriving.merge(name, 1, Integer::sum);
        try {
            publish(largeFiles.write(reader, purpose.lane), condition);
        } catch (IOException e) {
            // Or a copy's caller would take it for a failure of the peer.
            if (DiskSpace.isLackOfRoom(e)) {
                throw DiskSpace.full();
            }
            throw e;
        } finally {
            arriving.computeIfPresent(name, (key, count) -> count == 1 ? null : count - 1);
            space.settle(reader.seal().sealedBytes());
        }
    }

    /** A range of a durable object, if it can be had without the disk. */
    @Nullable
    ByteBuffer fromMemory(Wire.Range range) {
        Stored stored = catalog.find(range.name());
        return stored == null ? null : recent.find(stored.seal(), range.offset(), range.length());
    }

    boolean isArriving(String name) {
        return arriving.containsKey(name);
    }

    /** {@code onRemoval} is told which of them were here. */
    void delete(List<String> names, Consumer<List<Seal>> onRemoval) throws IOException {
        List<Stored> removed =
                names.stream().map(catalog::remove).filter(Objects::nonNull).toList();
        removed.forEach(this::free);
        onRemoval.accept(removed.stream().map(Stored::seal).toList());
        freeDeadLogs();
    }

    /** Deletes the puts that a peer has deleted. */
    void drop(List<Seal> seals) {
        seals.stream().map(catalog::remove).filter(Objects::nonNull).toList().forEach(this::free);
    }

    void dropStray(String name) throws IOException {
        Optional.ofNullable(catalog.removeStray(name)).ifPresent(this::free);
        freeDeadLogs();
    }

    /** Deletes the log files that hold nothing live, and measures the free space again. */
    void freeDeadLogs() throws IOException {
        for (LogFile file : List.copyOf(logFiles)) {
            if (file.isDead() && logFiles.remove(file)) {
                file.delete(trash);
            }
        }
        space.measure(this::bytes);
    }

    /** One file's failure is thrown once the others are done. */
    void wipeDeleted() throws IOException {
        IOException failure = null;
        for (LogFile file : logFiles) {
            try {
                file.wipeDeleted();
            } catch (NoSuchFileException _) {
                // The whole file has gone.
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            promptLog.leaveIfCondemned();
            bulkLog.leaveIfCondemned();
            throw failure;
        }
    }

    List<LogFile> sparseLogs() {
        return logFiles.stream().filter(LogFile::isSparse).toList();
    }

    Catalog catalog() {
        return catalog;
    }

    HiddenRecords hidden() {
        return hidden;
    }

    DiskSpace space() {
        return space;
    }

    long files() {
        return catalog.largeFiles() + logFiles.size();
    }

    long bytes() {
        return catalog.largeBytes() + logBytes();
    }

    private long logBytes() {
        return logFiles.stream().mapToLong(LogFile::size).sum();
    }

    @Override
    public void close() throws IOException {
        trash.close();
        promptLog.close();
        bulkLog.close();
        for (LogFile file : logFiles) {
            file.channel().close();
        }
        lock.close();
    }

    private void publish(Stored stored, Predicate<@Nullable Stored> condition) {
        Stored leftOver = catalog.add(stored, condition);
        if (leftOver != null) {
            free(leftOver);
        }
    }

    private void free(Stored stored) {
        try {
            switch (stored) {
                case Stored.InFile file -> trash.addForGood(file.path());
                case Stored.InLog record -> {
                    if (!record.file().isDead()) {
                        record.file().markDeleted(record);
                    }
                }
            }
        } catch (ClosedChannelException e) {
            LOG.debug("the log that held {} is gone already", stored.seal().name());
        } catch (IOException e) {
            LOG.warn(
                    "could not free {}; it may come back at a restart",
                    stored.seal().name(),
                    e);
        }
    }
}
