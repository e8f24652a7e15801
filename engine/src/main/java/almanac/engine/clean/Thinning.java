package almanac.engine.clean;

import almanac.engine.core.TableName;
import almanac.engine.history.Remnant;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.protocol.UploadHead;
import almanac.engine.storage.ObjectNames;
import almanac.engine.task.Tasks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the runs that {@link Remnant}s stand in for. Once a remnant is durable, a pin rebuilds its run and doesn't use
 * it. No run comes back into a table, since a restore copies and a forced start rebuilds. So if at a later barrier nothing names it, nothing will need it.
 */
final class Thinning {
    private static final int READS_AT_ONCE = 8;

    private static final class Candidate {
        final TableName table;

        final List<String> objects;
        /** Since when nothing can name it. */
        @Nullable
        Long garbageSinceMillis;

        Candidate(Remnant remnant) {
            table = remnant.table();

            objects = Remnant.objectsOf(remnant.run()).stream()
                    .map(ObjectNames::of)
                    .toList();
        }
    }

    private final Node node;
    /** By the names of their remnants. */
    private final Map<String, Candidate> candidates = new TreeMap<>();

    Thinning(Node node) {
        this.node = node;
    }

    /** Call it before the round's barrier, with its listings, which are whole for the owners that they cover. */
    void learn(Map<Long, List<Listed>> remnants, Map<Long, List<Listed>> runs, LongPredicate covered) {
        List<Listed> due = remnants.values().stream()
                .flatMap(List::stream)
                .filter(remnant -> runs.getOrDefault(ObjectNames.owner(remnant.name()), List.of()).stream()
                        .anyMatch(run -> ObjectNames.sequence(run.name()) == ObjectNames.sequence(remnant.name())))
                .toList();
        Set<String> names = due.stream().map(Listed::name).collect(Collectors.toSet());
        candidates.keySet().removeIf(name -> covered.test(ObjectNames.owner(name)) && !names.contains(name));
        List<Listed> fresh = due.stream()
                .filter(listed -> !candidates.containsKey(listed.name()))
                .toList();
        Tasks.forEach(
                node.scheduler(),
                fresh.size(),
                READS_AT_ONCE,
                index -> Tasks.attempt("read a remnant", () -> {
                    Remnant remnant = Remnant.read(node, fresh.get(index));
                    // One that is listed may be on one replica only.
                    remnant.save(node);
                    candidates.put(fresh.get(index).name(), new Candidate(remnant));
                }));
    }

    /**
     * Copies that lag and pages of recent versions read runs without a pin, and would have to start over. So they get
     * some time, and an open upload all that it needs.
     *
     * @param unnamed the owners that nothing named at the barrier
     */
    void delete(Set<Long> unnamed) {
        Set<TableName> uploading =
                UploadHead.all(node.catalog()).stream().map(UploadHead::table).collect(Collectors.toSet());
        List<Listed> garbage = new ArrayList<>();
        candidates.forEach((name, candidate) -> {
            if (!unnamed.contains(ObjectNames.owner(name))) {
                return;
            }
            if (candidate.garbageSinceMillis == null) {
                candidate.garbageSinceMillis = node.nowMillis();
            }
            if (candidate.garbageSinceMillis != null
                    && node.nowMillis() - candidate.garbageSinceMillis
                            >= node.settings().cleaningMillis()
                    && !uploading.contains(candidate.table)) {
                // The first goes last, since the next round looks for that one.
                candidate.objects.reversed().forEach(object -> garbage.add(new Listed(object, 0)));
            }
        });
        Listings.delete(node, garbage);
    }
}
