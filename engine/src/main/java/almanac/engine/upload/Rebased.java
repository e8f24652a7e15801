package almanac.engine.upload;

import almanac.engine.commit.Outcome;
import almanac.format.Fate;
import almanac.format.Run;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an upload makes of a table's edits up to a version.
 *
 * @param edits the entries that stay
 * @param report the {@link Fate} of each row that is counted
 */
public record Rebased(long through, List<Run> edits, List<Run> report, Counts counts) {
    public static final Rebased NOTHING = new Rebased(0, List.of(), List.of(), Counts.ZERO);

    /** Rows, by {@link Fate}. */
    public record Counts(long rebased, long kept, long overwritten) {
        static final Counts ZERO = new Counts(0, 0, 0);

        Counts plus(Fate fate, int sign) {
            return new Counts(
                    rebased + (fate.rebased() ? sign : 0),
                    kept + (fate.kept() ? sign : 0),
                    overwritten + (fate.overwritten() ? sign : 0));
        }
    }

    /** The table's edit layer once the replacement is committed. */
    public List<Run> editsOver(Replacement replacement) {
        return Stream.concat(replacement.carried().stream(), edits.stream()).toList();
    }

    public Outcome.Ended end(
            Upload upload, Upload.State state, UploadResult result, Replacement replacement, @Nullable String digest) {
        return new Outcome.Ended(upload.id(), state, upload.base(), result, null, digest, replacement.schema(), report);
    }

    Rebased and(long version, Run moreEdits, Run moreReport, Counts total) {
        return new Rebased(version, append(edits, moreEdits), append(report, moreReport), total);
    }

    private static List<Run> append(List<Run> runs, Run run) {
        return run.isEmpty()
                ? runs
                : Stream.concat(runs.stream(), Stream.of(run)).toList();
    }
}
