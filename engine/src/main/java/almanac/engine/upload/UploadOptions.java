package almanac.engine.upload;

import almanac.engine.catalog.Placement;
import almanac.engine.port.RowSorter;
import org.jspecify.annotations.Nullable;

/**
 * The options of an upload, as the client gave them. A null means the default.
 *
 * @param key the key column of a new table
 * @param base the version that the file was made from
 * @param refuse whether edits after the base refuse the upload, rather than being rebased
 */
public record UploadOptions(
        @Nullable String key,
        @Nullable Long base,
        @Nullable Boolean refuse,
        @Nullable Boolean overwriteEdits,
        boolean dryRun,
        boolean create,
        RowSorter.Duplicates duplicates,
        boolean allowEmpty,
        boolean allowSchemaChange,
        @Nullable String delimiter,
        @Nullable String charset) {

    /** Those of a restore, which brings its own columns and takes no account of earlier edits. */
    public static UploadOptions ofRestore(@Nullable Long base, @Nullable Boolean refuse) {
        return new UploadOptions(
                null, base, refuse, true, false, true, RowSorter.Duplicates.REFUSE, true, true, null, null);
    }

    boolean refuses() {
        return refuse != null ? refuse : base != null;
    }

    boolean overwrites(Placement settings) {
        return base != null || (overwriteEdits != null ? overwriteEdits : settings.overwriteEdits());
    }

    RowSorter.Dialect dialect(boolean gzip) {
        return new RowSorter.Dialect(gzip, delimiter, charset);
    }
}
