package almanac.engine.clean;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Hold;
import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.node.Node;
import almanac.engine.port.PointerStore;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadHead;
import almanac.engine.protocol.Writes;
import almanac.engine.task.Tasks;
import almanac.engine.tenant.Room;
import almanac.format.bytes.Address;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Closes the claims and uploads that nobody is working on. That is safe at any time, so guessing wrong only costs work. */
final class Strays {
    private static final long ASK_MILLIS = 2000;
    private static final int SWAPS_AT_ONCE = 32;
    private static final int DELETIONS_PER_SWAP = 10_000;

    private final Node node;
    private final Writes writes;
    /** For each record seen in the last round, how many times in a row its holder hasn't answered. */
    private Map<String, Integer> silences = new HashMap<>();

    Strays(Node node, Writes writes) {
        this.node = node;
        this.writes = writes;
    }

    void close() {
        Catalog catalog = node.catalog();
        Map<String, Integer> seen = new HashMap<>();
        for (Versioned<Claims.Claim> claim : catalog.list(Claims.Claim.FAMILY, "")) {
            if (isStray(claim.key(), claim.get().node(), seen)) {
                catalog.swap(new Transaction().delete(claim.unchanged()));
            }
        }
        for (Versioned<UploadHead> head : catalog.list(UploadHead.FAMILY, "")) {
            boolean isAbandoned = head.get().resumable()
                    ? isIdle(head)
                    : isStray(head.key(), head.get().progress().builder(), seen);
            if (isAbandoned && catalog.holds(head.unchanged())) {
                Versioned<Upload> record = head.get().record(catalog);
                Upload upload = record.get();
                Operation close = new Operation.CloseUpload(upload, record.unchanged(), upload.aborted());
                node.scheduler()
                        .troubles()
                        .attempt("close an abandoned upload", upload.table(), () -> writes.send(upload.table(), close));
            }
        }
        for (Versioned<Hold> hold : Hold.ofBackups(catalog)) {
            // A renewal changes the generation, and so starts the count again.
            String renewal = hold.key() + "@" + hold.generation();
            int rounds = silences.getOrDefault(renewal, 0) + 1;
            seen.put(renewal, rounds);
            if (rounds > Hold.LAPSES_AFTER_ROUNDS) {
                catalog.swap(new Transaction().delete(hold.unchanged()));
            }
        }
        silences = seen;
        deletePartsOfEndedUploads();
        long expiredBefore = Horizon.of(catalog).history().expiredBefore();
        deleteAll(catalog.stream(Room.FAMILY, "", "")
                .filter(room -> room.generation() < expiredBefore)
                .map(Versioned::unchanged));
    }

    void deletePartsOfEndedUploads() {
        deleteAll(node.catalog().stream(Part.SIZES, "", "")
                .filter(part -> !Upload.isRecorded(node.catalog(), Part.uploadOf(part)))
                .map(Versioned::unchanged));
    }

    /** The claims of exports, merges and folds that began before a purge of their table, and the purge's own. */
    List<Versioned<Claims.Claim>> holdingUpErasures() {
        Catalog catalog = node.catalog();
        return catalog.stream(Claims.Claim.FAMILY, "", "")
                .filter(claim -> {
                    Claims.Source source = claim.get().source();
                    return source != null && source.holdsUpErasure(catalog);
                })
                .toList();
    }

    /** They would keep purged rows for as long as their holders like. */
    void closeThoseHoldingUpErasures() {
        List<Versioned<Claims.Claim>> claims = holdingUpErasures();
        Tasks.forEach(
                node.scheduler(),
                claims.size(),
                SWAPS_AT_ONCE,
                index -> node.catalog()
                        .swap(new Transaction().delete(claims.get(index).unchanged())));
    }

    /**
     * Lets go of the objects of names that hold nothing any more, unless they have been written to since. One that was a table must
     * keep its version. It does so in its pointer, so that it needs no object and is never moved again.
     */
    void vacate(List<Versioned<Pointer>> vacant) {
        swapUnlessUploading(vacant, pointer -> new Transaction().replace(pointer, selfContained(pointer.get())));
    }

    /**
     * Deletes the vacated names that never became tables, once what they wrote has been swept. That may quote rows, which the
     * deletion of a tenant finds only by its names.
     */
    void forget(List<Versioned<Pointer>> pointers, Horizon horizon) {
        Catalog catalog = node.catalog();
        List<Versioned<Pointer>> expired = pointers.stream()
                .filter(pointer -> pointer.get().version() == 0
                        && pointer.get().snapshot().address() instanceof Address.Inline
                        && pointer.generation() < horizon.history().expiredBefore())
                .toList();
        if (expired.isEmpty()) {
            return;
        }
        // A claim is numbered by the revision that opened it.
        long firstUnswept = catalog.stream(Sweep.FAMILY, "", "")
                .flatMap(sweep -> sweep.get().owners().stream())
                .reduce(Long.MAX_VALUE, Math::min);
        swapUnlessUploading(
                expired.stream()
                        .filter(pointer -> pointer.generation() < firstUnswept)
                        .toList(),
                pointer -> new Transaction()
                        .delete(pointer.unchanged())
                        .delete(catalog.read(Placement.FAMILY, pointer.name()).unchanged()));
    }

    private void swapUnlessUploading(
            List<Versioned<Pointer>> pointers, Function<Versioned<Pointer>, Transaction> change) {
        Set<String> uploading = uploading();
        Tasks.forEach(node.scheduler(), pointers.size(), SWAPS_AT_ONCE, index -> {
            Versioned<Pointer> pointer = pointers.get(index);
            if (!uploading.contains(pointer.name())) {
                node.scheduler()
                        .troubles()
                        .attempt(
                                "forget a dropped table",
                                pointer.name(),
                                () -> node.catalog().swap(change.apply(pointer)));
            }
        });
    }

    /** Takes the holders from names whose uploads all ended without making a table. Opening another swaps the pointer. */
    void unplace(List<Versioned<Pointer>> pointers) {
        Catalog catalog = node.catalog();
        Set<String> uploading = uploading();
        List<Versioned<Pointer>> idle = pointers.stream()
                .filter(pointer -> pointer.get().version() == 0
                        && !uploading.contains(pointer.name())
                        && catalog.has(Placement.FAMILY.key(pointer.name())))
                .toList();
        Tasks.forEach(
                node.scheduler(),
                idle.size(),
                SWAPS_AT_ONCE,
                index -> catalog.swap(new Transaction()
                        .require(idle.get(index).unchanged())
                        .delete(catalog.read(Placement.FAMILY, idle.get(index).name())
                                .unchanged())));
    }

    private Set<String> uploading() {
        return node.catalog().stream(UploadHead.FAMILY, "", "")
                .map(upload -> upload.get().table().toString())
                .collect(Collectors.toSet());
    }

    private Pointer selfContained(Pointer dropped) {
        Table table = node.snapshots().at(dropped);
        Snapshot was = table.snapshot();
        Snapshot bare = new Snapshot(
                was.version(),
                was.seed(),
                table.base().encode(),
                List.of(),
                List.of(),
                was.purgedThrough(),
                was.forgottenThrough(),
                was.commit(),
                List.of());
        return Pointer.to(table, bare.encode(), 0);
    }

    private boolean isStray(String key, String holder, Map<String, Integer> seen) {
        Integer before = silences.get(key);
        seen.put(key, 0);
        if (before == null) {
            return false;
        }
        try {
            return !node.members().call(holder, new Claims.Holds(key), ASK_MILLIS);
        } catch (AlmanacException e) {
            seen.put(key, before + 1);
            return before >= 1;
        }
    }

    private boolean isIdle(Versioned<UploadHead> record) {
        long idleBefore = Horizon.of(node.catalog()).idleUploads().expiredBefore();
        return record.get().progress().awaitsClient()
                && record.generation() < idleBefore
                && Part.sizes(node.catalog(), record.get().id()).values().stream()
                        .allMatch(part -> part.generation() < idleBefore);
    }

    /** Records that nothing needs. After a conflict the rest wait for the next round. */
    private void deleteAll(Stream<PointerStore.Condition> records) {
        for (List<PointerStore.Condition> some :
                records.gather(Gatherers.windowFixed(DELETIONS_PER_SWAP)).toList()) {
            Transaction transaction = new Transaction();
            some.forEach(transaction::delete);
            if (!node.catalog().swap(transaction)) {
                return;
            }
        }
    }
}
