package almanac.engine.port;

import org.jspecify.annotations.Nullable;

/** Keeps the rows that are asked for most, of files on the disk. No tenant can push another's share out. Any thread. */
public interface RowCache {
    /** A tenant's part. A file is any number that stands for one content. */
    interface Share {
        /** The very array that was put, if it is still kept. */
        byte @Nullable [] get(long file, byte[] key);

        void put(long file, byte[] key, byte[] value);
    }

    Share of(String tenant);

    long bytes();
}
