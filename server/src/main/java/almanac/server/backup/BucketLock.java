package almanac.server.backup;

import almanac.server.disk.Rounds;
import almanac.server.s3.Bucket;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Keeps all writers but one out of a prefix. A writer takes a {@link Lease} on a file in {@code locks/}, under a name that is used
 * once. Then it lists the others, and goes on only if each is gone or stands still. Of two writers, the later therefore sees the
 * earlier. That needs no conditional write, and a request that arrives late touches only a lease that is over.
 *
 * <p>It first takes a lease on the file {@code lock} as well, which is all that releases up to 0.4.0 look at. Where the server heeds
 * conditions, that also picks one of two that start together.
 */
final class BucketLock implements Closeable {
    private static final String SHARED = "lock";
    private static final String LOCKS = "locks/";
    private static final String OWN = LOCKS + "backup-";
    private static final String ID = "[0-9a-f-]{36}";

    private record Held(Lease shared, Lease own) {}

    private final Bucket bucket;
    private final String writer = UUID.randomUUID().toString();
    private final ScheduledThreadPoolExecutor renewals = Rounds.timer("bucket-lock", 2);

    /** Those that were taken since the last release. For the thread that takes and releases. */
    private final List<Lease> leases = new ArrayList<>();

    private volatile @Nullable Held held;

    /** Other writers' files that were seen to stand still. */
    private volatile Map<String, Bucket.Text> stale = Map.of();

    BucketLock(Bucket bucket) {
        this.bucket = bucket;
        renewals.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    /** It writes nothing. A holder needn't look, since whoever else has a file is only trying. */
    void requireNoOtherHolder() throws IOException {
        if (!isHeld()) {
            var _ = awaitFree();
        }
    }

    void take() throws IOException {
        release();
        try {
            Lease shared = lease(SHARED, Optional.ofNullable(awaitFree().get(SHARED)));
            Lease own = lease(OWN + UUID.randomUUID(), Optional.empty());
            bucket.delete(awaitFree().keySet().stream()
                    .filter(name -> !name.equals(SHARED) && !name.equals(own.name()))
                    .toList());
            held = new Held(shared, own);
        } catch (IOException | RuntimeException e) {
            try (Closeable _ = this::release) {
                throw e;
            }
        }
    }

    /** Whether it has been held throughout since it was last taken. */
    boolean isHeld() throws IOException {
        Held now = held;
        return now != null && now.shared().isHeld() && now.own().isHeld();
    }

    void release() throws IOException {
        held = null;
        List<Lease> ending = List.copyOf(leases);
        leases.clear();
        List<String> files = new ArrayList<>();
        for (Lease lease : ending) {
            if (lease.end() || !lease.name().equals(SHARED)) {
                files.add(lease.name());
            }
        }
        if (files.contains(SHARED) && !isOwn(read(List.of(SHARED)).get(SHARED))) {
            files.remove(SHARED);
        }
        if (!files.isEmpty()) {
            bucket.delete(files);
        }
    }

    @Override
    public void close() {
        renewals.close();
    }

    private Lease lease(String name, Optional<Bucket.Text> found) throws IOException {
        leases.add(Lease.take(bucket, name, found, writer, renewals));
        return leases.getLast();
    }

    /** Returns the files, once each is this writer's or has stood still. Throws as soon as another changes. */
    private Map<String, Bucket.Text> awaitFree() throws IOException {
        List<String> names = new ArrayList<>(List.of(SHARED));
        bucket.list(LOCKS).keySet().stream()
                .filter(name -> name.matches(OWN + ID))
                .forEach(names::add);
        Map<String, Bucket.Text> found = read(names);
        // An empty one came with a copy of a folder on a disk.
        if (found.containsKey(SHARED) && !found.get(SHARED).text().matches("(" + ID + " -?[0-9]+)?")) {
            throw new BackupException(
                    bucket.locate(SHARED) + " is another program's file. Give the backups a prefix of their own");
        }
        Map<String, Bucket.Text> watched = new HashMap<>(found);
        watched.entrySet()
                .removeIf(file -> isOwn(file.getValue()) || file.getValue().equals(stale.get(file.getKey())));
        long endNanos = System.nanoTime() + Lease.STILL.toNanos();
        for (boolean isOver = false; !isOver && !watched.isEmpty(); ) {
            LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            isOver = System.nanoTime() - endNanos >= 0;
            Map<String, Bucket.Text> now = read(watched.keySet());
            if (!watched.entrySet().containsAll(now.entrySet())) {
                throw BackupFolder.busy(bucket.locate(""));
            }
            watched.keySet().stream().filter(name -> !now.containsKey(name)).forEach(found::remove);
            watched = now;
        }
        stale = Map.copyOf(found);
        return found;
    }

    private Map<String, Bucket.Text> read(Collection<String> names) throws IOException {
        Map<String, Bucket.Text> found = new HashMap<>();
        for (String name : names) {
            bucket.readText(name).ifPresent(file -> found.put(name, file));
        }
        return found;
    }

    private boolean isOwn(Bucket.@Nullable Text file) {
        return file != null && Lease.isBy(writer, file);
    }
}
