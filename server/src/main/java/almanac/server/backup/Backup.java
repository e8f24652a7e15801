package almanac.server.backup;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Gatherers.mapConcurrent;

import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Hold;
import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Identity;
import almanac.engine.catalog.LastBackup;
import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Recovered;
import almanac.engine.catalog.Restarting;
import almanac.engine.clean.Sweep;
import almanac.engine.port.ObjectStore;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Upload;
import almanac.engine.storage.Damage;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.StoredFiles;
import almanac.engine.tenant.Crowding;
import almanac.engine.tenant.Room;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Snapshot;
import almanac.server.config.ClusterConfig;
import almanac.server.disk.Disk;
import almanac.server.identity.FolderTag;
import almanac.server.identity.StoreRun;
import almanac.server.net.PeerNetwork;
import almanac.server.node.OperatorMap;
import almanac.server.node.Patiently;
import almanac.server.pointer.Runs;
import almanac.server.s3.ObjectStores;
import almanac.server.store.ClosableObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Copies a running cluster as it was at one revision of the map. It holds back the cleaner, reads the map, and copies
 * the files that the tables' snapshots name. Those are immutable and checked against the snapshot's checksums, so a
 * backup that lost its hold can fail, but can't be wrong.
 */
public final class Backup {
    private static final int TABLES_AT_ONCE = 32;
    private static final int OBJECTS_AT_ONCE = 4;

    /** Records that mean nothing outside their own cluster, or that a recovery writes anew. All others are copied. */
    private static final List<Family<?>> LEFT_OUT = List.of(
            Pointer.FAMILY,
            Claims.Claim.FAMILY,
            Upload.FAMILY,
            Part.FAMILY,
            Room.FAMILY,
            Crowding.Full.FAMILY,
            Sweep.FAMILY,
            Horizon.FAMILY,
            Hold.FAMILY,
            Erasure.FAMILY,
            LastBackup.FAMILY,
            Draining.FAMILY,
            Membership.FAMILY,
            Restarting.FAMILY,
            FolderTag.FAMILY,
            StoreRun.FAMILY,
            Runs.FAMILY,
            Identity.FAMILY,
            Lineage.ORIGIN,
            Recovered.FAMILY);

    /**
     * @param reusedBytes were in the folder already
     * @param damaged the tables that are left out, since the store has lost files of theirs
     * @param foreign the backups that {@code keep} passed over, since they are not of this cluster's history
     */
    public record Result(
            Path file,
            long revision,
            int tables,
            int openUploads,
            long copiedBytes,
            long reusedBytes,
            List<String> damaged,
            List<Path> foreign) {
        private Result beside(List<Path> others) {
            return new Result(file, revision, tables, openUploads, copiedBytes, reusedBytes, damaged, others);
        }
    }

    private final BackupFolder folder;
    private final ObjectStore store;
    private final StoredFiles files;
    private final Tally tally;
    private final CleanerHold hold;

    private final Set<String> damaged = new ConcurrentSkipListSet<>();

    private Backup(BackupFolder folder, ObjectStore store, Tally tally, CleanerHold hold) {
        this.hold = hold;

        this.folder = folder;
        this.store = store;
        this.files = new StoredFiles(store);
        this.tally = tally;
    }

    /**
     * Adds a backup to a folder. Once that is complete, it deletes all but {@code keep} of this cluster's there, and the
     * objects that no backup needs, unless a table is damaged: they may be all that is left of it.
     */
    public static Result take(ClusterConfig cluster, Path into, OptionalInt keep, Tally tally) throws IOException {
        BackupFolder folder = new BackupFolder(into);
        PeerNetwork network = PeerNetwork.forOperator(cluster);
        try (Closeable _ = folder.lock();
                OperatorMap map = new OperatorMap(cluster, network);
                ClosableObjectStore store = ObjectStores.openMarked(cluster, network);
                CleanerHold hold = new CleanerHold(map)) {
            long startMillis = System.currentTimeMillis();
            OperatorMap.Records records = map.read();
            map.followMembers(store::learn);
            Shelf shelf = Shelf.of(folder);
            Lineage lineage = Lineage.of(
                    records.of(Identity.FAMILY).get(""),
                    records.of(Lineage.ORIGIN).get(""),
                    cluster.adminToken(),
                    records.revision());
            List<Shelf.Entry> own = shelf.entries().stream()
                    .filter(new Ownership(lineage, records)::covers)
                    .toList();
            for (Shelf.Entry entry : own) {
                if (entry.lineage().cluster() == null) {
                    // Its history is named after an admin token, which may have been rotated since.
                    lineage = lineage.after(entry.lineage());
                }
            }
            Result result = new Backup(folder, store, tally, hold).write(cluster, records, lineage);
            if (!result.damaged().isEmpty()) {
                return result;
            }
            map.set(LastBackup.FAMILY, "", new LastBackup(startMillis));
            if (keep.isEmpty()) {
                return result;
            }
            List<Path> earlier =
                    shelf.before(Shelf.Entry.of(result.file(), BackupFile.headerOf(result.file())), own::contains);
            folder.delete(spare(earlier, keep.getAsInt() - 1));
            return result.beside(shelf.entries().stream()
                    .map(Shelf.Entry::file)
                    .filter(file -> !earlier.contains(file))
                    .toList());
        }
    }

    /** Those that are neither among the first {@code kept}, nor among as many that hold every table. */
    private static List<Path> spare(List<Path> newestFirst, int kept) throws IOException {
        List<Path> spare = new ArrayList<>();
        int whole = 0;
        for (int index = 0; index < newestFirst.size(); index++) {
            Path file = newestFirst.get(index);
            boolean isWhole = BackupFile.headerOf(file).damaged().isEmpty();
            if (isWhole ? whole++ >= kept : index >= kept) {
                spare.add(file);
            }
        }
        return spare;
    }

    private Result write(ClusterConfig cluster, OperatorMap.Records records, Lineage lineage) throws IOException {
        SortedMap<String, Pointer> pointers = records.of(Pointer.FAMILY);
        pointers.keySet().removeAll(damaged);
        BackupFile.Header header = header(cluster, records, lineage, pointers.size());
        Map<FileRef, String> objects = new LinkedHashMap<>();
        Path draft = folder.draft();
        try (BackupFile.Writer writer = new BackupFile.Writer(draft, header)) {
            pointers.entrySet().stream()
                    .gather(mapConcurrent(
                            TABLES_AT_ONCE,
                            table -> unlessDamaged(table.getKey(), () -> read(table.getKey(), table.getValue()))))
                    .flatMap(Optional::stream)
                    .forEach(table -> {
                        writer.add(table);
                        table.objects().forEach(object -> objects.put(object, table.name()));
                        tally.addTable();
                    });
        }
        long reusedBytes = objects.keySet().stream()
                .gather(mapConcurrent(
                        OBJECTS_AT_ONCE,
                        file -> unlessDamaged(
                                requireNonNull(objects.get(file)), () -> copyUnlessThere(file) ? 0L : file.length())))
                .flatMap(Optional::stream)
                .reduce(0L, Long::sum);
        if (damaged.size() > header.damaged().size()) {
            // The header comes first, and must say what follows.
            Files.delete(draft);
            return write(cluster, records, lineage);
        }
        Path file = folder.backupAt(header.wallMillis());
        folder.complete(draft, file);
        int openUploads = records.of(Upload.FAMILY).size();
        return new Result(
                file,
                records.revision(),
                pointers.size(),
                openUploads,
                tally.bytes(),
                reusedBytes,
                header.damaged(),
                List.of());
    }

    private <T> Optional<T> unlessDamaged(String table, Supplier<T> read) {
        try {
            return Optional.of(read.get());
        } catch (RuntimeException e) {
            if (!Damage.isLoss(e)) {
                throw e;
            }
            if (!hold.isUnbroken()) {
                throw new BackupException("the store no longer has a file of " + table + " (" + e.getMessage()
                        + "), and the backup was paused or cut off for long enough to explain that. Run it again");
            }
            damaged.add(table);
            return Optional.empty();
        }
    }

    private BackupFile.Header header(ClusterConfig cluster, OperatorMap.Records records, Lineage lineage, int tables) {
        Map<String, byte[]> lasting = new TreeMap<>(records.values());
        lasting.keySet().removeIf(key -> LEFT_OUT.stream().anyMatch(family -> key.startsWith(family.prefix())));
        damaged.forEach(table -> lasting.remove(Placement.FAMILY.key(table)));
        records.of(Horizon.FAMILY)
                .forEach((name, horizon) -> lasting.put(
                        Horizon.FAMILY.key(name), Horizon.FAMILY.encoder().apply(horizon.timeAlone())));
        long highestVersion = LongStream.concat(
                        records.of(Pointer.FAMILY).values().stream().mapToLong(Pointer::version),
                        records.of(Recovered.FAMILY).values().stream().mapToLong(Recovered::version))
                .max()
                .orElse(0);
        return new BackupFile.Header(
                records.revision(),
                System.currentTimeMillis(),
                highestVersion,
                tables,
                lineage,
                cluster.settings(),
                lasting,
                List.copyOf(damaged));
    }

    private SavedTable read(String name, Pointer pointer) {
        Snapshot snapshot = SavedTable.withoutHistory(Snapshot.decode(bytesOf(pointer.snapshot())));
        Base base = Base.decode(bytesOf(snapshot.base())).withoutLineage();
        FileRef baseFile = base.move(this::unpack, this::unpack).encode();
        return new SavedTable(name, snapshot.move(baseFile, this::unpack, this::unpack));
    }

    private FileRef unpack(FileRef file) {
        return file.address() instanceof Address.Packed ? file.at(new Address.Inline(bytesOf(file))) : file;
    }

    private byte[] bytesOf(FileRef file) {
        byte[] bytes = Patiently.await(() -> files.readOnce(file, ObjectStore.Lane.BULK));
        tally.addBytes(bytes.length);
        return bytes;
    }

    /** An earlier backup's copy is read through, and replaced if it has rotted. Returns whether it copied. */
    private boolean copyUnlessThere(FileRef file) {
        try {
            if (BackupFolder.isIntact(folder.objectOf(file), file)) {
                return false;
            }
            String name = ObjectNames.of((Address.Stored) file.address());
            Path draft = folder.draft();
            try (FileChannel channel = FileChannel.open(draft, StandardOpenOption.WRITE)) {
                Patiently.await(() -> store.stream(name, file.length(), Disk.into(channel)));
            }
            if (!BackupFolder.isIntact(draft, file)) {
                throw new BackupException("the copy of " + name + " fails its checksum. Check the backup's disk");
            }
            folder.publish(draft, folder.objectOf(file));
            tally.addBytes(file.length());
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
