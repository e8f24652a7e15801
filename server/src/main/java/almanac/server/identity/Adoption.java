package almanac.server.identity;

import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Pointer;
import almanac.engine.core.AlmanacException;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.ShareList;
import almanac.engine.storage.StoredFiles;
import almanac.format.bytes.Address;
import almanac.format.bytes.CorruptFileException;
import almanac.format.keyed.FileRef;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** Tells by its objects whether a store without a mark, such as one of release 0.1.0, is a map's own. Calls block. */
public final class Adoption {
    private static final int TABLES_TRIED = 8;
    private static final int PAGE = 1000;
    private static final List<String> CLAIMED = List.of(ObjectNames.PACKS, ObjectNames.SEGMENTS, ShareList.PREFIX);
    private static final String CURE =
            "Put back the disks that belong together. For a new cluster, use empty store nodes, or an s3_prefix of its own";

    private Adoption() {}

    /** Throws a {@link Refusal} if it isn't, and {@code UNAVAILABLE} if the store can't tell yet. */
    static void check(Changes map, ObjectStore store, List<Testimony> ofStore) {
        List<FileRef> snapshots = map.changes().stream()
                .filter(change -> change.key().startsWith(Pointer.FAMILY.prefix()) && change.value() != null)
                .map(change -> Pointer.FAMILY.decoder().apply(change.value()).snapshot())
                // A forgotten table's lies in its pointer, so it can be read beside any store.
                .filter(snapshot -> !(snapshot.address() instanceof Address.Inline))
                .limit(TABLES_TRIED)
                .toList();
        // A claim is named by the revision that opened it, so a map has been through all of its own.
        Optional<String> stray = snapshots.isEmpty()
                ? anyObject(store)
                : CLAIMED.stream()
                        .flatMap(kind -> firstObject(store, kind, kind + Ids.text(map.revision()) + "z").stream())
                        .findFirst();
        if (stray.isPresent()) {
            throw new Refusal("The store holds data, such as %s, that the pointer nodes' map never wrote. %s"
                    .formatted(stray.get(), CURE));
        }
        StoredFiles files = new StoredFiles(store);
        // Objects, but none of the map's, are another cluster's, and its cleaner would delete them.
        boolean isLossAccepted = ofStore.stream().anyMatch(word -> Admission.isForced(word.standing(), word.tag()))
                && anyObject(store).isEmpty();
        if (!isLossAccepted
                && !snapshots.isEmpty()
                && snapshots.stream().noneMatch(snapshot -> holds(files, snapshot))) {
            throw new Refusal("The store lacks the tables that the pointer nodes' map names. " + CURE);
        }
    }

    /** The name of some object that a cluster has written. */
    public static Optional<String> anyObject(ObjectStore store) {
        return Stream.concat(CLAIMED.stream(), Stream.of(Address.Kind.values()).map(ObjectNames::prefix))
                .flatMap(kind -> firstObject(store, kind, "").stream())
                .findFirst();
    }

    private static Optional<String> firstObject(ObjectStore store, String prefix, String after) {
        return Stream.iterate(
                        store.list(prefix, after, PAGE).join(),
                        page -> !page.isEmpty(),
                        page -> store.list(prefix, page.getLast().name(), PAGE).join())
                .flatMap(List::stream)
                .map(ObjectStore.Listed::name)
                .filter(ObjectNames::isOurs)
                .findFirst();
    }

    private static boolean holds(StoredFiles files, FileRef file) {
        try {
            files.readOnce(file, Lane.BULK).join();
            return true;
        } catch (CompletionException e) {
            return switch (AlmanacException.unwrap(e)) {
                case MissingObjectException _, CorruptFileException _, IllegalArgumentException _ -> false;
                default -> throw e;
            };
        }
    }
}
