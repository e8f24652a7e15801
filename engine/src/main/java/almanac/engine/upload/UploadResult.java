package almanac.engine.upload;

import almanac.format.Table;
import org.jspecify.annotations.Nullable;

/**
 * The reply to an upload or a restore.
 *
 * @param rows the file's distinct keys
 * @param preview only for a dry run, whose {@code version} is the one that it was compared with
 */
public record UploadResult(
        long upload,
        long version,
        long base,
        boolean created,
        long rows,
        Rebased.Counts edits,
        @Nullable Preview preview) {

    public static UploadResult of(
            Upload upload,
            long version,
            Table before,
            Replacement replacement,
            Rebased rebased,
            @Nullable Preview preview) {
        return new UploadResult(
                upload.id(),
                version,
                upload.base(),
                !before.exists(),
                replacement.data().rows(),
                rebased.counts(),
                preview);
    }
}
