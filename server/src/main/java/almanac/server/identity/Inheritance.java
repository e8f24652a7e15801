package almanac.server.identity;

import almanac.engine.catalog.Pointer;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.PointerStore.Changes;
import java.util.List;
import java.util.Optional;

/**
 * Neither a recovery nor the first releases leave a record of which store folders they filled. A folder that stands in for an
 * unmounted volume then differs from the real one only by the objects that it lacks. So the first start looks for every table's files.
 */
final class Inheritance {
    private Inheritance() {}

    /** Whether the map has tables, but names no folder yet. Until it does, only the operator's force makes a folder settled. */
    static boolean isInDoubt(Changes map, List<Testimony> words) {
        return FolderTag.FAMILY.in(map).isEmpty()
                && words.stream().noneMatch(word -> word.standing() == Standing.SETTLED)
                && Pointer.FAMILY.in(map).values().stream().anyMatch(Pointer::exists);
    }

    /** Blocks. Fails with a {@link Refusal} if a file is in no folder, and with {@code UNAVAILABLE} unless all store nodes answer. */
    static void check(Changes map, ObjectStore store) {
        Folders folders = new Folders(store);
        folders.requireAll();
        Optional<String> table = folders.findIncomplete(Pointer.FAMILY.in(map).entrySet().stream()
                .filter(each -> each.getValue().exists()));
        if (table.isPresent()) {
            folders.requireAll();
            throw new Refusal(
                    "No store node has some files of %s, as when volumes aren't mounted, or weren't under an earlier release. Put back the disks that belong together. If the files are lost, give them up with `almanac cluster force --store` on any store node. After a recovery, recover again, or force all store nodes but two, and at least one"
                            .formatted(table.get()));
        }
    }
}
