package almanac.server.pointer;

import static almanac.server.pointer.PointerGroup.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.port.PointerStore.Changes;
import almanac.reference.KnownBug;
import almanac.server.identity.Inquest;
import almanac.server.identity.Point;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComebackTest {
    private static final Voters THREE = Voters.of(List.of("a", "b", "c"));
    private static final Voters FIVE = Voters.of(List.of("a", "b", "c", "d", "e"));

    @TempDir
    Path folder;

    @Test
    void writesGoOnAfterRestartsBesideALostMember() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.stop(2);
            group.put("first", "kept");
            group.crash(1);
            group.start(1);
            group.put("second", "kept");
            group.crash(0, 1);
            group.start(0, 1);
            group.put("third", "kept");

            assertThat(group.read()).containsOnlyKeys("first", "second", "third");
        }
    }

    @Test
    void writesGoOnAfterRestartsInTheMiddleOfALostMembersRemoval() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            dropTwo(group);
            group.crash(0, 1);
            endWithinTheChange(group, 0);
            endWithinTheChange(group, 1);

            group.start(0, 1);
            group.put("after", "kept");

            awaitTwoVoters(group);
            assertThat(group.read()).containsOnlyKeys("before", "after");
        }
    }

    @Test
    void oneOfTwoThatAreLeftMayRebootWithADiskFromBeforeTheLoss() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.crash(1);
            group.saveDisk(1);
            group.startAll();
            dropTwo(group);
            group.stop(1);
            group.rollBack(1);

            group.start(1);
            group.put("after", "kept");

            assertThat(group.read()).containsOnlyKeys("before", "after");
        }
    }

    @Test
    void writesGoOnAfterPlannedRebootsBesideALostMember() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            loseTwoLongAgo(group);

            for (int member = 0; member < 2; member++) {
                stopWithAReceipt(group, member);
                group.start(member);
                group.put("after " + member, "kept");
            }

            assertThat(group.read()).containsOnlyKeys("key", "after 0", "after 1");
        }
    }

    @Test
    void receiptThatComesBackWithAnOldDiskGetsNoPledge() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            loseTwoLongAgo(group);
            Path receipt = stopWithAReceipt(group, 1);
            byte[] saved = Files.readAllBytes(receipt);
            group.saveDisk(1);
            group.start(1);
            group.awaitReady();
            group.startAll();
            leaveTheLastSwapOnlyOnOneAndTwo(group);

            group.proofs(1).forget();
            group.rollBack(1);
            Files.write(receipt, saved);

            assertWaitsForTwo(group);
        }
    }

    @Test
    void rolledBackDiskDoesNotComeBack() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.crash(1);
            group.saveDisk(1);
            group.startAll();
            leaveTheLastSwapOnlyOnOneAndTwo(group);
            group.rollBack(1);

            assertWaitsForTwo(group);
        }
    }

    @Test
    void diskThatLacksOnlyTheLastSwapDoesNotComeBack() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.put("key", "old");
            group.saveDisk(1);
            leaveTheLastSwapOnlyOnOneAndTwo(group);
            group.rollBack(1);

            assertWaitsForTwo(group);
        }
    }

    @Test
    @KnownBug("resumed-vm-rolls-back-the-proof")
    void machineThatIsRolledBackWithItsMemoryLosesNoSwap() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.put("key", "old");
            byte[] pledge = group.proofs(1).read(Pledge.FILE).orElseThrow().array();
            group.saveDisk(1);
            leaveTheLastSwapOnlyOnOneAndTwo(group);
            group.rollBack(1);
            group.proofs(1).begin(Pledge.FILE, pledge);

            group.start(0, 1);
            awaitReadyOrWaiting(group, 1);
            if (group.service(1).status().get("role").equals("waiting")) {
                group.startAll();
            }

            assertThat(group.read()).isEqualTo(Map.of("key", "new"));
        }
    }

    @Test
    @KnownBug("restart-beside-lost-member")
    void voterComesBackFromAPowerCutBesideALostOne() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.stop(2);
            group.put("key", "kept");
            group.stop(1);

            group.start(1);
            awaitReadyOrWaiting(group, 1);

            assertThat(group.service(1).isReady()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void pledgeFromBeforeAJoinIsVoid(boolean onAnotherMachine) throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.crash(1);
            group.saveDisk(1);
            byte[] left = group.proofs(1).read("pointer").orElseThrow().array();
            if (onAnotherMachine) {
                group.proofs(1).forget();
            } else {
                // So that it can't resume in place of the join.
                group.wipe(1);
            }
            group.startAll();
            leaveTheLastSwapOnlyOnOneAndTwo(group);
            group.rollBack(1);
            group.proofs(1).begin("pointer", left);

            assertWaitsForTwo(group);
        }
    }

    @Test
    void claimReachesNoRunThatWasBegunWithoutItsPledge() {
        long own = Runs.after(0, 1);
        assertThat(own).isEqualTo(1);
        assertThat(Runs.after(own, own + 5)).as("after requests that were lost").isEqualTo(own + 1);

        long elsewhere = Runs.after(own, Runs.NO_CLAIM);
        assertThat(elsewhere).isGreaterThan(own + Runs.SERIES);
        assertThat(Runs.after(elsewhere, own + 1)).isGreaterThan(elsewhere + Runs.SERIES);
        assertThat(Runs.after(own, own)).as("by an old copy of the pledge").isEqualTo(elsewhere);
    }

    @Test
    void memberKeepsItsPledgeWhileAWordIsLate() throws Exception {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            dropTwo(group);
            group.crash(1);
            ThreadPoolExecutor words = (ThreadPoolExecutor)
                    PointerGroup.field(PointerGroup.field(group.service(0), "endpoint"), "imageThread");
            CompletableFuture<Boolean> thawed = new CompletableFuture<>();
            words.execute(thawed::join);
            try {
                group.start(1);
                await(
                        "it has asked thrice, or given up",
                        () -> words.getQueue().size() >= 3
                                || group.service(0).status().get("era").equals(3L));
            } finally {
                thawed.complete(true);
            }

            group.awaitReady();
            assertThat(group.service(1).status()).containsEntry("era", 2L);
        }
    }

    @Test
    void membersOfAnEraThatTheStoreHasLeftDoNotComeBack() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.crash(0, 1, 2);
            PointerService.Approval movedOn = new PointerService.Approval() {
                @Override
                public Inquest.Findings approve(Changes map, boolean forced, @Nullable Point shown) {
                    return Inquest.Findings.NONE;
                }

                @Override
                public boolean isOfLatestEra(Changes map) {
                    return false;
                }
            };
            group.start(0, movedOn);
            group.start(1, movedOn);

            assertThatThrownBy(group.store.barrier()::join).hasMessageContaining("unavailable");
        }
    }

    @Test
    void pledgesOfAMajorityNameTheTermOfEachSwap() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.crash(2);
            long term = (long) group.service(0).status().get("term");
            group.put("key", "value");
            group.crash(0, 1);

            for (int member = 0; member < 2; member++) {
                Pledge.Left left = Pledge.leftIn(group.proofs(member)).orElseThrow();
                assertThat(left.term()).isGreaterThanOrEqualTo(term);
            }
        }
    }

    @Test
    void voterThatKnowsOfALaterRunConfirmsNoEarlierOne() {
        Word self = new Word("a", 7, 1, THREE, Map.of("a", 1L));

        assertThat(self.isConfirmedBy(List.of())).isFalse();
        assertThat(self.isConfirmedBy(List.of(new Word("b", 7, 0, THREE, Map.of()))))
                .isTrue();
        assertThat(self.isConfirmedBy(List.of(new Word("b", 8, 0, THREE, Map.of()))))
                .isFalse();
        assertThat(self.isConfirmedBy(List.of(new Word("b", 7, 0, THREE, Map.of("a", 2L)))))
                .isFalse();
    }

    @Test
    void wordOfASucceededRunCountsForNothing() {
        Word self = new Word("a", 7, 0, FIVE, Map.of());
        Word succeeded = new Word("b", 7, 0, FIVE, Map.of());
        Word knowing = new Word("c", 7, 0, FIVE, Map.of("b", 1L));

        assertThat(self.isConfirmedBy(List.of(succeeded, knowing))).isFalse();
        assertThat(self.isConfirmedBy(List.of(succeeded, knowing, new Word("d", 7, 0, FIVE, Map.of()))))
                .isTrue();
    }

    @Test
    void majorityIsNeededOfEveryListOfVotersThatIsNamed() {
        Word self = new Word("a", 7, 0, THREE, Map.of());
        Word later = new Word("b", 7, 0, new Voters(List.of("a", "b", "c", "d"), THREE.now()), Map.of());

        assertThat(self.isConfirmedBy(List.of(later))).isFalse();
    }

    @Test
    void formerVoterWithAnOldListHoldsNobodyUp() {
        Word former = new Word("x", 7, 0, Voters.of(List.of("a", "x", "y", "z")), Map.of());
        Word self = new Word("a", 7, 0, THREE, Map.of());

        assertThat(self.isConfirmedBy(List.of(former, new Word("b", 7, 0, THREE, Map.of()))))
                .isTrue();
        assertThat(self.isConfirmedBy(List.of(former))).isFalse();
    }

    @Test
    void pledgeThatIsDeletedUnderItsProcessIsMadeAgain() throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, 3, Map.of())) {
            group.stop(2);
            group.proofs(1).drop(Pledge.FILE);
            await("it is back", () -> Pledge.leftIn(group.proofs(1)).isPresent());
            group.put("first", "kept");

            group.crash(1);
            group.start(1);
            group.put("second", "kept");

            assertThat(group.read()).containsOnlyKeys("first", "second");
        }
    }

    /** Or until it has given up resuming. */
    static void awaitReadyOrWaiting(PointerGroup group, int member) {
        try (MemberCalls calls = new MemberCalls(group.network)) {
            await("it has decided", () -> {
                Report report = calls.report(group.node(member)).join();
                return report.ready() || report.phase() == Report.Phase.WAITING;
            });
        }
    }

    /** New processes that have never seen it take it for lost at once. */
    private static void loseTwoLongAgo(PointerGroup group) {
        group.stop(2);
        group.crash(0, 1);
        group.start(0, 1);
        group.put("key", "old");
    }

    /** A member leaves its pledge only with one that its last poll found running, and that answers at once. */
    private Path stopWithAReceipt(PointerGroup group, int member) throws IOException {
        Path receipt = folder.resolve(group.node(member).id()).resolve("receipt");
        await("it has left its pledge", () -> {
            group.start(member);
            group.awaitReady();
            group.put("key", "old");
            group.stopAsPlanned(member);
            return Files.exists(receipt);
        });
        group.proofs(member).forget();
        return receipt;
    }

    private static void dropTwo(PointerGroup group) throws IOException {
        group.stop(2);
        group.put("before", "kept");
        group.want(0, 1);
        awaitTwoVoters(group);
    }

    private static void awaitTwoVoters(PointerGroup group) {
        await(
                "p2 has no vote",
                () -> Stream.of(0, 1)
                        .allMatch(member ->
                                group.service(member).status().get("voters").equals(List.of("p0", "p1"))));
    }

    /** Leaves a stopped member's disk and pledge as a crash would, just after the entry that names both lists of voters. */
    private static void endWithinTheChange(PointerGroup group, int member) throws IOException {
        Path snapshot = group.files(member, "snapshot").getFirst();
        MemberDisk disk = new MemberDisk(snapshot.getParent().getParent());
        Image image = disk.snapshot().orElseThrow();
        List<LogEntryProto> entries = disk.entriesAfter(new Promises(new Admission(List.of(), image), 0, 0));
        while (entries.getLast().getConfigurationEntry().getOldPeersCount() == 0) {
            entries.removeLast();
        }
        disk.install(image, entries);
        Pledge.Left left = Pledge.leftIn(group.proofs(member)).orElseThrow();
        var _ = new Pledge(
                group.proofs(member),
                left.run(),
                left.term(),
                disk.load().orElseThrow().position(),
                List.of());
    }

    private static void leaveTheLastSwapOnlyOnOneAndTwo(PointerGroup group) {
        group.crash(0);
        group.put("key", "new");
        group.crash(1, 2);
    }

    private static void assertWaitsForTwo(PointerGroup group) {
        group.start(0, 1);
        await("p1 waits", () -> group.service(1).status().get("absent").equals(List.of("p2")));
        assertThatThrownBy(group.store.barrier()::join).hasMessageContaining("unavailable");

        group.startAll();
        assertThat(group.read()).isEqualTo(Map.of("key", "new"));
    }
}
