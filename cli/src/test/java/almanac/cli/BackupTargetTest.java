package almanac.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Table;
import almanac.format.cells.Cells;
import almanac.format.rule.PurgedNotes;
import almanac.reference.KnownBug;
import almanac.server.backup.Backup;
import almanac.server.backup.BackupException;
import almanac.server.backup.Follower;
import almanac.server.backup.Recovery;
import almanac.server.backup.Tally;
import almanac.server.backup.Target;
import almanac.server.config.ClusterConfig;
import almanac.server.config.SecretFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever happens to a target's files and calls, a backup that counts as good can be recovered. */
class BackupTargetTest {
    private static final List<String> KINDS = List.of("\\.backup$", "\\.step$", "objects/base");

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<String> begun = new CopyOnWriteArrayList<>();
    private Path home;
    private LocalCluster cluster;
    private Almanac admin;
    private Table table;
    private long firstVersion;

    @BeforeEach
    void start(@TempDir Path home) throws Exception {
        this.home = home;
        Installation almanac = Installation.in(home);
        almanac.ok(
                "cluster init --dir prod --port " + FreePorts.find() + " 127.0.0.1=pointer,store,commit,build,serve");
        almanac.ok("cluster format --cluster prod/cluster.json --id node-1");
        cluster = LocalCluster.open(home.resolve("prod"));
        cluster.up();
        admin = Almanac.connect(
                List.of(cluster.config().nodes().getFirst().url()),
                cluster.config().adminToken());
        admin.createTenant("acme");
        table = admin.table("acme/prices");
        firstVersion = table.replace(file("first")).version();
    }

    @AfterEach
    void stop() throws Exception {
        try {
            threads.shutdownNow();
            threads.close();
        } finally {
            cluster.retire();
        }
    }

    @Test
    void followerMendsEachFileOfAFolderBeforeItCountsAPoint() throws Exception {
        Path saved = home.resolve("saved");
        Supplier<Target> target = () -> Target.of(saved);
        follow(target);
        for (String kind : KINDS) {
            addStep();
            Files.delete(Path.of(newest(namesIn(saved), kind)));
            assertNextPointRecovers(target, "deleted " + kind);

            addStep();
            Path file = Path.of(newest(namesIn(saved), kind));
            Files.writeString(file, flipped(Files.readString(file, ISO_8859_1)), ISO_8859_1);
            assertNextPointRecovers(target, "damaged " + kind);
        }
        Files.move(saved.resolve("objects"), home.resolve("objects"));
        assertNextPointRecovers(target, "no objects");
        Files.move(saved, home.resolve("away"));
        assertNextPointRecovers(target, "no folder");
    }

    @Test
    void followerMendsEachFileOfABucketBeforeItCountsAPoint() throws Exception {
        try (FakeBucket bucket = new FakeBucket(true)) {
            Supplier<Target> target = () -> bucket.target("prod", "any");
            Future<?> follower = follow(target);
            for (String kind : KINDS) {
                addStep();
                bucket.change(newest(bucket.keys(""), kind), _ -> null);
                assertNextPointRecovers(target, "deleted " + kind);
            }
            String object = newest(bucket.keys(""), "objects/base");
            bucket.change(object, file -> new FakeBucket.File(flipped(file.content())));
            assertNextPointRecovers(target, "overwritten");
            bucket.change(object, file -> new FakeBucket.File(file.content(), file.tag(), "GLACIER"));
            assertNextPointRecovers(target, "archived");
            bucket.change("prod/lock", _ -> new FakeBucket.File(new UUID(0, 0) + " 0"));
            bucket.change(object, _ -> null);
            assertNextPointRecovers(target, "taken over");

            int chains = begun.size();
            bucket.change(newest(bucket.keys(""), "objects/base"), BackupTargetTest::rot);
            Installation.await("the rot is found", () -> begun.size() > chains);
            assertNextPointRecovers(target, "rotten");
            follower.cancel(true);
            threads.close();
        }
    }

    @Test
    void followerMakesRoomInAFullTargetWhileItRunsAndAsItStarts() throws Exception {
        try (FakeBucket bucket = new FakeBucket(true)) {
            Future<?> follower = follow(() -> bucket.target("prod", "prod"), 1);
            awaitPoint();
            awaitPoint();
            table.replace(file("second"));
            awaitPoint();
            bucket.copy("prod/", "stopped/");
            bucket.unlock("stopped");
            int room = bucket.keys("prod/objects/").size();
            bucket.beforeEachCall(call -> {
                String objects = call.caller() + "/objects/";
                if (call.method().equals("PUT")
                        && call.key().startsWith(objects)
                        && bucket.keys(objects).size() >= room) {
                    throw new IllegalStateException("full");
                }
            });

            table.replace(file("third"));

            assertNextPointRecovers(() -> bucket.target("prod", "prod"), "running");
            follower.cancel(true);
            follow(() -> bucket.target("stopped", "stopped"), 1);
            verify(() -> bucket.target("stopped", "stopped"));
            threads.shutdownNow();
            threads.close();
        }
    }

    @Test
    void followerTidiesABucketThatRefusesEveryPut() throws Exception {
        try (FakeBucket bucket = new FakeBucket(true)) {
            Future<?> follower = follow(() -> bucket.target("prod", "any"), 1);
            String first = newest(bucket.keys(""), "objects/base");
            table.replace(file("second"));
            awaitPoint();
            // A second chain has a full backup of its own, so the first can go without a merge.
            follow(() -> bucket.target("second", "any"), 1).cancel(true);
            follower.cancel(true);
            bucket.copy("prod/", "full/");
            bucket.copy("second/", "full/");
            bucket.unlock("full");
            String passed = first.replace("prod/", "full/");
            assertThat(bucket.keys(passed)).isNotEmpty();
            bucket.beforeEachCall(call -> {
                if (call.method().equals("PUT") && !bucket.keys(passed).isEmpty()) {
                    throw new IllegalStateException("full");
                }
            });

            follow(() -> bucket.target("full", "any"), 1);

            assertThat(bucket.keys(passed)).isEmpty();
            verify(() -> bucket.target("full", "any"));
            threads.shutdownNow();
            threads.close();
        }
    }

    @Test
    @KnownBug("full-bucket-is-never-tidied")
    void purgedRowLeavesABucketThatRefusesEveryPut() throws Exception {
        Table people = admin.table("acme/people");
        people.create("k", List.of("k", "v"));
        people.put("key", Map.of("v", "to-be-forgotten"));
        try (FakeBucket bucket = new FakeBucket(true)) {
            follow(() -> bucket.target("first", "any"), 1).cancel(true);
            bucket.copy("first/", "full/");
            bucket.unlock("full");
            bucket.beforeEachCall(call -> {
                if (call.method().equals("PUT")) {
                    throw new IllegalStateException("full");
                }
            });
            people.delete("key");
            people.purge();

            Installation.await(
                    "it has made what room it can", tryToFollow(() -> bucket.target("full", "any"), 1)::isDone);

            assertThat(bucket.keysHolding("full/", "to-be-forgotten")).isEmpty();
        }
    }

    @Test
    @KnownBug("erased-bytes-that-stayed")
    void backupAfterAPurgeCannotConfirmAGuessOfAnErasedCell() throws Exception {
        Table people = admin.table("acme/people");
        people.replace(Csv.of("id,born\nk,2001-01-01\ngone,1984-06-09\n"));
        people.delete("gone");
        people.purge();
        try (FakeBucket bucket = new FakeBucket(true)) {
            assertThat(backUp(bucket, "prod", "any")).isTrue();

            byte[] guess = PurgedNotes.fingerprints(Cells.encode(List.of("1984-06-09")), 1);

            assertThat(bucket.keysHolding("prod/", new String(guess, ISO_8859_1)))
                    .isEmpty();
        }
    }

    @Test
    void deletionsAndPutsThatArriveAgainLaterSpoilNoBackup() throws Exception {
        try (FakeBucket bucket = new FakeBucket(true)) {
            List<FakeBucket.Call> calls = new CopyOnWriteArrayList<>();
            bucket.beforeEachCall(calls::add);
            assertThat(backUp(bucket, "prod", "any")).isTrue();
            FakeBucket.Call firstPut = calls.stream()
                    .filter(call -> call.method().equals("PUT") && call.key().endsWith(".backup"))
                    .findFirst()
                    .orElseThrow();
            table.replace(file("second"));
            assertThat(backUp(bucket, "prod", "any")).isTrue();
            table.restore(firstVersion);
            bucket.change(firstPut.key(), _ -> new FakeBucket.File(firstPut.body()));
            assertThat(backUp(bucket, "prod", "any")).isTrue();

            calls.forEach(call -> call.deleted().forEach(key -> bucket.change(key, _ -> null)));

            verify(() -> bucket.target("prod", "any"));
        }
    }

    @Test
    void backupThatArrivesLateDoesNotCountAmongThoseKept() throws Exception {
        try (FakeBucket bucket = new FakeBucket(true)) {
            assertThat(backUp(bucket, "prod", "any")).isTrue();
            String good = newest(bucket.keys("prod/"), "\\.backup$");
            table.replace(file("second"));
            List<String> doomed = addLatePoint(bucket, () -> backUp(bucket, "killed", "any"));

            try (Target target = bucket.target("prod", "any")) {
                Backup.take(cluster.config(), target, OptionalInt.of(2), new Tally());
            }
            doomed.forEach(key -> bucket.change(key, _ -> null));

            verify(() -> bucket.target(good, "any"));
            verify(() -> bucket.target("prod", "any"));
        }
    }

    @Test
    void pointThatArrivesLateInAFullTargetLeavesTheOneBeforeItAndNamesThat() throws Exception {
        try (FakeBucket bucket = new FakeBucket(true)) {
            follow(() -> bucket.target("first", "any"), 1).cancel(true);
            bucket.copy("first/", "prod/");
            String good = begun.getFirst().replace("first/", "prod/");
            table.replace(file("second"));
            List<String> doomed = addLatePoint(
                    bucket,
                    () -> follow(() -> bucket.target("killed", "any"), 1).cancel(true));
            bucket.beforeEachCall(call -> {
                if (call.method().equals("PUT")) {
                    throw new IllegalStateException("full");
                }
            });

            assertThatThrownBy(() ->
                            tryToFollow(() -> bucket.target("prod", "any"), 1).get())
                    .hasCauseInstanceOf(IOException.class);
            doomed.forEach(key -> bucket.change(key, _ -> null));

            verify(() -> bucket.target(good.replace("s3://backups/", ""), "any"));
            assertThatThrownBy(() -> verify(() -> bucket.target("prod", "any")))
                    .hasMessageContainingAll("never ended", good);
        }
    }

    @Test
    void pointThatArrivesAfterItsObjectsWereGivenUpIsPassedOver() throws Exception {
        try (FakeBucket bucket = new FakeBucket(true)) {
            assertThat(backUp(bucket, "roomy", "any")).isTrue();
            bucket.copy("roomy/", "full/");
            table.replace(file("second"));
            assertThat(backUp(bucket, "killed", "any")).isTrue();
            String late = newest(bucket.keys("killed/"), "\\.backup$");
            for (String prefix : List.of("roomy/", "full/")) {
                String good = newest(bucket.keys(prefix), "\\.backup$");
                int room = bucket.keys(prefix + "objects/").size();
                bucket.copy("killed/objects/", prefix + "objects/");
                bucket.beforeEachCall(call -> {
                    boolean isFull = prefix.equals("full/")
                            && bucket.keys(prefix + "objects/").size() > room;
                    if (call.method().equals("PUT") && (isFull || call.key().endsWith("/lock"))) {
                        throw new IllegalStateException("refused");
                    }
                });
                assertThat(backUp(bucket, prefix, "next")).isFalse();

                bucket.copy(late, late.replace("killed/", prefix));

                try (Target target = bucket.target(prefix, "any")) {
                    assertThat(Recovery.of(target).verify(new Tally()).file()).endsWith(good);
                }
            }
        }
    }

    /** The deletion lands between a renewal's read and its write, which a server without conditions then takes. */
    @Test
    void lateDeletionOfTheLockLetsNoOtherBackupAtTheFilesOfOneThatRuns() throws Exception {
        try (FakeBucket bucket = new FakeBucket(false)) {
            assertThat(backUp(bucket, "prod", "first")).isTrue();
            table.replace(file("second"));
            AtomicBoolean hasCopied = new AtomicBoolean();
            AtomicBoolean hasLooked = new AtomicBoolean();
            CompletableFuture<Void> renewing = new CompletableFuture<>();
            CompletableFuture<Void> looked = new CompletableFuture<>();
            CompletableFuture<Void> ended = new CompletableFuture<>();
            List<String> doomed = new CopyOnWriteArrayList<>();
            bucket.beforeEachCall(call -> {
                if (call.caller().equals("third")) {
                    if (hasLooked.get()) {
                        looked.complete(null);
                    }
                    hasLooked.compareAndSet(false, call.key().equals("prod/lock"));
                    if (doomed.addAll(call.deleted())) {
                        throw new IllegalStateException("on its way");
                    }
                } else if (call.method().equals("HEAD")
                        && bucket.keys("prod/objects/").contains(call.key())) {
                    hasCopied.set(true);
                    ended.join();
                } else if (call.method().equals("PUT")
                        && call.key().equals("prod/lock")
                        && hasCopied.get()
                        && !renewing.isDone()) {
                    bucket.change(call.key(), _ -> null);
                    renewing.complete(null);
                    looked.join();
                }
            });
            Future<Boolean> second = threads.submit(() -> backUp(bucket, "prod", "second"));
            try {
                // One that has lost its lock renews nothing.
                renewing.completeOnTimeout(null, 1, TimeUnit.MINUTES).join();
                assertThat(backUp(bucket, "prod", "third")).isFalse();
            } finally {
                looked.complete(null);
                ended.complete(null);
            }
            assertThat(second.get()).isTrue();

            doomed.forEach(key -> bucket.change(key, _ -> null));

            verify(() -> bucket.target("prod", "any"));
        }
    }

    @Test
    void backupLeavesThePartsOfOneThatStartedWhileItStalled() throws Exception {
        try (FakeBucket bucket = new FakeBucket(true)) {
            bucket.beforeEachCall(call -> {
                if (call.query().startsWith("uploads")) {
                    bucket.beginUpload("prod/20270105T120000.000Z.backup");
                }
                if (!bucket.openUploads().isEmpty() || !bucket.keys("prod/lock").isEmpty()) {
                    bucket.change("prod/lock", _ -> new FakeBucket.File(new UUID(0, 0) + " 0"));
                }
            });

            assertThat(backUp(bucket, "prod", "stalled")).isFalse();

            assertThat(bucket.openUploads()).hasSize(1);
        }
    }

    @Test
    void followerThatIsTurnedAwayByItsBucketOrItsClusterEnds() throws Exception {
        Path elsewhere = Files.createDirectory(home.resolve("elsewhere"));
        for (String file : List.of("cluster.json", "cluster.secret", "admin.token")) {
            Files.copy(home.resolve("prod").resolve(file), elsewhere.resolve(file));
        }
        try (FakeBucket bucket = new FakeBucket(true)) {
            Future<?> follower = follow(() -> bucket.target("prod", "expiring"));
            Future<?> stranger = tryToFollow(
                    ClusterConfig.read(elsewhere.resolve("cluster.json")), () -> Target.of(home.resolve("saved")), 24);
            Installation.await("it follows", () -> begun.stream().anyMatch(file -> file.startsWith(home.toString())));

            bucket.revoke("expiring");
            new SecretFile(elsewhere.resolve("cluster.secret")).set(SecretFile.random());

            Installation.await("both end", () -> follower.isDone() && stranger.isDone());
            assertThatThrownBy(follower::get).hasMessageContainingAll("can save nothing more", "ExpiredToken");
            assertThatThrownBy(stranger::get).hasMessageContainingAll("can save nothing more", "cluster.secret");
        }
    }

    /** Adds what a writer sends to "killed" to "prod", without its note. Returns its objects, whose deletion may be on its way. */
    private static List<String> addLatePoint(FakeBucket bucket, Callable<Boolean> write) throws Exception {
        assertThat(write.call()).isTrue();
        List<String> before = bucket.keys("prod/objects/");
        bucket.copy("killed/objects/", "prod/objects/");
        String point = bucket.keys("killed/").stream()
                .filter(key -> key.endsWith(".backup"))
                .findFirst()
                .orElseThrow();
        bucket.copy(point, point.replace("killed/", "prod/"));
        bucket.unlock("prod");
        return bucket.keys("prod/objects/").stream()
                .filter(key -> !before.contains(key))
                .toList();
    }

    @Test
    void largeBackupGoesInPartsAndWhatAnInterruptedOneLeftIsDeleted() throws Exception {
        Random random = new Random(1);
        for (int number = 0; number < 100; number++) {
            byte[] noise = new byte[180_000];
            random.nextBytes(noise);
            String text = Base64.getEncoder().encodeToString(noise);
            admin.table("acme/small" + number)
                    .replace(Csv.of(IntStream.range(0, 240)
                            .mapToObj(row -> row + "," + text.substring(row * 1000, (row + 1) * 1000) + "\n")
                            .collect(Collectors.joining("", "id,text\n", ""))));
        }
        try (FakeBucket bucket = new FakeBucket(true)) {
            List<Integer> lengths = new CopyOnWriteArrayList<>();
            bucket.beforeEachCall(call -> {
                lengths.add(call.body().length());
                if (call.caller().equals("cut") && call.key().endsWith(".backup")) {
                    throw new IllegalStateException("cut off");
                }
            });
            assertThat(backUp(bucket, "prod", "cut")).isFalse();
            List<String> strays = bucket.keys("prod/objects/");
            bucket.beginUpload("prod/20270105T120000.000Z.backup");
            bucket.beginUpload("prod/theirs.zip");

            try (Target target = bucket.target("prod", "any")) {
                Backup.take(cluster.config(), target, OptionalInt.empty(), new Tally());
                assertThat(Recovery.of(target).verify(new Tally()).tables()).isEqualTo(101);
            }

            assertThat(Collections.max(lengths)).isEqualTo(16 << 20);
            assertThat(bucket.keys("prod/objects/")).doesNotContainAnyElementsOf(strays);
            assertThat(bucket.openUploads()).containsExactly("prod/theirs.zip");
        }
    }

    @Test
    void backupThatIsEndedInAWriteLeavesNoRowsInTheTemporaryFolder() throws Exception {
        Installation almanac = new Installation(home);
        try (FakeBucket bucket = new FakeBucket(true)) {
            BlockingQueue<CompletableFuture<?>> writes = new LinkedBlockingQueue<>();
            bucket.beforeEachCall(call -> {
                if (call.caller().equals("ended")
                        && call.method().equals("PUT")
                        && call.key().endsWith(".backup")) {
                    CompletableFuture<Void> held = new CompletableFuture<>();
                    writes.add(held);
                    held.join();
                }
            });
            String command = "backup s3://backups/prod --dir prod";
            for (String signal : List.of("-TERM", "-KILL")) {
                Process backup =
                        almanac.start(bucket.environment("ended"), command).process();
                Installation.await("it writes", () -> !writes.isEmpty());
                assertThat(home.resolve("tmp")).isDirectoryContaining("glob:**/almanac-backup-*");
                Installation.signal(signal, backup.toHandle());
                backup.waitFor();
                writes.removeIf(write -> write.cancel(false));
                bucket.unlock("prod");
                if (signal.equals("-KILL")) {
                    almanac.ok(bucket.environment("next"), command);
                }

                assertThat(home.resolve("tmp")).as(signal).isDirectoryNotContaining("glob:**/almanac-backup-*");
            }
        }
    }

    @Test
    void followerOutlastsAFaultJustAfterItsFirstPoint() throws Exception {
        try (FakeBucket bucket = new FakeBucket(true)) {
            bucket.beforeEachCall(call -> {
                if (begun.size() == 1 && call.key().isEmpty()) {
                    bucket.change(begun.getFirst().replace("s3://backups/", ""), _ -> null);
                }
            });

            Future<?> follower = follow(() -> bucket.target("prod", "any"));

            Installation.await("it begins again", () -> begun.size() > 1 || follower.isDone());
            assertThat(follower.cancel(true)).isTrue();
            threads.close();
        }
    }

    @Test
    void otherProgramsFilesInATargetAreLeftAlone() throws Exception {
        Path objects = Files.createDirectories(home.resolve("saved/objects"));
        List<Path> others = List.of(objects.resolve("invoice.pdf"), objects.resolve("download.partial"));
        for (Path other : others) {
            Files.writeString(other, "theirs");
        }
        try (Target target = Target.of(home.resolve("saved"))) {
            Backup.take(cluster.config(), target, OptionalInt.of(1), new Tally());
        }
        assertThat(others).allMatch(Files::exists);

        try (FakeBucket bucket = new FakeBucket(true)) {
            bucket.change("prod/lock", _ -> new FakeBucket.File("theirs"));
            assertThat(backUp(bucket, "prod", "any")).isFalse();
            assertThat(bucket.keys("")).containsExactly("prod/lock");
        }
    }

    @Test
    void emptyLockOfACopiedFolderIsTaken() throws Exception {
        try (FakeBucket bucket = new FakeBucket(true)) {
            bucket.change("prod/lock", _ -> new FakeBucket.File(""));
            assertThat(backUp(bucket, "prod", "any")).isTrue();
        }
    }

    @Test
    void backupReplacesAnObjectThatHasRottedInABucket() throws Exception {
        try (FakeBucket bucket = new FakeBucket(true)) {
            assertThat(backUp(bucket, "prod", "any")).isTrue();
            bucket.change(newest(bucket.keys(""), "objects/base"), BackupTargetTest::rot);

            assertThat(backUp(bucket, "prod", "any")).isTrue();
            verify(() -> bucket.target("prod", "any"));
        }
    }

    /**
     * In each prefix, a backup's link stalls at another call, with all that follow. It would copy one object and delete another.
     * A second backup needs the latter again, and deletes the former. Then the stalled calls arrive. The bucket ignores
     * conditions, which is the harder case.
     */
    @Test
    void backupThatStallsAtAnyCallSpoilsNeitherItselfNorTheOneThatTakesOver() throws Exception {
        try (FakeBucket bucket = new FakeBucket(false)) {
            assertThat(backUp(bucket, "earlier", "any")).isTrue();
            table.replace(file("second"));
            Map<String, AtomicInteger> calls = new ConcurrentHashMap<>();
            Set<String> settled = ConcurrentHashMap.newKeySet();
            CompletableFuture<Void> mended = new CompletableFuture<>();
            bucket.beforeEachCall(call -> {
                AtomicInteger count = calls.computeIfAbsent(call.caller(), _ -> new AtomicInteger());
                // The lock is renewed by the clock, so its calls have no fixed place.
                int place = call.key().contains("/lock") ? count.get() : count.incrementAndGet();
                if (call.caller().startsWith("stall")
                        && place >= Integer.parseInt(call.caller().substring(5))) {
                    settled.add(call.caller());
                    mended.join();
                }
            });
            bucket.copy("earlier/", "counted/");
            assertThat(backUp(bucket, "counted", "counted")).isTrue();
            List<String> prefixes = IntStream.rangeClosed(
                            1, calls.get("counted").get())
                    .mapToObj(place -> "stall" + place)
                    .toList();

            List<Future<Boolean>> stalled = new ArrayList<>();
            for (String prefix : prefixes) {
                bucket.copy("earlier/", prefix + "/");
                stalled.add(threads.submit(() -> backUp(bucket, prefix, prefix)));
            }
            List<Future<Boolean>> second;
            try {
                Installation.await(
                        "all have stalled",
                        () -> IntStream.range(0, prefixes.size())
                                .allMatch(index -> settled.contains(prefixes.get(index))
                                        || stalled.get(index).isDone()));
                table.restore(firstVersion);
                second = threads.invokeAll(prefixes.stream()
                        .<Callable<Boolean>>map(prefix -> () -> backUp(bucket, prefix, "second"))
                        .toList());
            } finally {
                mended.complete(null);
            }

            int takenOver = 0;
            for (int index = 0; index < prefixes.size(); index++) {
                stalled.get(index).get();
                takenOver += second.get(index).get() ? 1 : 0;
                List<String> backups = bucket.keys(prefixes.get(index) + "/").stream()
                        .filter(key -> key.endsWith(".backup"))
                        .toList();
                assertThat(backups).isNotEmpty();
                for (String backup : backups) {
                    assertThatCode(() -> verify(() -> bucket.target(backup, "any")))
                            .as(backup)
                            .doesNotThrowAnyException();
                }
            }
            assertThat(takenOver).isPositive();
        }
    }

    /** Whether it succeeded. */
    private boolean backUp(FakeBucket bucket, String prefix, String caller) {
        try (Target target = bucket.target(prefix, caller)) {
            return Backup.take(cluster.config(), target, OptionalInt.of(1), new Tally())
                    .damaged()
                    .isEmpty();
        } catch (IOException | UncheckedIOException | BackupException _) {
            return false;
        }
    }

    private Future<?> follow(Supplier<Target> into) throws Exception {
        return follow(into, 24);
    }

    private Future<?> follow(Supplier<Target> into, int hours) throws Exception {
        Future<?> follower = tryToFollow(into, hours);
        Installation.await("it follows", () -> !begun.isEmpty() || follower.isDone());
        assertThat(follower).isNotDone();
        return follower;
    }

    private Future<?> tryToFollow(Supplier<Target> into, int hours) {
        return tryToFollow(cluster.config(), into, hours);
    }

    private Future<?> tryToFollow(ClusterConfig config, Supplier<Target> into, int hours) {
        begun.clear();
        return threads.submit(() -> {
            try (Target target = into.get()) {
                Follower.follow(config, target, hours, new Tally(), new Follower.Listener() {
                    @Override
                    public void began(Backup.Result first) {
                        begun.add(first.file());
                    }

                    @Override
                    public void lacks(List<String> damaged) {}

                    @Override
                    public void failed(Exception failure) {}

                    @Override
                    public void caughtUp() {}
                });
                return null;
            }
        });
    }

    private void addStep() throws Exception {
        table.put("k1", Map.of("price", "edited"));
        awaitPoint();
    }

    private void assertNextPointRecovers(Supplier<Target> target, String harm) throws Exception {
        awaitPoint();
        assertThatCode(() -> verify(target)).as(harm).doesNotThrowAnyException();
    }

    private void awaitPoint() throws Exception {
        Instant now = Instant.now();
        Installation.await("the status has a newer backup", () -> {
            String time = admin.status().at("/nodes/0/backup/time").asString();
            return time.endsWith("Z") && Instant.parse(time).isAfter(now);
        });
    }

    private static void verify(Supplier<Target> backups) throws IOException {
        try (Target target = backups.get()) {
            assertThat(Recovery.of(target).verify(new Tally()).tables()).isEqualTo(1);
        }
    }

    private static List<String> namesIn(Path folder) throws IOException {
        List<String> names = new ArrayList<>();
        for (String within : List.of("", "steps", "objects")) {
            try (Stream<Path> files = Files.list(folder.resolve(within))) {
                files.forEach(file -> names.add(file.toString()));
            }
        }
        return names;
    }

    private static String newest(List<String> names, String kind) {
        return names.stream()
                .filter(name -> name.matches(".*" + kind + ".*"))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** No listing shows it. */
    private static FakeBucket.File rot(FakeBucket.File file) {
        return new FakeBucket.File(flipped(file.content()), file.tag(), file.storageClass());
    }

    /** In the header of a full backup or a step. */
    private static String flipped(String bytes) {
        return bytes.substring(0, 30) + (char) (bytes.charAt(30) ^ 1) + bytes.substring(31);
    }

    /** Too large to travel in a pack. */
    private static Csv file(String label) {
        return Csv.of(IntStream.range(0, 30_000)
                .mapToObj(row -> "k" + row + "," + label + row + "\n")
                .collect(Collectors.joining("", "sku,price\n", "")));
    }
}
