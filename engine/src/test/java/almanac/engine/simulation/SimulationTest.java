package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * {@code -Dsimulation.seeds=100-199} plays other seeds, and {@code -Dsimulation.verbose=true} prints all that happens.
 */
class SimulationTest {
    private static final String DEFAULT_SEEDS = "0-31";

    @Test
    void promisesHoldWhateverFails() {
        String seeds = System.getProperty("simulation.seeds", DEFAULT_SEEDS);
        Map<String, Integer> tally = new TreeMap<>();
        play(seeds, StoryKeys.PLAIN, tally);
        if (seeds.equals(DEFAULT_SEEDS)) {
            assertThat(tally)
                    .as("what the clients met")
                    .containsKeys(
                            "replace ok",
                            "replace conflict",
                            "commit ok",
                            "late-part ok",
                            "restore ok",
                            "undo ok",
                            "drop ok",
                            "export ok")
                    .containsKeys(
                            "edit row_changed", "edit idempotency_key_reused", "edit unavailable", "answer stale");
        }
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "PLAIN")
    void promisesHoldForEveryKindOfKey(StoryKeys keys) {
        Map<String, Integer> tally = new TreeMap<>();
        play(System.getProperty("simulation.seeds", "0-2"), keys, tally);
        assertThat(tally).as("what the clients met").containsKeys("replace ok", "edit ok", "answer fresh");
    }

    @Test
    void promisesHoldUnderPurges() {
        Map<String, Integer> tally = new TreeMap<>();
        play(System.getProperty("simulation.seeds", "0-7"), seed -> Simulation.runWithPurges(seed, tally));
        assertThat(tally).as("what the clients met").containsKeys("purge ok", "purge conflict", "replace ok");
        assertThat(tally.get("erased rows")).isPositive();
    }

    private static void play(String seeds, StoryKeys keys, Map<String, Integer> tally) {
        play(seeds, seed -> Simulation.run(seed, keys, tally));
    }

    private static void play(String seeds, LongConsumer story) {
        List<Long> ends = Stream.of(seeds.split("-")).map(Long::valueOf).toList();
        assertAll(LongStream.rangeClosed(ends.getFirst(), ends.getLast()).mapToObj(seed -> () -> story.accept(seed)));
    }

    /** Any change to the engine changes what a seed meets, so this plays on until the stories have reached all of it. */
    @Test
    void nightlyStoriesReachDifferencesFoldsAndFaultsInThem() {
        Map<String, Integer> tally = new TreeMap<>();
        BooleanSupplier hasMetAll = () -> Stream.of("differences", "folds", "fault at Index-rows")
                .allMatch(met -> tally.getOrDefault(met, 0) > 0);
        for (long seed = 152; seed < 400 && !hasMetAll.getAsBoolean(); seed += 5) {
            Simulation.run(seed, tally);
        }
        assertThat(hasMetAll.getAsBoolean()).as("%s", tally).isTrue();
    }

    @Test
    void seedReplaysExactly() {
        long trace = Simulation.run(5, new TreeMap<>());
        assertThat(Simulation.run(5, new TreeMap<>())).isEqualTo(trace);
        assertThat(Simulation.run(6, new TreeMap<>())).isNotEqualTo(trace);
    }
}
