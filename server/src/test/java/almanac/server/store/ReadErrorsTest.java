package almanac.server.store;

import static almanac.server.store.ObjectStoreContract.contentOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import almanac.server.config.ClusterConfig;
import almanac.server.disk.ProofFolder;
import almanac.server.disk.Seal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the store calls corrupt makes its table a damaged one. Here a folder stands for a file that fails every read. */
class ReadErrorsTest {
    @TempDir
    Path folder;

    private Path object;
    private Path another;
    private LocalReads reads;

    @BeforeEach
    void saveAnObject() throws IOException {
        byte[] content = contentOf("object", 100);
        ByteBuffer prefix = ByteBuffer.allocate(1000).put(Seal.prefixOf("object", content, 1));
        byte[] sealed = new byte[prefix.put(content).position()];
        prefix.get(0, sealed);
        object = Files.write(Files.createDirectory(folder.resolve("large")).resolve("object"), sealed);
        another = Files.writeString(folder.resolve("another"), "x");
        Catalog catalog = new Catalog(new Ledger(ProofFolder.NONE, Path.of("unused")));
        catalog.add(new Stored.InFile(Seal.verified("object", ByteBuffer.wrap(sealed)), object), _ -> true);
        reads = new LocalReads(catalog);
        assertThat(found()).isEqualTo(Wire.Found.YES);
    }

    @Test
    void diskThatReadsNothingProvesNoLoss() throws IOException {
        failReads(object);
        failReads(another);
        assertThat(foundAfter(200)).isEqualTo(Wire.Found.UNREADABLE);

        Files.delete(another);
        Files.writeString(another, "x");
        assertThat(foundAfter(59)).isEqualTo(Wire.Found.UNREADABLE);
        assertThat(foundAfter(1)).isEqualTo(Wire.Found.CORRUPT);
    }

    @Test
    void mountThatIsAwayProvesNoLoss() throws IOException {
        Path away = Files.move(folder.resolve("large"), folder.resolve("away"));
        Files.delete(another);
        assertThat(found()).isEqualTo(Wire.Found.UNREADABLE);
        assertThat(foundAfter(200)).isEqualTo(Wire.Found.UNREADABLE);

        Files.move(away, folder.resolve("large"));
        assertThat(found()).isEqualTo(Wire.Found.YES);
        Files.delete(object);
        assertThat(found()).isEqualTo(Wire.Found.CORRUPT);
    }

    @Test
    void headerThatCouldNotBeReadAtTheStartProvesNoLoss() throws IOException {
        byte[] sealed = Files.readAllBytes(object);
        object = Files.move(object, object.resolveSibling("object_0000000000000001"));
        failReads(object);
        Catalog catalog = recover();
        assertThat(foundAfter(59)).isEqualTo(Wire.Found.UNREADABLE);
        assertThat(foundAfter(1)).isEqualTo(Wire.Found.CORRUPT);

        Files.delete(object);
        Files.write(object, sealed);
        assertThat(found()).isEqualTo(Wire.Found.YES);
        assertThat(catalog.list("", "", 2)).containsExactly(Seal.verified("object", ByteBuffer.wrap(sealed)));
        assertThat(reads.corrupt()).isEmpty();
    }

    /** The cleaner reads as much of a pack as is listed, and deletes it once its segment has that much. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4095, 4096, 4097, 600_000})
    void objectWithoutAHeaderIsListedWithItsLength(int length) throws IOException {
        Files.write(
                object.resolveSibling("object_0000000000000001"),
                new byte[new Seal("object", length, 0, 0).sealedBytes()]);

        assertThat(recover().list("", "", 2)).extracting(Seal::length).containsExactly(length);
        assertThat(found()).isEqualTo(Wire.Found.CORRUPT);
    }

    @Test
    void lackOfPermissionProvesNoLoss() throws IOException {
        Files.setPosixFilePermissions(object, Set.of());
        assumeFalse(Files.isReadable(object), "root may read anything");

        assertThat(foundAfter(200)).isEqualTo(Wire.Found.UNREADABLE);
    }

    @Test
    void fileThatWasCalledCorruptIsReadOnceItsErrorsPass() throws IOException {
        byte[] sealed = Files.readAllBytes(object);
        failReads(object);
        Wire.Found meanwhile = foundAfter(200);
        Files.delete(object);
        Files.write(object, sealed);

        assertThat(found()).isEqualTo(Wire.Found.YES);
        assertThat(meanwhile).isEqualTo(Wire.Found.CORRUPT);
    }

    private Catalog recover() throws IOException {
        Catalog catalog = new Catalog(new Ledger(ProofFolder.NONE, Path.of("unused")));
        BulkSyncs syncs = new BulkSyncs(StoreSettings.of(new ClusterConfig(folder, List.of(), Map.of())));
        new LargeObjectFiles(folder.resolve("large"), syncs).recover().forEach(file -> catalog.add(file, _ -> true));
        reads = new LocalReads(catalog);
        return catalog;
    }

    private static void failReads(Path file) throws IOException {
        Files.delete(file);
        Files.createDirectory(file);
    }

    private Wire.Found foundAfter(int rounds) {
        found();
        for (int round = 0; round < rounds; round++) {
            reads.rereadUnreadable(another);
        }
        return found();
    }

    private Wire.Found found() {
        return reads.range(new Wire.Range("object", 0, 1)).found();
    }
}
