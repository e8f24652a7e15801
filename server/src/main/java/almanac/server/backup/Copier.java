package almanac.server.backup;

import static java.util.stream.Gatherers.mapConcurrent;

import almanac.engine.catalog.Pointer;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.Damage;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.StoredFiles;
import almanac.format.bytes.Address;
import almanac.format.bytes.CorruptFileException;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Snapshot;
import almanac.server.disk.Disk;
import almanac.server.node.Patiently;
import almanac.server.s3.Bucket;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Copies tables from a cluster's store into a folder. Their files are immutable, and checked against the snapshots'
 * checksums, so a copy that the cleaner overtakes can fail, but can't be wrong. One call at a time.
 */
final class Copier {
    private static final int TABLES_AT_ONCE = 128;
    private static final int OBJECTS_AT_ONCE = 8;
    private static final int CACHED_BASE_BYTES = 32 << 20;

    /**
     * What to copy.
     *
     * @param saved the small files of a table that the point before has, in the order of {@link SavedTable#smallFiles}
     * @param isDamage whether a file that a table lacks was lost, and can't have been cleaned up
     * @param header the file's, given the tables that are left out as damaged
     */
    record Order(
            SortedMap<String, Pointer> tables,
            Function<String, List<FileRef>> saved,
            Predicate<String> isDamage,
            Function<Set<String>, BackupFile.Header> header) {}

    /**
     * @param draft is still to be {@linkplain BackupFolder#complete completed}
     * @param smallFiles of each table, with their addresses in the cluster
     * @param objects of each table
     * @param reusedBytes were in the folder already
     */
    record Copied(
            Path draft,
            BackupFile.Header header,
            Map<String, List<FileRef>> smallFiles,
            Map<String, List<Copy>> objects,
            long reusedBytes) {
        List<Copy> allObjects() {
            return objects.values().stream().flatMap(List::stream).toList();
        }
    }

    private record Read(SavedTable table, List<FileRef> smallFiles) {}

    private final BackupFolder folder;
    private final Tally tally;
    private final Audit audit;
    private final Set<String> used = ConcurrentHashMap.newKeySet();
    private ObjectStore store;
    private StoredFiles files;
    private Generation generation = new Generation();

    /** The copies of the last point that arrived under the lock. A full target may have refused the note of that. */
    private List<Copy> confirmed = List.of();

    /** Most commits leave a table's base as it is. */
    private final Cache<FileRef, byte[]> bases = Caffeine.newBuilder()
            .maximumWeight(CACHED_BASE_BYTES)
            .<FileRef, byte[]>weigher((_, bytes) -> 200 + bytes.length)
            .executor(Runnable::run)
            .build();

    Copier(BackupFolder folder, ObjectStore store, Audit audit, Tally tally) {
        this.audit = audit;
        this.folder = folder;
        this.tally = tally;
        readFrom(store);
    }

    void readFrom(ObjectStore connected) {
        store = connected;
        files = new StoredFiles(connected);
    }

    /** Takes the lock. Copies that were made without it, or before it was lost, may be deleted at any time. */
    void lock() throws IOException {
        generation = new Generation();
        folder.lock();
    }

    /**
     * Throws {@link BackupException.Overtaken} if a file is gone that may have been cleaned up.
     *
     * @param shared the copies that a table may share, by the rules of {@link Generation}
     */
    Copied copy(Order order, Function<String, List<Copy>> shared) throws IOException {
        Set<String> damaged = new ConcurrentSkipListSet<>();
        while (true) {
            Path draft = folder.vault().draft();
            boolean isKept = false;
            try {
                int known = damaged.size();
                Copied copied = copy(order, shared, damaged, draft);
                // The header comes first, and must say what follows.
                isKept = damaged.size() == known;
                if (isKept) {
                    return copied;
                }
            } finally {
                if (!isKept) {
                    Files.deleteIfExists(draft);
                }
            }
        }
    }

    /** Copies a whole cluster with that history, and shares what the folder's newest point of it has. */
    Copied copyAll(Order order, Shelf shelf, Lineage lineage) throws IOException {
        Map<String, List<Copy>> shared = sharedWith(shelf, lineage);
        Copied copied = copy(order, table -> shared.getOrDefault(table, List.of()));
        try {
            requireLock();
            audit.requireNone(audit.of(copied.allObjects()));
            return copied;
        } catch (IOException | RuntimeException e) {
            Files.deleteIfExists(copied.draft());
            throw e;
        }
    }

    private Map<String, List<Copy>> sharedWith(Shelf shelf, Lineage lineage) throws IOException {
        Optional<Shelf.Entry> newest = shelf.newestOf(lineage);
        if (newest.isEmpty() || folder.vault().list(BackupFolder.OBJECTS).isEmpty()) {
            return Map.of();
        }
        Set<String> notes = Set.copyOf(folder.vault().list(BackupFolder.GENERATIONS));
        Map<String, List<Copy>> shared = new HashMap<>();
        try (Moment moment = Moment.of(folder, newest.get().file())) {
            moment.forEachTable(table -> shared.put(
                    table.name(),
                    table.objects().stream()
                            .filter(copy -> Generation.isConfirmed(copy.name(), notes))
                            .toList()));
            return shared;
        } catch (BackupException | CorruptFileException | NoSuchFileException | Bucket.Archived _) {
            return Map.of();
        }
    }

    /** Gives the point its name. It counts only if this returns, and may be tried again while the lock is held. */
    void publish(Copied copied, String name) throws IOException {
        requireLock();
        folder.complete(copied.draft(), name);
        audit.wrote(name);
        requireLock();
        confirmed = copied.allObjects();
        generation.confirmIn(folder);
        generation = new Generation();
    }

    boolean areConfirmed(Set<String> copies) throws IOException {
        Set<String> doubtful = folder.unconfirmedAmong(copies);
        confirmed.forEach(copy -> doubtful.remove(copy.name()));
        return doubtful.isEmpty();
    }

    private void requireLock() throws IOException {
        if (!folder.vault().isLocked()) {
            throw new BackupException.Ousted(folder.locate(""));
        }
    }

    /** From now on, {@link #deleteUnused} spares those objects, and the ones that copied tables name. */
    void watchUse(List<Copy> spared) {
        used.clear();
        spared.forEach(object -> used.add(object.name()));
    }

    void deleteUnused(List<String> objects) throws IOException {
        List<String> unused =
                objects.stream().filter(name -> !used.contains(name)).toList();
        unused.forEach(audit::forget);
        generation.forget(unused);
        folder.deleteCopies(unused);
    }

    private Copied copy(Order order, Function<String, List<Copy>> shared, Set<String> damaged, Path draft)
            throws IOException {
        SortedMap<String, Pointer> tables = new TreeMap<>(order.tables());
        tables.keySet().removeAll(damaged);
        BackupFile.Header header = order.header().apply(Set.copyOf(damaged));
        Map<Copy, String> objects = new LinkedHashMap<>();
        Map<String, List<FileRef>> smallFiles = new HashMap<>();
        Map<String, List<Copy>> byTable = new HashMap<>();
        try (BackupFile.Writer writer = new BackupFile.Writer(draft, header)) {
            tables.entrySet().stream()
                    .gather(mapConcurrent(
                            TABLES_AT_ONCE,
                            table -> unlessDamaged(
                                    order,
                                    damaged,
                                    table.getKey(),
                                    () -> read(order, table.getKey(), table.getValue()))))
                    .flatMap(Optional::stream)
                    .forEach(read -> {
                        smallFiles.put(read.table().name(), read.smallFiles());
                        List<Copy> own = copiesFor(
                                read.table(), shared.apply(read.table().name()));
                        writer.add(read.table().with(own));
                        byTable.put(read.table().name(), own);
                        own.forEach(object -> objects.put(object, read.table().name()));
                        tally.addTable();
                    });
        }
        long reusedBytes = objects.entrySet().stream()
                .gather(mapConcurrent(
                        OBJECTS_AT_ONCE,
                        object -> unlessDamaged(
                                order,
                                damaged,
                                object.getValue(),
                                () -> copyUnlessThere(object.getKey())
                                        ? 0L
                                        : object.getKey().file().length())))
                .flatMap(Optional::stream)
                .reduce(0L, Long::sum);
        return new Copied(draft, header, smallFiles, byTable, reusedBytes);
    }

    private List<Copy> copiesFor(SavedTable table, List<Copy> shared) {
        Map<FileRef, Copy> byFile = new HashMap<>();
        shared.forEach(copy -> byFile.put(copy.file(), copy));
        return table.objects().stream()
                .map(object -> byFile.computeIfAbsent(object.file(), generation::copyOf))
                .toList();
    }

    private static <T> Optional<T> unlessDamaged(Order order, Set<String> damaged, String table, Supplier<T> read) {
        try {
            return Optional.of(read.get());
        } catch (RuntimeException e) {
            if (!Damage.isLoss(e)) {
                throw e;
            }
            if (!order.isDamage().test(table)) {
                throw new BackupException.Overtaken(table, e);
            }
            damaged.add(table);
            return Optional.empty();
        }
    }

    private Read read(Order order, String name, Pointer pointer) {
        Snapshot snapshot = SavedTable.withoutHistory(Snapshot.decode(bytesOf(pointer.snapshot())));
        byte[] baseBytes = bases.getIfPresent(snapshot.base());
        if (baseBytes == null) {
            baseBytes = bytesOf(snapshot.base());
            bases.put(snapshot.base(), baseBytes);
        }
        Base whole = Base.decode(baseBytes);
        FileRef base = whole.withoutLineage().countingMergesOf(whole).encode();
        SavedTable inCluster = new SavedTable(name, snapshot.move(base, same -> same, same -> same));
        List<FileRef> saved = order.saved().apply(name);
        SavedTable table = inCluster.move(file -> {
            if (!(file.address() instanceof Address.Packed)) {
                return file;
            }
            int place = saved.indexOf(file);
            return place >= 0 ? SavedTable.carried(file, place) : file.at(new Address.Inline(bytesOf(file)));
        });
        return new Read(table, inCluster.smallFiles());
    }

    private byte[] bytesOf(FileRef file) {
        byte[] bytes = Patiently.await(() -> files.readOnce(file, ObjectStore.Lane.BULK));
        tally.addBytes(bytes.length);
        return bytes;
    }

    /** An earlier backup's copy is replaced if it has rotted. Returns whether it copied. */
    private boolean copyUnlessThere(Copy copy) {
        used.add(copy.name());
        try {
            boolean isThere = audit.holds(copy);
            if (!isThere) {
                download(copy.file(), copy.name());
            }
            return !isThere;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void download(FileRef file, String copy) throws IOException {
        String name = ObjectNames.of((Address.Stored) file.address());
        Path draft = folder.vault().draft();
        try {
            try (FileChannel channel = FileChannel.open(draft, StandardOpenOption.WRITE)) {
                Patiently.await(() -> store.stream(name, file.length(), Disk.into(channel)));
            }
            if (!DiskVault.isIntact(draft, file)) {
                throw new BackupException("the copy of " + name + " fails its checksum. Check the backup's disk");
            }
            folder.vault().publish(draft, copy);
            audit.wrote(copy);
            tally.addBytes(file.length());
        } finally {
            Files.deleteIfExists(draft);
        }
    }
}
