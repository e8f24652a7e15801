package almanac.reference;

import static org.junit.jupiter.api.Assertions.assertAll;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The seeds that a test plays: some fixed ones, and some fresh ones that no earlier code has met.
 *
 * <p>{@code -Dseeds=7} or {@code -Dseeds=100-199} plays those instead. Fresh seeds follow from {@code -Dseeds.origin=TEXT},
 * or else from the clock. bin/test gives a digest of the sources, so running it again can't make a failure go away.
 */
public final class Seeds {
    private static final String CHOSEN = "seeds";
    private static final String ORIGIN = "seeds.origin";
    private static final long LEAST_FRESH = 1_000_000;
    private static final long MOST_FRESH = 1_000_000_000_000L;
    private static final int MOST_FURTHER = 24;

    private final long first;
    private final long last;
    private final int fresh;

    private Seeds(long first, long last, int fresh) {
        this.first = first;
        this.last = last;
        this.fresh = fresh;
    }

    /** Both ends are included. */
    public static Seeds fixed(long first, long last) {
        return new Seeds(first, last, 0);
    }

    /** They are consecutive, so a story that picks its kind by a remainder gets each kind in turn. */
    public Seeds andFresh(int count) {
        return new Seeds(first, last, count);
    }

    /** Whether the command line has chosen the seeds, which then needn't reach all that the usual ones do. */
    public static boolean areChosen() {
        return System.getProperty(CHOSEN) != null;
    }

    /** Plays every seed, also after one has failed. Each failure names the command that replays it. */
    public void play(LongConsumer story) {
        String test = runningTest();
        assertAll(of(test).mapToObj(seed -> () -> play(test, seed, story)));
    }

    /**
     * The same for stories that must count each of the cases in the tally. Any change to the engine changes what a seed meets, so it plays
     * on after the fixed seeds until they have. A case may be no rarer for that: it is owed once more for each time that the usual number
     * of stories is exceeded. Chosen seeds needn't meet them.
     */
    public void playUntilMet(Map<String, Integer> tally, LongConsumer story, String... cases) {
        play(story);
        long usual = last - first + 1 + fresh;
        for (int further = 0; !areChosen(); further++) {
            long owed = Math.ceilDiv(usual + further, usual);
            if (Stream.of(cases).allMatch(each -> tally.getOrDefault(each, 0) >= owed)) {
                return;
            }
            if (further == Math.ceilDiv(MOST_FURTHER, usual) * usual) {
                throw new AssertionError(
                        "The stories should meet %s %d times, but met %s".formatted(List.of(cases), owed, tally));
            }
            play(runningTest(), last + 1 + further, story);
        }
    }

    private static void play(String test, long seed, LongConsumer story) {
        try {
            story.accept(seed);
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("Replay with: " + replay(test, seed) + "\n" + e, e);
        }
    }

    private LongStream of(String test) {
        if (areChosen()) {
            String[] ends = System.getProperty(CHOSEN, "").split("-", 2);
            return LongStream.rangeClosed(Long.parseLong(ends[0]), Long.parseLong(ends[ends.length - 1]));
        }
        String origin = System.getProperty(ORIGIN, Long.toString(System.nanoTime()));
        long start = new SplittableRandom((origin + test).hashCode()).nextLong(LEAST_FRESH, MOST_FRESH);
        if (fresh > 0) {
            System.out.printf(
                    "Fresh seeds %d-%d. Replay one with: %s%n", start, start + fresh - 1, replay(test, start));
        }
        return LongStream.concat(LongStream.rangeClosed(first, last), LongStream.range(start, start + fresh));
    }

    /** As Surefire names it: the outermost of the project's methods on this thread. */
    private static String runningTest() {
        StackWalker.StackFrame frame = StackWalker.getInstance()
                .walk(frames -> frames.filter(each -> each.getClassName().startsWith("almanac."))
                        .reduce((inner, outer) -> outer))
                .orElseThrow();
        return frame.getClassName().replaceAll(".*\\.", "") + "#" + frame.getMethodName();
    }

    /** Tests run in their module's folder. */
    private static String replay(String test, long seed) {
        return "mvn -pl %s -am test -Dtest='%s' -Dseeds=%d"
                .formatted(Path.of("").toAbsolutePath().getFileName(), test, seed);
    }
}
