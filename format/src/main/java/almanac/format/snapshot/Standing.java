package almanac.format.snapshot;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Run;
import almanac.format.rule.MergeStamp;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Which merges stand against older files, as a {@link MergeStamp} for each key. Copies never read it. Its times are steady
 * ones, and rise with each merge, so that one number tells the merges up to a version from those after it.
 *
 * @param runs oldest first. A key's newest stamp counts, and a run's {@code newest} is a time
 * @param lastMillis the last time that was given to a merge or a column
 * @param lapsedMillis the hours of the merges up to this time had ended when the table's setting was changed
 * @param endedMillis a replace has had the last word over the merges up to this time
 * @param lastOpening the highest {@link MergeStamp#opening}
 */
public record Standing(List<Run> runs, long lastMillis, long lapsedMillis, long endedMillis, long lastOpening) {
    public static final Standing NONE = new Standing(List.of(), 0, 0, 0, 0);

    private static final int HOUR_MILLIS = 3_600_000;

    /** The runs that have stamps of later times. */
    public List<Run> after(long millis) {
        return runs.stream().filter(run -> run.newest() > millis).toList();
    }

    /** Whether the next replace has any merges to keep or to overwrite. */
    public boolean meetsFiles() {
        return !after(endedMillis).isEmpty();
    }

    /** The time up to which merges no longer stand now, if they do for so many hours. */
    public long lapsedAt(long nowMillis, double hours) {
        return hours == 0
                ? lastMillis
                : Math.clamp(nowMillis - Math.round(hours * HOUR_MILLIS), lapsedMillis, lastMillis);
    }

    /** The same for a file that was written so long ago. No change of the hours ends a merge that came after that. */
    public long lapsedFor(long ageMillis, long nowMillis, double hours) {
        long writtenMillis = Math.max(0, nowMillis - ageMillis);
        long lapsed = lapsedAt(writtenMillis, hours);
        return hours == 0 || ageMillis == 0 || !meetsFiles() ? lapsed : Math.min(lapsed, writtenMillis);
    }

    /** After so many new columns have taken the next times as their ids. */
    public Standing numbering(int columns) {
        return new Standing(runs, lastMillis + columns, lapsedMillis, endedMillis, lastOpening);
    }

    /** The stamps were written before the time was known, and take it from their run. */
    public Standing merged(Run stamps, long nowMillis, long opening) {
        long millis = Math.max(nowMillis, lastMillis + 1);
        return new Standing(runs, millis, lapsedMillis, endedMillis, Math.max(lastOpening, opening))
                .and(List.of(new Run(stamps.inserts(), stamps.deletes(), millis)));
    }

    public Standing lapsedThrough(long millis) {
        return new Standing(runs, lastMillis, Math.max(lapsedMillis, millis), endedMillis, lastOpening);
    }

    public Standing endedThrough(long millis) {
        return new Standing(runs, lastMillis, lapsedMillis, Math.max(endedMillis, millis), lastOpening);
    }

    /** With what stood at an earlier version, of which the merges up to {@code lapsed} have lapsed since. */
    public Standing restored(Standing earlier, long lapsed) {
        return new Standing(earlier.runs, lastMillis, lapsed, earlier.endedMillis, lastOpening);
    }

    public Standing and(List<Run> newer) {
        return with(Stream.concat(runs.stream(), newer.stream())
                .filter(run -> !run.isEmpty())
                .toList());
    }

    public Standing with(List<Run> others) {
        return new Standing(others, lastMillis, lapsedMillis, endedMillis, lastOpening);
    }

    Standing map(UnaryOperator<FileRef> move) {
        return with(runs.stream().map(run -> run.map(move)).toList());
    }

    void encode(Encoder out) {
        out.list(runs, Run::encode)
                .number(lastMillis)
                .number(lapsedMillis)
                .number(endedMillis)
                .number(lastOpening);
    }

    static Standing decode(Decoder in) {
        return new Standing(in.list(Run::decode), in.number(), in.number(), in.number(), in.number());
    }
}
