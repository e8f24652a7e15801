package almanac.server.pointer;

import static almanac.server.pointer.PointerGroup.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.catalog.Hold;
import almanac.engine.catalog.Membership;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.port.PointerStore.SwapResult.Applied;
import almanac.server.identity.Inquest;
import almanac.server.identity.Refusal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PointerRecoveryTest {
    @TempDir
    Path folder;

    @Test
    void coldStartGoesOnThoughTheMemberWithTheBestLogCannotReachTheStore() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.stop(2);
            group.put("late", "kept");
            group.stopAll();
            group.wipe(1);

            group.start(0, (_, _, _) -> {
                throw ErrorCode.UNAVAILABLE.because("Too few store nodes answer.");
            });
            group.startAll();

            assertThat(group.read()).containsOnlyKeys("late");
        }
    }

    @Test
    void forgetfulMemberAndStaleMemberWaitForTheOneThatHoldsTheSwap() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.put("key", "old");
            group.saveDisk(1);
            group.stop(0);
            group.put("key", "new");
            group.stop(1, 2);
            group.rollBack(1);

            group.start(0, 1);
            assertThatThrownBy(group.store.barrier()::join).hasMessageContaining("unavailable");
            group.awaitRole(0, "waiting");
            group.awaitRole(1, "waiting");
            await(
                    "only p2 is absent",
                    () -> group.service(0).status().get("absent").equals(List.of("p2")));

            group.startAll();
            assertThat(group.read()).isEqualTo(Map.of("key", "new"));
        }
    }

    @Test
    void groupGoesOnAfterBothFollowersLosePowerBesideABusyLeader() throws Exception {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of());
                ScheduledExecutorService clients = Executors.newSingleThreadScheduledExecutor()) {
            group.put("key", "kept");
            int leader = group.leader();
            RaftRun run = group.run(leader);
            // Ratis looks for its majority only while nothing is appended.
            var _ = clients.scheduleWithFixedDelay(
                    () -> run.submit(UUID.randomUUID(), 1, Wire.entry(List.of())), 0, 50, TimeUnit.MILLISECONDS);

            group.stop((leader + 1) % 3, (leader + 2) % 3);
            group.startAll();

            assertThat(group.read()).isEqualTo(Map.of("key", "kept"));
        }
    }

    @Test
    void forcedStartGoesOnFromTheStoresMapAmongItsOwnVoters() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 1, Map.of())) {
            group.put("key", "on the disk");
            group.stop(0);
            group.saveDisk(0);
            group.start(0);
            group.put("key", "in the store");
            group.stop(0);
            Changes last = new MemberDisk(group.folder(0).resolve("pointer"))
                    .load()
                    .orElseThrow()
                    .map();
            Membership without = Membership.of(last).without("p0").withVoters(List.of("successor"));
            Changes stored = new Changes(
                    last.revision(),
                    true,
                    last.changes().stream()
                            .map(record -> record.key().equals(Membership.FAMILY.key(""))
                                    ? new Change(
                                            record.key(),
                                            record.generation(),
                                            Membership.FAMILY.encoder().apply(without))
                                    : record)
                            .toList());
            group.rollBack(0);
            PointerService.force(group.cluster, group.node(0));

            group.start(0, (_, forced, _) -> {
                if (!forced) {
                    throw new Refusal("The store has seen more");
                }
                return new Inquest.Findings(List.of(), Set.of(), stored, null);
            });

            assertThat(group.readAfterForce()).isEqualTo(Map.of("key", "in the store"));
            Changes now = group.store.changesAfter(0).join();
            assertThat(now.revision()).isGreaterThan(last.revision() + (1L << 32));
            assertThat(Membership.of(now).voters()).containsExactly("p0");
            assertThat(Membership.of(now).isRemaining("p0")).isTrue();
            assertThat(Membership.of(now).retired()).isEmpty();
        }
    }

    /** The others wait first, with an old disk beside an empty one, or with two empty ones. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void startThatMayHaveLostSwapsMarksItsMapThoughNobodyIsAbsent(boolean isForced) throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.put("key", "kept");
            await(
                    "all have it",
                    () -> group.store
                            .barrierOfAllVoters()
                            .handle((_, failure) -> failure == null)
                            .join());
            group.stopAll();
            group.wipe(0);
            if (isForced) {
                PointerService.force(group.cluster, group.node(2));
            } else {
                group.wipe(1);
            }
            group.start(0, 1);
            group.awaitRole(0, "waiting");
            group.awaitRole(1, "waiting");

            group.start(2);

            assertThat(group.read()).containsKey(Hold.FAMILY.key(Hold.FORCED_START));
        }
    }

    @Test
    void barrierOfAllVotersWaitsForEachVoterAndForNoSpare() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 4, Map.of())) {
            Callable<Boolean> passes = () -> group.store
                    .barrierOfAllVoters()
                    .handle((_, failure) -> failure == null)
                    .join();
            group.stop(3, 2);
            group.put("missed", "kept");
            await(
                    "the absent voter is named",
                    () -> group.store
                            .barrierOfAllVoters()
                            .handle((_, failure) -> Objects.requireNonNull(failure, "it passed without a voter"))
                            .join()
                            .getMessage()
                            .contains("[p2]"));

            group.start(2);
            await("the voter has returned", passes);
            group.put("latest", "kept");
            await("all have the latest", passes);

            group.crash(0, 1, 2);
            for (int member = 0; member < 3; member++) {
                Image log = new MemberDisk(group.folder(member).resolve("pointer"))
                        .load()
                        .orElseThrow();
                assertThat(log.map().changes()).anyMatch(change -> change.key().equals("latest"));
            }
        }
    }

    @Test
    void votersAndFormerVotersForgetOldValuesAndStillStartFromTheirDisks() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.put("rule", "secret");
            group.list(0, 1, 2, 3);
            group.start(3);
            group.want(0, 1, 3);
            group.list(0, 1, 2, 3);
            group.awaitRole(2, "spare");
            List<String> all = List.of("p0", "p1", "p2", "p3");
            for (int round = 0; round < 2; round++) {
                assertThat(filesWith("secret", group)).isNotEmpty();
                group.put("rule", "plain");
                long revision = group.store.barrier().join();

                await(
                        "all have forgotten",
                        () -> group.store.forgetThrough(revision, all).join().isEmpty());

                assertThat(filesWith("secret", group)).isEmpty();
                group.put("rule", "secret");
            }
            group.stop(2);
            long revision = group.store.barrier().join();
            await(
                    "only the absent one is named",
                    () -> group.store.forgetThrough(revision, all).join().equals(List.of("p2")));

            group.put("latest", "kept");
            group.crash(0, 1, 3);
            group.start(0, 1, 2, 3);
            assertThat(group.read()).containsEntry("rule", "secret").containsEntry("latest", "kept");
        }
    }

    private static List<Path> filesWith(String text, PointerGroup group) {
        List<Path> found = new ArrayList<>();
        await("no election renames a segment meanwhile", () -> {
            found.clear();
            try {
                for (int member = 0; member < 4; member++) {
                    for (String prefix : List.of("log_", "snapshot")) {
                        for (Path file : group.files(member, prefix)) {
                            if (Files.readString(file, ISO_8859_1).contains(text)) {
                                found.add(file);
                            }
                        }
                    }
                }
                return true;
            } catch (NoSuchFileException | UncheckedIOException _) {
                return false;
            }
        });
        return found;
    }

    @Test
    void rebootBesideALostMemberNeedsTheOverride() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            await("it is safe to stop", () ->
                    (boolean) group.service(1).status().get("safe_to_stop"));
            group.stop(2);
            await("it is unsafe to stop", () ->
                    !(boolean) group.service(1).status().get("safe_to_stop"));
            group.put("key", "kept");
            long revision = group.store.barrier().join();
            group.stop(1);

            PointerService.force(group.cluster, group.node(1));
            group.start(1);
            group.awaitReady();
            assertThat(group.readAfterForce()).isEqualTo(Map.of("key", "kept"));
            assertThat(group.store.changesAfter(revision).join().complete()).isTrue();
            assertThat(group.files(1, "force")).isEmpty();

            group.put("later", "kept");
            group.stopAll();
            group.startAll();
            assertThat(group.readAfterForce()).isEqualTo(Map.of("key", "kept", "later", "kept"));
        }
    }

    @Test
    void fiveMembersRestartOneBesideALostOneAndSurviveTwoBadDisks() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 5, Map.of())) {
            group.put("key", "kept");
            group.stop(0, 1);
            group.wipe(0);
            group.start(0);
            group.awaitReady();

            group.put("later", "kept");
            group.stopAll();
            group.wipe(0);
            Files.writeString(group.files(2, "snapshot").getFirst(), "damaged");
            group.startAll();
            assertThat(group.read()).isEqualTo(Map.of("key", "kept", "later", "kept"));
        }
    }

    @Test
    void singleMemberKeepsItsBackupAndItsSwapsButNeverFormatsItself() throws IOException {
        try (PointerGroup group = new PointerGroup(folder, 1, Map.of())) {
            Changes backup = new Changes(90, true, List.of(new Change("key", 70, "saved".getBytes(UTF_8))));
            PointerService.format(group.cluster, group.node(0), backup);
            try (ServerSocket _ = new ServerSocket(group.node(0).raftPort(), 1, InetAddress.getLoopbackAddress())) {
                group.start(0);
                awaitNote(group, "trying again");
            }
            group.awaitReady();
            assertThat(group.read()).isEqualTo(Map.of("key", "saved"));
            long revision = group.store.barrier().join();
            assertThat(revision).isGreaterThan(90);
            assertThat(group.store
                            .swap(List.of(PointerGroup.swap("key", 70, "new")))
                            .join())
                    .containsExactly(new Applied(revision + 1));

            group.stopAll();
            assertThatThrownBy(() -> PointerService.format(group.cluster, group.node(0)))
                    .hasMessageContaining("already holds data");
            group.startAll();
            assertThat(group.read()).isEqualTo(Map.of("key", "new"));

            group.stopAll();
            group.wipe(0);
            group.start(0);
            awaitNote(group, "restore a backup");
            assertThat(group.service(0).isReady()).isFalse();
        }
    }

    private static void awaitNote(PointerGroup group, String text) {
        await(
                "the status says " + text,
                () -> group.service(0).status().get("note").toString().contains(text));
    }
}
