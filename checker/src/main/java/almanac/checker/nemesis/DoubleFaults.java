package almanac.checker.nemesis;

import almanac.checker.workload.Cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Restarts processes, as a supervisor would, while other nodes are away. */
record DoubleFaults(Scene scene) {
    private static final Duration READY_LIMIT = Duration.ofMinutes(1);

    private static final String BORROWED = "has borrowed the map";

    /** A process beside the gap must come back with its own disk. With an old one it waits, and nothing may be lost. */
    void besideLost() throws IOException, InterruptedException {
        LocalCluster local = scene.local();
        Node restarted = scene.oneOf("pointer", "store");
        List<Node> lost = lostBeside(restarted);
        Path saved = restarted.folder().resolveSibling(restarted.id() + ".saved");
        local.signal(restarted, "STOP");
        local.run(List.of("cp", "-a", restarted.folder().toString(), saved.toString()));
        local.signal(restarted, "CONT");
        scene.awaitWhole(false);

        long start = scene.nowMicros();
        local.kill(lost);
        scene.sleep(4000, 8000);
        scene.note("lose-some", lost, start);
        start = scene.nowMicros();
        local.kill(List.of(restarted));
        local.start(restarted);
        long deadline = System.nanoTime() + READY_LIMIT.toNanos();
        while (!local.isReady(restarted)) {
            if (System.nanoTime() - deadline > 0) {
                throw new BrokenClusterException(restarted.id() + " doesn't come back beside the lost nodes");
            }
            Thread.sleep(100);
        }
        scene.note("restart-beside-lost", List.of(restarted), start);

        scene.sleep(3000, 5000);
        start = scene.nowMicros();
        local.kill(List.of(restarted));
        local.run(List.of("rm", "-r", restarted.folder().toString()));
        Files.move(saved, restarted.folder());
        local.start(restarted);
        scene.sleep(12_000, 15_000);
        // With more pointer nodes than three, or a bucket, it may have caught up from a majority.
        if (restarted.roles().contains("store") && local.isReady(restarted)) {
            throw new BrokenClusterException(restarted.id() + " is ready with an old disk, beside the lost nodes");
        }
        for (Node node : lost) {
            local.start(node);
        }
        scene.note(
                "old-disk-beside-lost",
                Stream.concat(Stream.of(restarted), lost.stream()).toList(),
                start);
    }

    void killMost() throws IOException, InterruptedException {
        List<Node> nodes = new ArrayList<>(scene.local().cluster().nodes());
        Collections.shuffle(nodes, scene.random());
        new Faults(scene).make(Kind.KILL_MOST, nodes.subList(0, Math.max(2, 3 * nodes.size() / 4)));
    }

    /**
     * All copies restart, and must then answer from their own disks. Those that die with the store have had no time to keep their
     * newest edits, so they may refuse instead, but not go back.
     */
    void restartCopyInOutage() throws IOException, InterruptedException {
        LocalCluster local = scene.local();
        List<Node> down =
                local.cluster().withRole(local.s3().isPresent() ? "pointer" : scene.pick(List.of("pointer", "store")));
        List<Node> serving = new ArrayList<>(local.cluster().withRole("serve"));
        serving.removeAll(down);
        long start = scene.nowMicros();
        local.kill(down);
        // Some node must live on with the whole map.
        boolean hasLender = !down.containsAll(local.cluster().withRole("commit"));
        List<Node> restarted = hasLender || serving.isEmpty() ? serving : List.of(scene.pick(serving));
        long borrowed = local.countLogLines("serve", BORROWED);
        boolean atOnce = scene.random().nextBoolean();
        if (!atOnce) {
            scene.sleep(6000, 8000);
        }
        long killed = scene.nowMicros();
        local.kill(restarted);
        for (Node node : restarted) {
            local.start(node);
        }
        long deadline = System.nanoTime() + READY_LIMIT.toNanos();
        while (hasLender && local.countLogLines("serve", BORROWED) < borrowed + restarted.size()) {
            if (System.nanoTime() - deadline > 0) {
                throw new BrokenClusterException("a restarted serving node borrows no map");
            }
            Thread.sleep(200);
        }
        scene.sleep(5000, 6000);
        long loaded = scene.nowMicros();
        scene.sleep(6000, 10_000);
        scene.note(atOnce ? "restart-at-outage" : "restart-later-in-outage", restarted, killed);
        if (hasLender && !(atOnce && down.getFirst().roles().contains("store"))) {
            scene.note("restarted-in-outage", restarted, loaded);
        }
        for (Node node : down) {
            local.start(node);
        }
        scene.note(Kind.RESTART_IN_OUTAGE.label(), down, start);
    }

    /** Another zone, or without zones another node of each role that keeps data. */
    private List<Node> lostBeside(Node kept) {
        List<Node> others = scene.local().cluster().nodes().stream()
                .filter(node -> !node.equals(kept)
                        && (kept.zone().isEmpty() || !node.zone().equals(kept.zone())))
                .toList();
        if (!kept.zone().isEmpty()) {
            String zone = scene.pick(others).zone();
            return others.stream().filter(node -> node.zone().equals(zone)).toList();
        }
        return Stream.of("pointer", "store")
                .flatMap(role -> others.stream()
                        .filter(node -> node.roles().contains(role))
                        .limit(1))
                .distinct()
                .toList();
    }
}
