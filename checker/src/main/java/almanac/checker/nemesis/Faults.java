package almanac.checker.nemesis;

import almanac.checker.workload.Cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;

/** Makes a fault of processes, disks or S3, undoes it, and records it. */
final class Faults {
    /** The time in which a store node looks at all its files, under {@link Kind#settings}. */
    private static final Duration SCRUB_PASS = Duration.ofSeconds(7);

    private static final int DAMAGE_ROUNDS = 8;
    private static final String FOLDING = "Folding";
    private static final int MOST_NIGHTS_TO_A_FOLD = 30;
    private static final Duration FOLD_DELAY = Duration.ofSeconds(2);
    private static final Duration HOLD_LIMIT = Duration.ofSeconds(20);

    private final Scene scene;
    private final LocalCluster local;

    Faults(Scene scene) {
        this.scene = scene;
        local = scene.local();
    }

    void make(Kind kind) throws IOException, InterruptedException {
        switch (kind) {
            case S3_DOWN -> disturbS3(kind, S3Relay.Mode.DOWN);
            case S3_FROZEN -> disturbS3(kind, S3Relay.Mode.FROZEN);
            case S3_CUTS -> disturbS3(kind, S3Relay.Mode.CUTS);
            case S3_THROTTLED -> disturbS3(kind, S3Relay.Mode.THROTTLED);
            case SLOW -> slow(scene.oneOf("pointer", "store", "commit", "build", "serve"));
            case KILL_MOST -> new DoubleFaults(scene).killMost();
            case BESIDE_LOST -> new DoubleFaults(scene).besideLost();
            case RESTART_IN_OUTAGE -> new DoubleFaults(scene).restartCopyInOutage();
            case HEAVY_TENANT -> new HeavyTenant(scene).run();
            case SURGE -> new Surge(scene).run();
            case PURGE -> new ErasureFaults(scene).purge();
            case DELETE_TENANT -> new ErasureFaults(scene).deleteTenant();
            case POWER_CUT, POWER_CUT_ROLE, POWER_CUT_ALL, POWER_CUT_AT_COMMIT -> new PowerCuts(scene).cut(kind);
            case FORCED_START -> new ForcedStart(scene).run();
            case FAULT_IN_INDEX, FAULT_IN_REBASE -> afterLastByte(kind, victims(kind));
            case KILL_IN_FOLD -> killInFold();
            case DAMAGE_POINTER -> damagePointer();
            case POINTERS_FROZEN -> new FrozenPointers(scene).run();
            case POINTERS_FORMATTED, POINTERS_ROLLED_BACK -> new WrongDisks(scene).replaceAll(kind);
            case POINTER_ALONE -> new WrongDisks(scene).startAlone();
            case DISK_ERROR -> new DiskFaults(scene).once();
            case FAILING_DISK -> new DiskFaults(scene).lasting();
            case BAD_SECTOR -> new DiskFaults(scene).badSector();
            case DISK_ERROR_AT_START -> new DiskFaults(scene).atStart();
            case DISK_ERROR_IN_ELECTION -> new DiskFaults(scene).inElection();
            default -> {
                if (kind.holdsUpload()) {
                    // A new file is spread as it arrives, and one like the last is compared at the copies.
                    inMidStream(kind, victims(kind), /* alike= */ false);
                    scene.awaitWhole(false);
                    inMidStream(kind, victims(kind), /* alike= */ true);
                } else {
                    make(kind, victims(kind));
                }
            }
        }
    }

    /** A large upload waits with most of its file sent. Its rest goes after the fault, or sometimes during it. */
    private void inMidStream(Kind kind, List<Node> victims, boolean alike) throws IOException, InterruptedException {
        CompletableFuture<Boolean> goOn = new CompletableFuture<>();
        try {
            holdUpload(kind, alike, goOn);
            scene.sleep(0, 1500);
            goOn.completeOnTimeout(
                    true, scene.random().nextInt(3) == 0 ? 100 : HOLD_LIMIT.toMillis(), TimeUnit.MILLISECONDS);
            long start = scene.nowMicros();
            Path folder = victims.getFirst().folder();
            switch (kind) {
                case STREAM_DAMAGE_COPY, STREAM_DAMAGE_BUILDER ->
                    damage(folder.resolve(victims.getFirst().roles().contains("serve") ? "copies" : "scratch"));
                case STREAM_PAUSE -> pause(victims.getFirst(), 2500, 15_000);
                default -> restart(kind == Kind.STREAM_NEW_COPY ? Kind.EMPTY : Kind.KILL, victims, folder);
            }
            scene.note(kind.label(), victims, start);
            if (kind == Kind.STREAM_NEW_COPY) {
                scene.awaitWhole(false);
            }
        } finally {
            goOn.complete(true);
        }
    }

    private void holdUpload(Kind kind, boolean alike, CompletableFuture<?> goOn) {
        if (!scene.workload().holdUpload(alike, goOn)) {
            scene.missed(kind, "no upload got under way");
        }
    }

    /** The copies make a whole file's index between them, and then meet the standing edits if those are many. */
    private void afterLastByte(Kind kind, List<Node> victims) throws IOException, InterruptedException {
        boolean inRebase = kind == Kind.FAULT_IN_REBASE;
        if (inRebase) {
            scene.workload().addStandingEdits();
        }
        CompletableFuture<Boolean> goOn = new CompletableFuture<>();
        try {
            holdUpload(kind, inRebase && scene.random().nextInt(3) == 0, goOn);
            scene.sleep(500, 1500);
        } finally {
            goOn.complete(true);
        }
        scene.sleep(inRebase ? 100 : 0, inRebase ? 900 : 300);
        long start = scene.nowMicros();
        if (scene.random().nextInt(3) == 0) {
            pause(victims.getFirst(), 2500, 15_000);
        } else {
            restart(Kind.KILL, victims, victims.getFirst().folder());
        }
        scene.note(kind.label(), victims, start);
    }

    void make(Kind kind, List<Node> victims) throws IOException, InterruptedException {
        if (victims.equals(local.cluster().nodes())) {
            kind = Kind.KILL_ALL;
        }
        Node victim = victims.getFirst();
        Path saved = victim.folder().resolveSibling(victim.id() + ".saved");
        if (kind == Kind.ROLL_BACK) {
            local.signal(victim, "STOP");
            local.run(List.of("cp", "-a", victim.folder().toString(), saved.toString()));
            local.signal(victim, "CONT");
            scene.sleep(2000, 6000);
        } else if (kind == Kind.KILL_AT_COMMIT || kind == Kind.PAUSE_AT_COMMIT) {
            if (!scene.workload().awaitCommit(Duration.ofSeconds(20))) {
                scene.missed(kind, "no large upload came to its commit");
                kind = kind == Kind.KILL_AT_COMMIT ? Kind.KILL : Kind.PAUSE;
            }
            scene.sleep(0, 200);
        }
        long start = scene.nowMicros();
        switch (kind) {
            case PAUSE, PAUSE_AT_COMMIT -> pause(victim, 2500, 5000);
            case LONG_PAUSE -> pause(victim, 10_000, 45_000);
            case DAMAGE_COPY -> damage(victim.folder().resolve("copies"));
            case DAMAGE_STORE -> damage(victim.folder().resolve("store"));
            case DAMAGE_POINTER -> damage(victim.folder().resolve("pointer"));
            default -> restart(kind, victims, saved);
        }
        scene.note(kind.label(), victims, start);
        if (kind.damagesStore() && victim.roles().contains("store")) {
            // Damage that nobody has seen yet would make the next fault a second one.
            scene.awaitWhole(false);
            Thread.sleep(SCRUB_PASS);
        }
    }

    /** A fold gives way to any upload, and the workload's own seldom leave enough differences. So they wait meanwhile. */
    private void killInFold() throws IOException, InterruptedException {
        Lock turn = scene.workload().nightlyTurn();
        turn.lockInterruptibly();
        try {
            Optional<Node> folding = causeFold();
            if (folding.isEmpty()) {
                scene.missed(Kind.KILL_IN_FOLD, "no fold began");
                make(Kind.KILL);
                return;
            }
            scene.sleep(0, 400);
            make(
                    Kind.KILL_IN_FOLD,
                    scene.random().nextInt(3) > 0
                            ? List.of(folding.get())
                            : oneOf("commit", "serve", "pointer", "store"));
        } finally {
            turn.unlock();
        }
    }

    /** Returns the builder that has begun to fold the nightly table's differences. */
    private Optional<Node> causeFold() throws IOException, InterruptedException {
        for (int night = 0; night < MOST_NIGHTS_TO_A_FOLD; night++) {
            Map<Node, Long> earlierFolds = new HashMap<>();
            for (Node builder : local.cluster().withRole("build")) {
                earlierFolds.put(builder, local.countLogLines(builder, FOLDING));
            }
            scene.workload().sendNightlyFile();
            long endMicros = scene.nowMicros() + FOLD_DELAY.toSeconds() * 1_000_000;
            while (scene.nowMicros() < endMicros) {
                for (Map.Entry<Node, Long> builder : earlierFolds.entrySet()) {
                    if (local.countLogLines(builder.getKey(), FOLDING) > builder.getValue()) {
                        return Optional.of(builder.getKey());
                    }
                }
                Thread.sleep(50);
            }
        }
        return Optional.empty();
    }

    private List<Node> victims(Kind kind) {
        return switch (kind) {
            case KILL_ALL -> local.cluster().nodes();
            case POINTERS_DOWN -> local.cluster().withRole("pointer");
            case STORES_DOWN -> local.cluster().withRole("store");
            case EMPTY, ROLL_BACK -> oneOf("pointer", "pointer", "store", "store", "serve");
            case FLIP -> oneOf("pointer", "store", "serve");
            case STREAM_KILL_BUILDERS -> local.cluster().withRole("build");
            case STREAM_DAMAGE_BUILDER -> oneOf("build");
            case STREAM_PAUSE -> oneOf("build", "store", "serve");
            case FAULT_IN_INDEX, FAULT_IN_REBASE, DAMAGE_COPY, STREAM_KILL_COPY, STREAM_NEW_COPY, STREAM_DAMAGE_COPY ->
                oneOf("serve");
            case DAMAGE_STORE, STREAM_KILL_STORE -> oneOf("store");
            case KILL_AT_COMMIT, PAUSE_AT_COMMIT ->
                oneOf("build", "build", "build", "commit", "serve", "pointer", "store");
            default -> oneOf("pointer", "store", "commit", "build", "serve");
        };
    }

    private List<Node> oneOf(String... roles) {
        return List.of(scene.oneOf(roles));
    }

    /**
     * A running member hardly reads its files, so another then has to catch up, perhaps from them. Last the member starts
     * from them, alone or with all the others, which also leaves no damage for the next fault.
     */
    private void damagePointer() throws IOException, InterruptedException {
        List<Node> members = local.cluster().withRole("pointer");
        Node victim =
                scene.random().nextBoolean() ? local.pointerLeader().orElse(members.getFirst()) : scene.pick(members);
        Node other =
                scene.pick(members.stream().filter(node -> !node.equals(victim)).toList());
        make(Kind.DAMAGE_POINTER, List.of(victim));
        make(scene.pick(List.of(Kind.PAUSE, Kind.KILL)), List.of(other));
        scene.awaitWhole(false);
        make(Kind.DAMAGE_POINTER, List.of(victim));
        if (scene.random().nextBoolean()) {
            make(Kind.POINTERS_DOWN, members);
        } else {
            make(Kind.KILL, List.of(victim));
        }
    }

    private void disturbS3(Kind kind, S3Relay.Mode mode) throws InterruptedException {
        S3Relay relay = local.s3().orElseThrow();
        long start = scene.nowMicros();
        relay.set(mode);
        scene.sleep(8000, scene.random().nextInt(4) == 0 ? 45_000 : 14_000);
        scene.note(kind.label(), List.of(), start);
        relay.set(S3Relay.Mode.WHOLE);
    }

    private void pause(Node node, int leastMillis, int mostMillis) throws IOException, InterruptedException {
        local.signal(node, "STOP");
        scene.sleep(leastMillis, mostMillis);
        local.signal(node, "CONT");
    }

    /** It runs for 20 ms in each 220, and so is never silent for long enough to be taken for dead. */
    private void slow(Node node) throws IOException, InterruptedException {
        long start = scene.nowMicros();
        local.stutter(node, Duration.ofSeconds(25));
        scene.note(Kind.SLOW.label(), List.of(node), start);
    }

    /** Again and again, so that files which the node has just fetched or verified are hit too. */
    private void damage(Path folder) throws IOException, InterruptedException {
        if (!Files.isDirectory(folder)) {
            throw new IOException("There is no " + folder + " to damage. Has a node's layout changed?");
        }
        for (int round = 0; round < DAMAGE_ROUNDS; round++) {
            Damage.inflict(folder, new Random(scene.random().nextLong()));
            scene.sleep(300, 900);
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
            case FLIP -> Damage.inflict(folder, new Random(scene.random().nextLong()));
            case POINTERS_DOWN, STORES_DOWN -> scene.sleep(7000, 9000); // Long enough for copies to turn stale.
            default -> scene.sleep(0, 1500);
        }
        // Only after a reboot is there a cold start.
        if (List.of(Kind.KILL_ALL, Kind.POINTERS_DOWN, Kind.STORES_DOWN).contains(kind)
                && scene.random().nextBoolean()) {
            local.forgetProofs(victims);
        }
        for (Node node : victims) {
            local.start(node);
        }
    }
}
