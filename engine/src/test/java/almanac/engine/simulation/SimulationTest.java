package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.reference.Seeds;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code -Dseeds=100-199} plays other seeds, and {@code -Dsimulation.verbose=true} prints all that happens. */
class SimulationTest {
    @Test
    void promisesHoldWhateverFails() {
        Map<String, Integer> tally = new TreeMap<>();
        Seeds.fixed(0, 31)
                .andFresh(8)
                .playUntilMet(
                        tally,
                        seed -> Simulation.run(seed, tally),
                        "replace ok",
                        "replace conflict",
                        "commit ok",
                        "late-part ok",
                        "review-lookup ok",
                        "review-export ok",
                        "approve ok",
                        "approve conflict",
                        "replace too_many_changed",
                        "restore ok",
                        "undo ok",
                        "columns ok",
                        "drop ok",
                        "export ok",
                        "edit row_changed",
                        "edit idempotency_key_reused",
                        "edit unavailable",
                        "answer stale",
                        "followed table",
                        "followed change",
                        "followed upload",
                        "followed forget",
                        "uploaded rows");
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "PLAIN")
    void promisesHoldForEveryKindOfKey(StoryKeys keys) {
        Map<String, Integer> tally = new TreeMap<>();
        Seeds.fixed(0, 2)
                .andFresh(1)
                .playUntilMet(
                        tally, seed -> Simulation.run(seed, keys, tally), "replace ok", "edit ok", "answer fresh");
    }

    @Test
    void promisesHoldUnderPurges() {
        Map<String, Integer> tally = new TreeMap<>();
        Seeds.fixed(0, 7)
                .andFresh(2)
                .playUntilMet(
                        tally,
                        seed -> Simulation.runWithPurges(seed, tally),
                        "purge ok",
                        "purge conflict",
                        "replace ok",
                        "erased rows");
    }

    @Test
    void promisesHoldWhileTheLevelIsRaised() {
        Map<String, Integer> tally = new TreeMap<>();
        Seeds.fixed(0, 7)
                .andFresh(2)
                .playUntilMet(
                        tally,
                        seed -> Simulation.runWithUpgrade(seed, tally),
                        "raise upgrade_unfinished",
                        "feature upgrade_unfinished",
                        "feature ok",
                        "older release stopped",
                        "upload across the rise",
                        "upload at level " + Upgrader.NEW);
    }

    @Test
    void promisesHoldWhereFeedsMeet() {
        Map<String, Integer> tally = new TreeMap<>();
        Seeds.fixed(0, 3)
                .andFresh(2)
                .playUntilMet(
                        tally,
                        seed -> Simulation.runWithFeeds(seed, tally),
                        "merge over uploads",
                        "replace over uploads",
                        "kept merged rows",
                        "overwritten merged rows",
                        "superseded rows",
                        "expiries",
                        "repeats");
    }

    @Test
    void promisesHoldWhileColumnsChange() {
        Map<String, Integer> tally = new TreeMap<>();
        Seeds.fixed(0, 5)
                .andFresh(2)
                .playUntilMet(
                        tally,
                        seed -> Simulation.runWithColumns(seed, tally),
                        "columns ok",
                        "upload over a column",
                        "ambiguous names",
                        "purged columns");
    }

    @Test
    void promisesHoldWithARemoteZone() {
        Map<String, Integer> tally = new TreeMap<>();
        Seeds.fixed(0, 5)
                .andFresh(1)
                .playUntilMet(
                        tally,
                        seed -> Simulation.runWithRemoteZone(seed, tally),
                        "replace ok",
                        "answer stale",
                        "purge ok");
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
