package almanac.checker.nemesis;

import almanac.checker.workload.Cluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Adds a spare, and kills or freezes an older node for so long that the cluster replaces it, with nobody acting. Another node
 * then restarts beside the gap, and the old one returns, with or without its disk.
 */
record LostNode(Scene scene, String role) {
    static final int REPLACE_AFTER_SECONDS = 20;
    private static final Duration HEALING_LIMIT = Duration.ofMinutes(3);

    private static final Duration QUIET = Duration.ofSeconds(5);
    private static final String STEP = "The members have changed";

    void run() throws IOException, InterruptedException {
        LocalCluster local = scene.local();
        Node lost = role.equals("pointer") ? leader() : scene.oneOf(role);
        String roles = String.join(",", lost.roles());
        scene.command(
                "add-" + roles,
                List.of(),
                "cluster",
                "add",
                roles + (lost.zone().isEmpty() ? "" : "@" + lost.zone()));
        scene.awaitWhole(true);
        List<Node> others = local.cluster().withRole(role).stream()
                .filter(node -> !node.equals(lost))
                .toList();

        long start = scene.nowMicros();
        boolean frozen = scene.random().nextBoolean();
        local.signal(lost, frozen ? "STOP" : "KILL");
        strikeAfterEachStep(lost, others);
        await(others.getFirst(), lost, "replaced");
        new Faults(scene).make(Kind.KILL, List.of(scene.pick(others)));
        await("the others are ready without " + lost.id(), () -> others.stream().allMatch(local::isReady));

        if (frozen) {
            local.signal(lost, "CONT");
        } else {
            if (scene.random().nextBoolean()) {
                local.run(List.of("rm", "-r", lost.folder().toString()));
            }
            local.start(lost);
        }
        await(others.getFirst(), lost, "staying");
        scene.note("lose-" + role + (frozen ? "-frozen" : ""), List.of(lost), start);
        scene.awaitWhole(true);
        Node removed = scene.pick(others);
        scene.command("remove-" + roles, List.of(removed), "cluster", "remove", removed.id());
    }

    /** The leader logs each step. Then it, or another node of the lost one's role, is paused or restarted. */
    private void strikeAfterEachStep(Node lost, List<Node> others) throws IOException, InterruptedException {
        LocalCluster local = scene.local();
        long deadline = System.nanoTime() + HEALING_LIMIT.toNanos();
        long steps = local.countLogLines("pointer", STEP);
        Thread.sleep(Duration.ofSeconds(REPLACE_AFTER_SECONDS - 2));
        long quietUntil = System.nanoTime() + QUIET.toNanos();
        Node leader = local.pointerLeader().orElse(others.getFirst());
        while (System.nanoTime() - deadline < 0) {
            long now = local.countLogLines("pointer", STEP);
            if (now > steps) {
                steps = now;
                strike(scene.random().nextBoolean() ? leader : scene.pick(others));
                quietUntil = System.nanoTime() + QUIET.toNanos();
            } else if (System.nanoTime() - quietUntil > 0) {
                // With a node frozen each of these takes a second, in which a step would go by.
                if (local.membershipOf(lost, others.getFirst()).equals("replaced")) {
                    return;
                }
                leader = local.pointerLeader().orElse(leader);
                quietUntil = System.nanoTime() + QUIET.toNanos();
            }
            Thread.sleep(50);
        }
    }

    private void strike(Node victim) throws IOException, InterruptedException {
        if (scene.random().nextInt(3) == 0) {
            new Faults(scene).make(Kind.PAUSE, List.of(victim));
            return;
        }
        long start = scene.nowMicros();
        scene.local().kill(List.of(victim));
        scene.local().start(victim);
        await(
                victim.id() + " is ready again in the midst of a replacement",
                () -> scene.local().isReady(victim));
        scene.note("restart-in-replacement", List.of(victim), start);
    }

    private Node leader() {
        return scene.local().pointerLeader().orElseGet(() -> scene.oneOf("pointer"));
    }

    private void await(Node asked, Node node, String membership) throws BrokenClusterException, InterruptedException {
        await(
                node.id() + " is " + membership,
                () -> scene.local().membershipOf(node, asked).equals(membership));
    }

    private static void await(String what, BooleanSupplier condition)
            throws BrokenClusterException, InterruptedException {
        long deadline = System.nanoTime() + HEALING_LIMIT.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                throw new BrokenClusterException("it never came about that " + what);
            }
            Thread.sleep(200);
        }
    }
}
