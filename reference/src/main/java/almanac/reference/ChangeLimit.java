package almanac.reference;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What {@code max_changed_percent} holds back. A file is its rows by key, and a row its cells by column. */
public record ChangeLimit(double percent) {

    /** A renamed column has its new name in both. */
    public boolean refuses(Map<String, Map<String, String>> previous, Map<String, Map<String, String>> sent) {
        Set<String> keys = new HashSet<>(previous.keySet());
        keys.addAll(sent.keySet());
        long differing = keys.stream()
                .filter(key -> !previous.containsKey(key)
                        || !sent.containsKey(key)
                        || differ(previous.get(key), sent.get(key)))
                .count();
        return !previous.isEmpty() && 100 * differing > percent * previous.size();
    }

    private static boolean differ(Map<String, String> was, Map<String, String> now) {
        return was.keySet().stream()
                .anyMatch(column -> now.containsKey(column) && !now.get(column).equals(was.get(column)));
    }
}
