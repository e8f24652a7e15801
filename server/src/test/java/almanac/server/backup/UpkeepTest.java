package almanac.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Identity;
import almanac.engine.core.Cbor;
import almanac.server.config.ClusterConfig;
import almanac.server.node.OperatorMap;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpkeepTest {
    @TempDir
    Path home;

    @Test
    void makingRoomDeletesNothingIfTheNewestPointCouldNotBeReadAtFirst() throws IOException {
        ClusterConfig config = new ClusterConfig(home.resolve("prod"), List.of(), Map.of());
        config.write();
        Identity identity = new Identity("cluster", "line", List.of(new Identity.Era(1, 1, 0, false)));
        Contents cluster = new Contents(
                config, new OperatorMap.Records(99, new TreeMap<>(Map.of("identity", Cbor.encode(identity)))));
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
        try (var _ = disk.lock()) {
            write(new Link(0, "aaaaaaaa", 0, true), identity, 10);
            write(new Link(1, "bbbbbbbb", 0, true), identity, 20);
            write(new Link(2, "bbbbbbbb", 1, false), identity, 21);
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
    void damagedRescueHoldsNothingUpOnceNoTableIsDamaged() throws IOException {
        String rescue = "20270105T120000.000Z-0123abcd-rescued.backup";
        Files.writeString(home.resolve(rescue), "Alm");
        BackupFolder folder = new BackupFolder(new DiskVault(home));

        assertThat(Shelf.of(folder).unreadable()).isEmpty();
        assertThat(new Rescues(folder).keep(List.of(), Lineage.withoutIdentity("admin", 1), List.of(), Set.of()))
                .containsExactly(rescue);
    }

    private void write(Link link, Identity identity, long revision) throws IOException {
        BackupFile.Step step = link.isFull() ? null : new BackupFile.Step(revision - 1, 0, List.of(), List.of());
        BackupFile.Header header = new BackupFile.Header(
                revision,
                link.wallMillis(),
                0,
                0,
                Lineage.of(identity, null, "admin", revision),
                Map.of(),
                Map.of(),
                List.of(),
                step);
        new BackupFile.Writer(home.resolve("saved").resolve(link.name()), header).close();
    }
}
