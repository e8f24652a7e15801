package almanac.engine.port;

import org.jspecify.annotations.Nullable;

/** Keeps the rows that are asked for most, of files on the disk. No tenant can push another's share out. Any thread. */
public interface RowCache {
    /** Stands for the row of a key that has none. Only this very array does. */
    byte[] NO_ROW = {};

    /** A tenant's part. A file is any number that stands for one content. */
    interface Share {
        /** What was put, if it is still kept. */
        byte @Nullable [] get(long file, byte[] key);

        void put(long file, byte[] key, byte[] value);
    }

    Share of(String tenant);

    long bytes();
}
