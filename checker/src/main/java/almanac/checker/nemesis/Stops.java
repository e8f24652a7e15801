package almanac.checker.nemesis;

import almanac.checker.workload.Cluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Planned stops of nodes that are safe to stop, alone and mixed with faults. */
final class Stops {
    private static final int FAULTS_IN_A_RESTART = 4;

    private final Scene scene;
    private final LocalCluster local;

    Stops(Scene scene) {
        this.scene = scene;
        local = scene.local();
    }

    /** The record's fault lasts until the node is ready again, since its return can turn lookups away too. */
    void stop() throws IOException, InterruptedException {
        Node node = anyNode();
        long start = scene.nowMicros();
        local.signal(node, "TERM");
        startAgain(node);
        scene.awaitWhole(true);
        scene.note(Kind.STOP.label(), List.of(node), start);
    }

    /** Kills or freezes a node while it hands its work over. A frozen one goes on stopping when it wakes. */
    void interruptStop() throws IOException, InterruptedException {
        Node node = anyNode();
        long start = scene.nowMicros();
        local.signal(node, "TERM");
        scene.sleep(0, scene.pick(List.of(30, 300, 1500)));
        if (scene.random().nextBoolean()) {
            local.kill(List.of(node));
        } else {
            new Faults(scene).make(Kind.PAUSE, List.of(node));
        }
        startAgain(node);
        scene.note(Kind.INTERRUPTED_STOP.label(), List.of(node), start);
    }

    /** Kills or freezes a node of the same role, which is one that would take the work over. */
    void stopUnderFault() throws IOException, InterruptedException {
        Node node = anyNode();
        Node successor = scene.pick(local.cluster().withRole(node.roles().getFirst()).stream()
                .filter(other -> !other.equals(node))
                .toList());
        long start = scene.nowMicros();
        local.signal(node, "TERM");
        scene.sleep(0, scene.pick(List.of(10, 300)));
        killOrPause(successor);
        startAgain(node);
        scene.note(Kind.STOP_UNDER_FAULT.label(), List.of(node, successor), start);
    }

    /** The command may give up. {@code up} must then make the cluster whole. */
    void restartUnderFaults() throws IOException, InterruptedException {
        long start = scene.nowMicros();
        Command restart = local.begin("cluster", "restart");
        for (int made = 0; made < FAULTS_IN_A_RESTART; made++) {
            if (restart.process().waitFor(Duration.ofMillis(scene.random().nextInt(2000, 12_000)))) {
                break;
            }
            local.followProcesses();
            Node node = anyNode();
            if (local.isRunning(node)) {
                killOrPause(node);
            }
        }
        boolean finished = restart.succeeds();
        local.operate("up");
        scene.note(
                Kind.RESTART_UNDER_FAULTS.label() + (finished ? "" : "-given-up"),
                local.cluster().nodes(),
                start);
    }

    private Node anyNode() {
        return scene.random().nextInt(5) == 0
                ? local.pointerLeader().orElseGet(() -> scene.oneOf("pointer"))
                : scene.oneOf("pointer", "store", "commit", "commit", "build", "serve", "serve");
    }

    private void killOrPause(Node node) throws IOException, InterruptedException {
        new Faults(scene).make(scene.pick(List.of(Kind.KILL, Kind.PAUSE)), List.of(node));
    }

    private void startAgain(Node node) throws IOException, InterruptedException {
        local.awaitExit(node);
        local.start(node);
    }
}
