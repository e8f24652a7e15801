package almanac.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterException;
import almanac.server.config.NodeConfig;
import almanac.server.disk.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Tells which process, if any, owns a node's folder. A pid file outlives its process, and the number may be reused, so
 * it counts only while the owner holds its locks, which the kernel frees at any kind of exit.
 */
public record NodeFolder(Path path) {
    /** Locked first, by the one owner. */
    private static final long OWNER_BYTE = 0;

    /** Locked once the pid file is written. Onlookers test only this one, so they never turn a new owner away. */
    private static final long PID_BYTE = 1;

    private static final long LOG_LIMIT_BYTES = 16 << 20;
    private static final int TAIL_BYTES = 8 << 10;
    private static final int TAIL_LINES = 20;

    public static NodeFolder of(ClusterConfig cluster, NodeConfig node) {
        return new NodeFolder(cluster.folderOf(node));
    }

    /** Makes this process the owner. Keep the result reachable: the claim ends when it is closed or collected. */
    public Closeable claim() throws IOException {
        createPrivate();
        FileChannel lock = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
        if (lock.tryLock(OWNER_BYTE, 1, false) == null) {
            lock.close();
            throw new ClusterException(
                    "another process is running in %s (its id is in the file pid); stop it first".formatted(path));
        }
        Path pid = path.resolve("pid");
        try {
            writePid(pid);
        } catch (IOException _) {
            // A write of part of a bad sector fails for ever, since it must first read the rest.
            Files.deleteIfExists(pid);
            writePid(pid);
        }
        lock.lock(PID_BYTE, 1, false);
        return lock;
    }

    /** Over the old one, so that a node can start again on a disk that is full. */
    private static void writePid(Path file) throws IOException {
        try (FileChannel pid = FileChannel.open(file, CREATE, WRITE)) {
            boolean isNew = pid.size() == 0;
            pid.truncate(pid.write(UTF_8.encode(ProcessHandle.current().pid() + "\n")));
            if (isNew) {
                // A power cut would leave it empty, with no block for the next start.
                pid.force(true);
            }
        }
    }

    /** The id of the owning process. The owner itself must not ask: closing the file would free its locks. */
    public OptionalLong owner() throws IOException {
        // Two threads of one JVM may not lock the same bytes at once.
        synchronized (NodeFolder.class) {
            try (FileChannel lock = FileChannel.open(path.resolve("lock"), READ)) {
                return lock.tryLock(PID_BYTE, 1, true) != null
                        ? OptionalLong.empty()
                        : OptionalLong.of(Long.parseLong(
                                Files.readString(path.resolve("pid")).strip()));
            } catch (NoSuchFileException e) {
                return OptionalLong.empty();
            }
        }
    }

    public Path log() {
        return path.resolve("node.log");
    }

    /** Readies the log for a new process to append to, setting aside one that is large, or whose end is on a bad sector. */
    public Path prepareLog() throws IOException {
        createPrivate();
        if (Files.exists(log()) && (Files.size(log()) > LOG_LIMIT_BYTES || !hasReadableTail())) {
            Files.move(log(), path.resolve("node.log.1"), StandardCopyOption.REPLACE_EXISTING);
        }
        return log();
    }

    /** The folder holds tenants' rows, so other users are shut out of it, also if it was there already. */
    private void createPrivate() throws IOException {
        Set<PosixFilePermission> ownerOnly = PosixFilePermissions.fromString("rwx------");
        if (!ownerOnly.containsAll(Files.getPosixFilePermissions(Disk.createPrivateFolder(path)))) {
            try {
                Files.setPosixFilePermissions(path, ownerOnly);
            } catch (FileSystemException notTheOwner) {
                if (Files.getPosixFilePermissions(path).contains(PosixFilePermission.OTHERS_EXECUTE)) {
                    throw new ClusterException("every user can read " + path
                            + ", and this one can't change that. Run: chmod o-rwx " + path);
                }
            }
        }
    }

    private boolean hasReadableTail() {
        try {
            logTail();
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** The end of the log, without stack frames, to explain a failure. */
    public String logTail() throws IOException {
        if (Files.notExists(log())) {
            return "It has no log in " + path;
        }
        try (RandomAccessFile file = new RandomAccessFile(log().toFile(), "r")) {
            byte[] tail = new byte[(int) Math.min(file.length(), TAIL_BYTES)];
            file.seek(file.length() - tail.length);
            file.readFully(tail);
            List<String> lines = new String(tail, UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("\tat "))
                    .toList();
            return "The end of " + log() + ":\n"
                    + String.join("\n", lines.subList(Math.max(0, lines.size() - TAIL_LINES), lines.size()))
                            .indent(2)
                            .stripTrailing();
        }
    }
}
