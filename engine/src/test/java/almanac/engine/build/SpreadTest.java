package almanac.engine.build;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.copy.LateRoutes;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Time passes in steps, in each of which a builder adds a file and every link can carry three. */
class SpreadTest {
    private static final int FILES = 100;
    private static final long STEP_MILLIS = 200;

    private final Set<String> down = new HashSet<>();
    private final Set<String> stuck = new HashSet<>();
    private final Set<String> slow = new HashSet<>();
    private final Map<String, Integer> lastSteps = new HashMap<>();
    private final Spread spread = new Spread(node -> !down.contains(node), LateRoutes.FEW_COPIES);
    private final Map<String, Integer> sent = new HashMap<>();
    private final Map<String, Set<FileRef>> received = new HashMap<>();

    @Test
    void fewCopiesAllFetchFromTheStoreAtOnce() {
        assertThat(play(3)).isEqualTo(FILES);
        assertThat(sent).isEqualTo(Map.of("store", 3 * FILES));
    }

    @Test
    void amongManyCopiesNoLinkCarriesMuchMoreThanOnePass() {
        assertThat(play(60)).isLessThan(FILES + 6);
        assertThat(received)
                .hasSize(60)
                .allSatisfy((_, files) -> assertThat(files).hasSize(FILES));
        assertThat(sent).containsEntry("store", FILES);
        assertThat(sent.values()).allMatch(files -> files <= 1.5 * FILES, sent.toString());
    }

    @Test
    void nodesThatAreDownOrStuckKeepNoFileFromTheOthers() {
        down.add("serve-1");
        stuck.add("serve-0");
        play(20);
        assertThat(received)
                .hasSize(18)
                .allSatisfy((_, files) -> assertThat(files).hasSize(FILES));
    }

    @Test
    void slowNodeIsSparedFromSendingAndDelaysNoOther() {
        slow.add("serve-0");
        play(20);
        assertThat(received)
                .hasSize(20)
                .allSatisfy((_, files) -> assertThat(files).hasSize(FILES));
        assertThat(sent.get("serve-0")).isLessThan(FILES / 5);
        lastSteps.remove("serve-0");
        assertThat(lastSteps.values()).allMatch(step -> step < FILES + 6, lastSteps.toString());
    }

    /** Returns how many steps it took. */
    private int play(int copies) {
        List<String> holders =
                IntStream.range(0, copies).mapToObj(number -> "serve-" + number).toList();
        List<Spread.Fetch> fetches = new ArrayList<>();
        int step = 0;
        for (; step < FILES || spread.isProgressingSince(step * STEP_MILLIS - 2 * Spread.PATIENCE_MILLIS); step++) {
            if (step < FILES) {
                spread.add(new FileRef(new Address.Stored(Address.Kind.BASE, 1, step), 1000, 0, 1, 0), holders);
            }
            fetches.addAll(spread.next(step * STEP_MILLIS));
            fetches.removeIf(fetch -> stuck.contains(fetch.holder()));
            for (Spread.Fetch fetch : List.copyOf(fetches)) {
                boolean isSlow = slow.contains(fetch.holder()) || slow.contains(fetch.source());
                if (isSlow && step * STEP_MILLIS < fetch.startMillis() + 5 * STEP_MILLIS) {
                    continue;
                }
                fetches.remove(fetch);
                lastSteps.put(fetch.holder(), step);
                FileRef file = fetch.piece().file;
                if (fetch.source() != null) {
                    assertThat(received.get(fetch.source())).contains(file);
                }
                sent.merge(Objects.requireNonNullElse(fetch.source(), "store"), 1, Integer::sum);
                assertThat(received.computeIfAbsent(fetch.holder(), _ -> new HashSet<>())
                                .add(file))
                        .isTrue();
                spread.ended(fetch, true, (step + 1) * STEP_MILLIS);
            }
        }
        return step;
    }
}
