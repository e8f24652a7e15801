package almanac.server.identity;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import almanac.engine.catalog.Identity;
import almanac.engine.core.Cbor;
import almanac.engine.core.Levels;
import almanac.format.bytes.CorruptFileException;
import almanac.server.disk.Disk;
import almanac.server.disk.FolderLevel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest point of history that this node has seen, in memory and in a file, and its {@link FolderLevel}. The file starts with the revision, which
 * is overwritten in place, so that it needs no room on a full disk. Then come a CRC32C of all else, and the identity.
 */
public final class Witness {
    public static final String FILE = Disk.IDENTITY_FILE;

    private static final Logger LOG = LoggerFactory.getLogger(Witness.class);
    private static final int HEAD_BYTES = Long.BYTES + Integer.BYTES;

    private final Path folder;
    private final Path file;
    private final Object saving = new Object();
    private volatile @Nullable Point point;
    private volatile @Nullable Point saved;
    private volatile @Nullable Point synced;
    private volatile int level;
    private volatile int savedLevel;
    private volatile Runnable listener = () -> {};

    public Witness(Path folder) throws IOException {
        this.folder = folder;
        file = folder.resolve(FILE);
        savedLevel = FolderLevel.of(folder);
        level = Math.max(savedLevel, Levels.OWN.lowest());
        point = Files.exists(file) ? parse(read(file)) : null;
        saved = point;
    }

    /** Any thread. */
    public @Nullable Point point() {
        return point;
    }

    /** Any thread. */
    public @Nullable Long eraId() {
        Point held = point;
        return held == null ? null : held.era().id();
    }

    /** That of its {@linkplain Point#branch point}, or 0 without one. Any thread. */
    public long branch() {
        Point held = point;
        return held == null ? 0 : held.branch();
    }

    /** Moves on to the point if that leads on from the last, and returns what it then holds. Any thread. */
    public synchronized Point see(Point next) {
        Point held = point;
        if (held != null && !next.supersedes(held)) {
            return held;
        }
        point = next;
        listener.run();
        return next;
    }

    /** The highest that it has seen the cluster at, or else the lowest of this release. Any thread. */
    int level() {
        return level;
    }

    /** Any thread. */
    int savedLevel() {
        return savedLevel;
    }

    /** Any thread. */
    synchronized void seeLevel(int seen) {
        level = Math.max(level, seen);
        listener.run();
    }

    /** The one listener is told whenever the point or the level has moved on. It must not wait. */
    void onChange(Runnable listener) {
        this.listener = listener;
    }

    /** Any thread. */
    boolean isSaved() {
        return Objects.equals(point, saved) && (point == null || level == savedLevel);
    }

    /** Whether the disk is known to hold that point, or a later one of its era. Any thread. */
    boolean hasSynced(Point wanted) {
        Point held = synced;
        return held != null && held.sharesEra(wanted) && held.revision() >= wanted.revision();
    }

    /** Blocks. Without {@code sync}, a later revision of the same era outlives the process, but perhaps no power cut. */
    public void save(boolean sync) throws IOException {
        synchronized (saving) {
            Point now = point;
            if (now != null && level > savedLevel) {
                saveLevel();
            }
            if (now == null || now.equals(sync ? synced : saved)) {
                return;
            }
            byte[] identity = Cbor.encode(now.identity());
            ByteBuffer bytes = ByteBuffer.allocate(HEAD_BYTES + identity.length)
                    .putLong(now.revision())
                    .putInt(checksum(now.revision(), identity))
                    .put(identity);
            if (saved == null || !saved.sharesEra(now) || !overwrite(bytes.slice(0, HEAD_BYTES), sync)) {
                replace(bytes.array());
                synced = now;
            } else if (sync) {
                synced = now;
            }
            saved = now;
        }
    }

    /** Fails if the file is gone, or lies on a bad sector, since a write of part of one must first read the rest. */
    private boolean overwrite(ByteBuffer head, boolean sync) {
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
            channel.write(head, 0);
            if (sync) {
                channel.force(false);
            }
            return true;
        } catch (IOException e) {
            LOG.debug("{} will be written anew", file, e);
            return false;
        }
    }

    private void saveLevel() throws IOException {
        int now = level;
        FolderLevel.mark(folder, now);
        savedLevel = now;
    }

    private void replace(byte[] bytes) throws IOException {
        // The folder may have been emptied.
        saveLevel();
        Path draft = Files.write(folder.resolve(FILE + ".new"), bytes, CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        Disk.sync(folder);
    }

    /** Nothing, which is no sound content, if the disk can't give it. */
    private static byte[] read(Path file) throws IOException {
        try {
            return Disk.readOrCorrupt(file);
        } catch (CorruptFileException _) {
            return new byte[0];
        }
    }

    private @Nullable Point parse(byte[] bytes) {
        if (bytes.length > HEAD_BYTES) {
            ByteBuffer head = ByteBuffer.wrap(bytes);
            long revision = head.getLong();
            byte[] identity = Arrays.copyOfRange(bytes, HEAD_BYTES, bytes.length);
            if (head.getInt() == checksum(revision, identity)) {
                return new Point(Cbor.decode(identity, 0, Identity.class), revision);
            }
        }
        LOG.warn("{} is damaged. This node will take its identity from the others again", file);
        return null;
    }

    private static int checksum(long revision, byte[] identity) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(revision).flip());
        checksum.update(identity);
        return (int) checksum.getValue();
    }
}
