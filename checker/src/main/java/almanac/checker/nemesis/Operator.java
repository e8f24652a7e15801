package almanac.checker.nemesis;

import almanac.checker.workload.Cluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** Runs an operator's commands on a cluster under load. A command that fails throws, with its output. */
final class Operator {
    private final Scene scene;
    private final LocalCluster local;
    private final Random random;

    Operator(Scene scene) {
        this.scene = scene;
        local = scene.local();
        random = scene.random();
    }

    void run(Kind kind) throws IOException, InterruptedException {
        // Planned stops wait until every node is safe to stop, which none is that holds an only copy.
        scene.workload().keepSpareCopies(true);
        scene.awaitWhole(true);
        switch (kind) {
            case DRAIN -> drain(random.nextBoolean() ? "serve" : worker());
            case REPLACE_SERVE -> replace("serve");
            case REPLACE_WORKER -> replace(worker());
            case REPLACE_STORE -> replace("store");
            case GROW_STORES -> new StoreChanges(scene).goToAndBack(5);
            case SHRINK_STORES -> new StoreChanges(scene).goToAndBack(1);
            case REPLACE_POINTER -> replace("pointer");
            case REPLACE_POINTER_UNDER_FAULTS -> new Stops(scene).replacePointerUnderFaults();
            case STOP -> new Stops(scene).stop();
            case INTERRUPTED_STOP -> new Stops(scene).interruptStop();
            case STOP_UNDER_FAULT -> new Stops(scene).stopUnderFault();
            case ROLLING_RESTART -> scene.command(kind.label(), local.cluster().nodes(), "cluster", "restart");
            case RESTART_UNDER_FAULTS -> new Stops(scene).restartUnderFaults();
            case UPGRADE, UPGRADE_UNDER_FAULTS -> new Upgrade(scene, kind).run();
            case LOSE_ZONE -> new LostZone(scene).run();
            case LOSE_POINTER -> new LostNode(scene, "pointer").run();
            case LOSE_STORE -> new LostNode(scene, "store").run();
            case BACKUP -> new Backups(scene).backUp();
            case BACKUP_KILLED,
                    BACKUP_PAUSED,
                    BACKUP_UNDER_FAULT,
                    BACKUP_IN_OUTAGE,
                    BACKUP_OVER_DAMAGE,
                    BACKUP_UNDER_WRONG_CLOCK,
                    RECOVER,
                    INTERRUPTED_RECOVER -> new Backups(scene).recoverAfter(kind);
            default -> throw new IllegalArgumentException("Not an operation: " + kind);
        }
        scene.workload().keepSpareCopies(false);
    }

    private String worker() {
        return random.nextBoolean() ? "commit" : "build";
    }

    private void drain(String role) throws IOException, InterruptedException {
        Node node = scene.oneOf(role);
        scene.command("drain-" + role, List.of(node), "cluster", "drain", node.id());
        Thread.sleep(3000);
        local.operate("cluster", "drain", "--cancel", node.id());
    }

    /** Adds a node like an older one and removes that, which is sometimes dead by then. */
    private void replace(String role) throws IOException, InterruptedException {
        Node old = scene.oneOf(role);
        String roles = String.join(",", old.roles());
        // Stopping all pointer nodes takes an operator's consent if they also serve.
        String force = "--force=" + (old.roles().size() > 1);
        int before = local.cluster().nodes().size();
        if (random.nextInt(3) == 0) {
            long start = scene.nowMicros();
            local.interrupt(Duration.ofMillis(random.nextInt(1000, 20_000)), "cluster", "add", roles, force);
            local.operate("cluster", "restart", "--changed", force);
            scene.note("interrupted-add-" + roles, List.of(), start);
        }
        if (local.cluster().nodes().size() == before) {
            scene.command("add-" + roles, List.of(), "cluster", "add", roles, force);
        }
        scene.awaitWhole(true);
        boolean dead = random.nextInt(3) == 0;
        if (dead) {
            local.kill(List.of(old));
        }
        scene.command((dead ? "remove-dead-" : "remove-") + roles, List.of(old), "cluster", "remove", old.id(), force);
    }
}
