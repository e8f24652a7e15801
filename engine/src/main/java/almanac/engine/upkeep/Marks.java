package almanac.engine.upkeep;

import static java.util.Objects.requireNonNull;

import almanac.engine.Node;
import almanac.engine.TableName;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.task.Tasks;
import almanac.format.Address;
import almanac.format.Base;
import almanac.format.FileRef;
import almanac.format.Run;
import almanac.format.Snapshot;
import almanac.format.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Finds the owners of the objects that snapshots name. It reads only the tables that changed since its last look. */
final class Marks {
    private static final int READS_AT_ONCE = 32;

    /**
     * @param owners of segments and runs
     * @param bases of data files, each with the revision at which it stopped being current
     * @param oldestClaim whose packs the table needs
     * @param copyBytes what a copy of the table holds
     * @param newestOutcome the revision by which its last outcome expires
     */
    record Reach(
            FileRef snapshot,
            long[] owners,
            List<Base.Past> bases,
            long oldestClaim,
            long copyBytes,
            long newestOutcome) {}

    /** What all the tables and pins reach. */
    record Live(Set<Long> owners, Set<Long> bases) {}

    private final Node node;
    private final Map<String, Reach> tables = new ConcurrentHashMap<>();

    Marks(Node node) {
        this.node = node;
    }

    /** Tables and pins that were all read from the mirror at one revision. */
    Live mark(List<Versioned<Pointer>> pointers, List<FileRef> pins, long historyRevision) {
        Tasks.forEach(node.scheduler(), pointers.size(), READS_AT_ONCE, index -> {
            Versioned<Pointer> pointer = pointers.get(index);
            Reach known = tables.get(pointer.name());
            if (known == null || !known.snapshot().equals(pointer.get().snapshot())) {
                tables.put(pointer.name(), reach(pointer.get().snapshot()));
            }
        });
        if (tables.size() > pointers.size()) {
            tables.keySet().retainAll(pointers.stream().map(Versioned::name).collect(Collectors.toSet()));
        }
        List<Reach> reaches = new ArrayList<>(tables.values());
        reaches.addAll(pinned(pins));
        return node.compute(() -> live(reaches, historyRevision));
    }

    private List<Reach> pinned(List<FileRef> pins) {
        List<Reach> reaches = new ArrayList<>();
        for (FileRef pin : pins) {
            try {
                reaches.add(reach(pin));
            } catch (MissingObjectException _) {
                // The pin came too late, and its holder finds that out.
            }
        }
        return reaches;
    }

    private static Live live(List<Reach> reaches, long historyRevision) {
        Live live = new Live(new HashSet<>(), new HashSet<>());
        for (Reach reach : reaches) {
            Arrays.stream(reach.owners()).forEach(live.owners()::add);
            reach.bases().stream()
                    .filter(base -> base.endRevision() >= historyRevision)
                    .forEach(base -> live.bases().add(base.owner()));
        }
        return live;
    }

    /** The size of a table's copy at the last look, or 0. Any thread. */
    long copyBytes(String table) {
        Reach reach = tables.get(table);
        return reach == null ? 0 : reach.copyBytes();
    }

    /** Whether a name of the last look has never been a table, and all the refusals of writes to it have expired. */
    boolean isVacant(Versioned<Pointer> pointer, long outcomesExpiredBefore) {
        return pointer.get().version() == 0
                && requireNonNull(tables.get(pointer.name())).newestOutcome() < outcomesExpiredBefore;
    }

    /** The tables that still need the packs of claims before this one, those that pin the oldest first. */
    List<TableName> needing(long claimsBefore) {
        return tables.entrySet().stream()
                .filter(table -> table.getValue().oldestClaim() < claimsBefore)
                .sorted(Comparator.comparingLong((Map.Entry<String, Reach> table) ->
                                table.getValue().oldestClaim())
                        .thenComparing(Map.Entry::getKey))
                .map(Map.Entry::getKey)
                .map(TableName::parse)
                .toList();
    }

    private Reach reach(FileRef stored) {
        Snapshot snapshot = Snapshot.decode(node.await(node.files().readOnce(stored, ObjectStore.Lane.BULK)));
        Table table = node.snapshots().withBase(snapshot);
        Base base = table.base();
        List<FileRef> files = snapshot.files();
        files.add(stored);
        files.addAll(base.files().files());
        Set<Long> owners = new HashSet<>();
        long oldestClaim = Long.MAX_VALUE;
        for (FileRef file : files) {
            if (file.address() instanceof Address.Packed packed) {
                owners.add(packed.claim());
                oldestClaim = Math.min(oldestClaim, packed.claim());
            } else if (file.address() instanceof Address.Stored object && object.kind() == Address.Kind.RUN) {
                owners.add(object.owner());
            }
        }
        List<Base.Past> bases = new ArrayList<>(base.past());
        bases.add(new Base.Past(base.version(), base.owner(), Long.MAX_VALUE));
        bases.removeIf(past -> past.owner() == 0);
        return new Reach(
                stored,
                owners.stream().mapToLong(Long::longValue).toArray(),
                List.copyOf(bases),
                oldestClaim,
                table.bytes(),
                snapshot.outcomes().stream().mapToLong(Run::newest).max().orElse(0));
    }
}
