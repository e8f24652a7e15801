package almanac.server.backup;

import almanac.format.keyed.FileRef;
import almanac.server.s3.Bucket;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/** A prefix in a bucket. */
final class BucketVault implements Vault {
    private final Bucket bucket;
    private final BucketLock lock;
    private final Drafts drafts;

    BucketVault(Bucket bucket) {
        this.bucket = bucket;
        this.lock = new BucketLock(bucket);
        this.drafts = new Drafts(bucket.endpoint() + " " + bucket.locate(""));
    }

    @Override
    public String locate(String name) {
        return bucket.locate(name);
    }

    @Override
    public void lock() throws IOException {
        // Listed before the look at the lock, so that none is of a writer that starts meanwhile.
        List<Bucket.Upload> open = bucket.openUploads(BackupFolder::isOwn);
        requireNoOtherWriter();
        // They may be what fills the bucket, and keeps the lock from being taken.
        bucket.giveUp(open);
        lock.take();
        drafts.deleteOthers();
    }

    @Override
    public boolean isLocked() throws IOException {
        return lock.isHeld();
    }

    @Override
    public void requireNoOtherWriter() throws IOException {
        lock.requireNoOtherHolder();
    }

    @Override
    public void unlock() throws IOException {
        lock.release();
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
    public void note(String name) throws IOException {
        bucket.write(name, new byte[0]);
    }

    @Override
    public void close() {
        lock.close();
        bucket.close();
        drafts.close();
    }
}
