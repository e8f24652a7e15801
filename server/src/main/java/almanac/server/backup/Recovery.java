package almanac.server.backup;

import static java.util.stream.Gatherers.mapConcurrent;

import almanac.engine.catalog.Deadlines;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Recovered;
import almanac.engine.catalog.Sharding;
import almanac.engine.core.Cbor;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.PointerStore;
import almanac.engine.storage.Label;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.PackShares;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import almanac.server.compress.CompressingStore;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.config.PrivateAuthority;
import almanac.server.config.SecretFile;
import almanac.server.config.TlsFiles;
import almanac.server.config.Unfinished;
import almanac.server.net.PeerNetwork;
import almanac.server.node.Patiently;
import almanac.server.node.Preflight;
import almanac.server.pointer.PointerService;
import almanac.server.s3.ObjectStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a new cluster from a backup: first its store, and last its pointer nodes' folders, without which it can't start.
 * Every table jumps to one version, as a commit that begins its history anew. The map's revision jumps there too, so
 * that no object's name is used twice.
 */
public final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    private static final int OBJECTS_AT_ONCE = 8;

    public record Result(
            String file, long backupMillis, int tables, long version, long suspendedTokens, boolean hasNewAuthority) {}

    private record Loaded(long version, long suspendedTokens) {}

    private final String file;
    private final BackupFolder folder;
    /** Of a step, it has only the records that changed. */
    private final BackupFile.Header header;

    private Recovery(BackupFolder folder, String file) throws IOException {
        this.file = file;
        this.folder = folder;
        this.header = folder.headerOf(file);
    }

    /** From a backup's own file, or from the one in a folder that holds the history of all others there. */
    public static Recovery of(Target backup) throws IOException {
        List<Recovery> newest = newestIn(backup);
        if (newest.size() > 1) {
            throw new BackupException(backup.folder().locate("")
                    + " holds backups of several clusters, or of forks of one's history. Name"
                    + " the file that you mean. The newest of each:"
                    + newest.stream().map(Recovery::describe).collect(Collectors.joining()));
        }
        return newest.getFirst();
    }

    /** A backup's own file, or the newest of each cluster and fork in a folder. */
    public static List<Recovery> newestIn(Target backup) throws IOException {
        BackupFolder folder = backup.folder();
        String file = backup.file();
        if (file != null) {
            return List.of(new Recovery(folder, file));
        }
        Shelf shelf = withoutLatePoints(folder);
        List<Recovery> newest = new ArrayList<>();
        for (Shelf.Entry entry : shelf.newest()) {
            newest.add(new Recovery(folder, entry.file()));
        }
        if (!shelf.unreadable().isEmpty()) {
            throw new BackupException(
                    folder.locate(shelf.unreadable().getFirst()) + " is damaged or of a later release, and may be the"
                            + " newest. " + BackupFolder.SET_ASIDE + ", or name the file that you mean."
                            + newest.stream().map(Recovery::describe).collect(Collectors.joining()));
        }
        if (newest.isEmpty()) {
            throw new BackupException(
                    folder.locate("") + " holds no complete backup. Name the folder that `almanac backup` wrote");
        }
        return newest;
    }

    private static Shelf withoutLatePoints(BackupFolder folder) throws IOException {
        List<String> files = new ArrayList<>(folder.files());
        while (true) {
            Shelf shelf = Shelf.of(folder, files);
            List<String> late = new ArrayList<>();
            for (Shelf.Entry entry : shelf.newest()) {
                if (folder.cameTooLate(entry.file())) {
                    LOG.warn("{} is passed over, as it is of a backup that never ended", folder.locate(entry.file()));
                    late.add(entry.file());
                }
            }
            if (!files.removeAll(late)) {
                return shelf;
            }
        }
    }

    private String describe() {
        Lineage lineage = header.lineage();
        String owner =
                lineage.hasOwnerInDoubt() ? "of some cluster that release 0.1.0 recovered" : "line " + lineage.line();
        return "%n  %s: %d tables, %s, revision %d"
                .formatted(folder.locate(file), header.allTables(), owner, header.revision());
    }

    /** The tables that the backup lacks, since the store had lost files of theirs. */
    public List<String> damaged() {
        return header.damaged();
    }

    /** Those of the cluster that was backed up. */
    public Map<String, String> settings() {
        return header.settings();
    }

    /** Reads the whole backup, and throws unless every byte is as it was written. */
    public Result verify(Tally tally) throws IOException {
        Set<Copy> objects = new LinkedHashSet<>();
        try (Moment moment = Moment.of(folder, file)) {
            moment.forEachTable(table -> {
                objects.addAll(table.objects());
                tally.addTable();
            });
        }
        requireCompleted(objects);
        objects.stream()
                .gather(mapConcurrent(OBJECTS_AT_ONCE, object -> read(object).length))
                .forEach(tally::addBytes);
        return new Result(
                folder.locate(file), header.wallMillis(), header.allTables(), header.highestVersion(), 0, false);
    }

    /** Where no note says that the point came too late, the folder may have been copied in part, so it doesn't go back by itself. */
    private void requireCompleted(Set<Copy> objects) throws IOException {
        for (String copy :
                folder.unconfirmedAmong(objects.stream().map(Copy::name).toList())) {
            if (folder.vault().stamp(copy).isEmpty()) {
                List<String> others = new ArrayList<>(folder.files());
                others.remove(file);
                StringBuilder candidates = new StringBuilder();
                for (Shelf.Entry entry : Shelf.of(folder, others).newest()) {
                    candidates.append(new Recovery(folder, entry.file()).describe());
                }
                throw new BackupException(folder.locate(copy) + " is missing. Either " + folder.locate(file)
                        + " is of a backup that never ended, or only a part of the folder is here."
                        + (candidates.isEmpty() ? "" : " Name the newest of the others:" + candidates));
            }
        }
    }

    /** Refuses a cluster that has had a map, as far as its folder here shows. */
    public static void requireNew(ClusterConfig cluster) throws IOException {
        for (NodeConfig node : cluster.with(Role.POINTER)) {
            if (Files.exists(cluster.folderOf(node).resolve("pointer"))
                    && (!Unfinished.of(cluster).exists() || PointerService.hasRun(cluster, node))) {
                throw inUse(cluster);
            }
        }
    }

    /** The version to recover at. It passes the folder's other backups too, since a later one may follow a recovery. */
    public long chooseVersion(OptionalLong declared) throws IOException {
        Shelf shelf = Shelf.of(folder);
        long used = Math.max(folder.lastRecovery(), Math.max(header.highestVersion(), header.revision()));
        for (Shelf.Entry other : shelf.entries()) {
            used = Math.max(used, Math.max(other.highestVersion(), other.revision()));
        }
        // A backup that a later one supersedes says nothing of the time: its clock may be the wrong one.
        long wallMillis = shelf.newest().stream()
                .filter(newest -> newest.lineage().includes(header.lineage()))
                .mapToLong(Shelf.Entry::wallMillis)
                .max()
                .orElse(header.wallMillis());
        return VersionJump.choose(System.currentTimeMillis(), new VersionJump.Known(wallMillis, used), declared);
    }

    public static boolean isUnfinished(ClusterConfig cluster) throws IOException {
        return Unfinished.of(cluster).secrets().isPresent();
    }

    /** Brings back the secret that an unfinished recovery's store nodes were given, and ends a renewal of the CA that it began. */
    public void startOver(ClusterConfig cluster) throws IOException {
        Unfinished.Secrets secrets = Unfinished.of(cluster).secrets().orElseThrow();
        if (secrets.withAuthority()
                && cluster.ownHosts().stream()
                        .anyMatch(host ->
                                Files.notExists(TlsFiles.of(cluster, host).certificate()))) {
            PrivateAuthority.renew(cluster);
        }
        if (secrets.after().equals(cluster.secret())) {
            cluster.secretFile().set(secrets.before());
        }
    }

    /** The cluster's store must be running and empty, and no other node of it running. */
    public Result into(ClusterConfig cluster, long leastVersion, Tally tally) throws IOException {
        requireNew(cluster);
        boolean hasOldAuthority = PrivateAuthority.isOlder(cluster, Instant.ofEpochMilli(header.wallMillis()));
        boolean hasNewAuthority = hasOldAuthority
                || Unfinished.of(cluster)
                        .secrets()
                        .filter(Unfinished.Secrets::withAuthority)
                        .isPresent();
        Unfinished.Secrets secrets = new Unfinished.Secrets(cluster.secret(), SecretFile.random(), hasNewAuthority);
        Loaded loaded = fill(cluster, secrets, leastVersion, tally);
        // The folder may be the lost cluster's own, emptied of its nodes.
        cluster.adminTokenFile().renew(SecretFile.random());
        if (hasOldAuthority) {
            PrivateAuthority.renew(cluster);
        }
        // Last, since it lets the nodes start.
        cluster.secretFile().renew(secrets.after());
        Unfinished.of(cluster).end();
        return new Result(
                folder.locate(file),
                header.wallMillis(),
                header.allTables(),
                loaded.version(),
                loaded.suspendedTokens(),
                hasNewAuthority);
    }

    /** The store, and then the pointer nodes' folders. */
    private Loaded fill(ClusterConfig cluster, Unfinished.Secrets secrets, long leastVersion, Tally tally)
            throws IOException {
        PeerNetwork network = PeerNetwork.forOperator(cluster);
        try (CompressingStore store = ObjectStores.open(cluster, network);
                Moment moment = Moment.of(folder, file)) {
            begin(cluster, secrets, store, network);
            // An earlier attempt may have chosen a higher one, and its segments must count as old claims.
            long version = Math.max(leastVersion, Segments.firstUnused(store));
            folder.noteRecovery(version);
            RecoveredRecords records = new RecoveredRecords(moment.header(), version);
            placeAnew(records, cluster);
            PointerStore.Changes map = records.at(load(moment, store, records, version, tally));
            cluster.with(Role.POINTER).forEach(node -> PointerService.format(cluster, node, map));
            return new Loaded(version, records.suspendedTokens());
        }
    }

    /** Another line's or fork's objects may have the names of this one's, and a name that is taken may keep its content. */
    private void begin(ClusterConfig cluster, Unfinished.Secrets secrets, CompressingStore store, PeerNetwork network)
            throws IOException {
        Unfinished mark = Unfinished.of(cluster);
        String line = header.lineage().spans().getLast().branch();
        if (Preflight.isMarked(store, cluster, network)) {
            throw inUse(cluster);
        }
        if (Preflight.hasObjects(store)) {
            if (!mark.exists()) {
                throw inUse(cluster);
            }
            String begun = mark.line();
            if (!begun.isEmpty() && !begun.equals(line)) {
                throw new BackupException(
                        "the store holds part of a recovery of line " + begun + ", and this backup is of line " + line
                                + ". Empty the store nodes' folders or the bucket, and run it again");
            }
        }
        mark.begin(line, secrets);
    }

    /** Fills the store, enters the tables in the records, and returns the revision at which the map starts. */
    private long load(Moment moment, ObjectStore store, RecoveredRecords records, long version, Tally tally)
            throws IOException {
        Segments segments = new Segments(store, version, tally);
        Map<Long, Label> labels = new HashMap<>();
        Set<Copy> objects = new LinkedHashSet<>();
        moment.forEachTable(table -> {
            objects.addAll(table.objects());
            records.addTable(
                    table.name(),
                    place(table, version, segments),
                    table.snapshot().version());
            segments.endShare(PackShares.tagOf(table.name(), table.snapshot().seed()));
            for (Copy object : table.objects()) {
                if (object.file().address() instanceof Address.Stored stored && stored.kind() == Address.Kind.RUN) {
                    labels.put(stored.owner(), new Label(TableName.parse(table.name()), 0));
                }
            }
            tally.addTable();
        });
        long revision = segments.save();
        labels.forEach((owner, label) ->
                Patiently.await(() -> store.put(Label.nameOf(owner), Cbor.encode(label), ObjectStore.Lane.BULK)));
        objects.stream()
                .gather(mapConcurrent(OBJECTS_AT_ONCE, object -> put(store, object)))
                .forEach(tally::addBytes);
        return revision;
    }

    private static Pointer place(SavedTable table, long version, Segments segments) {
        Recovered recovered = new Recovered(version);
        Table backedUp = new Table(table.snapshot(), table.base());
        Table next =
                recovered.isDueFor(backedUp) ? recovered.jump(backedUp, version, System.currentTimeMillis()) : backedUp;
        Snapshot saved = next.snapshot();
        Base base = next.base();
        Snapshot placed = saved.move(saved.base(), segments::place, same -> same);
        base = base.move(segments::place, same -> same);
        int freshStart = segments.position();
        base = base.move(same -> same, segments::place);
        FileRef baseFile = segments.place(base.encode());
        placed = placed.move(baseFile, same -> same, segments::place);
        int freshBytes = segments.position() - freshStart;
        return Pointer.to(new Table(placed, base), segments.place(placed.encode()), freshBytes)
                .with(placed.edits().isEmpty() ? Deadlines.NONE : Deadlines.UNKNOWN);
    }

    /** Deals the copies out to the new cluster's serving nodes at home, in turn. The balancer levels them later, and gives remote zones theirs. */
    private static void placeAnew(RecoveredRecords records, ClusterConfig cluster) {
        List<String> servers = new ArrayList<>(cluster.with(Role.SERVE).stream()
                .filter(node -> !cluster.remoteZones().has(node.zoneOrNone()))
                .map(NodeConfig::id)
                .toList());
        records.replaceAll(Placement.FAMILY, was -> {
            Collections.rotate(servers, 1);
            int shards = was.present().count();
            return was.heldAs(List.of(Sharding.deal(shards, was.copies(), servers, _ -> "", _ -> shards)));
        });
    }

    private int put(ObjectStore store, Copy object) {
        byte[] bytes = read(object);
        String name = ObjectNames.of((Address.Stored) object.file().address());
        Patiently.await(() -> store.put(name, bytes, ObjectStore.Lane.BULK));
        return bytes.length;
    }

    private byte[] read(Copy object) {
        try {
            return folder.read(object);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static BackupException inUse(ClusterConfig cluster) {
        return new BackupException("the cluster of " + cluster.folder() + " has been formatted or holds data, and was"
                + " left as it is. Recover into a new folder, with empty store nodes or an empty bucket."
                + " If a recovery into it had only the nodes left to start, run `almanac up` instead");
    }
}
