package almanac.server.backup;

import static java.util.Objects.requireNonNull;

import almanac.format.keyed.FileRef;
import almanac.server.s3.Bucket;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** A prefix in a bucket. */
final class BucketVault implements Vault {

    private final Bucket bucket;
    private final Intents intents;
    private final Drafts drafts;
    private volatile @Nullable BucketLock lock;
    private volatile boolean knowsIntents;

    BucketVault(Bucket bucket) {
        this.bucket = bucket;
        this.intents = new Intents(bucket);
        this.drafts = new Drafts(bucket.endpoint() + " " + bucket.locate(""));
    }

    @Override
    public String locate(String name) {
        return bucket.locate(name);
    }

    @Override
    public Closeable lock() throws IOException {
        BucketLock taken = new BucketLock(bucket);
        lock = taken;
        try {
            relock();
            return taken;
        } catch (IOException | RuntimeException e) {
            try (taken) {
                throw e;
            }
        }
    }

    private void requireLock() throws IOException {
        if (!isLocked()) {
            throw new BackupException.Ousted(locate(""));
        }
    }

    @Override
    public boolean relock() throws IOException {
        if (isLocked()) {
            return false;
        }
        knowsIntents = false;
        requireNonNull(lock).take();
        drafts.deleteOthers();
        intents.read();
        knowsIntents = true;
        return true;
    }

    private boolean isLocked() throws IOException {
        return knowsIntents && requireNonNull(lock).isHeld();
    }

    @Override
    public List<String> list(String folder) throws IOException {
        return List.copyOf(stamps(folder).keySet());
    }

    @Override
    public SortedMap<String, String> stamps(String folder) throws IOException {
        return bucket.list(folder);
    }

    @Override
    public Optional<String> stamp(String name) throws IOException {
        return bucket.stamp(name);
    }

    @Override
    public InputStream read(String name) throws IOException {
        return bucket.read(name);
    }

    @Override
    public boolean has(String name, FileRef file) throws IOException {
        Path copy = draft();
        try {
            try (InputStream in = bucket.read(name);
                    OutputStream out = Files.newOutputStream(copy)) {
                in.transferTo(out);
            }
            return DiskVault.isIntact(copy, file);
        } catch (NoSuchFileException _) {
            return false;
        } finally {
            Files.deleteIfExists(copy);
        }
    }

    @Override
    public Path draft() throws IOException {
        return drafts.create();
    }

    @Override
    public void publish(Path draft, String name) throws IOException {
        bucket.write(name, draft, Instant.MAX);
        Files.delete(draft);
    }

    @Override
    public void publish(Path draft, String name, Set<String> objects) throws IOException {
        requireLock();
        for (String object : objects) {
            Optional<Instant> doomed = intents.until(Intents.Kind.DELETE, object);
            if (doomed.isPresent()) {
                throw new IOException("an earlier backup was cut off while it deleted " + locate(object)
                        + ", which this one needs, and that request may still arrive. Run it again after "
                        + doomed.get());
            }
        }
        // A step that lands late is its follower's to mend.
        if (objects.isEmpty() || !name.endsWith(Link.FULL)) {
            publish(draft, name);
        } else {
            intents.announce(
                    Intents.Kind.PUBLISH, objects, requireNonNull(lock), latest -> bucket.write(name, draft, latest));
            Files.delete(draft);
        }
    }

    @Override
    public void delete(List<String> names) throws IOException {
        requireLock();
        for (List<String> page : names.stream()
                .filter(name -> intents.until(Intents.Kind.PUBLISH, name).isEmpty())
                .gather(Gatherers.windowFixed(Bucket.MOST_DELETED_AT_ONCE))
                .toList()) {
            intents.announce(Intents.Kind.DELETE, page, requireNonNull(lock), latest -> bucket.delete(page, latest));
        }
    }

    @Override
    public void withdraw(String name) throws IOException {
        bucket.delete(List.of(name));
    }

    @Override
    public void sync() {
        // A bucket answers only once a change is durable.
    }

    @Override
    public void note(String name) throws IOException {
        bucket.write(name, new byte[0]);
    }

    @Override
    public void close() {
        bucket.close();
        drafts.close();
    }
}
