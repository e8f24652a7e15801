package almanac.server.backup;

import static java.util.stream.Gatherers.mapConcurrent;

import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Hold;
import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Identity;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Recovered;
import almanac.engine.catalog.StoreLists;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.StoredFiles;
import almanac.engine.upkeep.Sweep;
import almanac.engine.upload.Part;
import almanac.engine.upload.Upload;
import almanac.format.Address;
import almanac.format.Base;
import almanac.format.FileRef;
import almanac.format.Snapshot;
import almanac.server.config.ClusterConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.node.OperatorMap;
import almanac.server.node.Patiently;
import almanac.server.s3.ObjectStores;
import almanac.server.store.ClosableObjectStore;
import almanac.server.store.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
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
            Sweep.FAMILY,
            Horizon.FAMILY,
            Hold.FAMILY,
            Draining.FAMILY,
            StoreLists.FAMILY,
            Identity.FAMILY,
            Lineage.ORIGIN,
            Recovered.FAMILY);

    /** {@code reusedBytes} were in the folder already. */
    public record Result(Path file, long revision, int tables, int openUploads, long copiedBytes, long reusedBytes) {}

    private final BackupFolder folder;
    private final ObjectStore store;
    private final StoredFiles files;
    private final Tally tally;

    private Backup(BackupFolder folder, ObjectStore store, Tally tally) {
        this.folder = folder;
        this.store = store;
        this.files = new StoredFiles(store);
        this.tally = tally;
    }

    /** Adds a backup to a folder. Once that is complete, it deletes all but {@code keep} of this cluster's there. */
    public static Result take(ClusterConfig cluster, Path into, int keep, Tally tally) throws IOException {
        BackupFolder folder = new BackupFolder(into);
        PeerNetwork network = PeerNetwork.forOperator(cluster);
        try (Closeable _ = folder.lock();
                OperatorMap map = new OperatorMap(cluster, network);
                ClosableObjectStore store = ObjectStores.open(cluster, network);
                CleanerHold _ = new CleanerHold(map)) {
            OperatorMap.Records records = map.read();
            Result result = new Backup(folder, store, tally).write(cluster, records);
            if (folder.backups().size() > keep) {
                Shelf.Entry latest = Shelf.Entry.of(result.file(), BackupFile.headerOf(result.file()));
                List<Path> own = Shelf.of(folder).before(latest, entry -> isOwn(entry, latest.lineage(), records));
                folder.delete(own.stream().skip(keep - 1).toList());
            }
            return result;
        } catch (MissingObjectException e) {
            throw new BackupException("the store no longer has a file of this backup (" + e.getMessage()
                    + "). If the backup was paused or cut off for long, run it again. If a table is damaged, `almanac"
                    + " status` names it among the troubles: replace or drop it first");
        }
    }

    /**
     * Not even the cluster that this one was recovered from counts, since it may be alive. In release 0.1.0 an admin token
     * outlived a recovery or a new format, so a backup without an identity must also fit this cluster's last recovery and
     * its tenants' records, which hold the times of their making.
     */
    private static boolean isOwn(Shelf.Entry entry, Lineage own, OperatorMap.Records records) {
        if (entry.lineage().cluster() != null) {
            return entry.lineage().line().equals(own.line());
        }
        Recovered recovered = records.of(Recovered.FAMILY).get("");
        try {
            return (recovered == null || entry.revision() >= recovered.version())
                    && BackupFile.headerOf(entry.file()).records().entrySet().stream()
                            .filter(record -> record.getKey().startsWith("tenant/"))
                            .allMatch(tenant -> Arrays.equals(
                                    tenant.getValue(), records.values().get(tenant.getKey())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Result write(ClusterConfig cluster, OperatorMap.Records records) throws IOException {
        SortedMap<String, Pointer> pointers = records.of(Pointer.FAMILY);
        BackupFile.Header header = header(cluster, records, pointers);
        Set<FileRef> objects = new LinkedHashSet<>();
        Path draft = folder.draft();
        try (BackupFile.Writer writer = new BackupFile.Writer(draft, header)) {
            pointers.entrySet().stream()
                    .gather(mapConcurrent(TABLES_AT_ONCE, table -> read(table.getKey(), table.getValue())))
                    .forEach(table -> {
                        writer.add(table);
                        objects.addAll(table.objects());
                        tally.addTable();
                    });
        }
        long reusedBytes = objects.stream()
                .gather(mapConcurrent(OBJECTS_AT_ONCE, file -> copyUnlessThere(file) ? 0L : file.length()))
                .reduce(0L, Long::sum);
        Path file = folder.backupAt(header.wallMillis());
        folder.complete(draft, file);
        int openUploads = records.of(Upload.FAMILY).size();
        return new Result(file, records.revision(), pointers.size(), openUploads, tally.bytes(), reusedBytes);
    }

    private static BackupFile.Header header(
            ClusterConfig cluster, OperatorMap.Records records, Map<String, Pointer> pointers) {
        Map<String, byte[]> lasting = new TreeMap<>(records.values());
        lasting.keySet().removeIf(key -> LEFT_OUT.stream().anyMatch(family -> key.startsWith(family.prefix())));
        long highestVersion = LongStream.concat(
                        pointers.values().stream().mapToLong(Pointer::version),
                        records.of(Recovered.FAMILY).values().stream().mapToLong(Recovered::version))
                .max()
                .orElse(0);
        return new BackupFile.Header(
                records.revision(),
                System.currentTimeMillis(),
                highestVersion,
                pointers.size(),
                Lineage.of(
                        records.of(Identity.FAMILY).get(""),
                        records.of(Lineage.ORIGIN).get(""),
                        cluster.adminToken(),
                        records.revision()),
                cluster.settings(),
                lasting);
    }

    private SavedTable read(String name, Pointer pointer) {
        Snapshot snapshot = SavedTable.withoutHistory(Snapshot.decode(bytesOf(pointer.snapshot())));
        Base base = Base.decode(bytesOf(snapshot.base()));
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
