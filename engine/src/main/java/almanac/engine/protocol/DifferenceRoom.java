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
    public static DifferenceRoom of(FileLayer file, Settings.Sizes sizes) {
        return new DifferenceRoom(file.recordBytes() * sizes.differencePercent() / 100, Run.bytes(file.differences()));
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
