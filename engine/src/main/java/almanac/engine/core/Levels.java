package almanac.engine.core;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The levels that a release speaks. A level is one set of stored formats, messages and rules. Whatever changes any of them takes a
 * new level, and the release that brings it also speaks the one before. See docs/format.md.
 */
public record Levels(int lowest, int highest) {
    /** That of 0.4.0-preview. The numbers below it are the formats of the releases that had no levels. */
    public static final int FIRST = 6;

    private static final Pattern TEXT = Pattern.compile("levels ([0-9]{1,9})-([0-9]{1,9})");

    /** Tests rewrite this text in the class file, to play another release. */
    public static final Levels OWN = parse("levels 6-7").orElseThrow();

    /** The reverse of {@link #text}. */
    public static Optional<Levels> parse(String text) {
        Matcher numbers = TEXT.matcher(text);
        return numbers.matches()
                ? Optional.of(new Levels(Integer.parseInt(numbers.group(1)), Integer.parseInt(numbers.group(2))))
                : Optional.empty();
    }

    /** Releases tell each other this, so its form never changes. */
    public String text() {
        return "levels " + lowest + "-" + highest;
    }

    public boolean has(int level) {
        return lowest <= level && level <= highest;
    }

    public boolean overlaps(Levels other) {
        return lowest <= other.highest && other.lowest <= highest;
    }

    /** Those that are left once the cluster has reached that level. */
    public Levels from(int level) {
        return new Levels(Math.clamp(level, lowest, highest), highest);
    }

    public List<Integer> list() {
        return IntStream.rangeClosed(lowest, highest).boxed().toList();
    }

    /** Why a release with these levels can't work with something at that level, and what to do. Empty if it can. */
    public Optional<String> objectionTo(String what, int level) {
        if (has(level)) {
            return Optional.empty();
        }
        String cure = level > highest
                ? "too old. The upgrade was finished, so run the newer release. Only a backup from before leads back"
                : "too new. First upgrade to a release that speaks levels %d and %d, and run `almanac cluster upgrade --finish`"
                        .formatted(level, level + 1);
        return Optional.of(
                "%s is at level %d, and this release speaks %s, so it is %s".formatted(what, level, this, cure));
    }

    @Override
    public String toString() {
        return lowest == highest ? "only level " + lowest : "levels " + lowest + " to " + highest;
    }
}
