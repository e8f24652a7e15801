package almanac.checker.nemesis;

import almanac.checker.workload.Cluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Cuts the power of nodes, which unlike a kill loses what they have written and not synced. */
final class PowerCuts {
    private final Scene scene;
    private final LocalCluster local;
    private final Volumes volumes;

    PowerCuts(Scene scene) {
        this.scene = scene;
        local = scene.local();
        volumes = local.volumes();
    }

    void cut(Kind kind) throws IOException, InterruptedException {
        if (!local.cluster().nodes().stream().allMatch(volumes::holds)) {
            moveOntoVolumes();
        }
        List<Node> victims = switch (kind) {
            case POWER_CUT -> List.of(scene.oneOf("pointer", "store", "serve"));
            case POWER_CUT_ROLE -> local.cluster().withRole(scene.pick(List.of("pointer", "store", "serve")));
            default -> local.cluster().nodes();
        };
        if (kind == Kind.POWER_CUT_AT_COMMIT) {
            if (!scene.workload().awaitCommit(Duration.ofSeconds(20))) {
                scene.missed(kind, "no large upload came to its commit");
            }
            scene.sleep(0, 200);
        }
        long start = scene.nowMicros();
        // Or else they would see their disks fail, and go one after another.
        local.signal(victims, "STOP");
        for (Node node : victims) {
            volumes.cutPower(node);
        }
        local.kill(victims);
        for (Node node : victims) {
            volumes.restorePower(node);
        }
        boot(kind, victims, start);
    }

    private void moveOntoVolumes() throws IOException, InterruptedException {
        List<Node> nodes = local.cluster().nodes();
        long start = scene.nowMicros();
        local.kill(nodes);
        for (Node node : nodes) {
            if (!volumes.holds(node)) {
                volumes.moveIn(node);
            }
        }
        boot(Kind.KILL_ALL, nodes, start);
        scene.awaitWhole(false);
        scene.sleep(3000, 6000);
    }

    private void boot(Kind kind, List<Node> nodes, long startMicros) throws IOException, InterruptedException {
        local.forgetProofs(nodes);
        for (Node node : nodes) {
            local.start(node);
        }
        scene.note(kind.label(), nodes, startMicros);
    }
}
