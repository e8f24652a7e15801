package almanac.checker.nemesis;

import static almanac.checker.nemesis.Kind.DAMAGE_STORE;
import static almanac.checker.nemesis.Kind.EMPTY;
import static almanac.checker.nemesis.Kind.KILL;
import static almanac.checker.nemesis.Kind.KILL_ALL;
import static almanac.checker.nemesis.Kind.PAUSE;
import static almanac.checker.nemesis.Kind.POINTERS_DOWN;
import static almanac.checker.nemesis.Kind.S3_CUTS;
import static almanac.checker.nemesis.Kind.S3_DOWN;
import static almanac.checker.nemesis.Kind.S3_FROZEN;
import static almanac.checker.nemesis.Kind.S3_THROTTLED;
import static almanac.checker.nemesis.Kind.STORES_DOWN;

import almanac.checker.record.Entry.Recovered;
import almanac.checker.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Takes backups, also under faults. Only a recovery shows that a backup is whole, so one follows each of those. */
final class Backups {
    private static final List<Kind> OUTAGES =
            List.of(POINTERS_DOWN, STORES_DOWN, KILL_ALL, S3_DOWN, S3_FROZEN, S3_CUTS, S3_THROTTLED);

    /** More than two rounds of the cleaner, in which the uploads since would have had its files deleted. */
    private static final Duration PAST_CLEANING = Duration.ofSeconds(50);

    private final Scene scene;
    private final LocalCluster local;
    private final Path folder;

    Backups(Scene scene) {
        this.scene = scene;
        local = scene.local();
        folder = local.backups();
    }

    void backUp() throws IOException, InterruptedException {
        long start = scene.nowMicros();
        begin().awaitSuccess();
        scene.note(Kind.BACKUP.label(), List.of(), start);
        verify();
    }

    /** Takes a backup, lets the writes go on for a while, loses the whole cluster, and carries on from the backup. */
    void recoverAfter(Kind kind) throws IOException, InterruptedException {
        Workload workload = scene.workload();
        if (kind == Kind.BACKUP_OVER_DAMAGE) {
            backUp();
            Damage.inflict(folder.resolve("objects"), new Random(scene.random().nextLong()));
        }
        if (kind == Kind.BACKUP_UNDER_WRONG_CLOCK) {
            // By its name and its time, this one stays the newest.
            beginWithClockOffBy("+30d").awaitSuccess();
            Thread.sleep(3000);
        }
        long backupStart = scene.nowMicros();
        workload.rememberWrites();
        if (!leavesBackup(kind)) {
            scene.awaitWhole(false);
            backupStart = scene.nowMicros();
            begin().awaitSuccess();
        }
        long backupEnd = scene.nowMicros();
        workload.rememberWrites();
        Thread.sleep(3000);
        workload.rememberWrites();
        verify();
        scene.recorder().add(scene.awaitWhole(false));
        workload.finish();
        long start = scene.recorder()
                .add(new Recovered(backupStart, backupEnd, scene.nowMicros()))
                .lostMicros();
        local.recover(
                kind == Kind.INTERRUPTED_RECOVER
                        ? Duration.ofMillis(scene.random().nextInt(1500, 9000))
                        : null);
        scene.note(
                (kind == Kind.INTERRUPTED_RECOVER ? kind : Kind.RECOVER).label(),
                local.cluster().nodes(),
                start);
        local.operate("token", "resume");
        workload.resume();
    }

    /** Only a kill or the outage of a whole service may fail it. Whatever file it leaves, even then, must be whole. */
    private boolean leavesBackup(Kind kind) throws IOException, InterruptedException {
        if (kind == Kind.RECOVER || kind == Kind.INTERRUPTED_RECOVER) {
            return false;
        }
        long start = scene.nowMicros();
        if (kind == Kind.BACKUP_UNDER_WRONG_CLOCK) {
            beginWithClockOffBy(scene.pick(List.of("-12h", "+0"))).awaitSuccess();
            scene.note(kind.label(), List.of(), start);
            return true;
        }
        Set<String> earlier = names(folder, ".backup");
        Command backup = beginAndFreeze();
        Faults faults = new Faults(scene);
        switch (kind) {
            case BACKUP_KILLED -> backup.kill();
            case BACKUP_PAUSED -> {
                // The cleaner may then be another builder, which must honour the hold too.
                faults.make(KILL, List.of(scene.oneOf("build")));
                Thread.sleep(PAST_CLEANING);
                thawSoon(backup);
            }
            case BACKUP_UNDER_FAULT -> {
                Kind fault = pickApplying(List.of(KILL, PAUSE, EMPTY, DAMAGE_STORE));
                thawSoon(backup);
                faults.make(
                        fault,
                        List.of(
                                fault == DAMAGE_STORE
                                        ? scene.oneOf("store")
                                        : scene.oneOf("store", "store", "pointer")));
            }
            case BACKUP_IN_OUTAGE -> {
                thawSoon(backup);
                faults.make(pickApplying(OUTAGES));
            }
            default -> thawSoon(backup);
        }
        boolean succeeded = backup.succeeds();
        boolean left = !earlier.containsAll(names(folder, ".backup"));
        if (succeeded ? !left : kind != Kind.BACKUP_KILLED && kind != Kind.BACKUP_IN_OUTAGE) {
            throw backup.broken(succeeded ? "left no backup" : "failed");
        }
        scene.note(kind.label() + (left ? "" : "-and-taken-again"), List.of(), start);
        return left;
    }

    private Kind pickApplying(List<Kind> kinds) {
        return scene.pick(kinds.stream().filter(kind -> kind.appliesTo(local)).toList());
    }

    private Command begin() throws IOException {
        return local.begin("backup", folder.toString(), "--keep=2");
    }

    private Command beginWithClockOffBy(String offset) throws IOException {
        List<String> environment = List.of(
                "env",
                "LD_PRELOAD=" + fakeTime().orElseThrow(),
                "FAKETIME=" + offset,
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "FAKETIME_FORCE_MONOTONIC_FIX=0",
                "NO_FAKE_STAT=1");
        return local.beginUnder(environment, "backup", folder.toString(), "--keep=2");
    }

    /** Where Debian's libfaketime is, if it is installed. */
    static Optional<Path> fakeTime() {
        return names(Path.of("/usr/lib"), "").stream()
                .map(architecture -> Path.of("/usr/lib", architecture, "faketime/libfaketimeMT.so.1"))
                .filter(Files::exists)
                .findFirst();
    }

    /** A backup of these tables is over in a moment, so it is held just after it has begun to write. */
    private Command beginAndFreeze() throws IOException, InterruptedException {
        Path objects = folder.resolve("objects");
        Set<String> earlier = names(objects, "");
        Command backup = begin();
        while (backup.process().isAlive() && earlier.containsAll(names(objects, ""))) {
            Thread.sleep(2);
        }
        scene.sleep(0, scene.pick(List.of(1, 300)));
        local.signal(backup.process().toHandle(), "STOP");
        return backup;
    }

    private void thawSoon(Command backup) {
        CompletableFuture.delayedExecutor(scene.random().nextInt(50, 500), TimeUnit.MILLISECONDS)
                .execute(() -> {
                    try {
                        local.signal(backup.process().toHandle(), "CONT");
                    } catch (IOException | InterruptedException e) {
                        throw new IllegalStateException("Can't wake the backup", e);
                    }
                });
    }

    private void verify() throws IOException, InterruptedException {
        local.operate("backup", folder.toString(), "--verify");
    }

    private static Set<String> names(Path folder, String ending) {
        return Stream.of(Objects.requireNonNullElse(folder.toFile().list(), new String[0]))
                .filter(name -> name.endsWith(ending))
                .collect(Collectors.toSet());
    }
}
