package almanac.engine.copy;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.port.MappedFiles.Route;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Time passes in steps, in each of which every new copy fetches one file. */
class LateRoutesTest {
    private static final int FILES = 128;
    private static final String DOWN = "serve-0";

    private final List<FileRef> files = IntStream.range(0, FILES)
            .mapToObj(number -> file(Address.Kind.BASE, number))
            .toList();
    private final Random random = new Random(1);

    @Test
    void addedCopyTakesAllItsFilesFromTheLiveHolders() {
        assertThat(play(20, 19)).doesNotContainKeys("store", DOWN).hasSize(18);
    }

    @Test
    void copiesThatAreMadeTogetherShareTheWork() {
        for (int old : new int[] {0, 4}) {
            Map<String, Integer> sent = play(20, old);
            assertThat(sent.remove("store")).as("of 16 passes or more").isLessThan(4 * FILES);
            assertThat(sent.values()).allMatch(count -> count < 2 * FILES, sent.toString());
        }
    }

    @Test
    void fewCopiesAndRunsAreLeftToTheStore() {
        assertThat(play(3, 2)).isEqualTo(Map.of("store", FILES));
        FileRef run = file(Address.Kind.RUN, 1);
        assertThat(LateRoutes.plan(
                        List.of(run), "serve-1", holders(20), LateRoutes.FEW_COPIES, _ -> true, random::nextLong))
                .isEqualTo(Map.of(run, Route.STORE));
    }

    /** Returns how many files each node sent. The first so many holders have them all. */
    private Map<String, Integer> play(int copies, int old) {
        List<String> holders = holders(copies);
        Set<Map.Entry<String, FileRef>> held = new HashSet<>();
        holders.subList(0, old).forEach(id -> files.forEach(file -> held.add(Map.entry(id, file))));
        List<String> added = holders.subList(Math.max(1, old), copies);
        List<SequencedMap<FileRef, Route>> plans = added.stream()
                .map(id -> LateRoutes.plan(
                        files, id, holders, LateRoutes.FEW_COPIES, other -> !other.equals(DOWN), random::nextLong))
                .toList();
        Map<String, Integer> sent = new HashMap<>();
        for (int step = 0; step < FILES; step++) {
            Set<Map.Entry<String, FileRef>> arrived = new HashSet<>();
            for (int copy = 0; copy < added.size(); copy++) {
                Map.Entry<FileRef, Route> next = plans.get(copy).pollFirstEntry();
                String source = next.getValue().neighbours().stream()
                        .filter(id -> held.contains(Map.entry(id, next.getKey())))
                        .findFirst()
                        .orElse("store");
                sent.merge(source, 1, Integer::sum);
                arrived.add(Map.entry(added.get(copy), next.getKey()));
            }
            held.addAll(arrived);
        }
        return sent;
    }

    private static List<String> holders(int count) {
        return IntStream.range(0, count).mapToObj(number -> "serve-" + number).toList();
    }

    private static FileRef file(Address.Kind kind, int number) {
        return new FileRef(new Address.Stored(kind, 1, number), 1000, 0, 1, 0);
    }
}
