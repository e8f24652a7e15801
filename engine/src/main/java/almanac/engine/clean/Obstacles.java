package almanac.engine.clean;

import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.node.Node;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.Damage;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.PackShares;
import almanac.engine.storage.ShareList;
import almanac.engine.task.Tasks;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells which erasures are held up by packs and segments that can't be rewritten, as when every replica is damaged, and gives
 * such objects up where that costs only other tables' earlier versions, which can't be read from them either.
 */
final class Obstacles {
    private static final Logger LOG = LoggerFactory.getLogger(Obstacles.class);

    /** Half an hour with the default history, for a disk's errors to pass or a sound replica to come back. */
    private static final int PATIENCE_ROUNDS = 60;

    /** Damage in more claims than this points to a whole disk, which may be brought back. */
    private static final int MOST_GIVEN_UP = 3;

    private final Node node;
    private final Scheduler scheduler;
    private final ObjectStore store;

    /** Since when each has held up an erasure. */
    private Map<Listed, Long> sinceMillis = Map.of();

    Obstacles(Node node) {
        this.node = node;
        this.scheduler = node.scheduler();
        this.store = node.store();
    }

    /**
     * Of these erasures, those that have no share in any of the objects. An object whose shares are all purged is deleted, so that
     * the next round doesn't meet it.
     */
    List<Versioned<Erasure>> unhindered(
            List<Versioned<Erasure>> erasures, List<Listed> objects, PackShares.Choice purged) {
        List<Versioned<Erasure>> free = new ArrayList<>(erasures);
        Map<Listed, Long> hindering = new LinkedHashMap<>();
        for (Listed object : objects) {
            long claim = ObjectNames.owner(object.name());
            // A claim is numbered by the revision that opened it.
            Predicate<Versioned<Erasure>> isHeldUp =
                    erasure -> claim <= erasure.get().revision();
            List<ShareList.Entry> shares = erasures.stream().anyMatch(isHeldUp) ? sharesOf(object) : List.of();
            if (!shares.isEmpty()) {
                Map<Long, Long> earliest = shares.stream()
                        .collect(Collectors.toMap(ShareList.Entry::tag, ShareList.Entry::revision, Math::min));
                isHeldUp = erasure -> earliest.getOrDefault(erasure.get().tag(), Long.MAX_VALUE)
                        < erasure.get().revision();
            }
            free.removeIf(isHeldUp);
            if (!shares.isEmpty()
                    && shares.stream().allMatch(share -> purged.includes(share.tag(), share.revision()))) {
                scheduler.await(store.delete(List.of(object.name())));
            } else if (erasures.stream().anyMatch(isHeldUp)) {
                hindering.put(object, sinceMillis.getOrDefault(object, node.nowMillis()));
            }
        }
        sinceMillis = hindering;
        return free;
    }

    /**
     * Deletes the objects that have held up an erasure for too long, if nothing can be read from them, and no table's present
     * version needs their claims. Returns the claims that tables must move out of first.
     */
    SortedSet<Long> giveUpOverdue(Set<Long> unnamed) {
        SortedSet<Long> named = new TreeSet<>();
        if (sinceMillis.keySet().stream()
                        .map(object -> ObjectNames.owner(object.name()))
                        .distinct()
                        .count()
                > MOST_GIVEN_UP) {
            return named;
        }
        sinceMillis.forEach((object, since) -> {
            if (node.nowMillis() - since < PATIENCE_ROUNDS * node.settings().cleaningMillis()
                    || !isLost(object, 0)
                    || !isLost(object, object.length() - 1)) {
                return;
            }
            if (unnamed.contains(ObjectNames.owner(object.name()))) {
                LOG.warn(
                        "{} is damaged on every replica, and is deleted since it may hold purged rows. Other tables' earlier versions in it are lost",
                        object.name());
                scheduler.await(store.delete(List.of(object.name())));
            } else {
                named.add(ObjectNames.owner(object.name()));
            }
        });
        return named;
    }

    private boolean isLost(Listed object, long offset) {
        try {
            scheduler.await(store.get(object.name(), offset, 1, ObjectStore.Lane.BULK));
            return false;
        } catch (MissingObjectException _) {
            return false;
        } catch (AlmanacException e) {
            return Damage.isLoss(e);
        }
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
