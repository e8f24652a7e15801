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
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    /** Swaps go on throughout, since Ratis also looks at a newcomer whenever it is idle. */
    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void changeOfVotersEndsThoughItsNewcomerGoesAway(int voters) throws Exception {
        int[] first = IntStream.range(0, voters).toArray();
        int[] all = IntStream.rangeClosed(0, voters).toArray();
        CompletableFuture<Boolean> calledIn = new CompletableFuture<>();
        CompletableFuture<Boolean> gone = new CompletableFuture<>();
        try (PointerGroup group = groupOf(voters)) {
            CodeInjectionForTesting.put(
                    Appender.STARTS,
                    (_, follower, _) ->
                            follower.toString().equals("p" + voters) && calledIn.complete(true) && gone.join());
            group.want(all);
            group.start(voters);
            awaitBusily(group, "the newcomer is called in", calledIn::isDone);
            CompletableFuture<?> stopping = CompletableFuture.runAsync(() -> group.stop(voters));
            awaitBusily(group, "it has stopped", stopping::isDone);
            gone.complete(true);

            awaitSettled(group, first);

            group.start(voters);
            awaitSettled(group, all);
        } finally {
            gone.complete(true);
            CodeInjectionForTesting.remove(Appender.STARTS);
        }
    }

    /** It runs and is wanted, so it is called again. The reconciler must get to plan in between. */
    @Test
    void changeOfVotersEndsThoughItsNewcomerAnswersOnlyHeartbeats() throws Exception {
        CompletableFuture<Boolean> calledIn = new CompletableFuture<>();
        CompletableFuture<Boolean> joined = new CompletableFuture<>();
        CompletableFuture<Boolean> lags = new CompletableFuture<>();
        AtomicBoolean isFaulty = new AtomicBoolean();
        CodeInjectionForTesting.put(PointerGroup.FOLLOWER_APPENDS, (member, _, arguments) -> {
            if (member.toString().equals("p2")
                    && isFaulty.get()
                    && Arrays.stream(arguments)
                            .anyMatch(argument ->
                                    argument instanceof AppendEntriesRequestProto call && call.getEntriesCount() > 0)) {
                calledIn.complete(true);
                throw new IllegalStateException("the newcomer takes no entry");
            }
            return false;
        });
        try (PointerGroup group = groupOf(2)) {
            isFaulty.set(true);
            CodeInjectionForTesting.put(
                    Appender.STARTS,
                    (_, follower, _) -> follower.toString().equals("p2") && joined.complete(true) && lags.join());
            group.want(0, 1, 2);
            group.start(2);
            awaitBusily(group, "the newcomer has its image", joined::isDone);
            // Ratis would take one for caught up that lacks fewer entries.
            IntStream.rangeClosed(0, RaftServerConfigKeys.STAGING_CATCHUP_GAP_DEFAULT)
                    .forEach(_ -> group.put("key", "busy"));
            lags.complete(true);
            awaitBusily(group, "the newcomer is called in", calledIn::isDone);

            awaitSettled(group, 0, 1);

            isFaulty.set(false);
            awaitSettled(group, 0, 1, 2);
        } finally {
            lags.complete(true);
            CodeInjectionForTesting.remove(Appender.STARTS);
            CodeInjectionForTesting.remove(PointerGroup.FOLLOWER_APPENDS);
        }
    }

    /** The member goes just as the entry with both lists of voters reaches a follower. */
    @ParameterizedTest
    @CsvSource({"3,4,newcomer", "4,5,leader", "4,3,leader"})
    void changeOfVotersEndsThoughAMemberGoesAwayInItsMidst(int before, int after, String victim) throws Exception {
        int[] wanted = IntStream.range(0, after).toArray();
        CompletableFuture<String> leader = new CompletableFuture<>();
        CompletableFuture<Boolean> gone = new CompletableFuture<>();
        CodeInjectionForTesting.put(PointerGroup.FOLLOWER_APPENDS, (_, sender, arguments) -> {
            if (Arrays.stream(arguments)
                    .anyMatch(argument -> argument instanceof AppendEntriesRequestProto call
                            && call.getEntriesList().stream()
                                    .anyMatch(entry ->
                                            entry.getConfigurationEntry().getOldPeersCount() > 0))) {
                leader.complete(sender.toString());
                gone.join();
            }
            return false;
        });
        try (PointerGroup group = PointerGroup.started(folder, before, Map.of("pointer_voters", "5"))) {
            int lost;
            try {
                group.want(wanted);
                group.start(wanted);
                await("the change is under way", leader::isDone);
                lost = victim.equals("leader") ? Integer.parseInt(leader.join().substring(1)) : before;
                CompletableFuture<?> stopping = CompletableFuture.runAsync(() -> group.stop(lost));
                Soon.holds(Duration.ofSeconds(2), stopping::isDone);
                gone.complete(true);
                stopping.join();
            } finally {
                gone.complete(true);
            }

            awaitSettled(group, wanted);
        } finally {
            CodeInjectionForTesting.remove(PointerGroup.FOLLOWER_APPENDS);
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

    /** One more has been a voter, and is stopped. So an even number are left, as in the middle of a replacement. */
    private PointerGroup groupOf(int voters) throws IOException {
        PointerGroup group = PointerGroup.started(folder, voters + 1, Map.of("pointer_voters", "5"));
        int[] left = IntStream.range(0, voters).toArray();
        group.stop(voters);
        group.want(left);
        awaitVoters(group, left);
        return group;
    }

    private static void awaitBusily(PointerGroup group, String what, BooleanSupplier condition) {
        await(what, () -> {
            group.put("key", "busy");
            return condition.getAsBoolean();
        });
    }

    /** As the reconciler sees it. */
    private static void awaitSettled(PointerGroup group, int... members) {
        List<String> ids =
                IntStream.of(members).mapToObj(member -> "p" + member).toList();
        awaitBusily(
                group,
                "the voters have settled as " + ids,
                () -> IntStream.of(members)
                        .mapToObj(group::service)
                        .anyMatch(member -> member != null && ids.equals(member.settledVoters())));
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
