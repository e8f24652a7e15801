package almanac.checker.nemesis;

import almanac.checker.nemesis.DiskErrors.Errno;
import almanac.checker.workload.Cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Has a node's disk give errors, once or for a while, and records it. A committer has no files to fail. */
final class DiskFaults {
    private static final long HIT_PATIENCE_MICROS = 8_000_000;
    private static final long RECOVERY_PATIENCE_MICROS = 120_000_000;
    private static final int SECTOR_ROUNDS = 3;
    /** No node reads these again. */
    private static final Set<String> NOT_DATA = Set.of("node.log", "pid", "in_use.lock", "raft-meta", "raft-meta.conf");

    private final Scene scene;
    private final LocalCluster local;
    private final DiskErrors disk;
    private final Errno errno;

    DiskFaults(Scene scene) {
        this.scene = scene;
        local = scene.local();
        disk = local.diskErrors();
        errno = scene.pick(List.of(Errno.values()));
    }

    /** A few single errors, each in another kind of call. */
    void once() throws IOException, InterruptedException {
        Node node = anyNode();
        long start = scene.nowMicros();
        for (int calls : errno.calls) {
            disk.begin(node.folder(), errno, calls, scene.random().nextInt(3), 1);
            awaitHit(HIT_PATIENCE_MICROS / 3);
            disk.end();
        }
        end(Kind.DISK_ERROR, List.of(node), start);
    }

    void lasting() throws IOException, InterruptedException {
        Node node = anyNode();
        long start = scene.nowMicros();
        int calls = scene.random().nextBoolean() ? errno.allCalls() : scene.pick(errno.calls);
        disk.begin(node.folder(), errno, calls, 0, DiskErrors.ALWAYS);
        scene.sleep(8000, 15_000);
        end(Kind.FAILING_DISK, List.of(node), start);
    }

    /** A node may exit over an error as it starts, and is then started again. It may not stay unready. */
    void atStart() throws IOException, InterruptedException {
        Node node = anyNode();
        long start = scene.nowMicros();
        local.kill(List.of(node));
        disk.begin(node.folder(), errno, errno.allCalls(), scene.random().nextInt(20), scene.pick(List.of(1, 1, 10)));
        local.start(node);
        while (!local.isReady(node) && scene.nowMicros() - start < RECOVERY_PATIENCE_MICROS) {
            if (!local.isRunning(node)) {
                local.start(node);
            }
            Thread.sleep(200);
        }
        end(Kind.DISK_ERROR_AT_START, List.of(node), start);
    }

    /**
     * A node starts with a sector that stays unreadable, alone or with all others of its role. The cluster must become
     * whole with it. One file is spoilt after another, since most are read only at a start.
     */
    void badSector() throws IOException, InterruptedException {
        String role = scene.pick(List.of("pointer", "pointer", "store", "store", "serve"));
        Node node = scene.oneOf(local.cluster().withRole(role).isEmpty() ? "pointer" : role);
        for (int round = 0; round < SECTOR_ROUNDS; round++) {
            List<Node> stopped =
                    node.roles().contains("pointer") && scene.random().nextBoolean()
                            ? local.cluster().withRole("pointer")
                            : List.of(node);
            long start = scene.nowMicros();
            local.kill(stopped);
            Path file = anyFile(node.folder());
            // Headers are at the front, and the end of a log may never be read.
            long sectors = Math.ceilDiv(Files.size(file), DiskErrors.SECTOR_BYTES);
            disk.spoil(file, scene.random().nextBoolean() ? 0 : scene.random().nextLong(sectors));
            for (Node each : stopped) {
                local.start(each);
            }
            scene.awaitWhole(false);
            disk.end();
            scene.note(Kind.BAD_SECTOR.label(), stopped, start);
            System.out.println("  " + node.id() + "'s " + node.folder().relativize(file) + ", in " + disk.failedCalls()
                    + " reads");
        }
    }

    /** Each folder comes equally often, however many files it has. */
    private Path anyFile(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            Map<Path, List<Path>> byFolder = files.filter(file -> Files.isRegularFile(file)
                            && file.toFile().length() > 0
                            && !NOT_DATA.contains(file.getFileName().toString()))
                    .sorted()
                    .collect(Collectors.groupingBy(Path::getParent, TreeMap::new, Collectors.toList()));
            return scene.pick(scene.pick(List.copyOf(byFolder.values())));
        }
    }

    /** The leader dies while one follower lags and the other meets an error. They must elect one without it. */
    void inElection() throws IOException, InterruptedException {
        List<Node> members = local.cluster().withRole("pointer");
        Node leader = local.pointerLeader().orElse(members.getFirst());
        List<Node> followers =
                members.stream().filter(node -> !node.equals(leader)).toList();
        long start = scene.nowMicros();
        local.signal(followers.getLast(), "STOP");
        scene.sleep(500, 3000);
        local.kill(List.of(leader));
        disk.begin(
                followers.getFirst().folder().resolve("pointer"),
                errno,
                DiskErrors.SYNC,
                scene.random().nextInt(4),
                1);
        local.signal(followers.getLast(), "CONT");
        awaitHit(HIT_PATIENCE_MICROS);
        long failedAt = scene.nowMicros();
        while (!local.pointersAreReady(followers)) {
            if (scene.nowMicros() - failedAt > RECOVERY_PATIENCE_MICROS) {
                throw new BrokenClusterException("the two pointer nodes that are left elect no leader");
            }
            Thread.sleep(200);
        }
        local.start(leader);
        end(Kind.DISK_ERROR_IN_ELECTION, List.of(leader, followers.getFirst()), start);
    }

    private Node anyNode() {
        return scene.oneOf("pointer", "pointer", "store", "store", "build", "serve");
    }

    private void awaitHit(long patienceMicros) throws IOException, InterruptedException {
        long start = scene.nowMicros();
        while (disk.failedCalls() == 0 && scene.nowMicros() - start < patienceMicros) {
            Thread.sleep(50);
        }
    }

    private void end(Kind kind, List<Node> nodes, long startMicros) throws IOException {
        disk.end();
        scene.note(kind.label(), nodes, startMicros);
        System.out.println("  " + errno + ", at last in " + disk.failedCalls() + " calls");
    }
}
