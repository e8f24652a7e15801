package almanac.engine.simulation;

import static almanac.engine.simulation.FairnessTest.OTHER;
import static almanac.engine.simulation.FairnessTest.all;
import static almanac.engine.simulation.FairnessTest.holder;
import static almanac.engine.simulation.FairnessTest.makeTables;
import static almanac.engine.simulation.FairnessTest.throttled;
import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Tables;
import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.history.Reads;
import almanac.engine.lookup.Allowance;
import almanac.engine.lookup.Answer;
import almanac.engine.lookup.Lookups;
import almanac.engine.protocol.Edit;
import almanac.format.cells.Keys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeavyWorkTest {
    private static final String MEGABYTE = "x".repeat(1_000_000);

    @Test
    void oneTenantFillsOnlyItsShareOfACommitterAndGetsItBack() {
        Scene.small(scene -> {
            scene.cluster.machine("commit-2").crash();
            makeTables(scene);
            Network.Hold packs = scene.network.holdRequests(starting("put "));
            List<CompletableFuture<Long>> flood =
                    all(100, index -> scene.start(scene.edit(TABLE, Edit.Op.PUT, "k" + index, "a=" + MEGABYTE)));
            scene.outside.sleep(200);
            CompletableFuture<Long> other = scene.start(scene.edit(OTHER, Edit.Op.PUT, "k0", "a=2"));
            scene.outside.sleep(200);
            assertThat(used(scene.committer())).isBetween(Machine.BUDGET_BYTES / 3, Machine.BUDGET_BYTES * 6 / 10);
            scene.outside.sleep(2000);
            assertThat(throttled(flood)).isBetween(20L, 60L);
            packs.release();
            assertThat(scene.outside.await(other)).isEqualTo(2);
            awaitIdle(scene);
        });
    }

    @Test
    void waitingLookupsLeaveRoomForOtherTenants() {
        Scene.small(scene -> {
            makeTables(scene);
            scene.front = holder(scene, TABLE);
            try (Charge _ = scene.front.engine.budget().charge("third", Machine.BUDGET_BYTES * 7 / 8)) {
                List<CompletableFuture<Answer>> flood = all(8000, _ -> lookUp(scene, TABLE, 2, List.of("k0")));
                scene.outside.sleep(100);
                assertThat(throttled(flood)).isBetween(2000L, 3000L);
                CompletableFuture<Answer> other = lookUp(scene, OTHER, 2, List.of("k0"));
                scene.send(scene.edit(OTHER, Edit.Op.PUT, "k0", "a=2"));
                assertThat(scene.outside.await(other).version()).isEqualTo(2);
            }
            awaitIdle(scene);
        });
    }

    @Test
    void heavyLookupIsRightFromACopyAndThroughAnotherNode() {
        Scene.small(scene -> {
            makeTables(scene);
            scene.put("wide", "a=" + MEGABYTE);
            long version = scene.put("k1", "a=2");
            List<String> keys = new ArrayList<>();
            for (int index = 0; index < 3000; index++) {
                keys.add(index % 500 == 7 ? "wide" : "k" + index % 3);
            }
            for (Machine front : List.of(scene.front, holder(scene, TABLE))) {
                scene.front = front;
                Answer answer = scene.outside.await(lookUp(scene, TABLE, version, keys));
                for (int index = 0; index < keys.size(); index++) {
                    assertThat(answer.rows().cells(index))
                            .isEqualTo(
                                    switch (keys.get(index)) {
                                        case "wide" -> List.of(MEGABYTE);
                                        case "k0" -> List.of("1");
                                        case "k1" -> List.of("2");
                                        default -> null;
                                    });
                }
                assertThat(Asking.atOnce(front.engine, TABLE, Keys.of(List.of("wide")), 0))
                        .as("an event loop's answer")
                        .isNull();
                assertRefused(
                        ErrorCode.TOO_LARGE,
                        () -> scene.outside.await(lookUp(scene, TABLE, version, Collections.nCopies(68, "wide"))));
            }
            awaitIdle(scene);
        });
    }

    @Test
    void relayedLookupThatACopyCannotHoldBesideItsMessageIsTooLarge() {
        Scene.small(scene -> {
            makeTables(scene);
            long version = scene.put("wide", "a=" + MEGABYTE);
            List<String> longKeys = Collections.nCopies(2000, "m".repeat(2000));
            for (Machine server : scene.cluster.with(Role.SERVE)) {
                // A real node counts the message as it arrives.
                scene.outside.await(server.serve(engine -> {
                    engine.budget().resize(32 << 20);
                    return engine.budget().charge(Budget.NODES, 2000 * 2000);
                }));
            }
            IntFunction<Answer> withWideRows = count -> scene.outside.await(lookUp(
                    scene,
                    TABLE,
                    version,
                    Stream.concat(longKeys.stream(), Collections.nCopies(count, "wide").stream())
                            .toList()));

            assertThat(withWideRows.apply(18).version()).isEqualTo(version);
            assertRefused(
                    ErrorCode.TOO_LARGE,
                    () -> assertThat(withWideRows.apply(20)).isNull());
        });
    }

    @Test
    void unreadAnswersStopAtTheTenantsShareWhileItsSmallLookupsGoOn() {
        Scene.small(scene -> {
            makeTables(scene);
            long version = scene.put("wide", "a=" + MEGABYTE);
            Lookups.Lookup large = new Lookups.Lookup(TABLE, Keys.of(Collections.nCopies(10, "wide")), version, 2000);
            for (Machine front : List.of(scene.front, holder(scene, TABLE))) {
                scene.front = front;
                List<Charge> unread = all(20, _ -> front.engine.budget().open(TABLE.tenant()));
                List<CompletableFuture<Answer>> flood = all(
                        20,
                        index -> front.serve(engine -> Asking.waiting(
                                engine, large, new Allowance(engine.node().scheduler(), unread.get(index)))));
                scene.outside.sleep(5000);
                assertThat(throttled(flood)).isBetween(6L, 16L);
                assertThat(used(front)).isLessThan(Machine.BUDGET_BYTES * 6 / 10);
                assertThat(scene.outside
                                .await(lookUp(scene, TABLE, version, List.of("k0")))
                                .version())
                        .isEqualTo(version);
                unread.forEach(Charge::close);
            }
            awaitIdle(scene);
        });
    }

    @Test
    void smallBatchOverWideRowsIsCommittedAndListedWithinLittleRoom() {
        Scene.small(scene -> {
            scene.cluster.machine("commit-2").crash();
            scene.replace("", wideFile(200, 200_000));
            List<Long> peaks = new ArrayList<>();
            // Less is left than the rows have, so neither node can hold them all.
            List<Charge> others = Stream.of(scene.committer(), scene.front)
                    .map(machine -> machine.engine.budget().open("third"))
                    .toList();
            others.forEach(charge -> charge.force(Machine.BUDGET_BYTES - (44 << 20)));
            CompletableFuture<Long> patched = scene.start(patches(scene, 200));
            while (!patched.isDone()) {
                peaks.add(used(scene.committer()) - others.getFirst().bytes());
                scene.outside.sleep(1);
            }
            assertThat(scene.outside.await(patched)).isEqualTo(2);
            assertThat(Collections.max(peaks)).isBetween(1L << 20, 28L << 20);
            List<Integer> parts = scene.call(engine -> Readers.charged(engine, charge -> {
                List<Integer> sizes = new ArrayList<>();
                Reads.Changes part = engine.reads().changes(TABLE, 1, 100, 0, charge);
                for (;
                        part != null;
                        part = part.rest() == null ? null : part.rest().get()) {
                    assertThat(part.through()).isEqualTo(2);
                    part.changes()
                            .forEach(change -> assertThat(change.row())
                                    .containsEntry("a", "2")
                                    .containsEntry("b", "x".repeat(200_000)));
                    sizes.add(part.changes().size());
                }
                return sizes;
            }));
            assertThat(parts).hasSizeGreaterThan(2);
            assertThat(parts.stream().mapToInt(size -> size).sum()).isEqualTo(200);
            others.forEach(Charge::close);
            awaitIdle(scene);
        });
    }

    @Test
    void batchThatWouldReadTooMuchIsRefused() {
        Scene.small(scene -> {
            scene.replace("", wideFile(1, 1_000_000));
            List<Edit> edits = Collections.nCopies(300, Edit.of(Edit.Op.PATCH, "k0", Map.of("a", "2")));
            assertRefused(ErrorCode.TOO_LARGE, () -> scene.send(batch(scene, edits)));
            assertThat(scene.send(batch(scene, edits.subList(0, 100)))).isEqualTo(2);
        });
    }

    @Test
    void slowExportsStopAtTheTenantsShareAndAnotherTenantStillExports() {
        Scene.small(scene -> {
            makeTables(scene);
            scene.replace("allow_schema_change=true", wideFile(60, 100_000));
            List<CompletableFuture<Export>> flood = all(40, _ -> scene.export(null, 10_000));
            scene.outside.sleep(3000);
            assertThat(throttled(flood)).isBetween(15L, 30L);
            assertThat(used(scene.front)).isLessThan(Machine.BUDGET_BYTES * 6 / 10);
            Export other = new Export(scene.outside, 0);
            scene.call(engine -> {
                other.read(engine, OTHER, null);
                return other;
            });
            assertThat(other.rows).hasSize(1);
        });
    }

    @Test
    void tableThatDoesNotFitADiskLeavesItsRoomToOthersUntilItFits() {
        Scene.large(scene -> {
            makeTables(scene);
            Machine serving = holder(scene, TABLE);
            serving.disk.capacityBytes = 4000;
            scene.replace("", Scene.file(1000, "2"));
            scene.outside.sleep(2000);
            assertThat(serving.disk.usableBytes()).isGreaterThan(3000);
            long version = scene.send(scene.upload(OTHER, "", Scene.file(40, "2")));
            scene.cluster.within(
                    1000,
                    "the other table is loaded",
                    () -> Asking.atOnce(serving.engine, OTHER, Keys.of(List.of()), version) != null);
            assertThat(Scene.copy(serving, "k0").version()).isEqualTo(1);
            serving.disk.capacityBytes = Integer.MAX_VALUE;
            scene.awaitCopy(serving);
        });
    }

    @Test
    void forwardedRowsComeInPiecesAndAreLetGoIfNobodyFetchesThem() {
        Scene.small(scene -> {
            makeTables(scene);
            long version = scene.put("wide", "a=" + MEGABYTE);
            scene.network.holdRequests(starting("Fetch-answer"));
            CompletableFuture<Answer> answer = lookUp(scene, TABLE, version, Collections.nCopies(10, "wide"));
            scene.outside.sleep(1000);
            assertThat(answer).isNotDone();
            scene.outside.sleep(15_000);
            assertRefused(ErrorCode.UNAVAILABLE, () -> scene.outside.await(answer));
            awaitIdle(scene);
        });
    }

    @Test
    void heavyWriteIsNotPassedOnByACommitterThatDiedWithIt() {
        Scene.small(scene -> {
            makeTables(scene);
            Network.Hold packs = scene.network.holdRequests(starting("put "));
            Ask heavy = scene.edit(TABLE, Edit.Op.PUT, "wide", "a=" + MEGABYTE);
            CompletableFuture<Long> first = scene.start(heavy);
            CompletableFuture<Long> light = scene.start(scene.edit(TABLE, Edit.Op.PUT, "k0", "a=2"));
            scene.outside.sleep(100);
            scene.committer().crash();
            packs.stop();
            assertRefused(ErrorCode.UNAVAILABLE, () -> scene.outside.await(first));
            assertThat(scene.outside.await(light)).isEqualTo(2);
            assertThat(scene.send(heavy)).isEqualTo(3);
        });
    }

    @Test
    void heavyWriteIsSavedThoughItsCommitterMissesTwoPings() {
        Scene.small(scene -> {
            makeTables(scene);
            Network.Hold packs = scene.network.holdRequests(starting("put "));
            CompletableFuture<Long> heavy = scene.start(scene.edit(TABLE, Edit.Op.PUT, "wide", "a=" + MEGABYTE));
            scene.outside.sleep(100);

            scene.committer().life.pause(2000);
            packs.release();

            assertThat(scene.outside.await(heavy)).isEqualTo(2);
        });
    }

    @Test
    void forwardedLookupEndsInTwoSecondsWhicheverCopyIsFrozen() {
        Scene.small(scene -> {
            makeTables(scene);
            for (String holder : scene.front.engine.node().placement(TABLE).holders()) {
                scene.cluster.machine(holder).life.pause(5000);
                CompletableFuture<Answer> reached = lookUp(scene, TABLE, 1, List.of("k0"));
                CompletableFuture<Answer> ahead = lookUp(scene, TABLE, 2, List.of("k0"));
                scene.outside.sleep(500);
                assertThat(reached).isCompleted();
                scene.outside.sleep(Lookups.MAX_WAIT_MILLIS - 500 + 20);
                assertThat(ahead).isDone();
                assertRefused(ErrorCode.VERSION_NOT_REACHED, () -> scene.outside.await(ahead));
                scene.outside.sleep(6000);
            }
        });
    }

    @Test
    void descriptionCountsTheRowsOfItsOwnVersion() {
        Scene.small(scene -> {
            makeTables(scene);
            scene.put("second", "a=2");
            Network.Hold count = scene.network.holdRequests(starting("Count-rows"));
            CompletableFuture<Tables.Description> described =
                    scene.front.serve(engine -> engine.tables().describe(TABLE));
            scene.outside.sleep(100);
            scene.put("third", "a=3");
            scene.outside.sleep(100);
            count.release();
            Tables.Description description = scene.outside.await(described);
            assertThat(description.rows())
                    .isEqualTo(3)
                    .isEqualTo(description.table().version());
        });
    }

    private static CompletableFuture<Answer> lookUp(Scene scene, TableName table, long version, List<String> keys) {
        Lookups.Lookup lookup = new Lookups.Lookup(table, Keys.of(keys), version, Lookups.MAX_WAIT_MILLIS);
        return scene.front.serve(engine -> Readers.lookUp(engine, lookup));
    }

    private static String[] wideFile(int rows, int bytes) {
        return Stream.concat(
                        Stream.of("id,a,b"),
                        IntStream.range(0, rows).mapToObj(row -> "k" + row + ",1," + "x".repeat(bytes)))
                .toArray(String[]::new);
    }

    private static Ask patches(Scene scene, int rows) {
        return batch(scene, all(rows, row -> Edit.of(Edit.Op.PATCH, "k" + row, Map.of("a", "2"))));
    }

    private static Ask batch(Scene scene, List<Edit> edits) {
        return scene.auditor.ask(
                scene.ledger,
                new Batch(edits.stream().map(edit -> new Batch.Step(edit, null)).toList()));
    }

    private static long used(Machine machine) {
        return machine.engine.budget().usedBytes();
    }

    private static void awaitIdle(Scene scene) {
        scene.cluster.within(
                20_000,
                "every charge is given back",
                () -> scene.cluster.machines.stream().allMatch(machine -> used(machine) == 0));
    }
}
