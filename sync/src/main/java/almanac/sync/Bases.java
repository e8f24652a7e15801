package almanac.sync;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The bases of files that a pass has seen and none has committed. Each says that the source was in some state when the table was at
 * some version. Merges and edits after that version are newer than the file, whichever pass sends it.
 *
 * @param versions by state, as {@link #ofHint} and {@link #ofBytes} name them
 */
record Bases(Map<String, Long> versions) {
    /** So that they fit into a note. A pass leaves two at most, and only passes that overlap leave more. */
    private static final int MAX_STATES = 4;

    private static final String HINT = "h";
    private static final Pattern ENTRY = Pattern.compile("([hb][0-9a-f]{32})=(\\d{1,18})");

    /** A state whose bytes have not been read yet. */
    static String ofHint(String address, String hint) {
        return HINT + Digests.of(address + " " + hint);
    }

    static String ofBytes(Stamp stamp) {
        return "b" + Digests.of(stamp.digest());
    }

    static boolean isOfHint(String state) {
        return state.startsWith(HINT);
    }

    /** The opposite of {@link #text}. */
    static Bases parse(String text) {
        Map<String, Long> versions = new TreeMap<>();
        ENTRY.matcher(text).results().forEach(entry -> versions.put(entry.group(1), Long.valueOf(entry.group(2))));
        return new Bases(versions);
    }

    String text() {
        return versions.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + entry.getValue())
                .collect(Collectors.joining(","));
    }

    /** The base of a state that is also known to have been there at {@code version}. */
    long earliest(String state, long version) {
        return Math.min(version, versions.getOrDefault(state, version));
    }

    Bases with(String state, long version) {
        Map<String, Long> next = new TreeMap<>(Map.of(state, earliest(state, version)));
        versions.entrySet().stream()
                .filter(other -> !other.getKey().equals(state))
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(MAX_STATES - 1)
                .forEach(other -> next.put(other.getKey(), other.getValue()));
        return new Bases(next);
    }

    Bases without(Predicate<String> isOver) {
        Map<String, Long> next = new TreeMap<>(versions);
        next.keySet().removeIf(isOver);
        return new Bases(next);
    }
}
