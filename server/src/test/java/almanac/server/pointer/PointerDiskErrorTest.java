package almanac.server.pointer;

import static almanac.server.pointer.PointerGroup.FOLLOWER_APPENDS;
import static almanac.server.pointer.PointerGroup.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One member meets a disk error while another is away, so that no quorum could admit it anew. */
class PointerDiskErrorTest {

    @TempDir
    Path folder;

    @AfterEach
    void removeFaults() {
        CodeInjectionForTesting.remove(FOLLOWER_APPENDS);
    }

    @Test
    void coldStartGoesOnFromTheOnlyWholeLogThoughItsMemberCannotWrite() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of());
                MemberProcesses members = new MemberProcesses(group, "-XX:TieredStopAtLevel=1")) {
            group.put("early", "kept");
            group.stopAll();
            group.saveDisk(1);
            group.startAll();
            group.stop(2);
            group.put("late", "kept");
            group.stopAll();
            group.rollBack(1);
            group.wipe(2);

            members.startWithAFullDisk(0);
            members.startAll();
            group.put("after", "kept");
            assertThat(group.read()).containsOnlyKeys("early", "late", "after");

            members.limitFileBytes(0, "unlimited");
            members.awaitReady();
        }
    }

    /** The thread that evicts the log's cache is made to ask for the log's lock just as it is told to end. */
    @Test
    void ratisThatClosesItselfWaitsForNoThreadThatNeedsItsLock() throws Exception {
        try (PointerGroup group = PointerGroup.started(folder, 1, Map.of())) {
            group.put("key", "kept");
            RaftServer.Division division = (RaftServer.Division) PointerGroup.field(group.run(0), "division");
            SegmentedRaftLog log = (SegmentedRaftLog) division.getRaftLog();
            CountDownLatch evicts = new CountDownLatch(1);
            CompletableFuture<Boolean> gotLock = new CompletableFuture<>();
            AwaitToRun eviction = new AwaitToRun("test", () -> {
                evicts.countDown();
                while (!Thread.currentThread().isInterrupted()) {
                    LockSupport.park();
                }
                gotLock.complete(
                        CompletableFuture.runAsync(() -> log.writeLock().close())
                                .orTimeout(30, TimeUnit.SECONDS)
                                .handle((_, failure) -> failure == null)
                                .join());
            });
            Field field = SegmentedRaftLog.class.getDeclaredField("cacheEviction");
            field.setAccessible(true);
            ((AwaitToRun) field.get(log)).close();
            field.set(log, eviction.start());
            await("it evicts", () -> {
                eviction.signal();
                return evicts.getCount() == 0;
            });

            division.close();

            assertThat(gotLock.join()).isTrue();
            assertThat(group.read()).containsEntry("key", "kept");
        }
    }

    @Test
    void coldStartEndsOnceAnyMajorityCanWriteAgain() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of());
                MemberProcesses members = new MemberProcesses(group, "-XX:TieredStopAtLevel=1")) {
            group.put("before", "kept");
            group.stopAll();
            for (int member = 0; member < 2; member++) {
                members.startWithAFullDisk(member);
            }
            members.startAll();
            await(
                    "all have tried",
                    () -> members.reports().stream()
                                    .filter(report -> report.turn() > 0)
                                    .count()
                            == 3);

            members.limitFileBytes(1, "unlimited");
            group.put("after", "kept");
            assertThat(group.read()).containsOnlyKeys("before", "after");
        }
    }

    @Test
    void forceEndsOnceAGroupWorksThoughItsMemberCannotWrite() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of());
                MemberProcesses members = new MemberProcesses(group, "-XX:TieredStopAtLevel=1")) {
            group.stop(0);
            MemberDisk disk = new MemberDisk(group.folder(0).resolve("pointer"));
            disk.markForced();
            assertThat(disk.isForced()).isTrue();

            members.startWithAFullDisk(0);

            await("the override has ended", () -> !disk.isForced());
            try (MemberCalls calls = new MemberCalls(group.network)) {
                assertThat(Report.read(group.post(calls, 0, Wire.REPORT, MemberCalls.EMPTY))
                                .ready())
                        .isFalse();
            }
        }
    }

    @Test
    void writesGoOnAfterTheOnlyElectableMemberFailsToSaveItsVote() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            int leader = group.leader();
            int ahead = (leader + 1) % 3;
            String behind = "p" + (leader + 2) % 3;
            CodeInjectionForTesting.put(FOLLOWER_APPENDS, (member, _, arguments) -> {
                if (member.toString().equals(behind)
                        && ((AppendEntriesRequestProto) arguments[1]).getEntriesCount() > 0) {
                    throw new IllegalStateException("this member is to lag");
                }
                return true;
            });
            group.put("before", "kept");
            // A folder in the draft's place fails the write, as a bad disk would.
            Files.createDirectory(group.files(ahead, "raft-meta").getFirst().resolveSibling("raft-meta.tmp"));
            group.stop(leader);
            removeFaults();

            group.put("after", "kept");
            assertThat(group.read()).isEqualTo(Map.of("before", "kept", "after", "kept"));
        }
    }

    @Test
    void memberWhoseLogFailedResumesWhileAnotherIsAway() throws IOException {
        try (PointerGroup group = new PointerGroup(folder, 3, Map.of());
                MemberProcesses members = new MemberProcesses(group, "-XX:TieredStopAtLevel=1")) {
            members.startAll();
            members.awaitReady();
            int failing = (members.leader() + 1) % 3;
            members.kill((failing + 1) % 3);
            group.put("before", "kept");
            members.limitFileBytes(failing, "1");
            await("it has stopped", () -> {
                group.store.barrier().exceptionally(_ -> 0L).join();
                return members.reports().stream().anyMatch(report -> report.phase() != Report.Phase.RUNNING);
            });
            members.limitFileBytes(failing, "unlimited");

            group.put("after", "kept");
            assertThat(group.read()).isEqualTo(Map.of("before", "kept", "after", "kept"));
        }
    }
}
