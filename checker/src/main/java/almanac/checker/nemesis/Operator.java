package almanac.checker.nemesis;

import almanac.checker.record.Entry.Recovered;
import almanac.checker.record.Recorder;
import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** Runs an operator's commands on a cluster under load. A command that fails throws, with its output. */
final class Operator {
    private final LocalCluster local;
    private final Workload workload;
    private final Recorder recorder;
    private final Random random;

    Operator(LocalCluster local, Workload workload, Recorder recorder, Random random) {
        this.local = local;
        this.workload = workload;
        this.recorder = recorder;
        this.random = random;
    }

    void run(Kind kind) throws IOException, InterruptedException {
        // The commands refuse to restart nodes while a table has one copy.
        workload.keepSpareCopies(true);
        Nemesis.awaitWhole(local, recorder, true);
        switch (kind) {
            case DRAIN -> drain(random.nextBoolean() ? "serve" : worker());
            case REPLACE_SERVE -> replace("serve");
            case REPLACE_WORKER -> replace(worker());
            case REPLACE_STORE -> replace("store");
            case REPLACE_POINTER -> replace("pointer");
            case ROLLING_RESTART -> command(kind.label(), local.cluster().nodes(), "cluster", "restart");
            case BACKUP -> backUp();
            case RECOVER -> recover();
            default -> throw new IllegalArgumentException("Not an operation: " + kind);
        }
        workload.keepSpareCopies(false);
    }

    private String worker() {
        return random.nextBoolean() ? "commit" : "build";
    }

    private void drain(String role) throws IOException, InterruptedException {
        Node node = local.oneOf(random, role);
        command("drain-" + role, List.of(node), "cluster", "drain", node.id());
        Thread.sleep(3000);
        local.operate("cluster", "drain", "--cancel", node.id());
    }

    /** Adds a node like an older one and removes that, which is sometimes dead by then. */
    private void replace(String role) throws IOException, InterruptedException {
        Node old = local.oneOf(random, role);
        String roles = String.join(",", old.roles());
        // Stopping all pointer nodes takes an operator's consent if they also serve.
        String force = "--force=" + (old.roles().size() > 1);
        int before = local.cluster().nodes().size();
        if (random.nextInt(3) == 0) {
            long start = recorder.nowMicros();
            local.interrupt(Duration.ofMillis(random.nextInt(1000, 20_000)), "cluster", "add", roles, force);
            local.operate("cluster", "restart", "--changed", force);
            Nemesis.note(recorder, "interrupted-add-" + roles, List.of(), start);
        }
        if (local.cluster().nodes().size() == before) {
            command("add-" + roles, List.of(), "cluster", "add", roles, force);
        }
        Nemesis.awaitWhole(local, recorder, true);
        boolean dead = random.nextInt(3) == 0;
        if (dead) {
            local.kill(List.of(old));
        }
        command((dead ? "remove-dead-" : "remove-") + roles, List.of(old), "cluster", "remove", old.id(), force);
    }

    private void backUp() throws IOException, InterruptedException {
        command(Kind.BACKUP.label(), List.of(), "backup", local.backups(), "--keep=2");
        local.operate("backup", local.backups(), "--verify");
    }

    /** Takes a backup, lets the writes go on for a while, loses the whole cluster, and carries on from the backup. */
    private void recover() throws IOException, InterruptedException {
        long backupStart = recorder.nowMicros();
        workload.rememberWrites();
        local.operate("backup", local.backups(), "--keep=2");
        long backupEnd = recorder.nowMicros();
        workload.rememberWrites();
        Thread.sleep(3000);
        workload.rememberWrites();
        workload.finish();
        long start = recorder.add(new Recovered(backupStart, backupEnd, recorder.nowMicros()))
                .lostMicros();
        local.recover();
        Nemesis.note(recorder, Kind.RECOVER.label(), local.cluster().nodes(), start);
        workload.resume();
    }

    private void command(String label, List<Node> nodes, String... words) throws IOException, InterruptedException {
        long start = recorder.nowMicros();
        local.operate(words);
        Nemesis.note(recorder, label, nodes, start);
    }
}
