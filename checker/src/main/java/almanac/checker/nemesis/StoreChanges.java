package almanac.checker.nemesis;

import almanac.checker.workload.Cluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Changes the number of store nodes, one at a time. Each command is killed at some step. Then writers restart out of
 * turn, and a store node stays down while the cleaner works, before the change is finished as the docs say.
 */
final class StoreChanges {
    /** Two of the cleaner's rounds, with the history that a run sets. */
    private static final Duration CLEANING = Duration.ofSeconds(40);

    private final Scene scene;
    private final LocalCluster local;

    StoreChanges(Scene scene) {
        this.scene = scene;
        local = scene.local();
    }

    /** Goes to that many store nodes, and back. */
    void goToAndBack(int count) throws IOException, InterruptedException {
        int usual = stores().size();
        for (int goal : List.of(count, usual)) {
            while (stores().size() != goal) {
                change(stores().size() < goal);
            }
        }
    }

    private void change(boolean grows) throws IOException, InterruptedException {
        long start = scene.nowMicros();
        int before = stores().size();
        Node leaving = scene.pick(stores());
        String[] words = {"cluster", grows ? "add" : "remove", grows ? "store" : leaving.id(), "--force"};
        local.interrupt(Duration.ofMillis(scene.random().nextInt(3000, 25_000)), words);
        // A node that the command has just started needs a moment to write its pid.
        Thread.sleep(2000);
        local.followProcesses();
        List<Node> writers = local.cluster().withRole(scene.pick(List.of("build", "build", "commit")));
        local.kill(writers);
        for (Node writer : writers) {
            local.start(writer);
        }
        scene.sleep(5000, 15_000);
        local.kill(List.of(scene.pick(stores())));
        Thread.sleep(CLEANING);
        local.operate("cluster", "restart", "--changed", "--force");
        if (stores().size() == before) {
            local.operate(words);
        }
        if (!grows) {
            local.kill(List.of(leaving));
        }
        scene.note(
                "stores-" + before + "-to-" + stores().size(), local.cluster().nodes(), start);
    }

    private List<Node> stores() {
        return local.cluster().withRole("store");
    }
}
