package almanac.checker.verify;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The newest version that something had reached, as a function of time. */
final class Timeline {
    private final NavigableMap<Long, Long> versions = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    void add(long micros, long version) {
        if (version > at(micros)) {
            versions.put(micros, version);
            Map.Entry<Long, Long> later;
            while ((later = versions.higherEntry(micros)) != null && later.getValue() <= version) {
                versions.remove(later.getKey());
            }
        }
    }

    long at(long micros) {
        return Objects.requireNonNull(versions.floorEntry(micros)).getValue();
    }

    /** When it first was at this version or later, or the end of time. */
    long reached(long version) {
        return versions.entrySet().stream()
                .filter(entry -> entry.getValue() >= version)
                .mapToLong(Map.Entry::getKey)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    long before(long micros) {
        return at(micros - 1);
    }
}
