package almanac.server.backup;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Gatherers.mapConcurrent;

import almanac.engine.Role;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Recovered;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.PointerStore;
import almanac.engine.storage.ObjectNames;
import almanac.format.Address;
import almanac.format.Base;
import almanac.format.Commit;
import almanac.format.FileRef;
import almanac.format.Snapshot;
import almanac.format.Table;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.node.Patiently;
import almanac.server.pointer.PointerService;
import almanac.server.s3.ObjectStores;
import almanac.server.store.ClosableObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/**
 * Fills a new cluster from a backup: first its store, and last its pointer nodes' folders, without which it can't start.
 * Every table jumps to one version, as a commit that begins its history anew. The map's revision jumps there too, so
 * that no object's name is used twice.
 */
public final class Recovery {
    private static final int OBJECTS_AT_ONCE = 4;

    /** There while the cluster's store holds nothing but part of a recovery, which may be run again. */
    private static final String UNFINISHED = "recovery.unfinished";

    public record Result(Path file, long backupMillis, int tables, long version) {}

    private final Path file;
    private final BackupFolder folder;
    private final BackupFile.Header header;

    private Recovery(Path file) throws IOException {
        this.file = file;
        this.folder = new BackupFolder(requireNonNull(file.getParent()));
        try (BackupFile.Reader reader = new BackupFile.Reader(file)) {
            this.header = reader.header();
        }
    }

    /** From a backup's own file, or from the newest one in a folder. */
    public static Recovery of(Path backup) throws IOException {
        Path path = backup.toAbsolutePath().normalize();
        if (!Files.isDirectory(path)) {
            return new Recovery(path);
        }
        List<Path> complete = new BackupFolder(path).backups();
        if (complete.isEmpty()) {
            throw new BackupException(path + " holds no complete backup. Name the folder that `almanac backup` wrote");
        }
        return new Recovery(complete.getLast());
    }

    /** Those of the cluster that was backed up. */
    public Map<String, String> settings() {
        return header.settings();
    }

    /** Reads the whole backup, and throws unless every byte is as it was written. */
    public Result verify(Tally tally) throws IOException {
        Set<FileRef> objects = new LinkedHashSet<>();
        try (BackupFile.Reader reader = new BackupFile.Reader(file)) {
            reader.tables().forEach(table -> {
                objects.addAll(table.objects());
                tally.addTable();
            });
        }
        objects.stream().gather(mapConcurrent(OBJECTS_AT_ONCE, this::verified)).forEach(tally::addBytes);
        return new Result(file, header.wallMillis(), header.tables(), header.highestVersion());
    }

    /** Refuses a cluster that has had a map, as far as its folder here shows. */
    public static void requireNew(ClusterConfig cluster) {
        for (NodeConfig node : cluster.with(Role.POINTER)) {
            if (Files.exists(cluster.folderOf(node).resolve("pointer")) && !isUnfinished(cluster)) {
                throw inUse(cluster);
            }
        }
    }

    /** The version to recover at. It passes the folder's other backups too, since a later one may follow a recovery. */
    public long chooseVersion(OptionalLong declared) throws IOException {
        VersionJump.Known known = knownFrom(header).with(new VersionJump.Known(0, folder.lastRecovery()));
        for (Path other : folder.backups()) {
            try (BackupFile.Reader reader = new BackupFile.Reader(other)) {
                known = known.with(knownFrom(reader.header()));
            } catch (BackupException | IOException _) {
                // Damage to one backup is the usual reason to recover another.
            }
        }
        return VersionJump.choose(System.currentTimeMillis(), known, declared);
    }

    private static VersionJump.Known knownFrom(BackupFile.Header header) {
        return new VersionJump.Known(header.wallMillis(), Math.max(header.highestVersion(), header.revision()));
    }

    /** The cluster's store must be running and empty, and no other node of it running. */
    public Result into(ClusterConfig cluster, long version, Tally tally) throws IOException {
        requireNew(cluster);
        try (ClosableObjectStore store = ObjectStores.open(cluster, PeerNetwork.forOperator(cluster))) {
            if (!isUnfinished(cluster)) {
                if (!Patiently.await(() -> store.list("", "", 1)).isEmpty()) {
                    throw inUse(cluster);
                }
                Files.createFile(cluster.folder().resolve(UNFINISHED));
            }
            folder.noteRecovery(version);
            PointerStore.Changes map = load(cluster, store, version, tally);
            cluster.replaceAdminToken(header.adminToken());
            cluster.with(Role.POINTER).forEach(node -> PointerService.format(cluster, node, map));
            Files.delete(cluster.folder().resolve(UNFINISHED));
            return new Result(file, header.wallMillis(), header.tables(), version);
        }
    }

    /** Fills the store, and returns the map that names what it holds. */
    private PointerStore.Changes load(ClusterConfig cluster, ObjectStore store, long version, Tally tally)
            throws IOException {
        Map<String, byte[]> records = new TreeMap<>(header.records());
        records.put(Recovered.FAMILY.key(""), Recovered.FAMILY.encoder().apply(new Recovered(version)));
        placeAnew(records, cluster);
        Segments segments = new Segments(store, version, tally);
        Set<FileRef> objects = new LinkedHashSet<>();
        try (BackupFile.Reader reader = new BackupFile.Reader(file)) {
            reader.tables().forEach(table -> {
                objects.addAll(table.objects());
                Pointer pointer = place(table, version, segments);
                records.put(
                        Pointer.FAMILY.key(table.name()),
                        Pointer.FAMILY.encoder().apply(pointer));
                segments.saveIfFull();
                tally.addTable();
            });
        }
        long revision = segments.save();
        objects.stream()
                .gather(mapConcurrent(OBJECTS_AT_ONCE, object -> put(store, object)))
                .forEach(tally::addBytes);
        List<PointerStore.Change> changes = new ArrayList<>();
        records.forEach((key, value) -> changes.add(new PointerStore.Change(key, revision, value)));
        return new PointerStore.Changes(revision, true, changes);
    }

    private static Pointer place(SavedTable table, long version, Segments segments) {
        Snapshot saved = table.snapshot();
        Base base = table.base();
        // A name that never was a table has only outcomes, and makes its jump with its first commit.
        if (saved.version() > 0) {
            base = new Base(version, version, base.content(), List.of(), version);
            Commit commit = new Commit(
                    Commit.Kind.RECOVER, version, System.currentTimeMillis(), List.of(), 0, 0, Commit.NO_CHANGE);
            saved = new Snapshot(
                    version,
                    saved.seed(),
                    saved.base(),
                    saved.edits(),
                    saved.outcomes(),
                    saved.purgedThrough(),
                    commit,
                    List.of());
        }
        Snapshot placed = saved.move(saved.base(), segments::place, same -> same);
        base = base.move(segments::place, same -> same);
        int freshStart = segments.position();
        base = base.move(same -> same, segments::place);
        FileRef baseFile = segments.place(base.encode());
        placed = placed.move(baseFile, same -> same, segments::place);
        int freshBytes = segments.position() - freshStart;
        return Pointer.to(new Table(placed, base), segments.place(placed.encode()), freshBytes);
    }

    /** Deals the copies out to the new cluster's serving nodes in turn. The balancer levels them later. */
    private static void placeAnew(Map<String, byte[]> records, ClusterConfig cluster) {
        List<String> servers = new ArrayList<>(
                cluster.with(Role.SERVE).stream().map(NodeConfig::id).toList());
        records.replaceAll((key, value) -> {
            if (!key.startsWith(Placement.FAMILY.prefix())) {
                return value;
            }
            Placement was = Placement.FAMILY.decoder().apply(value);
            Collections.rotate(servers, 1);
            List<String> holders = servers.stream().limit(was.copies()).toList();
            return Placement.FAMILY.encoder().apply(was.heldBy(holders));
        });
    }

    private int put(ObjectStore store, FileRef object) {
        try {
            verified(object);
            byte[] bytes = Files.readAllBytes(folder.objectOf(object));
            String name = ObjectNames.of((Address.Stored) object.address());
            Patiently.await(() -> store.put(name, bytes, ObjectStore.Lane.BULK));
            return bytes.length;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns its length. */
    private int verified(FileRef object) {
        try {
            if (!BackupFolder.isIntact(folder.objectOf(object), object)) {
                throw BackupFolder.damaged(folder.objectOf(object));
            }
            return object.length();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isUnfinished(ClusterConfig cluster) {
        return Files.exists(cluster.folder().resolve(UNFINISHED));
    }

    private static BackupException inUse(ClusterConfig cluster) {
        return new BackupException("the cluster of " + cluster.folder() + " has been formatted or holds data, and was"
                + " left as it is. Recover into a new folder, with empty store nodes or an empty bucket");
    }
}
