package almanac.engine.clean;

import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Versioned;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.PackShares;
import almanac.engine.storage.ShareList;
import almanac.engine.task.Tasks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Tells which erasures are held up by packs and segments that can't be rewritten, as when every replica is damaged. */
record Obstacles(Scheduler scheduler, ObjectStore store) {
    /**
     * Of these erasures, those that have no share in any of the objects. An object whose shares are all purged is deleted, so that
     * the next round doesn't meet it.
     */
    List<Versioned<Erasure>> unhindered(
            List<Versioned<Erasure>> erasures, List<Listed> objects, PackShares.Choice purged) {
        List<Versioned<Erasure>> free = new ArrayList<>(erasures);
        for (Listed object : objects) {
            long claim = ObjectNames.owner(object.name());
            // A claim is numbered by the revision that opened it.
            Predicate<Versioned<Erasure>> isLater =
                    erasure -> claim <= erasure.get().revision();
            if (free.stream().noneMatch(isLater)) {
                continue;
            }
            List<ShareList.Entry> shares = sharesOf(object);
            if (shares.isEmpty()) {
                free.removeIf(isLater);
                continue;
            }
            Map<Long, Long> earliest = shares.stream()
                    .collect(Collectors.toMap(ShareList.Entry::tag, ShareList.Entry::revision, Math::min));
            free.removeIf(erasure -> earliest.getOrDefault(erasure.get().tag(), Long.MAX_VALUE)
                    < erasure.get().revision());
            if (shares.stream().allMatch(share -> purged.includes(share.tag(), share.revision()))) {
                scheduler.await(store.delete(List.of(object.name())));
            }
        }
        return free;
    }

    /** By its claim's {@link ShareList}. None if that can't tell. */
    private List<ShareList.Entry> sharesOf(Listed object) {
        long claim = ObjectNames.owner(object.name());
        long from = object.name().startsWith(ObjectNames.PACKS) ? Folder.position(object) : 0;
        List<ShareList.Entry> shares = new ArrayList<>();
        Tasks.attempt("read a list of shares", () -> {
            for (Listed list :
                    Listings.byOwner(scheduler, store, ShareList.nameOf(claim)).getOrDefault(claim, List.of())) {
                byte[] bytes = scheduler.await(
                        store.get(list.name(), 0, Math.toIntExact(list.length()), ObjectStore.Lane.BULK));
                shares.addAll(ShareList.between(bytes, from, from + object.length()));
            }
        });
        return shares;
    }
}
