package almanac.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProofFolderTest {
    private static final byte[] PROOF = new byte[Long.BYTES];

    @TempDir
    Path folder;

    @Test
    void proofOfAFolderThatIsGoneIsDeleted() throws IOException {
        Path gone = Files.createDirectory(folder.resolve("gone"));
        ProofFolder proofs = ProofFolder.of("gone", gone);
        proofs.begin("proof", PROOF);
        Files.delete(gone);

        ProofFolder.of("other", folder).forget();

        assertThat(proofs.read("proof")).isEmpty();
    }

    @Test
    void proofOfAFolderInAnotherContainerStays() throws IOException {
        Path unseen = Files.createDirectory(folder.resolve("unseen"));
        ProofFolder proofs = ProofFolder.of("unseen", unseen);
        proofs.begin("proof", PROOF);
        Files.writeString(placeOf(unseen).resolve("view"), "other mounts");
        Files.delete(unseen);

        ProofFolder.of("other", folder).forget();

        assertThat(proofs.read("proof")).isPresent();
        proofs.forget();
    }

    private static Path placeOf(Path nodeFolder) throws IOException {
        Path root = Path.of("/dev/shm", "almanac-" + Files.getAttribute(nodeFolder, "unix:uid"));
        try (DirectoryStream<Path> places = Files.newDirectoryStream(
                root,
                place -> place.resolve("folder")
                        .toFile()
                        .getCanonicalPath()
                        .equals(nodeFolder.toFile().getCanonicalPath()))) {
            return places.iterator().next();
        }
    }
}
