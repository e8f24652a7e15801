package almanac.server.config;

import java.util.regex.Pattern;

/** Java takes {@code s3://bucket/backups} for a local folder named {@code s3:}, and what is written there seems to be safe elsewhere. */
public final class LocalPaths {
    /** Follows the name of what was given. */
    public static final String NOT_LOCAL =
            "looks like a URL or a place on another machine, and only a local path works here."
                    + " Mount that place, or copy the files with its own tool. If a local name is meant, put ./ before it";

    /** A URL or {@code host:/path}, then {@code user@host:path}, then a store as backup tools name it, without slashes. */
    private static final Pattern REMOTE = Pattern.compile(
            "[^/]+:/|[^/:@]+@[^/:@]*[a-z][^/:@]*:|(s3|gs|gcs|b2|azure|swift|sftp|rclone):", Pattern.CASE_INSENSITIVE);

    private LocalPaths() {}

    public static boolean looksRemote(String path) {
        return REMOTE.matcher(path).lookingAt();
    }
}
