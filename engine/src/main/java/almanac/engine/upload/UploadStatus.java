package almanac.engine.upload;

import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Upload;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where an upload is.
 *
 * @param parts the numbers of the parts that are saved, until it ends
 * @param trustsParts whether it is open, and would commit parts that were cut short
 * @param merges whether it is open, and a merge
 * @param escapes whether it is open, and a backslash in its parts escapes the next character
 * @param end once it has ended, or its summary while it is in review
 */
public record UploadStatus(
        long upload,
        Upload.State state,
        long base,
        boolean trustsParts,
        boolean merges,
        boolean escapes,
        List<Integer> parts,
        Work work,
        Outcome.@Nullable Ended end) {

    public UploadStatus withoutRows() {
        return new UploadStatus(
                upload, state, base, trustsParts, merges, escapes, parts, work, end == null ? null : end.withoutRows());
    }

    /** Data files built so far, and in all. Both are 0 until building starts. */
    public record Work(int filesDone, int files) {
        static final Work NONE = new Work(0, 0);
    }
}
