package almanac.server.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import almanac.engine.core.Sha256;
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
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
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
    public static final ProofFolder NONE = new ProofFolder(null, Path.of(""));

    private static final Logger LOG = LoggerFactory.getLogger(ProofFolder.class);
    private static final long USER = new UnixSystem().getUid();
    private static final Path ROOT = Path.of("/dev/shm", "almanac-" + USER);
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");
    /** A link to the node's folder. */
    private static final String LINK = "folder";

    /** A digest of the mounts under which that link was made. */
    private static final String VIEW = "view";

    private final @Nullable Path folder;
    private final Path nodeFolder;
    /** The proofs that were begun here, and not dropped. */
    private final Set<String> begun = ConcurrentHashMap.newKeySet();

    private ProofFolder(@Nullable Path folder, Path nodeFolder) {
        this.folder = folder;
        this.nodeFolder = nodeFolder;
    }

    /** For the process that owns the node's folder. It also deletes the proofs of folders that are gone. */
    public static ProofFolder of(String node, Path nodeFolder) {
        Path target = nodeFolder.toAbsolutePath().normalize();
        Path folder = ROOT.resolve(
                UUID.nameUUIDFromBytes((node + " " + target).getBytes(UTF_8)).toString());
        try {
            createRoot();
            sweep();
            create(folder, target);
        } catch (IOException e) {
            LOG.warn("After a restart this node will have no proof that its disk isn't old: {}", e.toString());
            return NONE;
        }
        return new ProofFolder(folder, target);
    }

    /** A private place in the machine's memory, for a file of that node which must never wait for a disk. Its user deletes it. */
    public static Path fileBeside(Path nodeFolder, String ending) throws IOException {
        createRoot();
        return ROOT.resolve(
                UUID.nameUUIDFromBytes(nodeFolder.toAbsolutePath().toString().getBytes(UTF_8)) + ending);
    }

    private static void createRoot() throws IOException {
        Files.createDirectories(ROOT, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
        if (!Files.getFileStore(ROOT).type().equals("tmpfs")
                || !Files.getAttribute(ROOT, "unix:uid", NOFOLLOW_LINKS).equals((int) USER)
                || !Files.getPosixFilePermissions(ROOT, NOFOLLOW_LINKS).equals(OWNER_ONLY)) {
            throw new IOException(ROOT + " must be a private folder in a tmpfs");
        }
    }

    private static synchronized void create(Path folder, Path nodeFolder) throws IOException {
        Files.write(Files.createDirectories(folder).resolve(VIEW), view());
        if (!Files.isSymbolicLink(folder.resolve(LINK))) {
            Files.createSymbolicLink(folder.resolve(LINK), nodeFolder);
        }
    }

    /** Two processes of a machine find each other's proofs only if this is the same. */
    public String place() {
        return String.valueOf(folder);
    }

    /** Whether something else has deleted a proof that is in use, as systemd does at a user's last logout. Begin it again then. */
    public boolean wasDeleted(String name) {
        return folder != null && begun.contains(name) && Files.notExists(folder.resolve(name));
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
            try {
                if (!Files.isSymbolicLink(folder.resolve(LINK))) {
                    createRoot();
                    create(folder, nodeFolder);
                }
                // Written first, since a store into a page that a full tmpfs can't give ends the process.
                MemorySegment mapped = map(Files.write(draft, content));
                Files.move(draft, folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
                begun.add(name);
                return mapped;
            } catch (IOException e) {
                LOG.warn("After a restart this node will have no proof that its disk isn't old: {}", e.toString());
                drop(name);
                Files.deleteIfExists(draft);
            }
        }
        return Arena.ofAuto().allocate(content.length, Long.BYTES).copyFrom(MemorySegment.ofArray(content));
    }

    private static MemorySegment map(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
            return file.map(FileChannel.MapMode.READ_WRITE, 0, file.size(), Arena.ofAuto());
        }
    }

    public void drop(String name) throws IOException {
        begun.remove(name);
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

    /** A link that dangles shows that its folder is gone only under the same mounts. Another container has others. */
    private static void sweep() throws IOException {
        byte[] own = view();
        try (DirectoryStream<Path> nodes = Files.newDirectoryStream(ROOT)) {
            for (Path node : nodes) {
                if (Files.isSymbolicLink(node.resolve(LINK))
                        && Files.notExists(node.resolve(LINK))
                        && hasView(node, own)) {
                    delete(node);
                }
            }
        }
    }

    private static boolean hasView(Path node, byte[] view) throws IOException {
        try {
            return Arrays.equals(Files.readAllBytes(node.resolve(VIEW)), view);
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    private static byte[] view() throws IOException {
        return Sha256.start().digest(Files.readAllBytes(Path.of("/proc/self/mountinfo")));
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
