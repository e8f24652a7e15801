package almanac.server.pointer;

import static almanac.server.pointer.PointerGroup.FOLLOWER_APPENDS;
import static almanac.server.pointer.PointerGroup.await;
import static almanac.server.pointer.PointerGroup.field;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.format.bytes.Decoder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disks and connections that are slow or silent, but never fail. */
class PointerStallTest {
    private static final String LOG_WRITER_STARTS = "SegmentedRaftLogWorker.runWorker";

    @TempDir
    Path folder;

    @Test
    void slowLeaderHandsOverUnlessAllAreSlow() throws IOException {
        try (PointerGroup group = PointerGroup.steady(folder, Map.of())) {
            int leader = group.leader();
            int prompt = (leader + 2) % 3;
            group.service((leader + 1) % 3).setSlow(true);
            group.service(leader).setSlow(true);
            group.awaitRole(prompt, "leader");
            await(
                    "it knows that the others are slow",
                    () -> ((Census) field(field(group.service(prompt), "member"), "census"))
                                    .others().stream().filter(Report::slow).count()
                            == 2);

            Object term = group.service(prompt).status().get("term");
            group.service(prompt).setSlow(true);
            for (int put = 0; put < 300; put++) {
                group.put("key", "value");
            }
            assertThat(group.service(prompt).status()).containsEntry("term", term);
        }
    }

    @AfterEach
    void removeFaults() {
        CodeInjectionForTesting.remove(LOG_WRITER_STARTS);
        CodeInjectionForTesting.remove(FOLLOWER_APPENDS);
    }

    @Test
    void leaderWhoseDiskStallsMakesWayForAnother() throws IOException {
        List<CompletableFuture<Boolean>> disks =
                Stream.generate(CompletableFuture<Boolean>::new).limit(3).toList();
        CodeInjectionForTesting.put(
                LOG_WRITER_STARTS,
                (member, _, _) -> disks.get(Integer.parseInt(member.toString().substring(1)))
                        .join());
        try (PointerGroup group = new PointerGroup(folder, 3, Map.of())) {
            try {
                group.start(0, 1, 2);
                int stalled = group.leader();
                IntStream.range(0, 3)
                        .filter(member -> member != stalled)
                        .forEach(member -> disks.get(member).complete(true));

                group.put("key", "kept");
                assertThat(group.read()).isEqualTo(Map.of("key", "kept"));
            } finally {
                disks.forEach(disk -> disk.complete(true));
            }
        }
    }

    @Test
    void followerWhoseDiskHangsStandsInForNobodyAndThenCountsAsAbsent() throws Exception {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of("pointer_election_millis", "1000"))) {
            int leader = group.leader();
            int hung = (leader + 1) % 3;
            RaftRun run = group.run(hung);
            synchronized (lockAfterEachSync(run)) {
                await("its log has stalled", () -> {
                    group.put("key", "kept");
                    return run.isStalled();
                });
                await(
                        "the leader is needed",
                        () -> group.service(leader).status().get("safe_to_stop").equals(false));

                group.service(hung).watchDisk(() -> true);
                await(
                        "it is absent",
                        () -> group.service(leader).status().get("absent").equals(List.of("p" + hung)));
            }
            group.service(hung).watchDisk(() -> false);
            await(
                    "it stands in again",
                    () -> group.service(leader).status().get("safe_to_stop").equals(true));
        }
    }

    @Test
    void memberResumesThoughItsJoinMetADiskThatHadJustHung() throws Exception {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.crash(0);
            group.put("before", "kept");
            CompletableFuture<String> hung = new CompletableFuture<>();
            // Whichever of the two others follows takes nothing from the join on, which the leader has logged.
            CodeInjectionForTesting.put(FOLLOWER_APPENDS, (member, _, arguments) -> {
                if (hasJoin((AppendEntriesRequestProto) arguments[1])) {
                    hung.complete(member.toString());
                }
                if (hung.getNow("").equals(member.toString())) {
                    throw new IllegalStateException("its disk hangs");
                }
                return true;
            });
            group.start(0);
            await("the join has met that disk", () -> {
                if (group.run(0) != null && !hung.isDone()) {
                    // It saw no leader in time, and resumed without asking.
                    group.crash(0);
                    group.start(0);
                }
                return hung.isDone();
            });
            group.stop(Integer.parseInt(hung.join().substring(1)));

            ComebackTest.awaitReadyOrWaiting(group, 0);

            assertThat(group.service(0).status()).doesNotContainEntry("role", "waiting");
            group.put("after", "kept");
            assertThat(group.read()).containsOnlyKeys("before", "after");
        }
    }

    private static boolean hasJoin(AppendEntriesRequestProto request) {
        Map<String, Long> runs = new HashMap<>();
        request.getEntriesList().forEach(entry -> Runs.raise(runs, MapStateMachine.swapsIn(entry)));
        return !runs.isEmpty();
    }

    /** The log's writer needs it. */
    private static Object lockAfterEachSync(RaftRun run) throws ReflectiveOperationException {
        RaftServer.Division division = (RaftServer.Division) field(run, "division");
        return field(field(division.getRaftLog(), "fileLogWorker"), "writeTasks");
    }

    @Test
    void leaderWhoseDiskStallsInASnapshotMakesWayToo() throws Exception {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of("pointer_snapshot_bytes", "65536"))) {
            int stalled = group.leader();
            // Opening a pipe for writing blocks until it has a reader.
            Path draft = group.files(stalled, "snapshot").getFirst().resolveSibling("snapshot.new");
            assertThat(new ProcessBuilder("mkfifo", draft.toString()).start().waitFor())
                    .isZero();
            Object member = field(group.service(stalled), "member");
            RaftServer.Division division = (RaftServer.Division) field(((Member) member).run(), "division");
            group.put("large", "x".repeat(65536));
            await(
                    "the snapshot is stuck",
                    () -> Arrays.stream(((Thread) field(member, "thread")).getStackTrace())
                            .anyMatch(frame -> frame.getMethodName().equals("writeSnapshot")));
            try {
                // The log's writer needs this lock after each sync.
                synchronized (field(field(division.getRaftLog(), "fileLogWorker"), "writeTasks")) {
                    group.put("first", "kept");
                    group.put("second", "kept");
                    assertThat(group.read()).containsKeys("first", "second");
                }
            } finally {
                Path pipe = Files.move(draft, folder.resolve("pipe"));
                FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)
                        .close();
            }
        }
    }

    @Test
    void memberJoinsAGroupThatIsSlowToCommit() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            int restarted = (group.leader() + 1) % 3;
            group.stop(restarted);
            Executor slowSync = CompletableFuture.delayedExecutor(2 * MemberCalls.ANSWER_MILLIS, TimeUnit.MILLISECONDS);
            CodeInjectionForTesting.put(
                    FOLLOWER_APPENDS,
                    (_, _, arguments) -> ((AppendEntriesRequestProto) arguments[1]).getEntriesCount() > 0
                            && CompletableFuture.supplyAsync(() -> true, slowSync)
                                    .join());

            group.start(restarted);
            group.awaitReady();
            assertThat(group.service(restarted).status()).containsEntry("era", 2L);
        }
    }

    @Test
    void leaderReplacesConnectionsThatWentSilentWithTheirMachine() throws IOException {
        try (PointerGroup group = PointerGroup.steady(folder, Map.of())) {
            int restarted = (group.leader() + 1) % 3;
            group.stop(restarted);
            ServerSocket port = new ServerSocket(group.node(restarted).raftPort(), 2, InetAddress.getLoopbackAddress());
            port.setSoTimeout(60_000);
            // One connection is for entries, and one for heartbeats. Neither is ever answered or closed.
            try (port;
                    Socket _ = port.accept();
                    Socket _ = port.accept()) {
                port.close();
                group.start(restarted);
                group.awaitReady();
                assertThat(group.service(restarted).status()).containsEntry("role", "follower");
            }
        }
    }

    @Test
    void readersGetEverySwapPastAFollowerThatStandsStill() throws IOException {
        try (PointerGroup group = PointerGroup.steady(folder, Map.of("pointer_leader_feed_rate", "0"))) {
            String stalled = "p" + (group.leader() + 1) % 3;
            CompletableFuture<Boolean> thawed = new CompletableFuture<>();
            CodeInjectionForTesting.put(
                    FOLLOWER_APPENDS, (member, _, _) -> !member.toString().equals(stalled) || thawed.join());
            try {
                // Each reader starts at a follower of its own choice.
                for (int reader = 0; reader < 10; reader++) {
                    String value = "v" + reader;
                    group.checkInTime(() -> {
                        try (RemotePointerStore store = new RemotePointerStore(group.cluster, group.network)) {
                            long before = store.barrier().join();
                            group.put("key", value);
                            assertThat(store.changesAfter(before).join().changes())
                                    .extracting(Change::key)
                                    .contains("key");
                        }
                    });
                }
            } finally {
                thawed.complete(true);
            }
        }
    }

    @Test
    void followerGivesTheFeedOnlyToReadersOfItsOwnGroup() throws Exception {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of());
                MemberCalls calls = new MemberCalls(group.network)) {
            int follower = (group.leader() + 1) % 3;
            long groupId = group.run(follower).map().position().groupId();
            long before = group.store.barrier().join();
            group.put("key", "kept");
            String uri = Wire.CHANGES + "?after=" + before + "&least=0&group=";
            LongFunction<Changes> ask =
                    id -> Wire.readChanges(new Decoder(group.post(calls, follower, uri + id, MemberCalls.EMPTY)));
            await(
                    "the follower has the swap",
                    () -> ask.apply(groupId).changes().getFirst().key().equals("key"));
            assertThatThrownBy(() -> ask.apply(groupId + 1)).hasMessageContaining("503");
        }
    }
}
