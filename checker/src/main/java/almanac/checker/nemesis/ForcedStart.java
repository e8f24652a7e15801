package almanac.checker.nemesis;

import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.FollowedTable;
import java.io.IOException;
import java.util.List;

/** Two pointer nodes lose their disks, and the third, which has missed the last writes, is forced to start. All others keep running. */
final class ForcedStart {
    private final Scene scene;
    private final LocalCluster local;

    ForcedStart(Scene scene) {
        this.scene = scene;
        local = scene.local();
    }

    void run() throws IOException, InterruptedException {
        // The tables' model knows no lost writes, and their tokens will be suspended.
        scene.workload().finishForGood();
        List<Node> members = local.cluster().withRole("pointer");
        Node survivor = scene.pick(members);
        List<Node> lost =
                members.stream().filter(node -> !node.equals(survivor)).toList();
        try (FollowedTable table = new FollowedTable(local.cluster(), scene.recorder(), scene.random())) {
            // With one of the others away, no write is saved without the survivor.
            long start = scene.nowMicros();
            local.kill(List.of(lost.getFirst()));
            table.writeKept();
            local.start(lost.getFirst());
            scene.awaitWhole(false);

            local.kill(List.of(survivor));
            table.writeDoomed();
            local.kill(lost);
            for (Node node : lost) {
                local.run(List.of("rm", "-r", node.folder().resolve("pointer").toString()));
            }
            local.force(survivor);
            for (Node node : members) {
                local.start(node);
            }
            scene.note(Kind.FORCED_START.label(), members, start);
            scene.awaitWhole(false);
            table.checkSuspended();
            local.operate("token", "resume");
            if (!table.checkResumed()) {
                scene.missed(Kind.FORCED_START, "no write was lost");
            }
        }
    }
}
