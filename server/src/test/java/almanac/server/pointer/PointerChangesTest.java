package almanac.server.pointer;

import static almanac.server.pointer.PointerGroup.await;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Membership;
import almanac.engine.port.PointerStore;
import almanac.engine.port.PointerStore.SwapResult;
import almanac.reference.KnownBug;
import almanac.reference.Soon;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.config.SavedMembers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PointerChangesTest {
    @TempDir
    Path folder;

    @Test
    void leaderIsReplacedByANewMemberWithNoColdStart() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.put("key", "kept");
            Object era = group.service(0).status().get("era");
            int leader = leaderOf(group, 0, 1, 2);
            int[] others =
                    IntStream.of(0, 1, 2).filter(member -> member != leader).toArray();

            group.want(0, 1, 2, 3);
            // A member that restarts before the newcomer has come must take the group's voters, and not those wanted.
            group.stop(others[0]);
            group.start(others[0]);
            group.awaitReady();
            assertThat(group.service(others[0]).status()).containsEntry("voters", List.of("p0", "p1", "p2"));
            group.start(3);
            awaitVoters(group, 0, 1, 2, 3);

            group.want(others[0], others[1], 3);
            awaitVoters(group, others[0], others[1], 3);
            group.awaitRole(leader, "spare");
            group.stop(leader, others[0]);
            group.put("later", "kept");
            assertThat(group.service(3).status()).containsEntry("era", era);

            group.stopAll();
            group.start(others[0], others[1], 3);
            assertThat(group.read()).isEqualTo(Map.of("key", "kept", "later", "kept"));
        }
    }

    @Test
    void singleMemberGrowsHandsOverAndOutlivesADeadOneIfForced() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 1, Map.of())) {
            group.put("key", "kept");
            group.want(0, 1);
            group.start(1);
            awaitVoters(group, 0, 1);

            await("the newcomer leads", () -> {
                group.service(0).handOver();
                return "leader".equals(group.service(1).status().get("role"));
            });
            group.put("later", "kept");

            group.stop(0, 1);
            PointerService.force(group.cluster, group.node(1));
            group.start(1);
            awaitVoters(group, 1);
            assertThat(group.readAfterForce()).isEqualTo(Map.of("key", "kept", "later", "kept"));
        }
    }

    @Test
    void coldStartWaitsForTheVotersOfTheMostAdvancedLogAndForNoSpare() throws IOException {
        // So small that the change of voters is left only in snapshots.
        try (PointerGroup group = PointerGroup.started(folder, 4, Map.of("pointer_snapshot_bytes", "4096"))) {
            group.awaitRole(3, "spare");
            group.stop(1);
            group.saveDisk(1);
            group.start(1);
            group.awaitReady();
            group.stop(0);
            group.want(1, 2);
            awaitVoters(group, 1, 2);
            group.want(1, 2, 3);
            awaitVoters(group, 1, 2, 3);
            group.put("filler", "x".repeat(10_000));
            MemberDisk disk = new MemberDisk(group.folder(2).resolve("pointer"));
            await(
                    "the snapshot has them",
                    () -> disk.snapshot().orElseThrow().voters().now().equals(List.of("p1", "p2", "p3")));
            group.put("key", "kept");

            // All the first voters answer, with the first cluster.json, and two of their logs know no others.
            group.stopAll();
            group.rollBack(1);
            group.list(0, 1, 2);
            group.start(0, 1, 2);
            for (int member = 0; member < 3; member++) {
                PointerService service = group.service(member);
                await(
                        "it waits for the newcomer",
                        () -> List.of("p3").equals(service.status().get("absent")));
            }
            group.awaitRole(2, "waiting");

            group.stop(0);
            group.start(3);
            awaitVoters(group, 1, 2, 3);
            assertThat(group.read()).containsEntry("key", "kept");
            group.start(0);
            group.awaitRole(0, "spare");
        }
    }

    @Test
    void nodeWhoseFileLacksTheLeaderFindsItThroughAnotherMember() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 1, Map.of());
                RemotePointerStore withOldFile = new RemotePointerStore(group.cluster, group.network)) {
            group.want(0, 1);
            group.start(1);
            awaitVoters(group, 0, 1);

            await("a barrier passes within a term that the newcomer leads", () -> {
                group.service(0).handOver();
                RaftRun newcomer = group.run(1);
                long term = newcomer.term();
                return newcomer.leads()
                        && withOldFile.barrier().join() > 0
                        && newcomer.leads()
                        && newcomer.term() == term;
            });
        }
    }

    @Test
    void nodeThatCannotReachTheLeaderSwapsAndFollowsThroughAFollower() throws IOException {
        try (PointerGroup group = PointerGroup.steady(folder, Map.of());
                ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            ClusterConfig withoutLeader = withLeaderAt(group, group.leader(), silent.getLocalPort());
            try (RemotePointerStore cutOff = new RemotePointerStore(withoutLeader, group.network)) {
                await("a barrier passes", () -> cutOff.barrier().join() > 0);
                group.checkInTime(() -> {
                    long before = cutOff.barrier().join();

                    List<SwapResult> results = cutOff.swap(List.of(PointerGroup.swap("key" + before, 0, "saved")))
                            .join();
                    if (results.getFirst() instanceof SwapResult.Unknown(String cause)) {
                        throw new IllegalStateException("the swap gave up: " + cause);
                    }
                    assertThat(results).singleElement().isInstanceOf(PointerStore.SwapResult.Applied.class);
                    assertThat(cutOff.changesAfter(before).join().changes())
                            .extracting(PointerStore.Change::key)
                            .contains("key" + before);
                    assertThat(group.read()).containsEntry("key" + before, "saved");
                });
            }
        }
    }

    @Test
    void followerThatCannotCallTheLeaderEitherIsPassedOver() throws IOException {
        try (PointerGroup group = PointerGroup.steady(folder, Map.of());
                ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            int leader = group.leader();
            ClusterConfig withoutLeader = withLeaderAt(group, leader, silent.getLocalPort());
            try (RemotePointerStore cutOff = new RemotePointerStore(withoutLeader, group.network)) {
                for (int follower : List.of((leader + 1) % 3, (leader + 2) % 3)) {
                    group.service(follower).learn(withoutLeader);
                    await("a barrier passes", () -> {
                        // Others' writes go on. A follower that applied nothing would start anew, and lose its place.
                        CompletableFuture<Long> barrier = cutOff.barrier();
                        while (!barrier.isDone()) {
                            group.store.barrier().join();
                        }
                        return barrier.join() > 0;
                    });
                    group.service(follower).learn(group.cluster);
                }
            }
        }
    }

    private static ClusterConfig withLeaderAt(PointerGroup group, int member, int pointerPort) {
        NodeConfig leader = group.node(member);
        NodeConfig moved = new NodeConfig(
                leader.id(),
                leader.roles(),
                leader.url(),
                leader.dir(),
                null,
                null,
                null,
                pointerPort,
                leader.raftPort());
        List<NodeConfig> nodes = group.cluster.nodes().stream()
                .map(node -> node.equals(leader) ? moved : node)
                .toList();
        return new ClusterConfig(group.cluster.folder(), nodes, group.cluster.settings());
    }

    @Test
    void machineRestoredFromWhenItWasTheOnlyMemberTakesNoSwapWithIt() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 1, Map.of())) {
            group.put("key", "kept");
            group.stop(0);
            group.saveDisk(0);
            group.start(0);
            group.awaitReady();
            group.want(0, 1, 2);
            group.start(1, 2);
            awaitVoters(group, 0, 1, 2);
            group.put("later", "kept");

            // Its cluster.json is as old as its disk, so it founds a group of its own. Twice, as it restarts.
            group.stop(0);
            group.rollBack(0);
            PointerGroup.Mirror mirror = group.new Mirror();
            await("the map is read", () -> mirror.catchUp(1));
            ClusterConfig grown = group.cluster.under(Membership.FAMILY
                    .decoder()
                    .apply(mirror.entries.get(Membership.FAMILY.key("")).value()));
            group.list(0);
            for (int start = 0; start < 2; start++) {
                group.start(0);
                group.awaitRole(0, "leader");
                group.stop(0);
            }

            // With no other leader about, the other machines still send it nothing.
            group.stop(1, 2);
            group.start(0);
            group.awaitReady();
            try (RemotePointerStore other = new RemotePointerStore(grown, group.network)) {
                assertThat(other.swap(List.of(PointerGroup.swap("astray", 0, "lost")))
                                .join())
                        .singleElement()
                        .isInstanceOf(SwapResult.Unknown.class);
            }

            group.list(0, 1, 2);
            group.stopAll();
            group.startAll();
            assertThat(group.read()).isEqualTo(Map.of("key", "kept", "later", "kept"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {Appender.STARTS, Appender.SENDS})
    void voterWhoseSenderRatisDroppedGetsEntriesAgain(String moment) throws IOException {
        AtomicBoolean dropped = new AtomicBoolean();
        CodeInjectionForTesting.put(moment, (_, follower, _) -> {
            if (follower.toString().equals("p3") && dropped.compareAndSet(false, true)) {
                throw new IllegalStateException("the newcomer's sender fails");
            }
            return false;
        });
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.want(0, 1, 2, 3);
            group.start(3);

            awaitVoters(group, 0, 1, 2, 3);

            assertThat(dropped).isTrue();
        } finally {
            CodeInjectionForTesting.remove(moment);
        }
    }

    /** With several groups, since a stall of the machine may end the change by chance, through an election or an idle moment. */
    @Test
    @KnownBug("faults4-2")
    void changeOfVotersEndsThoughItsNewcomerGoesAway() throws Exception {
        for (int round = 0; round < 5; round++) {
            CompletableFuture<Boolean> calledIn = new CompletableFuture<>();
            CompletableFuture<Boolean> gone = new CompletableFuture<>();
            CodeInjectionForTesting.put(
                    Appender.STARTS,
                    (_, follower, _) -> follower.toString().equals("p3") && calledIn.complete(true) && gone.join());
            Path own = Files.createDirectory(folder.resolve("round-" + round));
            try (PointerGroup group = PointerGroup.started(own, 3, Map.of())) {
                group.want(0, 1, 2, 3);
                group.start(3);
                await("the newcomer is called in", () -> {
                    group.put("key", "busy");
                    return calledIn.isDone();
                });
                CompletableFuture<?> stopping = CompletableFuture.runAsync(() -> group.stop(3));
                while (!stopping.isDone()) {
                    group.put("key", "busy");
                }
                gone.complete(true);
                group.want(0, 1, 2);

                assertThat(Soon.holds(Duration.ofSeconds(6), () -> {
                            group.put("key", "busy");
                            return !group.run(leaderOf(group, 0, 1, 2))
                                    .settledVoters()
                                    .isEmpty();
                        }))
                        .as("the change of voters has ended")
                        .isTrue();
            } finally {
                gone.complete(true);
                CodeInjectionForTesting.remove(Appender.STARTS);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"in its file", "among its saved members", "known only through a seed"})
    void memberIsForcedOnlyOnceTheOthersNoLongerWork(String othersAre) throws IOException {
        try (PointerGroup group = PointerGroup.steady(folder, Map.of())) {
            int leader = group.leader();
            int stopped = (leader + 1) % 3;
            MemberDisk disk = new MemberDisk(group.folder(stopped).resolve("pointer"));
            group.stop(stopped);
            disk.markForced();
            NodeConfig node = group.node(stopped);
            List<NodeConfig> seeds = switch (othersAre) {
                case "in its file" -> group.cluster.nodes();
                case "among its saved members" -> List.of(node);
                default -> List.of(node, group.node((leader + 2) % 3));
            };
            if (seeds.size() == 1) {
                List<Membership.Entry> all =
                        group.cluster.nodes().stream().map(NodeConfig::entry).toList();
                SavedMembers.of(group.cluster, node)
                        .write(new Membership(1, all, List.of("p0", "p1", "p2"), group.cluster.stores(), List.of()));
            }
            ClusterConfig file = new ClusterConfig(folder, seeds, Map.of());

            await("the command sees the others work", () -> !PointerService.force(file, node));
            assertThat(disk.isForced()).isFalse();

            group.stop((leader + 2) % 3);
            assertThat(PointerService.force(file, node)).isTrue();
            assertThat(disk.isForced()).isTrue();
        }
    }

    @Test
    @KnownBug("force-without-an-end")
    void forceThatWasNotUsedGivesUpNoWriteThatTheGroupSavedAfterIt() throws Exception {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.put("key", "kept");
            group.stop(2);
            group.crash(0, 1);
            PointerService.force(group.cluster, group.node(2));
            group.start(0, 1);
            group.awaitReady();
            group.put("later", "kept");
            group.stop(0, 1);
            group.wipe(1);

            group.start(1, 2);

            if (Soon.holds(Duration.ofSeconds(45), group.service(2)::isReady)) {
                assertThat(group.read().keySet())
                        .as("what it serves without the member that has all")
                        .contains("later");
            }
        }
    }

    private static int leaderOf(PointerGroup group, int... members) {
        int[] leader = {-1};
        await("a member leads", () -> {
            leader[0] = IntStream.of(members)
                    .filter(member ->
                            "leader".equals(group.service(member).status().get("role")))
                    .findAny()
                    .orElseThrow();
            return true;
        });
        return leader[0];
    }

    private static void awaitVoters(PointerGroup group, int... members) {
        List<String> ids =
                IntStream.of(members).mapToObj(member -> "p" + member).toList();
        await(
                "the voters are " + ids,
                () -> IntStream.of(members)
                        .mapToObj(group::service)
                        .allMatch(member ->
                                member.isReady() && ids.equals(member.status().get("voters"))));
    }
}
