package almanac.checker.nemesis;

import almanac.checker.record.Entry.Fault;
import almanac.checker.record.Entry.Recovery;
import almanac.checker.record.Recorder;
import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.Workload;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** Makes one fault at a time, and waits for the cluster to be whole before the next. */
public final class Nemesis {
    private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(3);

    private final LocalCluster local;
    private final Workload workload;
    private final Recorder recorder;
    private final Random random;

    public enum Kind {
        KILL,
        PAUSE,
        LONG_PAUSE,
        EMPTY,
        ROLL_BACK,
        FLIP,
        KILL_AT_COMMIT,
        PAUSE_AT_COMMIT,
        KILL_ALL,
        POINTERS_DOWN,
        STORES_DOWN;

        /** A round of faults, in which the quick ones come more often. */
        public static final List<Kind> ROUND = Stream.concat(
                        Stream.of(values()),
                        Stream.of(
                                KILL,
                                KILL,
                                KILL,
                                PAUSE,
                                PAUSE,
                                PAUSE,
                                PAUSE,
                                EMPTY,
                                EMPTY,
                                ROLL_BACK,
                                ROLL_BACK,
                                FLIP,
                                KILL_AT_COMMIT,
                                KILL_AT_COMMIT))
                .toList();
    }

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
        for (int made = 0; made < faults && recorder.nowMicros() < deadlineMicros; made++) {
            if (made % round.size() == 0) {
                Collections.shuffle(round, random);
            }
            sleep(500, 1500);
            make(round.get(made % round.size()));
            if (!awaitRecovery()) {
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
            LocalCluster.run(List.of("cp", "-a", victim.folder().toString(), saved.toString()));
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
            default -> restart(kind, victims, saved);
        }
        String name = kind.name().toLowerCase(Locale.ROOT).replace('_', '-');
        List<String> ids = victims.stream().map(Node::id).toList();
        recorder.add(new Fault(name, ids, start, recorder.nowMicros()));
        System.out.println(start + " " + name + " " + String.join(" ", ids));
    }

    private List<Node> victims(Kind kind) {
        return switch (kind) {
            case KILL_ALL -> local.cluster().nodes();
            case POINTERS_DOWN -> local.cluster().withRole("pointer");
            case STORES_DOWN -> local.cluster().withRole("store");
            case EMPTY, ROLL_BACK -> oneOf("pointer", "pointer", "store", "store", "serve");
            case FLIP -> oneOf("store", "serve");
            case KILL_AT_COMMIT, PAUSE_AT_COMMIT ->
                oneOf("build", "build", "build", "commit", "serve", "pointer", "store");
            default -> oneOf("pointer", "store", "commit", "build", "serve");
        };
    }

    private List<Node> oneOf(String... roles) {
        List<List<Node>> groups = Stream.of(roles)
                .map(local.cluster()::withRole)
                .filter(group -> !group.isEmpty())
                .toList();
        List<Node> nodes = groups.get(random.nextInt(groups.size()));
        return List.of(nodes.get(random.nextInt(nodes.size())));
    }

    private void pause(Node node, int leastMillis, int mostMillis) throws IOException, InterruptedException {
        local.signal(node, "STOP");
        sleep(leastMillis, mostMillis);
        local.signal(node, "CONT");
    }

    private void restart(Kind kind, List<Node> victims, Path saved) throws IOException, InterruptedException {
        local.kill(victims);
        Path folder = victims.getFirst().folder();
        switch (kind) {
            case EMPTY -> {
                LocalCluster.run(List.of("rm", "-r", folder.toString()));
                Files.createDirectory(folder);
            }
            case ROLL_BACK -> {
                LocalCluster.run(List.of("rm", "-r", folder.toString()));
                Files.move(saved, folder);
            }
            case FLIP -> flipBytes(folder, new Random(random.nextLong()));
            case POINTERS_DOWN, STORES_DOWN -> sleep(7000, 9000); // Long enough for copies to turn stale.
            default -> sleep(0, 1500);
        }
        for (Node node : victims) {
            local.start(node);
        }
    }

    /** Damages two thirds of a node's data files: some in one bit, and some in enough places that a read would show it. */
    private static void flipBytes(Path folder, Random random) throws IOException {
        List<Path> files;
        try (Stream<Path> all = Files.walk(folder)) {
            files = all.filter(path -> Files.isRegularFile(path) && !folder.equals(path.getParent()))
                    .toList();
        }
        for (Path path : files) {
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                long flips = List.of(0L, Math.min(1, file.length()), file.length() / 512)
                        .get(random.nextInt(3));
                for (long flip = 0; flip < flips; flip++) {
                    long position = random.nextLong(file.length());
                    file.seek(position);
                    int flipped = file.read() ^ 1 << random.nextInt(8);
                    file.seek(position);
                    file.write(flipped);
                }
            }
        }
    }

    private boolean awaitRecovery() throws InterruptedException {
        long start = recorder.nowMicros();
        String awaited = "";
        while (true) {
            Optional<Node> dead = local.cluster().nodes().stream()
                    .filter(node -> !local.isRunning(node))
                    .findFirst();
            Optional<String> weakness =
                    dead.map(node -> node.id() + " has exited by itself").or(local::weakness);
            awaited = weakness.orElse(awaited);
            long now = recorder.nowMicros();
            if (weakness.isEmpty() || dead.isPresent() || now - start > RECOVERY_LIMIT.toSeconds() * 1_000_000) {
                return recorder.add(new Recovery(weakness.isEmpty(), awaited, start, now))
                        .whole();
            }
            Thread.sleep(200);
        }
    }

    private void sleep(int leastMillis, int mostMillis) throws InterruptedException {
        Thread.sleep(random.nextInt(leastMillis, mostMillis));
    }
}
