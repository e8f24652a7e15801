package almanac.server.identity;

import almanac.engine.catalog.Pointer;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.PointerStore.Changes;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * A folder's stamp follows its objects by up to a second, so a snapshot from that second passes for the folder. But each commit's
 * swap leaves its revision on the table's pointer. So the tables whose pointers are later than the stamp show what such a snapshot lacks.
 *
 * @param wholeMap gives the map at a revision or later
 */
public record LastWrites(ObjectStore store, LongFunction<CompletableFuture<Changes>> wholeMap) {
    /** Blocks. Fails with a {@link Refusal} if a file of those tables is in no folder, or with {@code UNAVAILABLE} if a silent node may have it. */
    void requireAllAfter(long stamp, long revision) {
        Changes map = wholeMap.apply(revision).join();
        Changes later = new Changes(
                map.revision(),
                false,
                map.changes().stream()
                        .filter(change -> change.generation() > stamp)
                        .toList());
        Map<String, Pointer> tables = Pointer.FAMILY.in(later);
        Folders folders = new Folders(store);
        if (folders.findIncomplete(tables.entrySet().stream()).isEmpty()) {
            return;
        }
        // A node that answers only now has not been searched.
        folders.requireAll();
        Optional<String> table = folders.findIncomplete(tables.entrySet().stream());
        if (table.isPresent()) {
            throw new Refusal(
                    "No store node has some files of %s, which was written after this folder's last stamp, as when disks are rolled back. Put back the disks that belong together: those that the store nodes used last. If they are lost, recover a backup, or give those files up with `almanac cluster force --store`"
                            .formatted(table.get()));
        }
    }
}
