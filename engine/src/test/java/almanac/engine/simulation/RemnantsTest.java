package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import almanac.engine.admit.Charge;
import almanac.engine.catalog.Ids;
import almanac.engine.core.Limit;
import almanac.engine.core.Page;
import almanac.engine.history.Remnant;
import almanac.engine.storage.Label;
import almanac.engine.storage.ObjectNames;
import almanac.engine.tenant.Quotas;
import almanac.format.bytes.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RemnantsTest {
    @Test
    void mergedRunsGoEarlyAndEveryVersionCanStillBeRead() {
        Scene.largeForADay(scene -> {
            Map<Long, List<String>> versions = edit(scene, 90);
            awaitThinning(scene);

            versions.forEach((version, rows) -> assertThat(Scene.lines(scene.outside.await(scene.export(version, 0))))
                    .as("version %d", version)
                    .isEqualTo(rows));
            scene.outside.sleep(1000);
            assertThat(runsOutsideTheTable(scene))
                    .as("what the exports rebuilt")
                    .isEmpty();
        });
    }

    @Test
    void mergesOfNewKeysReadNothingAgainAndEveryVersionCanStillBeRead() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(5, "0"));
            List<Network.Message> sent = new ArrayList<>();
            scene.network.watch(sent::add);
            List<Long> versions = IntStream.range(0, 90)
                    .mapToObj(row -> scene.put("new" + row, "a=" + row))
                    .toList();
            scene.outside.sleep(1000);

            long newest = ((Address.Stored) scene.snapshot()
                            .edits()
                            .getFirst()
                            .files()
                            .getFirst()
                            .address())
                    .owner();
            assertThat(sent)
                    .filteredOn(message -> message.from().startsWith("build"))
                    .noneMatch(Scene.starting("get run/" + Ids.text(newest)));
            awaitThinning(scene);
            for (int row = 0; row < versions.size(); row += 7) {
                assertThat(Scene.lines(scene.outside.await(scene.export(versions.get(row), 0))))
                        .hasSize(6 + row);
            }
        });
    }

    @Test
    void pagesOfAVersionGoOnAfterItsRunsHaveGone() {
        Scene.largeForADay(scene -> {
            edit(scene, 30);
            List<String> expected = scene.rows();
            Page<Map<String, String>> page = page(scene, null);
            List<Map<String, String>> rows = new ArrayList<>(page.items());
            IntStream.range(0, 90).forEach(row -> scene.put("k" + row, "a=later"));
            awaitThinning(scene);

            while (page.next() != null) {
                page = page(scene, page.next());
                rows.addAll(page.items());
            }
            assertThat(rows.stream().map(row -> String.join(",", row.values())).sorted())
                    .isEqualTo(expected);
        });
    }

    @Test
    void restoredVersionOutlivesTheRunsThatItWasRebuiltFrom() {
        Scene.largeForADay(scene -> {
            Map<Long, List<String>> versions = edit(scene, 90);
            awaitThinning(scene);

            scene.restore(32);
            scene.passHours(36);
            scene.outside.sleep(4 * scene.cluster.settings.cleaningMillis());
            assertThat(scene.cluster.objects.names(Remnant.PREFIX)).isEmpty();
            assertThat(scene.rows()).isEqualTo(versions.get(32L));
        });
    }

    /** Returns each version's rows. Keys come again, so that merges lose entries. */
    static Map<Long, List<String>> edit(Scene scene, int edits) {
        scene.replace("", file(5, "0"));
        Map<Long, List<String>> versions = new TreeMap<>();
        Random random = new Random(1);
        for (int edit = 0; edit < edits; edit++) {
            String key = "k" + random.nextInt(60);
            versions.put(edit % 7 == 6 ? scene.delete(key) : scene.put(key, "a=" + edit), scene.rows());
        }
        return versions;
    }

    private static Page<Map<String, String>> page(Scene scene, String cursor) {
        return scene.call(engine -> {
            try (Charge charge = engine.budget().open(TABLE.tenant())) {
                return engine.reads().rows(TABLE, cursor, 2, charge).rows();
            }
        });
    }

    private static void awaitThinning(Scene scene) {
        assertThat(runsOutsideTheTable(scene)).isNotEmpty();
        scene.cluster.within(
                5 * scene.cluster.settings.cleaningMillis(),
                "merged runs go",
                () -> runsOutsideTheTable(scene).isEmpty());
    }

    /** Apart from labels, and those of lost entries, which have random numbers. */
    private static List<String> runsOutsideTheTable(Scene scene) {
        Set<String> named = scene.snapshot().files().stream()
                .flatMap(file -> file.address() instanceof Address.Stored stored
                        ? Stream.of(ObjectNames.of(stored))
                        : Stream.empty())
                .collect(Collectors.toSet());
        return scene.cluster.objects.names("run/").stream()
                .filter(name -> !named.contains(name) && !Ids.isRandom(ObjectNames.sequence(name)))
                .filter(name -> !name.equals(Label.nameOf(ObjectNames.owner(name))))
                .toList();
    }

    @Test
    void historyOfEditsCountsAgainstTheQuotaUntilItExpires() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            IntStream.range(0, 20).forEach(_ -> scene.put("k0", "a=" + "x".repeat(5000)));
            scene.drop();
            scene.outside.sleep(1000);
            Quotas.Usage usage = scene.call(engine -> engine.quotas().usage(TABLE.tenant()));
            assertThat(usage.tables()).isEmpty();
            assertThat(usage.bytes()).isEqualTo(usage.historyBytes()).isBetween(100_000L, 150_000L);
            assertThat(scene.<Long>call(engine -> engine.quotas().roomFor(TABLE)))
                    .isEqualTo(Limit.STORAGE_BYTES.standard() - usage.bytes());

            scene.passHours(36);
            assertThat(scene.call(engine -> engine.quotas().usage(TABLE.tenant()))
                            .bytes())
                    .isZero();
        });
    }

    /** In this seed a merge ends while the table still names its input's owner. */
    @Test
    void runThatStaysGetsNoRemnant() {
        assertThatNoException().isThrownBy(() -> Simulation.run(7271, new TreeMap<>()));
    }
}
