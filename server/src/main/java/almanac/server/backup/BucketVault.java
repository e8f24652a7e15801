package almanac.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.keyed.FileRef;
import almanac.server.s3.Bucket;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A prefix in a bucket. Its lock is a file that the writer keeps changing, and that another takes once it stands still. */
final class BucketVault implements Vault {
    private static final Logger LOG = LoggerFactory.getLogger(BucketVault.class);
    private static final String LOCK = "lock";
    private static final long RENEW_SECONDS = 2;
    private static final int STILL_SECONDS = 7;

    private final Bucket bucket;
    private final String writer = UUID.randomUUID().toString();

    BucketVault(Bucket bucket) {
        this.bucket = bucket;
    }

    @Override
    public String locate(String name) {
        return bucket.locate(name);
    }

    @Override
    public Closeable lock() throws IOException {
        String found = readLock();
        for (int second = 0; !found.isEmpty() && second < STILL_SECONDS; second++) {
            LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            if (!readLock().equals(found)) {
                throw BackupFolder.busy(locate(""));
            }
        }
        writeLock();
        ScheduledExecutorService renewals = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("bucket-lock").daemon().factory());
        var _ = renewals.scheduleWithFixedDelay(this::renew, RENEW_SECONDS, RENEW_SECONDS, TimeUnit.SECONDS);
        return () -> {
            renewals.close();
            if (readLock().startsWith(writer)) {
                bucket.delete(List.of(LOCK));
            }
        };
    }

    @Override
    public void requireLock() throws IOException {
        if (!readLock().startsWith(writer)) {
            throw new BackupException.Ousted(locate(""));
        }
    }

    private void renew() {
        try {
            requireLock();
            writeLock();
        } catch (IOException | RuntimeException e) {
            // The writer meets the same failure, and tells of it.
            LOG.debug("the lock was not renewed", e);
        }
    }

    private void writeLock() throws IOException {
        bucket.write(LOCK, (writer + " " + System.nanoTime()).getBytes(UTF_8));
    }

    private String readLock() throws IOException {
        try (InputStream in = bucket.read(LOCK)) {
            return new String(in.readNBytes(100), UTF_8);
        } catch (NoSuchFileException _) {
            return "";
        }
    }

    @Override
    public List<String> list(String folder) throws IOException {
        return bucket.list(folder);
    }

    @Override
    public InputStream read(String name) throws IOException {
        return bucket.read(name);
    }

    @Override
    public boolean has(String name, FileRef file) throws IOException {
        return bucket.size(name).orElse(-1) == file.length();
    }

    @Override
    public Path draft() throws IOException {
        return Files.createTempFile("almanac-backup-", "");
    }

    @Override
    public void publish(Path draft, String name) throws IOException {
        bucket.write(name, draft);
        Files.delete(draft);
    }

    @Override
    public void delete(List<String> names) throws IOException {
        bucket.delete(names);
    }

    @Override
    public void sync() {
        // A bucket answers only once a change is durable.
    }

    @Override
    public void note(String name) {
        try {
            bucket.write(name, new byte[0]);
        } catch (IOException e) {
            LOG.warn("This recovery leaves no note, so give the next one --above-version: {}", e.getMessage());
        }
    }

    @Override
    public void close() {
        bucket.close();
    }
}
