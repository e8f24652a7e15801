package almanac.checker.nemesis;

import almanac.checker.workload.Cluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Planned stops of nodes that are safe to stop, and the commands that make them, mixed with faults. */
final class Stops {
    private static final int FAULTS_IN_A_COMMAND = 4;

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

    void restartUnderFaults() throws IOException, InterruptedException {
        underFaults(Kind.RESTART_UNDER_FAULTS.label(), 12_000, this::anyNode, "cluster", "restart");
    }

    /** Adds a member and removes an older one, often the leader. A change that gives up is finished as the docs say. */
    void replacePointerUnderFaults() throws IOException, InterruptedException {
        Node old = scene.random().nextBoolean() ? leader() : scene.oneOf("pointer");
        String roles = String.join(",", old.roles());
        int before = local.cluster().nodes().size();
        Supplier<Node> victims = () -> scene.random().nextBoolean() ? leader() : scene.oneOf("pointer");
        underFaults("add-under-faults", 8000, victims, "cluster", "add", roles);
        finishChange(before + 1, "cluster", "add", roles);
        underFaults("remove-under-faults", 4000, victims, "cluster", "remove", old.id());
        finishChange(before, "cluster", "remove", old.id());
        local.kill(List.of(old));
    }

    private void finishChange(int nodes, String... words) throws IOException, InterruptedException {
        local.operate("cluster", "restart", "--changed");
        scene.awaitWhole(true);
        if (local.cluster().nodes().size() != nodes) {
            local.operate(words);
            scene.awaitWhole(true);
        }
    }

    /** The command may give up. {@code up} must then make the cluster ready. */
    void underFaults(String label, int mostGapMillis, Supplier<Node> victims, String... words)
            throws IOException, InterruptedException {
        long start = scene.nowMicros();
        Command command = local.begin(words);
        for (int made = 0; made < FAULTS_IN_A_COMMAND; made++) {
            if (command.process().waitFor(Duration.ofMillis(scene.random().nextInt(2000, mostGapMillis)))) {
                break;
            }
            local.followProcesses();
            Node node = victims.get();
            if (local.isRunning(node)) {
                killOrPause(node);
            }
        }
        boolean finished = command.succeeds();
        local.operate("up");
        scene.note(label + (finished ? "" : "-given-up"), local.cluster().nodes(), start);
    }

    private Node leader() {
        return local.pointerLeader().orElseGet(() -> scene.oneOf("pointer"));
    }

    Node anyNode() {
        return scene.random().nextInt(5) == 0
                ? leader()
                : scene.oneOf("pointer", "store", "commit", "commit", "build", "serve", "serve");
    }

    void killOrPause(Node node) throws IOException, InterruptedException {
        new Faults(scene).make(scene.pick(List.of(Kind.KILL, Kind.PAUSE)), List.of(node));
    }

    private void startAgain(Node node) throws IOException, InterruptedException {
        local.awaitExit(node);
        local.start(node);
    }
}
