package almanac.engine.clean;

import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.ObjectNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Listings of the store, and deletions of any number of objects. */
final class Listings {
    private static final int PAGE = 1000;

    private Listings() {}

    /** The objects with a prefix, by owner. */
    static Map<Long, List<ObjectStore.Listed>> byOwner(Node node, String prefix) {
        return byOwner(node.scheduler(), node.store(), prefix);
    }

    static Map<Long, List<ObjectStore.Listed>> byOwner(Scheduler scheduler, ObjectStore store, String prefix) {
        return byOwner(scheduler, store, prefix, Long.MAX_VALUE);
    }

    /** It has every owner, but past so many objects only the first of each. */
    static Map<Long, List<ObjectStore.Listed>> byOwner(
            Scheduler scheduler, ObjectStore store, String prefix, long most) {
        Map<Long, List<ObjectStore.Listed>> objects = new TreeMap<>();
        long[] kept = {0};
        scan(scheduler::await, store, prefix, "", object -> {
            long owner = ObjectNames.owner(object.name());
            if (kept[0] < most || !objects.containsKey(owner)) {
                kept[0]++;
                objects.computeIfAbsent(owner, _ -> new ArrayList<>()).add(object);
            }
            return true;
        });
        return objects;
    }

    /** Shows the objects whose names sort after {@code after}, in order, for as long as {@code wantsMore} says so. */
    static void scan(
            StoredMaps.Waiter waiter,
            ObjectStore store,
            String prefix,
            String after,
            Predicate<ObjectStore.Listed> wantsMore) {
        List<ObjectStore.Listed> page = waiter.await(store.list(prefix, after, PAGE));
        while (!page.isEmpty()) {
            for (ObjectStore.Listed object : page) {
                if (ObjectNames.isOurs(object.name()) && !wantsMore.test(object)) {
                    return;
                }
            }
            page = waiter.await(store.list(prefix, page.getLast().name(), PAGE));
        }
    }

    static void delete(Node node, List<ObjectStore.Listed> objects) {
        List<String> names = objects.stream().map(ObjectStore.Listed::name).toList();
        for (int from = 0; from < names.size(); from += PAGE) {
            node.await(node.store().delete(names.subList(from, Math.min(names.size(), from + PAGE))));
        }
    }
}
