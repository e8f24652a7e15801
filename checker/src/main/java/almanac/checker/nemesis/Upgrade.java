package almanac.checker.nemesis;

import almanac.checker.workload.SteadyClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Rolls the cluster forward into the next release, back, and forward again, and finishes. An upload in parts is open throughout, and gets
 * a part after each step. A backup of this release follows until the level rises, and one of the next release from then on.
 * If the next release has no new level, finishing changes nothing at any time, and the first backup goes on.
 */
final class Upgrade {
    private static final int WRITING_MILLIS = 8000;

    private final Scene scene;
    private final LocalCluster local;
    private final Kind kind;

    Upgrade(Scene scene, Kind kind) {
        this.scene = scene;
        this.local = scene.local();
        this.kind = kind;
    }

    /** Its bin/almanac. */
    static Optional<Path> nextRelease() {
        return Optional.ofNullable(System.getenv("ALMANAC_NEXT_RELEASE")).map(Path::of);
    }

    void run() throws IOException, InterruptedException {
        int level = local.level();
        Command backup = follow();
        Path newer = nextRelease().orElseThrow();
        Path older = local.install(newer);
        try (SteadyClient steady = scene.workload().startSteadyClient()) {
            writeFor("before", steady);
            boolean hasNewLevel = !local.begin("cluster", "upgrade", "--finish").succeeds();
            requireLevel(level);
            for (Path release : List.of(newer, older, newer)) {
                local.install(release);
                step("cluster", "upgrade");
                writeFor(release.equals(newer) ? "forward" : "back", steady);
                requireLevel(level);
            }
            if (!backup.process().isAlive()) {
                throw backup.broken("ended before the level rose");
            }
            step("cluster", "upgrade", "--finish");
            if (hasNewLevel) {
                if (backup.succeeds()) {
                    throw backup.broken("didn't object to the new level");
                }
                backup = follow();
            }
            writeFor("finish", steady);
            requireLevel(hasNewLevel ? level + 1 : level);
            requireLevel(local.highestSpokenLevel());
            steady.commit();
            if (!steady.failures().isEmpty()) {
                throw new BrokenClusterException("The steady client met " + steady.failures());
            }
            if (!backup.process().isAlive()) {
                throw backup.broken("ended");
            }
        } finally {
            backup.kill();
        }
        local.operate("backup", local.backups().toString(), "--verify");
    }

    private Command follow() throws IOException {
        return local.begin("backup", local.backups().toString(), "--follow");
    }

    /** Under faults the command is first killed, then meets nodes that are killed or frozen, and must at last succeed. */
    private void step(String... words) throws IOException, InterruptedException {
        if (kind == Kind.UPGRADE_UNDER_FAULTS) {
            Stops stops = new Stops(scene);
            if (List.of(words).contains("--finish")) {
                Command finishing = local.begin(words);
                scene.sleep(0, 2500);
                stops.killOrPause(local.pointerLeader().orElseGet(stops::anyNode));
                finishing.kill();
            } else {
                local.interrupt(Duration.ofMillis(scene.random().nextInt(2000, 15_000)), words);
                stops.underFaults(kind.label(), 12_000, stops::anyNode, words);
            }
        }
        scene.command(kind.label(), local.cluster().nodes(), words);
        scene.awaitWhole(true);
    }

    private void writeFor(String step, SteadyClient steady) throws InterruptedException {
        steady.sendPart();
        Thread.sleep(WRITING_MILLIS);
        System.out.println("The steady client, " + step + ": " + steady.takePace());
    }

    private void requireLevel(int level) throws BrokenClusterException {
        if (local.level() != level) {
            throw new BrokenClusterException("The status has level " + local.level() + ", and not " + level);
        }
    }
}
