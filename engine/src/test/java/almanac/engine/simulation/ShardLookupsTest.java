package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.ShardedFileTest.createInShards;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.admit.Charge;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Sharding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Role;
import almanac.engine.lookup.Allowance;
import almanac.engine.lookup.Answer;
import almanac.engine.lookup.Lookups;
import almanac.format.cells.Keys;
import almanac.format.rows.StripeSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardLookupsTest {
    private static final int ROWS = 1500;
    private static final String SHARD_CALL = "Shard-rows";

    @Test
    void anyNodeAnswersForAllShardsWithItsOwnEditsAndAsksFewHolders() {
        Scene.nightly(scene -> {
            load(scene, 2);
            scene.patch("k1", "a=patched");
            scene.delete("k2");
            long version = scene.put("new", "a=put");
            List<String> asked = new ArrayList<>();
            scene.network.watch(message -> {
                if (message.what().equals(SHARD_CALL)) {
                    asked.add(message.to());
                }
            });

            for (Machine machine : scene.cluster.with(Role.SERVE)) {
                Answer some = lookup(scene, machine, version, List.of("k0", "k1", "k2", "new", "none", "k0"));
                assertThat(valuesOf(some)).containsExactly("first", "patched", null, "put", null, "first");
                assertThat(some.copy()).isEqualTo(machine.id);

                asked.clear();
                assertThat(valuesOf(lookup(scene, machine, version, keys(3, 200))))
                        .containsOnly("first");
                assertThat(asked).doesNotContain(machine.id).hasSizeLessThanOrEqualTo(1);

                // So many keys are read in slices.
                assertThat(valuesOf(lookup(scene, machine, version, keys(3, ROWS))))
                        .containsOnly("first");
            }
            assertThat(valuesOf(lookup(scene, scene.front, version, keys(3, 200))))
                    .containsOnly("first");
        });
    }

    @Test
    void largestRowsOfShardsOnTheDiskAreReadAtAnyNode() {
        Scene.nightly(scene -> {
            load(scene, 1);
            String large = "x".repeat(Limits.LIGHT_BYTES + 1000);
            String[] lines = Scene.file(ROWS, "next");
            lines[1] = "k0," + large;
            scene.cluster.with(Role.SERVE).forEach(machine -> machine.disk.memory.bytes = 0);
            long version = scene.replace("", lines).version();
            scene.outside.sleep(3000);

            for (Machine machine : scene.cluster.with(Role.SERVE)) {
                assertThat(valuesOf(lookup(scene, machine, version, List.of("k0", "k1", "k0"))))
                        .containsExactly(large, "next", large);
            }
        });
    }

    @Test
    void aShardWithoutAHolderIsUnavailableAndNeverAbsent() {
        Scene.nightly(scene -> {
            load(scene, 1);
            Sharding sharding = sharding(scene);
            Machine lost = scene.cluster.machine(sharding.holdersOf(0).getFirst());
            Machine other = scene.cluster.machine(sharding.holdersOf(7).getFirst());
            String inLost = keyIn(scene, 0);
            String elsewhere = keyIn(scene, 7);
            lost.crash();

            assertRefused(ErrorCode.UNAVAILABLE, () -> lookup(scene, other, 0, List.of(elsewhere, inLost)));
            assertRefused(ErrorCode.UNAVAILABLE, () -> lookup(scene, scene.front, 0, List.of(inLost)));
            assertThat(valuesOf(lookup(scene, other, 0, List.of(elsewhere)))).containsExactly("first");

            long version = scene.put(inLost, "a=put");
            assertThat(valuesOf(lookup(scene, other, version, List.of(inLost)))).containsExactly("put");
        });
    }

    @Test
    void heavyLookupEndsOnceTheHoldersOfAShardAreSeenToBeSilent() {
        Scene.nightly(scene -> {
            load(scene, 2);
            Machine asker = scene.cluster.machine("serve-1");
            AtomicInteger calls = new AtomicInteger();
            AtomicInteger lastCall = new AtomicInteger();
            scene.network.watch(message -> {
                if (message.what().equals(SHARD_CALL) && calls.incrementAndGet() == lastCall.get()) {
                    List.of("serve-2", "serve-3")
                            .forEach(id -> scene.cluster.machine(id).life.pause(30_000));
                }
            });
            lookup(scene, asker, 0, keys(0, 1500));
            // The slices are so small here that only the later calls, which copy the rows, are heavy ones.
            lastCall.set(2 * calls.get() - 1);
            long startMillis = scene.outside.monotonicMillis();

            assertRefused(ErrorCode.UNAVAILABLE, () -> lookup(scene, asker, 0, keys(0, 1500)));

            assertThat(scene.outside.monotonicMillis() - startMillis).isLessThan(Lookups.MAX_WAIT_MILLIS + 100);
        });
    }

    @Test
    void aFrozenHolderCostsOneLookupItsHeadStartAndTheNextNothing() {
        Scene.nightly(scene -> {
            load(scene, 2);
            Machine asker = scene.cluster.machine("serve-1");
            List<String> asked = new ArrayList<>();
            scene.network.watch(message -> {
                if (message.what().equals(SHARD_CALL)) {
                    asked.add(message.to());
                }
            });
            lookup(scene, asker, 0, keys(0, 100));
            scene.cluster.machine(asked.getFirst()).life.pause(5000);

            long startMillis = scene.cluster.world.nowMillis();
            assertThat(valuesOf(lookup(scene, asker, 0, keys(0, 100)))).containsOnly("first");
            assertThat(scene.cluster.world.nowMillis() - startMillis).isBetween(10L, 20L);

            startMillis = scene.cluster.world.nowMillis();
            assertThat(valuesOf(lookup(scene, asker, 0, keys(0, 100)))).containsOnly("first");
            assertThat(scene.cluster.world.nowMillis() - startMillis).isLessThan(10);
        });
    }

    @Test
    void aNodeThatLagsThroughASwitchAnswersFromTheOldFileAloneAndThenForwards() {
        Scene.nightly(scene -> {
            load(scene, 2);
            Machine laggard = scene.cluster.machine("serve-1");
            Network.Hold fetches = scene.network.holdRequests(
                    message -> message.from().equals(laggard.id) && message.to().equals(Network.STORE));
            long version = scene.replace("", file(ROWS, "second")).version();
            scene.outside.sleep(20_000);

            Answer old = lookup(scene, laggard, 0, keys(0, 200));
            assertThat(old.version()).isLessThan(version);
            assertThat(old.stale()).isTrue();
            assertThat(valuesOf(old)).containsOnly("first");

            scene.outside.sleep(60_000);
            Answer forwarded = lookup(scene, laggard, 0, keys(0, 200));
            assertThat(forwarded.version()).isEqualTo(version);
            assertThat(valuesOf(forwarded)).containsOnly("second");
            fetches.release();
            scene.settle();
        });
    }

    @Test
    void aHolderThatIsLateWithItsShardsHoldsUpNeitherTheReplaceNorEditsAndLoadsThemLater() {
        Scene.wide(scene -> {
            load(scene, 3);
            Machine late = scene.cluster.machine("serve-1");
            Network.Hold fetches = scene.network.holdRequests(
                    message -> message.from().equals(late.id) && message.what().contains("base/"));
            long startMillis = scene.cluster.world.nowMillis();

            scene.replace("", file(ROWS, "second"));
            long version = scene.put("k199", "a=put");

            Answer answer = lookup(scene, late, version, keys(0, 200));
            assertThat(scene.cluster.world.nowMillis() - startMillis).isLessThan(5000);
            assertThat(answer.copy()).isEqualTo(late.id);
            assertThat(valuesOf(answer)).endsWith("second", "put").containsOnly("put", "second");
            assertThat(fetches.count()).isPositive();

            fetches.release();
            scene.outside.sleep(10_000);
            String own = keyIn(scene, sharding(scene).shardsOf(late.id).getFirst());
            scene.cluster.with(Role.SERVE).stream()
                    .filter(other -> !other.equals(late))
                    .forEach(Machine::crash);
            assertThat(valuesOf(lookup(scene, late, version, List.of(own)))).containsExactly("second");
        });
    }

    @Test
    void aReplaceGoesOnOnceMostHoldersOfEachShardHaveItsIndexAndWaitsForNoMore() {
        Scene.wide(scene -> {
            load(scene, 3);
            List<Network.Hold> late = sharding(scene).holdersOf(0).stream()
                    .limit(2)
                    .map(holder -> scene.network.holdRequests(message ->
                            message.to().equals(holder) && message.what().equals("Index-rows")))
                    .toList();
            List<String> sent = new ArrayList<>();
            scene.network.watch(message -> sent.add(message.what()));

            CompletableFuture<Long> replace = scene.start(scene.upload(TABLE, "", file(ROWS, "second")));
            scene.outside.sleep(4000);
            assertThat(sent).contains("Index-rows").doesNotContain("Seek-duplicates");
            assertThat(replace).isNotDone();

            late.getFirst().release();
            scene.outside.sleep(200);
            assertThat(replace).isCompleted();
            assertThat(sent).contains("Seek-duplicates");
            assertThat(late.getLast().count()).isPositive();
        });
    }

    @Test
    void aNodeThatIsCutOffFromAHolderForwardsToOneThatIsNot() {
        Scene.nightly(scene -> {
            load(scene, 1);
            scene.network.cut("serve-1", "serve-2");

            assertThat(valuesOf(lookup(scene, scene.cluster.machine("serve-1"), 0, keys(0, 200))))
                    .containsOnly("first");
        });
    }

    @Test
    void shardsLeaveADrainedNodeWhileEveryLookupIsAnsweredAndEditsShow() {
        Scene.nightly(scene -> {
            load(scene, 1);
            Network.Hold fetches = scene.network.holdRequests(message ->
                    message.from().startsWith("serve") && message.what().contains(" base/"));
            ShardMovesTest.drain(scene, "serve-2");
            scene.cluster.within(5000, "others fetch its shards", () -> fetches.count() > 0);

            long version = scene.put("new", "a=put");
            for (Machine machine : scene.cluster.with(Role.SERVE)) {
                assertThat(lookup(scene, machine, version, keys(0, 200)).copy()).isEqualTo(machine.id);
            }
            scene.outside.sleep(10_000);
            assertThat(sharding(scene).holders()).contains("serve-2");
            assertThat(scene.call(engine -> engine.tables().describe(TABLE)).copies())
                    .as("a holder that lacks a shard is still loading")
                    .anyMatch(copy -> Long.valueOf(0).equals(copy.version()));

            fetches.release();
            for (int round = 0; round < 200; round++) {
                Machine machine = scene.cluster.with(Role.SERVE).get(round % 3);
                assertThat(valuesOf(lookup(scene, machine, 0, keys(0, 200)))).containsOnly("first");
                scene.outside.sleep(25);
            }
            assertThat(sharding(scene).holders()).containsExactlyInAnyOrder("serve-1", "serve-3");
            assertThat(sharding(scene).shards()).allMatch(holders -> holders.size() == 1);
        });
    }

    static void load(Scene scene, int copies) {
        createInShards(scene, 8, copies);
        long version = scene.replace("", file(ROWS, "first")).version();
        scene.outside.sleep(12_000);
        scene.cluster.with(Role.SERVE).forEach(machine -> lookup(scene, machine, version, List.of("k0")));
    }

    static Sharding sharding(Scene scene) {
        return scene.cluster.pointers.get(Placement.FAMILY, TABLE.toString()).present();
    }

    static Answer lookup(Scene scene, Machine machine, long minVersion, List<String> keys) {
        CompletableFuture<Answer> answer = machine.serve(engine -> {
            try (Charge charge = engine.budget().open(TABLE.tenant())) {
                Lookups.Lookup lookup = new Lookups.Lookup(TABLE, Keys.of(keys), minVersion, 2000);
                Allowance allowance = new Allowance(engine.node().scheduler(), charge);
                return engine.node().await(engine.lookups().submit(lookup, () -> allowance));
            }
        });
        return scene.outside.await(answer);
    }

    static List<String> keys(int from, int to) {
        return IntStream.range(from, to).mapToObj(row -> "k" + row).toList();
    }

    static List<String> valuesOf(Answer answer) {
        return IntStream.range(0, answer.rows().count())
                .mapToObj(index ->
                        answer.rows().found(index) ? answer.rows().cells(index).getLast() : null)
                .toList();
    }

    private static String keyIn(Scene scene, int shard) {
        return scene.call(engine -> keys(0, ROWS).stream()
                .filter(key ->
                        StripeSet.shardOf(engine.node().table(TABLE).hash().of(key.getBytes(StandardCharsets.UTF_8)), 8)
                                == shard)
                .findFirst()
                .orElseThrow());
    }
}
