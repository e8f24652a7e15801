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
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Tells which erasures are held up by packs and segments that can't be rewritten, as when every replica is damaged. */
record Obstacles(Scheduler scheduler, ObjectStore store) {
    /**
     * @param free the erasures that have no share in any of the objects
     * @param claims those of the objects that may have a share of the other erasures
     */
    record Verdict(List<Versioned<Erasure>> free, Set<Long> claims) {}

    /** An object whose shares are all purged is deleted, so that the next round doesn't meet it. */
    Verdict judge(List<Versioned<Erasure>> erasures, List<Listed> objects, PackShares.Choice purged) {
        List<Versioned<Erasure>> free = new ArrayList<>(erasures);
        Set<Long> claims = new TreeSet<>();
        for (Listed object : objects) {
            long claim = ObjectNames.owner(object.name());
            // A claim is numbered by the revision that opened it.
            Predicate<Versioned<Erasure>> isLater =
                    erasure -> claim <= erasure.get().revision();
            if (erasures.stream().noneMatch(isLater)) {
                continue;
            }
            List<ShareList.Entry> shares =
                    sharesOf(claim, Folder.position(object), Folder.position(object) + object.length());
            if (shares.isEmpty()) {
                free.removeIf(isLater);
                claims.add(claim);
                continue;
            }
            Map<Long, Long> earliest = shares.stream()
                    .collect(Collectors.toMap(ShareList.Entry::tag, ShareList.Entry::revision, Math::min));
            Predicate<Versioned<Erasure>> hasShare =
                    erasure -> earliest.getOrDefault(erasure.get().tag(), Long.MAX_VALUE)
                            < erasure.get().revision();
            free.removeIf(hasShare);
            if (shares.stream().allMatch(share -> purged.includes(share.tag(), share.revision()))) {
                scheduler.await(store.delete(List.of(object.name())));
            } else if (erasures.stream().anyMatch(hasShare)) {
                claims.add(claim);
            }
        }
        return new Verdict(free, claims);
    }

    /** Those between two positions of a claim, by its {@link ShareList}. None if that can't tell. */
    List<ShareList.Entry> sharesOf(long claim, long from, long to) {
        List<ShareList.Entry> shares = new ArrayList<>();
        Tasks.attempt("read a list of shares", () -> {
            for (Listed list :
                    Listings.byOwner(scheduler, store, ShareList.nameOf(claim)).getOrDefault(claim, List.of())) {
                byte[] bytes = scheduler.await(
                        store.get(list.name(), 0, Math.toIntExact(list.length()), ObjectStore.Lane.BULK));
                shares.addAll(ShareList.between(bytes, from, to));
            }
        });
        return shares;
    }
}
