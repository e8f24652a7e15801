package almanac.engine.protocol;

import almanac.engine.core.Settings;
import almanac.format.keyed.Run;
import almanac.format.snapshot.FileLayer;

/**
 * How large a file's differences may grow.
 *
 * @param shareBytes one difference may have this much, and once all together have more, they are folded
 * @param usedBytes what the file's differences have now
 * @param slowsComparisons whether they have so many rows that a comparison costs about twice what a whole file does
 */
public record DifferenceRoom(long shareBytes, long usedBytes, boolean slowsComparisons) {
    /** A node holds about so many of a file's shards, and all of its differences. */
    private static final int SHARDS_HELD = 4;

    /** With less room still, merges would have a file folded all the time. */
    private static final int MOST_PARTS = 16;

    /** Looking a row up costs a holder about as much as taking in so many bytes of a whole file. */
    private static final int LOOKUP_BYTES = 64;
    /** With fewer rows, either takes well under a second. */
    private static final long MANY_ROWS = 8 << 20;

    /** Whether looking up each of the file's rows takes noticeably longer than loading all of it anew. */
    public static boolean areLookupsDear(FileLayer file) {
        return file.rows() >= MANY_ROWS && file.recordBytes() < LOOKUP_BYTES * file.rows();
    }

    public static DifferenceRoom of(FileLayer file, Settings.Sizes sizes) {
        long heldBytes = file.recordBytes() / Math.clamp(file.shards() / SHARDS_HELD, 1, MOST_PARTS);
        long shareBytes = heldBytes * sizes.differencePercent() / 100;
        long rows = file.differences().stream()
                .mapToLong(run -> run.inserts().rows())
                .sum();
        return new DifferenceRoom(
                shareBytes,
                Run.bytes(file.differences()),
                areLookupsDear(file) && LOOKUP_BYTES * rows > file.recordBytes() * sizes.differencePercent() / 100);
    }

    public boolean isFoldDue() {
        return usedBytes > shareBytes || slowsComparisons;
    }

    /** A larger merge would ship its rows once more just before the fold does, unless an open replace holds that off. */
    public long mergeBytes() {
        return usedBytes > 2 * shareBytes ? Long.MAX_VALUE : shareBytes / 3;
    }

    /** Uploads may keep a fold from ever ending. Then the one that would pass twice the share is stored whole. */
    public long nextBytes() {
        long room = Math.min(shareBytes, 2 * shareBytes - usedBytes);
        // With little room, most uploads would be compared in vain.
        return room < shareBytes / 10 ? 0 : room;
    }
}
