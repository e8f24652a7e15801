package almanac.checker.nemesis;

import almanac.checker.record.Entry.Fault;
import almanac.checker.record.Entry.Recovery;
import almanac.checker.record.Recorder;
import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** Makes one fault at a time, and waits for the cluster to be whole before the next. */
public final class Nemesis {
    /** Settings under which a store node looks at all its files within {@link #SCRUB_PASS}. */
    public static final List<String> QUICK_SCRUB =
            List.of("store_scrub_pause_millis=4000", "store_scrub_mib_per_second=256");

    private static final Duration SCRUB_PASS = Duration.ofSeconds(7);
    private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(3);
    private static final int DAMAGE_ROUNDS = 8;

    private final LocalCluster local;
    private final Workload workload;
    private final Recorder recorder;
    private final Random random;

    public Nemesis(LocalCluster local, Workload workload, Recorder recorder, long seed) {
        this.local = local;
        this.workload = workload;
        this.recorder = recorder;
        random = new Random(seed);
    }

    /** Goes through the kinds in shuffled rounds. It stops early if the cluster doesn't recover. */
    public void run(List<Kind> kinds, int faults, Duration limit) throws IOException, InterruptedException {
        long deadlineMicros = recorder.nowMicros() + limit.toSeconds() * 1_000_000;
        List<Kind> round = new ArrayList<>(kinds);
        round.removeIf(kind ->
                kind.needsStoreNodes() && local.cluster().withRole("store").isEmpty());
        for (int made = 0; made < faults && recorder.nowMicros() < deadlineMicros; made++) {
            if (made % round.size() == 0) {
                Collections.shuffle(round, random);
            }
            sleep(500, 1500);
            Kind kind = round.get(made % round.size());
            long start = recorder.nowMicros();
            try {
                if (kind.isOperation()) {
                    new Operator(local, workload, recorder, random).run(kind);
                } else {
                    make(kind);
                }
                recorder.add(awaitWhole(local, recorder, false));
            } catch (BrokenClusterException e) {
                recorder.add(new Recovery(false, kind.label() + ": " + e.getMessage(), start, recorder.nowMicros()));
                return;
            }
        }
    }

    private void make(Kind kind) throws IOException, InterruptedException {
        List<Node> victims = victims(kind);
        if (victims.equals(local.cluster().nodes())) {
            kind = Kind.KILL_ALL;
        }
        Node victim = victims.getFirst();
        Path saved = victim.folder().resolveSibling(victim.id() + ".saved");
        if (kind == Kind.ROLL_BACK) {
            local.signal(victim, "STOP");
            local.run(List.of("cp", "-a", victim.folder().toString(), saved.toString()));
            local.signal(victim, "CONT");
            sleep(2000, 6000);
        } else if (kind == Kind.KILL_AT_COMMIT || kind == Kind.PAUSE_AT_COMMIT) {
            boolean aimed = workload.awaitCommit(Duration.ofSeconds(20));
            sleep(0, 200);
            kind = aimed ? kind : kind == Kind.KILL_AT_COMMIT ? Kind.KILL : Kind.PAUSE;
        }
        long start = recorder.nowMicros();
        switch (kind) {
            case PAUSE, PAUSE_AT_COMMIT -> pause(victim, 2500, 5000);
            case LONG_PAUSE -> pause(victim, 10_000, 45_000);
            case DAMAGE_COPY -> damage(victim.folder().resolve("copies"));
            case DAMAGE_STORE -> damage(victim.folder().resolve("store"));
            default -> restart(kind, victims, saved);
        }
        note(recorder, kind.label(), victims, start);
        if (kind.damagesStore() && victim.roles().contains("store")) {
            // Damage that nobody has seen yet would make the next fault a second one.
            awaitWhole(local, recorder, false);
            Thread.sleep(SCRUB_PASS);
        }
    }

    static void note(Recorder recorder, String label, List<Node> nodes, long startMicros) {
        List<String> ids = nodes.stream().map(Node::id).toList();
        recorder.add(new Fault(label, ids, startMicros, recorder.nowMicros()));
        System.out.println(startMicros + " " + label + " " + String.join(" ", ids));
    }

    private List<Node> victims(Kind kind) {
        return switch (kind) {
            case KILL_ALL -> local.cluster().nodes();
            case POINTERS_DOWN -> local.cluster().withRole("pointer");
            case STORES_DOWN -> local.cluster().withRole("store");
            case EMPTY, ROLL_BACK -> oneOf("pointer", "pointer", "store", "store", "serve");
            case FLIP -> oneOf("pointer", "store", "serve");
            case DAMAGE_COPY -> oneOf("serve");
            case DAMAGE_STORE -> oneOf("store");
            case KILL_AT_COMMIT, PAUSE_AT_COMMIT ->
                oneOf("build", "build", "build", "commit", "serve", "pointer", "store");
            default -> oneOf("pointer", "store", "commit", "build", "serve");
        };
    }

    private List<Node> oneOf(String... roles) {
        return List.of(local.oneOf(random, roles));
    }

    private void pause(Node node, int leastMillis, int mostMillis) throws IOException, InterruptedException {
        local.signal(node, "STOP");
        sleep(leastMillis, mostMillis);
        local.signal(node, "CONT");
    }

    /** Again and again, so that files which the node has just fetched or verified are hit too. */
    private void damage(Path folder) throws IOException, InterruptedException {
        if (!Files.isDirectory(folder)) {
            throw new IOException("There is no " + folder + " to damage. Has a node's layout changed?");
        }
        for (int round = 0; round < DAMAGE_ROUNDS; round++) {
            Damage.inflict(folder, new Random(random.nextLong()));
            sleep(300, 900);
        }
    }

    private void restart(Kind kind, List<Node> victims, Path saved) throws IOException, InterruptedException {
        local.kill(victims);
        Path folder = victims.getFirst().folder();
        switch (kind) {
            case EMPTY -> {
                local.run(List.of("rm", "-r", folder.toString()));
                Files.createDirectory(folder);
            }
            case ROLL_BACK -> {
                local.run(List.of("rm", "-r", folder.toString()));
                Files.move(saved, folder);
            }
            case FLIP -> Damage.inflict(folder, new Random(random.nextLong()));
            case POINTERS_DOWN, STORES_DOWN -> sleep(7000, 9000); // Long enough for copies to turn stale.
            default -> sleep(0, 1500);
        }
        for (Node node : victims) {
            local.start(node);
        }
    }

    /** @param withCopies whether serving nodes must be safe to stop too */
    static Recovery awaitWhole(LocalCluster local, Recorder recorder, boolean withCopies)
            throws BrokenClusterException, InterruptedException {
        long start = recorder.nowMicros();
        String awaited = "";
        while (true) {
            for (Node node : local.cluster().nodes()) {
                if (!local.isRunning(node)) {
                    throw new BrokenClusterException(node.id() + " has exited by itself");
                }
            }
            Optional<String> weakness = local.weakness(withCopies);
            if (weakness.isEmpty()) {
                return new Recovery(true, awaited, start, recorder.nowMicros());
            }
            awaited = weakness.get();
            if (recorder.nowMicros() - start > RECOVERY_LIMIT.toSeconds() * 1_000_000) {
                throw new BrokenClusterException(awaited);
            }
            Thread.sleep(200);
        }
    }

    private void sleep(int leastMillis, int mostMillis) throws InterruptedException {
        Thread.sleep(random.nextInt(leastMillis, mostMillis));
    }
}
