package almanac.server.pointer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real processes under faults. For a longer run, set pointer.rounds, pointer.members and pointer.seed. */
class PointerFaultTest {
    private enum Fault {
        KILL_LEADER,
        FREEZE_LEADER,
        FILL_LEADERS_DISK,
        CRASH_BESIDE_A_LOST_MEMBER,
        CRASH_ALL,
        KILL_ALL,
        KILL_MAJORITY_TWICE
    }

    private final int members = Integer.getInteger("pointer.members", 3);
    private final Random random = new Random(Long.getLong("pointer.seed", 1));

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void counterStaysLinearizableUnderKillsFreezesWipesAndRollbacks() throws Exception {
        try (PointerGroup group = new PointerGroup(folder, members, Map.of("pointer_snapshot_bytes", "16000"));
                MemberProcesses processes =
                        new MemberProcesses(group, "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1")) {
            for (int member = 0; member < members; member++) {
                group.saveDisk(member);
            }
            processes.startAll();
            try (Counter counter = new Counter(group, 3)) {
                for (int round = 0; round < Integer.getInteger("pointer.rounds", 1); round++) {
                    for (Fault fault : shuffled(List.of(Fault.values()))) {
                        processes.awaitReady();
                        counter.awaitIncrements(20);
                        inject(fault, group, processes, counter);
                        processes.startAll();
                    }
                }
                processes.awaitReady();
                counter.awaitIncrements(20);
            }
        }
    }

    private void inject(Fault fault, PointerGroup group, MemberProcesses processes, Counter counter)
            throws IOException {
        int leader = processes.leader();
        switch (fault) {
            case KILL_LEADER -> {
                processes.kill(leader);
                spoilDisk(group, leader);
            }
            case FREEZE_LEADER -> {
                processes.freeze(leader);
                counter.awaitIncrements(100);
                group.saveDisk(leader);
                processes.thaw(leader);
            }
            case FILL_LEADERS_DISK -> {
                processes.limitFileBytes(leader, "1");
                PointerGroup.await(
                        "the member drops out",
                        () -> processes.reports().stream().anyMatch(report -> report.phase() != Report.Phase.RUNNING));
                counter.awaitIncrements(20);
                processes.limitFileBytes(leader, "unlimited");
            }
            case CRASH_BESIDE_A_LOST_MEMBER -> {
                int lost = (leader + 1) % members;
                processes.kill(lost);
                for (int member : List.of(leader, (leader + 2) % members)) {
                    counter.awaitIncrements(20);
                    processes.kill(member);
                    processes.start(member);
                }
                counter.awaitIncrements(20);
                spoilDisk(group, lost);
            }
            case CRASH_ALL -> {
                processes.kill(IntStream.range(0, members).toArray());
                spoilDisk(group, leader);
            }
            case KILL_ALL -> {
                processes.reboot(IntStream.range(0, members).toArray());
                spoilDisk(group, leader);
            }
            case KILL_MAJORITY_TWICE -> {
                int[] majority = someMajority();
                processes.reboot(majority);
                spoilDisk(group, majority[0]);
                long era = highestEra(processes);
                processes.startAll();
                PointerGroup.await("a cold start is under way", () -> highestEra(processes) > era);
                processes.reboot(someMajority());
            }
        }
    }

    private void spoilDisk(PointerGroup group, int member) throws IOException {
        if (random.nextBoolean()) {
            group.wipe(member);
        } else {
            group.rollBack(member);
        }
    }

    private int[] someMajority() {
        return shuffled(IntStream.range(0, members).boxed().toList()).stream()
                .limit(members / 2 + 1)
                .mapToInt(member -> member)
                .toArray();
    }

    private static long highestEra(MemberProcesses processes) {
        return processes.reports().stream()
                .mapToLong(report -> report.position().era())
                .max()
                .orElse(0);
    }

    private <T> List<T> shuffled(List<T> values) {
        List<T> copy = new ArrayList<>(values);
        Collections.shuffle(copy, random);
        return copy;
    }
}
