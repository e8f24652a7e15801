package almanac.server.store;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * The uploads' files that this node has left in the system's cache. A new one takes the place of the oldest, since a virtual
 * machine writes several times as fast into memory that it has just used. See journal/whole-cluster.md. Thread-safe.
 */
final class CachedFiles {

    /** By then the other store nodes and the copies have usually read a file. */
    static final long WANTED_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Saved(Path file, long bytes, long atNanos) {}

    private final Queue<Saved> saved = new ArrayDeque<>();

    synchronized void add(Path file, long bytes, long nowNanos) {
        saved.add(new Saved(file, bytes, nowNanos));
    }

    /** The files that should leave the cache before so many bytes are written. */
    synchronized List<Path> makeWay(long bytes, long nowNanos) {
        List<Path> leaving = new ArrayList<>();
        for (long freed = 0;
                freed < bytes && !saved.isEmpty() && nowNanos - saved.element().atNanos() >= WANTED_NANOS; ) {
            freed += saved.element().bytes();
            leaving.add(saved.remove().file());
        }
        return leaving;
    }
}
