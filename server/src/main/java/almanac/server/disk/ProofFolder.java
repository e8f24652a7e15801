package almanac.server.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a node notes what it has promised, so that its next process can prove that the disk isn't old. The files are in
 * the machine's memory: they outlive a crash of the process and no reboot, and no restored disk can roll them back.
 * Without room there, a node works all the same and leaves no proof.
 */
public final class ProofFolder {
    /** Keeps nothing. */
    public static final ProofFolder NONE = new ProofFolder(null);

    private static final Logger LOG = LoggerFactory.getLogger(ProofFolder.class);
    private static final long USER = new UnixSystem().getUid();
    private static final Path ROOT = Path.of("/dev/shm", "almanac-" + USER);
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");
    /** A link to the node's folder. */
    private static final String LINK = "folder";

    private final @Nullable Path folder;

    private ProofFolder(@Nullable Path folder) {
        this.folder = folder;
    }

    /** For the process that owns the node's folder. It also deletes the proofs of folders that are gone. */
    public static ProofFolder of(String node, Path nodeFolder) {
        Path target = nodeFolder.toAbsolutePath().normalize();
        Path folder = ROOT.resolve(
                UUID.nameUUIDFromBytes((node + " " + target).getBytes(UTF_8)).toString());
        try {
            Files.createDirectories(ROOT, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
            if (!Files.getFileStore(ROOT).type().equals("tmpfs")
                    || !Files.getAttribute(ROOT, "unix:uid", NOFOLLOW_LINKS).equals((int) USER)
                    || !Files.getPosixFilePermissions(ROOT, NOFOLLOW_LINKS).equals(OWNER_ONLY)) {
                throw new IOException(ROOT + " must be a private folder in a tmpfs");
            }
            sweep();
            if (!Files.isSymbolicLink(Files.createDirectories(folder).resolve(LINK))) {
                Files.createSymbolicLink(folder.resolve(LINK), target);
            }
        } catch (IOException e) {
            LOG.warn("After a restart this node will have no proof that its disk isn't old: {}", e.toString());
            return NONE;
        }
        return new ProofFolder(folder);
    }

    /** What the last process left under that name. */
    public Optional<ByteBuffer> read(String name) throws IOException {
        try {
            return folder == null
                    ? Optional.empty()
                    : Optional.of(ByteBuffer.wrap(Files.readAllBytes(folder.resolve(name))));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    /**
     * Replaces a proof at one stroke. Each later store into the result is part of it. Fails only if the old one can be
     * neither replaced nor dropped, and then the caller must promise nothing more.
     */
    public MemorySegment begin(String name, byte[] content) throws IOException {
        if (folder != null) {
            Path draft = folder.resolve(name + ".new");
            // Written first, since a store into a page that a full tmpfs can't give ends the process.
            try (FileChannel file = FileChannel.open(Files.write(draft, content), READ, WRITE)) {
                MemorySegment mapped = file.map(FileChannel.MapMode.READ_WRITE, 0, content.length, Arena.ofAuto());
                Files.move(draft, folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
                return mapped;
            } catch (IOException e) {
                LOG.warn("After a restart this node will have no proof that its disk isn't old: {}", e.toString());
                drop(name);
                Files.deleteIfExists(draft);
            }
        }
        return Arena.ofAuto().allocate(content.length, Long.BYTES).copyFrom(MemorySegment.ofArray(content));
    }

    public void drop(String name) throws IOException {
        if (folder != null) {
            Files.deleteIfExists(folder.resolve(name));
        }
    }

    /** Leaves no proof, as a reboot does. */
    public void forget() throws IOException {
        if (folder != null) {
            delete(folder);
        }
    }

    private static void sweep() throws IOException {
        try (DirectoryStream<Path> nodes = Files.newDirectoryStream(ROOT)) {
            for (Path node : nodes) {
                if (Files.isSymbolicLink(node.resolve(LINK)) && Files.notExists(node.resolve(LINK))) {
                    delete(node);
                }
            }
        }
    }

    private static void delete(Path node) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(node)) {
            for (Path file : files) {
                Files.deleteIfExists(file);
            }
            Files.delete(node);
        } catch (NoSuchFileException _) {
            // Another node that is starting came first.
        }
    }
}
