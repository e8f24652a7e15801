package almanac.server.copy;

import almanac.engine.port.ObjectStore;
import almanac.format.bytes.Address;
import almanac.server.compress.Unpacker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The compressed form of the files that came or were sent last, kept a short while for other serving nodes. */
final class PackedFiles {
    private static final long MAX_BYTES = 384 << 20;
    private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(20);

    private record Kept(Path path, long bytes, long sinceNanos) {}

    private final Path folder;
    private final CopyDisk disk;
    private final AtomicLong numbers = new AtomicLong();
    /** Names differ from those of earlier processes, whose files are leftovers. */
    private final String prefix = "packed_" + System.currentTimeMillis() + "_";

    private final LinkedHashMap<String, Kept> kept = new LinkedHashMap<>();
    private long keptBytes;

    PackedFiles(Path folder, CopyDisk disk) {
        this.folder = folder;
        this.disk = disk;
    }

    /** Takes the pieces of a file as it is stored, and leaves them unread. Without {@link #keep} it leaves nothing. */
    final class Recording implements ObjectStore.Sink, AutoCloseable {
        private final Path path = folder.resolve(prefix + numbers.incrementAndGet());
        private CopyDisk.@Nullable Draft draft;

        @Override
        public void accept(long position, ByteBuffer piece) {
            try {
                if (position == 0 && draft == null && Unpacker.isCompressed(piece)) {
                    draft = disk.create(path, usualBytes(), Address.Kind.BASE);
                }
                if (draft != null) {
                    draft.accept(position, piece.duplicate());
                }
            } catch (IOException | UncheckedIOException _) {
                // With no room for it, the plain file is passed on.
                close();
            }
        }

        /** False if there is nothing to keep. */
        boolean keep(String name) {
            if (draft == null) {
                return false;
            }
            try {
                draft.close();
                add(name, new Kept(path, Files.size(path), System.nanoTime()));
                draft = null;
                return true;
            } catch (IOException _) {
                return false;
            }
        }

        @Override
        public void close() {
            try (CopyDisk.Draft abandoned = draft) {
                draft = null;
                if (abandoned != null) {
                    Files.deleteIfExists(path);
                }
            } catch (IOException _) {
                // It is a leftover at the next start.
            }
        }
    }

    boolean holds(Path path) {
        return path.getFileName().toString().startsWith(prefix);
    }

    /** A slow reader's file may be written over, which it then finds to fail its checksum. */
    synchronized @Nullable FileChannel open(String name) throws IOException {
        Kept file = kept.get(name);
        if (file == null) {
            return null;
        }
        kept.putLast(name, new Kept(file.path(), file.bytes(), System.nanoTime()));
        return FileChannel.open(file.path());
    }

    synchronized void dropOld() {
        for (Map.Entry<String, Kept> oldest = kept.firstEntry(); oldest != null; oldest = kept.firstEntry()) {
            if (keptBytes <= MAX_BYTES && System.nanoTime() - oldest.getValue().sinceNanos() < KEPT_NANOS) {
                return;
            }
            drop(oldest.getKey());
        }
    }

    private synchronized void add(String name, Kept file) {
        drop(name);
        kept.putLast(name, file);
        keptBytes += file.bytes();
        dropOld();
    }

    /** The files of a base are alike in size. */
    private synchronized long usualBytes() {
        return kept.isEmpty() ? 0 : kept.lastEntry().getValue().bytes();
    }

    private void drop(String name) {
        Kept file = kept.remove(name);
        if (file != null) {
            keptBytes -= file.bytes();
            disk.discard(file.path());
        }
    }
}
