package almanac.sync;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds files on their way, in a folder that others may share. A file is uploaded only once all of it is here. A lock shows that a
 * file's owner is alive, since a process's id says nothing in another container.
 */
public final class Spool {
    private static final String PREFIX = "almanac-sync-";
    private static final String LOCK = "lock";
    private static final Pattern NAME = Pattern.compile("(" + PREFIX + "[0-9a-f-]+-)(\\d+|" + LOCK + ")");

    private final Path parent;
    private final AtomicInteger batchesWithFiles = new AtomicInteger();

    /** Also deletes what killed processes have left there. */
    public Spool(Path parent) throws IOException {
        this.parent = parent;
        try (Stream<Path> all = Files.list(parent)) {
            all.filter(Spool::isLeftOver).forEach(file -> file.toFile().delete());
        }
    }

    /** Those of one pass. Thread-safe. */
    final class Batch implements AutoCloseable {
        private final String owner = PREFIX + UUID.randomUUID() + "-";
        private final Deque<Path> made = new ArrayDeque<>();
        private @Nullable FileChannel held;

        /** Whether a file may lie here while its source is watched. Any number of sources may be watched at once. */
        boolean hasRoomToWait() {
            return batchesWithFiles.get() < Sync.PASSES_AT_ONCE;
        }

        synchronized Path create() throws IOException {
            if (held == null) {
                made.push(parent.resolve(owner + LOCK));
                held = FileChannel.open(made.element(), CREATE_NEW, WRITE);
                batchesWithFiles.incrementAndGet();
                var _ = held.lock();
            }
            made.push(Files.createTempFile(parent, owner, ""));
            return made.element();
        }

        @Override
        public synchronized void close() throws IOException {
            if (held != null) {
                batchesWithFiles.decrementAndGet();
            }
            try (FileChannel _ = held) {
                for (Path file : made) {
                    Files.deleteIfExists(file);
                }
            }
        }
    }

    /** Returns the file, if it still has the bytes that were written to it. */
    static Path checked(Path file, String digest) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            if (!Digests.copy(in, OutputStream.nullOutputStream(), _ -> {}).equals(digest)) {
                throw new IOException("the download was damaged in " + file.getParent() + ". Check that disk");
            }
        }
        return file;
    }

    private static boolean isLeftOver(Path file) {
        Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
        if (!name.matches()) {
            return false;
        }
        try (FileChannel lock = FileChannel.open(file.resolveSibling(name.group(1) + LOCK), WRITE)) {
            return lock.tryLock() != null;
        } catch (NoSuchFileException _) {
            return true;
        } catch (IOException | OverlappingFileLockException _) {
            // It is another user's, or this process's own.
            return false;
        }
    }
}
