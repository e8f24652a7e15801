package almanac.engine.port;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Where objects are put, and where else they may lie. A listing, and a verdict that an object is missing, cover every list here.
 *
 * @param number rises with each change, and is never used twice. It is 0 for a list that didn't come from the map
 * @param fence store nodes take no put from a caller in an earlier epoch than this, and vouch for no absence to one
 * @param list the {@linkplain StoreNodes#entry entries} of the nodes that hold new objects, sorted
 * @param former earlier lists, whose objects the nodes of {@code list} have yet to copy
 * @param away the ids of nodes in former lists only, which don't answer. The change ends without them, but a node that has
 *     restarted waits for them, since its own disk may be old
 * @param lost the same for those that the operator has given up. Nobody waits for them
 */
public record StoreEpoch(
        long number, long fence, List<String> list, List<List<String>> former, List<String> away, List<String> lost) {

    public static StoreEpoch first(long number, List<String> list, List<List<String>> former) {
        return new StoreEpoch(number, number, list, former, List.of(), List.of());
    }

    public static List<String> idsIn(List<String> entries) {
        return entries.stream().map(StoreNodes::idOf).toList();
    }

    /** The present list comes first. */
    public List<List<String>> lists() {
        return Stream.concat(Stream.of(list), former.stream()).toList();
    }

    /** The nodes of all the lists. */
    public List<String> ids() {
        return lists().stream()
                .flatMap(List::stream)
                .map(StoreNodes::idOf)
                .distinct()
                .toList();
    }

    /** The nodes that must have been copied from before the former lists are struck. */
    public List<String> sources() {
        return ids().stream()
                .filter(id -> !away.contains(id) && !lost.contains(id))
                .toList();
    }

    /** Whether the nodes, by id, include a holder of every object. */
    public boolean isCoveredBy(Set<String> nodes) {
        return lists().stream().allMatch(each -> StoreNodes.covers(nodes, each));
    }

    public boolean isFenced() {
        return fence == number;
    }

    public boolean isSettled() {
        return isFenced() && former.isEmpty();
    }

    public StoreEpoch fenced() {
        return new StoreEpoch(number, number, list, former, away, lost);
    }
}
