package almanac.engine.clean;

import almanac.engine.port.ObjectStore;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.ObjectNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A listing of some kinds of objects that is whole for a range of owners, and has nothing of the others. The windows of a
 * <i>pass</i> follow each other and cover every owner once. A store that is small beside the heap needs only one.
 */
final class Window {
    /**
     * Where a window begins.
     *
     * @param after for each prefix, a name that sorts before the owner's objects
     */
    record Start(long owner, Map<String, String> after) {
        static final Start OF_PASS = new Start(0, Map.of());
    }

    private final Start start;
    private final Map<String, NavigableMap<Long, List<Listed>>> kinds = new HashMap<>();
    private long lastOwner = Long.MAX_VALUE;

    /** It ends with the first owner at which one of the prefixes has {@code most} objects. */
    Window(Scheduler scheduler, ObjectStore store, List<String> prefixes, Start start, long most) {
        this.start = start;
        prefixes.forEach(prefix -> kinds.put(prefix, list(scheduler, store, prefix, most)));
        kinds.values().forEach(objects -> objects.tailMap(lastOwner, false).clear());
    }

    /** A whole pass over one kind. */
    static void forEach(
            Scheduler scheduler,
            ObjectStore store,
            String prefix,
            long most,
            Consumer<Map<Long, List<Listed>>> action) {
        Start start = Start.OF_PASS;
        do {
            Window window = new Window(scheduler, store, List.of(prefix), start, most);
            action.accept(window.of(prefix));
            start = window.next();
        } while (!start.equals(Start.OF_PASS));
    }

    /** The objects with a prefix, by owner. */
    Map<Long, List<Listed>> of(String prefix) {
        return kinds.getOrDefault(prefix, new TreeMap<>());
    }

    boolean covers(long owner) {
        return start.owner() <= owner && owner <= lastOwner;
    }

    long firstOwner() {
        return start.owner();
    }

    boolean endsPass() {
        return lastOwner == Long.MAX_VALUE;
    }

    Start next() {
        if (endsPass()) {
            return Start.OF_PASS;
        }
        Map<String, String> after = new HashMap<>(start.after());
        kinds.forEach((prefix, objects) -> {
            if (!objects.isEmpty()) {
                after.put(prefix, objects.lastEntry().getValue().getLast().name());
            }
        });
        return new Start(lastOwner + 1, after);
    }

    private NavigableMap<Long, List<Listed>> list(Scheduler scheduler, ObjectStore store, String prefix, long most) {
        NavigableMap<Long, List<Listed>> objects = new TreeMap<>();
        long[] kept = {0};
        Listings.scan(scheduler::await, store, prefix, start.after().getOrDefault(prefix, ""), object -> {
            long owner = ObjectNames.owner(object.name());
            if (covers(owner)) {
                objects.computeIfAbsent(owner, _ -> new ArrayList<>()).add(object);
                if (++kept[0] >= most) {
                    lastOwner = owner;
                }
            }
            return owner <= lastOwner;
        });
        return objects;
    }
}
