package almanac.server.backup;

import almanac.engine.catalog.Level;
import almanac.engine.catalog.Pointer;
import almanac.format.keyed.FileRef;
import almanac.server.node.OperatorMap;
import java.io.IOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes the {@link Link}s of one chain, and knows what the newest holds. One thread. */
final class Chain {
    /** The records that are new or differ, and the keys of those that are gone. */
    private record Difference(SortedMap<String, byte[]> changed, List<String> removed) {
        static Difference between(SortedMap<String, byte[]> before, SortedMap<String, byte[]> now) {
            Difference difference = new Difference(new TreeMap<>(), new ArrayList<>());
            Iterator<Map.Entry<String, byte[]>> olds = before.entrySet().iterator();
            Map.Entry<String, byte[]> old = olds.hasNext() ? olds.next() : null;
            for (Map.Entry<String, byte[]> record : now.entrySet()) {
                byte[] was = null;
                for (;
                        old != null && old.getKey().compareTo(record.getKey()) <= 0;
                        old = olds.hasNext() ? olds.next() : null) {
                    if (old.getKey().equals(record.getKey())) {
                        was = old.getValue();
                    } else {
                        difference.removed.add(old.getKey());
                    }
                }
                if (!Arrays.equals(was, record.getValue())) {
                    difference.changed.put(record.getKey(), record.getValue());
                }
            }
            for (; old != null; old = olds.hasNext() ? olds.next() : null) {
                difference.removed.add(old.getKey());
            }
            return difference;
        }
    }

    private record Pending(Link link, Contents contents, Copier.Copied copied, long bytes) {}

    private final BackupFolder folder;
    private final Copier copier;
    private final Audit audit;

    /** The addresses that each table's small files had in the cluster when it was last saved. */
    private final Map<String, List<FileRef>> smallFiles = new HashMap<>();

    private final Map<String, List<Copy>> objects = new HashMap<>();

    private Link newest;
    private Contents contents;
    private BackupFile.Header header;
    private final NavigableMap<String, byte[]> lasting = new TreeMap<>();
    private long writtenBytes;
    private long lastPurge;
    private boolean isBroken;

    /** Its file may have arrived though the call failed, so no other may get its number. */
    private @Nullable Pending pending;

    Chain(BackupFolder folder, Copier copier, Audit audit, Contents contents, Copier.Copied first) throws IOException {
        this.audit = audit;
        this.folder = folder;
        this.copier = copier;
        this.contents = contents;
        this.header = first.header();
        String name = HexFormat.of().toHexDigits(new SecureRandom().nextInt());
        this.newest = new Link(header.wallMillis(), name, 0, true);
        try {
            publish(new Pending(newest, contents, first, Files.size(first.draft())));
        } finally {
            Files.deleteIfExists(first.draft());
        }
    }

    Link newest() {
        return newest;
    }

    Lineage lineage() {
        return header.lineage();
    }

    List<String> damaged() {
        return header.damaged();
    }

    long steadyMillis() {
        return contents.steadyMillis();
    }

    /** Those of a step that may yet arrive. */
    List<Copy> pendingObjects() {
        return pending == null ? List.of() : pending.copied().allObjects();
    }

    /** What keeps the newest point from being recovered, once those files are gone. */
    List<Audit.Flaw> flawsWithout(List<String> going) throws IOException {
        return audit.of(
                newest.name(), objects.values().stream().flatMap(List::stream).toList(), going);
    }

    /** Another writer may be deleting the copies that only a step on its way names. */
    void lockWasLost() throws IOException {
        Set<Copy> saved = objects.values().stream().flatMap(List::stream).collect(Collectors.toSet());
        if (!saved.containsAll(pendingObjects())) {
            abandon();
        }
    }

    /** Another follower that has had the lock may be deleting this chain. */
    void abandonIfPassed() throws IOException {
        if (Shelf.of(folder).entries().stream()
                .filter(entry -> entry.lineage().follows(lineage()))
                .flatMap(entry -> Link.named(entry.file()).stream())
                .anyMatch(link -> !link.chain().equals(newest.chain()))) {
            abandon();
        }
    }

    /** It gets no more steps. */
    void abandon() throws IOException {
        isBroken = true;
        if (pending != null) {
            Files.deleteIfExists(pending.copied().draft());
            pending = null;
        }
    }

    /** Of its first full backup and all its steps. */
    long writtenBytes() {
        return writtenBytes;
    }

    /** The number of the last step that brought a purge, or 0. */
    long lastPurge() {
        return lastPurge;
    }

    /**
     * Adds a step, unless nothing has changed. Returns false if the chain was abandoned, or the cluster has left its history or its level.
     *
     * @param isHeld whether the cleaner has been held back since before the map was read
     */
    boolean extend(Contents now, BooleanSupplier isHeld) throws IOException {
        if (pending != null && !audit.of(pending.copied().allObjects()).isEmpty()) {
            abandon();
        }
        if (pending != null) {
            publish(pending);
        }
        // The last point of the level before is the way back, so it stays the end of its chain.
        if (isBroken || !now.lineage().follows(lineage()) || !Arrays.equals(now.level(), contents.level())) {
            return false;
        }
        Difference pointers = Difference.between(pointersOf(contents), pointersOf(now));
        Set<String> lacked = Set.copyOf(header.damaged());
        Difference records = Difference.between(lasting, now.lasting(lacked));
        boolean isSame = now.settings().equals(header.settings())
                && List.of(pointers, records).stream()
                        .allMatch(each ->
                                each.changed().isEmpty() && each.removed().isEmpty());
        if (isSame && lacked.isEmpty()) {
            return true;
        }
        // A disk that comes back mends a table without moving its pointer.
        for (String table : lacked) {
            byte[] pointer = pointersOf(now).get(Pointer.FAMILY.key(table));
            if (pointer != null) {
                pointers.changed().put(Pointer.FAMILY.key(table), pointer);
            }
        }
        SortedMap<String, Pointer> tables = new OperatorMap.Records(0, pointers.changed()).of(Pointer.FAMILY);
        long wallMillis = System.currentTimeMillis();
        Copier.Copied copied = copier.copy(
                new Copier.Order(
                        tables,
                        table -> smallFiles.getOrDefault(table, List.of()),
                        table -> lacked.contains(table) || isHeld.getAsBoolean(),
                        damaged -> stepTo(now, wallMillis, tables, pointers.removed(), damaged)),
                table -> objects.getOrDefault(table, List.of()));
        if (isSame && copied.header().damaged().equals(header.damaged())) {
            Files.delete(copied.draft());
            return true;
        }
        Link link = new Link(wallMillis, newest.chain(), newest.number() + 1, false);
        pending = new Pending(link, now, copied, Files.size(copied.draft()));
        publish(pending);
        return true;
    }

    private BackupFile.Header stepTo(
            Contents now,
            long wallMillis,
            SortedMap<String, Pointer> tables,
            List<String> removedPointers,
            Set<String> newlyDamaged) {
        List<String> removed = new ArrayList<>(removedPointers.stream()
                .map(key -> key.substring(Pointer.FAMILY.prefix().length()))
                .toList());
        SortedSet<String> damaged = new TreeSet<>(header.damaged());
        damaged.removeIf(table -> tables.containsKey(table) || removed.contains(table));
        damaged.addAll(newlyDamaged);
        removed.addAll(newlyDamaged);
        Difference records = Difference.between(lasting, now.lasting(damaged));
        Optional.ofNullable(now.level()).ifPresent(level -> records.changed().put(Level.FAMILY.key(""), level));
        return new BackupFile.Header(
                now.map().revision(),
                wallMillis,
                Math.max(header.highestVersion(), now.highestVersion(tables.values())),
                tables.size() - newlyDamaged.size(),
                now.lineage(),
                now.settings(),
                records.changed(),
                List.copyOf(damaged),
                new BackupFile.Step(
                        header.revision(), pointersOf(now).size() - damaged.size(), records.removed(), removed));
    }

    private void publish(Pending next) throws IOException {
        try {
            copier.publish(next.copied(), next.link().name());
        } catch (BackupException.Ousted e) {
            throw e;
        } catch (BackupException refused) {
            // An earlier try may have been sent, so its number is spent.
            abandon();
            throw refused;
        }
        pending = null;
        if (next.contents().mayHavePurgedSince(contents)) {
            lastPurge = next.link().number();
        }
        newest = next.link();
        contents = next.contents();
        header = next.copied().header();
        lasting.putAll(header.records());
        BackupFile.Step step = header.step();
        if (step != null) {
            step.removedRecords().forEach(lasting::remove);
            step.removedTables().forEach(smallFiles::remove);
            step.removedTables().forEach(objects::remove);
        }
        smallFiles.putAll(next.copied().smallFiles());
        objects.putAll(next.copied().objects());
        writtenBytes += next.bytes();
    }

    private static SortedMap<String, byte[]> pointersOf(Contents contents) {
        return OperatorMap.Records.within(contents.map().values(), Pointer.FAMILY);
    }
}
