package almanac.server.copy;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.DiskWaits;
import almanac.engine.port.FileMemory;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.Shelf;
import almanac.engine.port.Troubles;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import almanac.format.bytes.Output;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.KeyedFile;
import almanac.format.rows.RowFile;
import almanac.format.rows.Source;
import almanac.server.compress.CompressingStore;
import almanac.server.compress.Unpacker;
import almanac.server.copy.Mappings.Offer;
import almanac.server.disk.ObjectRules;
import almanac.server.disk.PageCache;
import almanac.server.disk.Rounds;
import almanac.server.disk.Threads;
import almanac.server.store.Neighbours;
import almanac.server.store.Trash;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads large files into one folder, verifies them and maps them. Nothing waits for a sync: a file that a crash leaves torn
 * fails a check at the next start or at a read, and is fetched again.
 */
public final class CopyFolder implements MappedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(CopyFolder.class);

    private static final long MAX_RESERVE_BYTES = 512 << 20;

    /** A disk that passes a small test may still fail a large file, so work that can stay away does for this long. */
    private static final long DOUBT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long MEMORY_LOOK_MILLIS = 250;

    private interface Download {
        MemorySegment by(Transfer transfer) throws IOException;
    }

    private interface Transfer {
        void into(ObjectStore.Sink sink) throws IOException;
    }

    private interface Load<T> {
        T from(Path path) throws IOException;
    }

    private final DiskWaits waits = new PageFaults();
    private final CopyMemory memory = new CopyMemory();

    /** The files of an earlier process that this one has yet to open. */
    private final Set<Path> inherited = ConcurrentHashMap.newKeySet();

    private final Path folder;
    private final CopyDisk disk;
    private final PackedFiles packed;
    private final SpillFile spillFile;
    private final SplitShelf shelf;

    private final CompressingStore store;
    private final Neighbours neighbours;
    private final SharedWork shared;
    private final FairPool downloads;

    /** Edits and small uploads wait for keyed files, and a large index takes all the other threads for seconds. */
    private final FairPool keyedDownloads;

    /** A table's edits stand still while its copy lacks a run, so these threads give way to no compiler and no upload. */
    private final FairPool runDownloads;

    private final Mappings mappings;
    private final Offers offers;
    private final ScheduledExecutorService upkeep = Rounds.timer("copy-upkeep");

    private final BackgroundDisk background = new BackgroundDisk();

    private volatile boolean syncsRows;
    private volatile BooleanSupplier hangs = () -> false;
    private volatile long failedAtNanos = System.nanoTime() - DOUBT_NANOS;

    public CopyFolder(
            Path folder,
            CompressingStore store,
            Neighbours neighbours,
            Predicate<String> isOnThisHost,
            int threads,
            long deletedBytesPerSecond,
            Troubles troubles)
            throws IOException {
        this(
                folder,
                store,
                neighbours,
                isOnThisHost,
                threads,
                new CopyDisk(folder, reserveBytes(folder), new Trash(folder, deletedBytesPerSecond, troubles)),
                Mappings.mostOnThisMachine());
        // A RAM disk's files are in memory, however many they are.
        if (disk.isInMemory()) {
            disk.keepBlanksFor(mappings, folder, troubles);
        } else {
            FreeMemory free = new FreeMemory(Path.of("/"));
            var _ = Rounds.repeat(
                    upkeep, troubles, "read the free memory", 0, MEMORY_LOOK_MILLIS, () -> noteMemory(free));
        }
    }

    CopyFolder(
            Path folder,
            CompressingStore store,
            Neighbours neighbours,
            Predicate<String> isOnThisHost,
            int threads,
            CopyDisk disk,
            long mostMappings)
            throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            files.forEach(inherited::add);
        }
        memory.expect(inherited.stream()
                .filter(path -> !Trash.holds(path))
                .mapToLong(path -> path.toFile().length())
                .sum());
        this.folder = folder;
        this.disk = disk;
        this.packed = new PackedFiles(folder, disk);
        this.shelf = new SplitShelf(folder, disk);
        this.spillFile = new SpillFile(folder, disk, Duration.ofMinutes(5));

        this.mappings = new Mappings(disk, memory, upkeep, mostMappings);
        this.offers = new Offers(mappings, packed);
        this.store = store;
        this.neighbours = neighbours;
        this.shared = new SharedWork(isOnThisHost);
        this.downloads = new FairPool(threads, Threads.yielding("copy-download"));
        this.keyedDownloads = new FairPool(threads, Threads.yielding("copy-keyed"));
        this.runDownloads = new FairPool(threads, Threads.bulk("copy-runs"));
        var _ = Rounds.repeat(upkeep, "drop packed files", 1000, packed::dropOld);
    }

    private static long reserveBytes(Path folder) throws IOException {
        return Math.min(
                MAX_RESERVE_BYTES,
                Files.getFileStore(Files.createDirectories(folder)).getTotalSpace() / 64);
    }

    @Override
    public CompletableFuture<KeyedFile> open(FileRef file, Route route) {
        FairPool pool = ObjectNames.isRunOfEdits(nameOf(file)) ? runDownloads : keyedDownloads;
        return load(nameOf(file), pool.of(address(file).owner()), path -> {
            Offer offer = (store.compresses() && address(file).kind() == Address.Kind.BASE)
                            || ObjectNames.isDifference(nameOf(file))
                    ? Offer.COMPRESSED
                    : Offer.AS_IT_IS;
            return new KeyedFile(keptOrFetched(file, path, route, offer));
        });
    }

    @Override
    public boolean wasLeft(FileRef file) {
        return inherited.contains(pathOf(nameOf(file)));
    }

    @Override
    public CompletableFuture<MemorySegment> openRows(FileRef file, KeyHash hash, Route route) {
        return load(
                nameOf(file),
                downloads.of(address(file).owner()),
                path -> RowFile.needsUpgrade(file)
                        ? upgraded(file, hash, path)
                        : keptOrFetched(file, path, route, Offer.AS_IT_IS));
    }

    @Override
    public CompletableFuture<MemorySegment> make(String name, long expectedBytes, Consumer<Output> content) {
        return load(
                name, downloads.first(), path -> MadeFile.content(write(path, expectedBytes, Offer.NOTHING, content)));
    }

    @Override
    public CompletableFuture<MemorySegment> makeWith(
            List<String> partners, String name, long expectedBytes, Consumer<Output> content) {
        return load(name, downloads.first(), path -> {
            MemorySegment fetched = fromNeighbours(
                    shared.worthAsking(partners),
                    name,
                    Integer.MAX_VALUE,
                    path,
                    transfer -> copyMade(path, expectedBytes, transfer));
            return MadeFile.content(fetched != null ? fetched : makeShared(name, path, expectedBytes, content));
        });
    }

    @Override
    public CompletableFuture<MemorySegment> find(String name, List<String> sources, long expectedBytes) {
        return load(name, downloads.first(), path -> {
            MemorySegment kept = keptMade(path, Offer.AS_IT_IS, _ -> {});
            if (kept == null) {
                kept = fromNeighbours(
                        sources, name, Integer.MAX_VALUE, path, transfer -> copyMade(path, expectedBytes, transfer));
            }
            if (kept == null) {
                throw new MissingObjectException(name);
            }
            return MadeFile.content(kept);
        });
    }

    @Override
    public CompletableFuture<MemorySegment> spill(byte[] bytes) {
        return spillFile.add(bytes).exceptionally(failure -> {
            throw failed(AlmanacException.unwrap(failure));
        });
    }

    @Override
    public CompletableFuture<Boolean> hasRoomFor(long bytes) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return disk.hasRoomFor(bytes, Address.Kind.BASE);
                    } catch (IOException _) {
                        // The download that follows will say what is wrong with the disk.
                        return true;
                    }
                },
                upkeep);
    }

    @Override
    public DiskWaits waits() {
        return waits;
    }

    @Override
    public FileMemory memory() {
        return memory;
    }

    @Override
    public Shelf shelf() {
        return shelf;
    }

    @Override
    public long usableBytes() {
        return disk.usableBytes();
    }

    @Override
    public boolean isSound() {
        return System.nanoTime() - failedAtNanos >= DOUBT_NANOS && !hangs.getAsBoolean();
    }

    /** Reads an earlier process's files into the system's cache while they all fit, until each is opened. The node has no map yet. */
    public void readInherited() {
        if (!disk.isInMemory()) {
            // After the first look at the free memory.
            upkeep.execute(() -> inherited.stream()
                    .filter(path -> !Trash.holds(path))
                    .forEach(path -> background.readAhead(path, () -> inherited.contains(path) && !memory.isScarce())));
        }
    }

    /**
     * From now on, syncs each new file of rows in the background. The system leaves them in memory for half a minute, and a power cut in that
     * time costs a download and an index of the whole table. It is for a disk on which no edit waits.
     */
    public void syncNewRows() {
        syncsRows = !disk.isInMemory();
    }

    /** Work that meets a hung disk never reports a failure, so something else must tell of it. */
    public void watchDisk(BooleanSupplier isHung) {
        hangs = isHung;
    }

    /** Notes a failure of the disk, and returns what to tell the work that met it. */
    public AlmanacException failed(Throwable cause) {
        failedAtNanos = System.nanoTime();
        String message = "A copy can't be written to " + folder + ": " + cause.getMessage();
        // Downloads that began together may each have found room.
        boolean full = cause instanceof CopyDisk.FullException || disk.usableBytes() == 0;
        return full ? MappedFiles.full(message) : ErrorCode.UNAVAILABLE.because(message);
    }

    @Override
    public void release(FileRef file) {
        release(nameOf(file));
    }

    @Override
    public void release(String name) {
        mappings.release(pathOf(name));
    }

    @Override
    public void deleteLeftovers() {
        upkeep.execute(() -> {
            inherited.clear();
            memory.expect(0);
            try (Stream<Path> files = Files.list(folder)) {
                files.filter(path -> !Trash.holds(path)
                                && !packed.holds(path)
                                && !shelf.holds(path)
                                && !BlankFiles.isDraft(path))
                        .forEach(mappings::discardIfUnused);
            } catch (IOException e) {
                LOG.warn("Old copies in {} can't be listed", folder, e);
            }
        });
    }

    /** Opens a file for another serving node, compressed where the store does that. Fails unless it is whole here. */
    public CompletableFuture<FileChannel> offer(String name) {
        return shared.afterMaking(name).thenCompose(_ -> offers.open(name, pathOf(name)));
    }

    /** All that this node has read from the store and from its neighbours. */
    public long fetchedBytes() {
        return store.fetched().bytes();
    }

    public long mappedBytes() {
        return memory.mappedBytes();
    }

    private <T> CompletableFuture<T> load(String name, Executor turn, Load<T> load) {
        Path path = pathOf(name);
        mappings.enter(path);
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        mappings.beginLoad();
                        return load.from(path);
                    } catch (IOException | RuntimeException e) {
                        mappings.leave(path);
                        Throwable cause = AlmanacException.unwrap(e);
                        throw cause instanceof IOException || cause instanceof UncheckedIOException
                                ? failed(cause)
                                : worthRetrying(cause);
                    }
                },
                turn);
    }

    private RuntimeException worthRetrying(Throwable cause) {
        return cause instanceof AlmanacException || cause instanceof MissingObjectException
                ? (RuntimeException) cause
                : ErrorCode.UNAVAILABLE.because("A copy can't be made in " + folder + ": " + cause.getMessage());
    }

    private MemorySegment fetch(FileRef file, Path path, Route route, Download download) throws IOException {
        String name = nameOf(file);
        MemorySegment passedOn = fromNeighbours(route.neighbours(), name, file.length(), path, download);
        return passedOn != null
                ? passedOn
                : download.by(sink -> (file.isRowFile()
                                ? store.streamPlain(name, file.length(), sink)
                                : store.streamAsStored(name, file.length(), sink))
                        .join());
    }

    /** Null if none of them sends it whole. */
    private @Nullable MemorySegment fromNeighbours(
            List<String> sources, String name, int mostBytes, Path path, Download download) {
        for (String source : sources) {
            try {
                return download.by(sink -> neighbours.stream(
                        source, name, mostBytes, store.fetched().counting(sink)));
            } catch (IOException | RuntimeException e) {
                LOG.debug("{} didn't send a sound {}", source, name, e);
                disk.discard(path);
            }
        }
        return null;
    }

    private MemorySegment copyMade(Path path, long expectedBytes, Transfer transfer) throws IOException {

        Files.deleteIfExists(path);
        try (CopyDisk.Draft draft = disk.create(path, expectedBytes, Address.Kind.BASE)) {
            Steps steps = new Steps(draft);
            transfer.into(steps);
            steps.finish();
        }

        return mapWritten(path, Address.Kind.BASE, Offer.AS_IT_IS, bytes -> MadeFile.verifyEnd(path, bytes));
    }

    private MemorySegment makeShared(String name, Path path, long expectedBytes, Consumer<Output> content)
            throws IOException {

        shared.startMaking(name);
        try {
            return write(path, expectedBytes, Offer.AS_IT_IS, content);
        } finally {
            shared.stopMaking(name);
        }
    }

    private MemorySegment download(FileRef file, Path path, Route route, Offer offer, Transfer transfer)
            throws IOException {
        try (PackedFiles.Recording recording = packed.new Recording()) {
            try (CopyDisk.Draft draft =
                    disk.create(path, file.length(), address(file).kind())) {
                Steps steps = new Steps(draft);
                Unpacker unpacker = new Unpacker(file.length(), steps);
                transfer.into((position, piece) -> {
                    if (route.passedOn()) {
                        recording.accept(position, piece);
                    }
                    unpacker.accept(position, piece);
                });
                steps.finish();
            }
            MemorySegment bytes = mapWritten(path, address(file).kind(), offer, file::verifyEnd);
            recording.keep(nameOf(file));
            return bytes;
        }
    }

    private MemorySegment keptOrFetched(FileRef file, Path path, Route route, Offer offer) throws IOException {
        boolean unread = inherited.remove(path);
        MemorySegment kept = mappings.mapIfSound(path, offer, !unread, unread ? file::verifyEnds : file::verifyMapped);
        return kept != null ? kept : fetch(file, path, route, transfer -> download(file, path, route, offer, transfer));
    }

    /** Neighbours have it only upgraded, so it comes from the store. */
    private MemorySegment upgraded(FileRef file, KeyHash hash, Path path) throws IOException {
        MemorySegment kept = keptMade(path, Offer.NOTHING, bytes -> {
            // The earlier release kept another form under this name.
            RowFile.verifyCatalog(file, new Source.InMemory(MadeFile.content(bytes)));
        });
        return MadeFile.content(
                kept != null
                        ? kept
                        : fetch(file, path, Route.STORE, transfer -> {
                            byte[] stored = new byte[file.length()];
                            transfer.into((position, piece) ->
                                    piece.get(stored, Math.toIntExact(position), piece.remaining()));
                            file.verify(MemorySegment.ofArray(stored));
                            return write(
                                    path,
                                    file.length(),
                                    Offer.NOTHING,
                                    output -> RowFile.upgrade(file, stored, hash, output));
                        }));
    }

    private MemorySegment write(Path path, long expectedBytes, Offer offer, Consumer<Output> content)
            throws IOException {
        Files.deleteIfExists(path);
        try (CopyDisk.Draft draft = disk.create(path, expectedBytes, Address.Kind.BASE)) {
            MadeFile.write(path, content, draft);
        }
        return mapWritten(path, Address.Kind.BASE, offer, _ -> {});
    }

    /** In a full cgroup, any thread that needs a page might otherwise wait until these have been written. */
    private MemorySegment mapWritten(Path path, Address.Kind kind, Offer offer, Consumer<MemorySegment> verify)
            throws IOException {
        boolean scarce = memory.isScarce();
        if (scarce || memory.hasTooMuchUnwritten()) {
            PageCache.writeBack(path);
        }
        if (kind == Address.Kind.BASE && memory.goesPastTheCache(Files.size(path))) {
            PageCache.forget(path, 0);
        }
        MemorySegment bytes = mappings.map(path, offer, !scarce, verify);
        if (syncsRows && kind == Address.Kind.BASE) {
            var _ = background.sync(path);
        }
        return bytes;
    }

    private @Nullable MemorySegment keptMade(Path path, Offer offer, Consumer<MemorySegment> verifyContent)
            throws IOException {
        boolean unread = inherited.remove(path);
        Consumer<MemorySegment> verify =
                unread ? bytes -> MadeFile.verifyEnd(path, bytes) : bytes -> MadeFile.verify(path, bytes);
        return mappings.mapIfSound(path, offer, !unread, verify.andThen(verifyContent));
    }

    private void noteMemory(FreeMemory free) {
        Runtime heap = Runtime.getRuntime();
        try {
            memory.noteFree(free.read(), heap.maxMemory() - heap.totalMemory());
            if (memory.holdsAny()) {
                OwnMemory.prepare();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String nameOf(FileRef file) {
        return ObjectNames.of(address(file));
    }

    private Path pathOf(String name) {
        return folder.resolve(ObjectRules.checkName(name).replace('/', '-'));
    }

    private static Address.Stored address(FileRef file) {
        return (Address.Stored) file.address();
    }
}
