package almanac.server.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Identity;
import almanac.engine.catalog.Level;
import almanac.engine.core.Cbor;
import almanac.engine.core.Levels;
import almanac.reference.KnownBug;
import almanac.server.config.ClusterConfig;
import almanac.server.node.OperatorMap;
import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpkeepTest {
    private static final Identity IDENTITY = new Identity("cluster", "line", List.of(new Identity.Era(1, 1, 0, false)));

    @TempDir
    Path home;

    @Test
    void makingRoomDeletesNothingIfTheNewestPointCouldNotBeReadAtFirst() throws IOException {
        Contents cluster = cluster();
        Vault disk = new DiskVault(home.resolve("saved"));
        AtomicInteger failures = new AtomicInteger(2);
        BackupFolder folder = new BackupFolder((Vault) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Vault.class}, (_, method, arguments) -> {
                    if (method.getName().equals("read")
                            && arguments[0].toString().contains("bbbbbbbb")
                            && failures.getAndDecrement() > 0) {
                        throw new IOException("a passing fault");
                    }
                    return method.invoke(disk, arguments);
                }));
        disk.lock();
        try (Closeable _ = disk::unlock) {
            write(new Link(0, "aaaaaaaa", 0, true), 10);
            write(new Link(1, "bbbbbbbb", 0, true), 20);
            write(new Link(2, "bbbbbbbb", 1, false), 21);
            List<String> before = folder.files();
            Audit audit = new Audit(folder);
            Upkeep upkeep = new Upkeep(folder, new Copier(folder, null, audit, new Tally()), audit, 1);

            upkeep.makeRoom(cluster, List.of());
            assertThat(folder.files()).isEqualTo(before);

            upkeep.makeRoom(cluster, List.of());
            assertThat(folder.files()).containsExactly(new Link(2, "bbbbbbbb", 1, true).name());
        }
    }

    @Test
    void mergedFileThatRotsIsNotDeletedUnderANameThatIsNeededAgain() throws IOException {
        Contents cluster = cluster();
        Vault disk = new DiskVault(home.resolve("saved"));
        AtomicBoolean rots = new AtomicBoolean(true);
        List<Object> deleted = new ArrayList<>();
        BackupFolder folder = new BackupFolder((Vault) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Vault.class}, (_, method, arguments) -> {
                    if (method.getName().equals("requireNoOtherWriter") && rots.getAndSet(false)) {
                        Files.writeString(Path.of(disk.locate(new Link(2, "aaaaaaaa", 1, true).name())), "rot");
                    } else if (method.getName().equals("delete")) {
                        deleted.addAll((List<?>) arguments[0]);
                    }
                    return method.invoke(disk, arguments);
                }));
        disk.lock();
        try (Closeable _ = disk::unlock) {
            write(new Link(1, "aaaaaaaa", 0, true), 20);
            write(new Link(2, "aaaaaaaa", 1, false), 21);
            Audit audit = new Audit(folder);
            Upkeep upkeep = new Upkeep(folder, new Copier(folder, null, audit, new Tally()), audit, 1);

            var _ = catchThrowable(() -> upkeep.makeRoom(cluster, List.of()));
            upkeep.makeRoom(cluster, List.of());

            assertThat(folder.files()).contains(new Link(1, "aaaaaaaa", 0, true).name());
            assertThat(folder.files()).noneMatch(deleted::contains);
        }
    }

    @Test
    void makingRoomLeavesTheChainOfAFollowerThatCameAndWentMeanwhile() throws IOException {
        Vault disk = new DiskVault(home.resolve("saved"));
        List<Link> later = List.of(new Link(2, "bbbbbbbb", 0, true), new Link(3, "bbbbbbbb", 1, false));
        BackupFolder folder = new BackupFolder((Vault) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Vault.class}, (_, method, arguments) -> {
                    if (method.getName().equals("requireNoOtherWriter")) {
                        for (Link link : later) {
                            write(link, 20 + link.number());
                        }
                    }
                    return method.invoke(disk, arguments);
                }));
        disk.lock();
        try (Closeable _ = disk::unlock) {
            write(new Link(1, "aaaaaaaa", 0, true), 10);
            Audit audit = new Audit(folder);

            new Upkeep(folder, new Copier(folder, null, audit, new Tally()), audit, 1).makeRoom(cluster(), List.of());

            assertThat(BackupFolder.linksAmong(folder.files())).containsAll(later);
        }
    }

    @Test
    void damagedRescueHoldsNothingUpOnceNoTableIsDamaged() throws IOException {
        String rescue = "20270105T120000.000Z-0123abcd" + Rescues.endingOf(Lineage.withoutIdentity("admin", 1));
        Files.writeString(home.resolve(rescue), "Alm");
        BackupFolder folder = new BackupFolder(new DiskVault(home));

        assertThat(Shelf.of(folder).unreadable()).isEmpty();
        assertThat(new Rescues(folder).keep(List.of(), Lineage.withoutIdentity("admin", 1), List.of(), Set.of()))
                .containsExactly(rescue);
    }

    @Test
    void unreadableRescueOfAnotherClusterOrALaterReleaseStays() throws IOException {
        Lineage own = Lineage.withoutIdentity("admin", 1);
        Files.writeString(home.resolve("a" + Rescues.endingOf(Lineage.withoutIdentity("another", 1))), "Alm");
        Files.writeString(home.resolve("b" + Rescues.endingOf(own)), "AlmBacku\0\0\1\0");

        assertThat(new Rescues(new BackupFolder(new DiskVault(home))).keep(List.of(), own, List.of(), Set.of()))
                .isEmpty();
    }

    @Test
    void deletingTheFilesThatAFollowerNamesEndsALostFork() throws IOException {
        BackupFolder folder = new BackupFolder(new DiskVault(home.resolve("saved")));
        folder.lock();
        try (Closeable _ = folder.vault()::unlock) {
            for (int number = 0; number < 4; number++) {
                write(new Link(number, "aaaaaaaa", number, number == 0), 10L + number);
            }
            Identity forked = new Identity(
                    "cluster", "line", List.of(IDENTITY.eras().getFirst(), new Identity.Era(2, 2, 10, true)));

            folder.deleteNow(Shelf.of(folder).leftAloneByFollowerOf(Lineage.of(forked, null, "admin", 99)));

            assertThat(BackupFolder.orphansAmong(folder.files())).isEqualTo(folder.files());
        }
    }

    @Test
    @KnownBug("follower-deleted-a-lost-fork")
    void rowThatTheClusterNoLongerHasLeavesALostForkOnceItsHoursHavePassed() throws IOException {
        BackupFolder folder = new BackupFolder(new DiskVault(home.resolve("saved")));
        folder.lock();
        try (Closeable _ = folder.vault()::unlock) {
            write(new Link(0, "aaaaaaaa", 0, true), 20, IDENTITY, Map.of("row", "purged since".getBytes(ISO_8859_1)));
            Identity forked = new Identity(
                    "cluster", "line", List.of(IDENTITY.eras().getFirst(), new Identity.Era(2, 2, 10, true)));
            write(new Link(System.currentTimeMillis(), "bbbbbbbb", 0, true), 30, forked, Map.of());
            Audit audit = new Audit(folder);

            new Upkeep(folder, new Copier(folder, null, audit, new Tally()), audit, 1)
                    .makeRoom(cluster(forked, 100), List.of());

            for (String file : folder.files()) {
                assertThat(Path.of(folder.locate(file))).content(ISO_8859_1).doesNotContain("purged since");
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"2, true", "48, false"})
    void lastPointOfEachEarlierLevelStaysAsLongAsItsHour(int hoursAgo, boolean stays) throws IOException {
        long hourMillis = Duration.ofHours(1).toMillis();
        long upgradeMillis = (Retention.hourOf(System.currentTimeMillis()) - hoursAgo) * hourMillis;
        Contents cluster = cluster(IDENTITY, 100);
        BackupFolder folder = new BackupFolder(new DiskVault(home.resolve("saved")));
        folder.lock();
        try (Closeable _ = folder.vault()::unlock) {
            List<Link> lasts = new ArrayList<>();
            for (int level = Levels.FIRST - 1; level < Levels.OWN.highest(); level++) {
                String chain = "%08x".formatted(level);
                lasts.add(new Link(upgradeMillis + 2L * level + 1, chain, 1, false));
                for (Link old : List.of(new Link(upgradeMillis + 2L * level, chain, 0, true), lasts.getLast())) {
                    write(old, 2L * level + old.number());
                    Path file = home.resolve("saved").resolve(old.name());
                    byte[] bytes = Files.readAllBytes(file);
                    ByteBuffer.wrap(bytes).putInt(Long.BYTES, level);
                    Files.write(file, bytes);
                }
            }
            Link newest = new Link(upgradeMillis + 90, "bbbbbbbb", 0, true);
            write(newest, 90, IDENTITY, Map.of(Level.FAMILY.key(""), Cbor.encode(new Level(Levels.OWN.highest()))));
            Audit audit = new Audit(folder);

            new Upkeep(folder, new Copier(folder, null, audit, new Tally()), audit, 24).makeRoom(cluster, List.of());

            for (Link last : lasts) {
                assertThat(BackupFolder.partsOf(last.name(), folder.files())).hasSize(stays ? 2 : 0);
            }
        }
    }

    @Test
    void recoveryGoesOnThoughItsNoteCannotBeWritten() throws IOException {
        Files.createDirectory(home.resolve("recovered-at-7"));

        assertThatCode(() -> new BackupFolder(new DiskVault(home)).noteRecovery(7))
                .doesNotThrowAnyException();
    }

    private Contents cluster() throws IOException {
        return cluster(IDENTITY, 0);
    }

    private Contents cluster(Identity identity, int hoursRun) throws IOException {
        ClusterConfig config = new ClusterConfig(home.resolve("prod"), List.of(), Map.of());
        config.write();
        Horizon.Window none = new Horizon.Window(0, List.of());
        Horizon horizon = new Horizon(Duration.ofHours(hoursRun).toMillis(), none, none, none, none, none);
        return new Contents(
                config,
                new OperatorMap.Records(
                        99, new TreeMap<>(Map.of("identity", Cbor.encode(identity), "horizon", Cbor.encode(horizon)))));
    }

    private void write(Link link, long revision) throws IOException {
        write(link, revision, IDENTITY, Map.of());
    }

    private void write(Link link, long revision, Identity identity, Map<String, byte[]> records) throws IOException {
        BackupFile.Step step = link.isFull() ? null : new BackupFile.Step(revision - 1, 0, List.of(), List.of());
        BackupFile.Header header = new BackupFile.Header(
                revision,
                link.wallMillis(),
                0,
                0,
                Lineage.of(identity, null, "admin", revision),
                Map.of(),
                records,
                List.of(),
                step);
        new BackupFile.Writer(home.resolve("saved").resolve(link.name()), header).close();
    }
}
