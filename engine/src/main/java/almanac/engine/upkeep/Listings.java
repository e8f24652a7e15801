package almanac.engine.upkeep;

import almanac.engine.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.ObjectNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Whole listings of the store, and deletions of any number of objects. */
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
        long kept = 0;
        String after = "";
        while (true) {
            List<ObjectStore.Listed> page = scheduler.await(store.list(prefix, after, PAGE));
            if (page.isEmpty()) {
                return objects;
            }
            for (ObjectStore.Listed object : page) {
                if (ObjectNames.isOurs(object.name())
                        && (kept < most || !objects.containsKey(ObjectNames.owner(object.name())))) {
                    kept++;
                    objects.computeIfAbsent(ObjectNames.owner(object.name()), _ -> new ArrayList<>())
                            .add(object);
                }
            }
            after = page.getLast().name();
        }
    }

    static void delete(Node node, List<ObjectStore.Listed> objects) {
        List<String> names = objects.stream().map(ObjectStore.Listed::name).toList();
        for (int from = 0; from < names.size(); from += PAGE) {
            node.await(node.store().delete(names.subList(from, Math.min(names.size(), from + PAGE))));
        }
    }
}
