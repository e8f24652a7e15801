package almanac.engine.protocol;

import almanac.engine.core.Settings;
import almanac.format.keyed.Run;
import almanac.format.snapshot.FileLayer;

/**
 * How large a file's differences may grow.
 *
 * @param shareBytes one difference may have this much, and once all together have more, they are folded
 * @param usedBytes what the file's differences have now
 */
public record DifferenceRoom(long shareBytes, long usedBytes) {
    /** A node holds about so many of a file's shards, and all of its differences. */
    private static final int SHARDS_HELD = 4;

    /** With less room still, merges would have a file folded all the time. */
    private static final int MOST_PARTS = 16;

    public static DifferenceRoom of(FileLayer file, Settings.Sizes sizes) {
        long heldBytes = file.recordBytes() / Math.clamp(file.shards() / SHARDS_HELD, 1, MOST_PARTS);
        return new DifferenceRoom(heldBytes * sizes.differencePercent() / 100, Run.bytes(file.differences()));
    }

    public boolean isFoldDue() {
        return usedBytes > shareBytes;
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
