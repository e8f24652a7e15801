package almanac.checker.nemesis;

import almanac.checker.record.Entry.Fault;
import almanac.checker.record.Entry.Missed;
import almanac.checker.record.Entry.Recovery;
import almanac.checker.record.Recorder;
import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** What every fault is made on: the cluster, its load, the record, and the seeded choices. */
record Scene(LocalCluster local, Workload workload, Recorder recorder, Random random) {
    private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(3);

    long nowMicros() {
        return recorder.nowMicros();
    }

    /** Records a fault that ends now. */
    void note(String label, List<Node> nodes, long startMicros) {
        List<String> ids = nodes.stream().map(Node::id).toList();
        recorder.add(new Fault(label, ids, startMicros, nowMicros()));
        System.out.println(startMicros + " " + label + " " + String.join(" ", ids));
    }

    void missed(Kind kind, String reason) {
        recorder.add(new Missed(kind.label(), reason));
    }

    /** Runs an operator's command and records it. One that fails throws, with its output. */
    void command(String label, List<Node> nodes, String... words) throws IOException, InterruptedException {
        long start = nowMicros();
        local.operate(words);
        note(label, nodes, start);
    }

    /** A node with one of these roles. A role that is named twice comes twice as often. */
    Node oneOf(String... roles) {
        List<List<Node>> groups = Stream.of(roles)
                .map(local.cluster()::withRole)
                .filter(group -> !group.isEmpty())
                .toList();
        return pick(pick(groups));
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** @param withCopies whether serving nodes must be safe to stop too */
    Recovery awaitWhole(boolean withCopies) throws BrokenClusterException, InterruptedException {
        long start = nowMicros();
        String awaited = "";
        while (true) {
            for (Node node : local.cluster().nodes()) {
                if (!local.isRunning(node)) {
                    throw new BrokenClusterException(node.id() + " has exited by itself");
                }
            }
            Optional<String> weakness = local.weakness(withCopies);
            if (weakness.isEmpty()) {
                return new Recovery(true, awaited, start, nowMicros());
            }
            awaited = weakness.get();
            if (nowMicros() - start > RECOVERY_LIMIT.toSeconds() * 1_000_000) {
                throw new BrokenClusterException(awaited);
            }
            Thread.sleep(200);
        }
    }

    void sleep(int leastMillis, int mostMillis) throws InterruptedException {
        Thread.sleep(random.nextInt(leastMillis, mostMillis));
    }
}
