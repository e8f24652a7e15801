package almanac.server.backup;

import almanac.server.s3.Bucket;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where backups are, as an operator names it: a folder or a bucket's prefix, or one backup's file in either. */
public final class Target implements Closeable {
    public static final String S3 = "s3://";

    private static final Pattern IN_A_BUCKET = Pattern.compile(
            S3 + "([^/]*)/?(.*?)((?<=/)(?:" + Link.STEPS + "[^/]+\\" + Link.STEP + "|[^/]+\\" + Link.FULL + "))?",
            Pattern.DOTALL);

    private final BackupFolder folder;
    private final @Nullable String file;

    private Target(Vault vault, @Nullable String file) {
        this.folder = new BackupFolder(vault);
        this.file = file;
    }

    public static Target of(Path given) {
        Path path = given.toAbsolutePath().normalize();
        if (!Files.isRegularFile(path)) {
            return new Target(new DiskVault(path), null);
        }
        Path parent = path.resolve("..").normalize();
        Path root = parent.endsWith(Link.STEPS) && path.toString().endsWith(Link.STEP)
                ? parent.resolve("..").normalize()
                : parent;
        return new Target(new DiskVault(root), root.relativize(path).toString());
    }

    /**
     * Throws {@link IllegalArgumentException} for what can't name a bucket.
     *
     * @param settings those of a cluster on S3, but for the bucket and the prefix
     */
    public static Target of(String url, Map<String, String> settings, Map<String, String> environment) {
        Matcher parts = IN_A_BUCKET.matcher(url);
        if (!parts.matches()) {
            throw new IllegalArgumentException("a bucket's URL must look like s3://bucket/prefix");
        }
        Map<String, String> all = new HashMap<>(settings);
        all.put("s3_bucket", parts.group(1));
        all.put("s3_prefix", parts.group(2));
        return new Target(new BucketVault(new Bucket(all, environment)), parts.group(3));
    }

    BackupFolder folder() {
        return folder;
    }

    /** Null if it is a whole folder. */
    @Nullable
    String file() {
        return file;
    }

    BackupFolder toWrite() {
        if (file != null) {
            throw new BackupException(folder.locate(file) + " is a file. Name a folder for the backups");
        }
        return folder;
    }

    @Override
    public void close() throws IOException {
        folder.vault().close();
    }
}
