package almanac.format.snapshot;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Run;
import almanac.format.rule.MergeStamp;
import almanac.format.snapshot.Lines.Line;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which merges stand against older files, as a {@link MergeStamp} for each key. Copies never read it. Its times are steady
 * ones, and rise with each merge, so that one number tells the merges up to a version from those after it.
 *
 * @param runs oldest first. A key's newest stamp counts, and a run's {@code newest} is a time
 * @param lastMillis the last time that was given to a merge or a column
 * @param lapsedMillis the hours of the merges up to this time had ended when the table's setting was changed
 * @param endedMillis a replace has had the last word over the merges up to this time
 * @param lastOpening the highest {@link MergeStamp#opening}
 * @param lines null until the name's first merge at {@link Lines#LEVEL}
 */
public record Standing(
        List<Run> runs,
        long lastMillis,
        long lapsedMillis,
        long endedMillis,
        long lastOpening,
        @Nullable Lines lines) {
    public static final Standing NONE = new Standing(List.of(), 0, 0, 0, 0, null);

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
        return Math.max(lapsedMillis, outlasting(nowMillis, hours));
    }

    private long outlasting(long nowMillis, double hours) {
        return hours == 0 ? lastMillis : Math.min(nowMillis - Math.round(hours * HOUR_MILLIS), lastMillis);
    }

    /** The line that the table is on. */
    public long line() {
        return allLines().present();
    }

    /** The time up to which the merges of a line have lapsed. Null if it is not known. */
    public @Nullable Long lapsedIn(long line, LongSupplier nowMillis) {
        if (line != Lines.NO_LINE && line == line()) {
            return lapsedMillis;
        }
        return allLines().aside().stream()
                .filter(each -> each.id() == line)
                .map(each -> each.droppedHours() == null
                        ? each.lapsedMillis()
                        : Math.max(each.lapsedMillis(), outlasting(nowMillis.getAsLong(), each.droppedHours())))
                .findAny()
                .orElse(null);
    }

    /** The same for a file that was written so long ago. No change of the hours ends a merge that came after that. */
    public long lapsedFor(long ageMillis, long nowMillis, double hours) {
        long writtenMillis = Math.max(0, nowMillis - ageMillis);
        long lapsed = lapsedAt(writtenMillis, hours);
        return hours == 0 || ageMillis == 0 || !meetsFiles() ? lapsed : Math.min(lapsed, writtenMillis);
    }

    /** After so many new columns have taken the next times as their ids. */
    public Standing numbering(int columns) {
        return new Standing(runs, lastMillis + columns, lapsedMillis, endedMillis, lastOpening, lines);
    }

    /** The stamps were written before the time was known, and take it from their run. */
    public Standing merged(Run stamps, long nowMillis, long opening) {
        long millis = Math.max(nowMillis, lastMillis + 1);
        return new Standing(runs, millis, lapsedMillis, endedMillis, Math.max(lastOpening, opening), lines)
                .and(List.of(new Run(stamps.inserts(), stamps.deletes(), millis)));
    }

    /** Before the table gives up those hours, so that none of its merges stands again. It asks the time only if any may still stand. */
    public Standing lapsedUnder(double hours, LongSupplier nowMillis) {
        if (lapsedMillis >= lastMillis
                && allLines().aside().stream()
                        .noneMatch(line -> line.droppedHours() == null && line.lapsedMillis() < lastMillis)) {
            return this;
        }
        long over = outlasting(nowMillis.getAsLong(), hours);
        return new Standing(runs, lastMillis, Math.max(lapsedMillis, over), endedMillis, lastOpening, lines)
                .with(allLines().changingOwn(line -> new Line(line.id(), Math.max(line.lapsedMillis(), over), null)));
    }

    /** On that line, with at most so many aside. */
    public Standing on(long line, int mostAside) {
        return with(allLines().takingUp(line, lapsedMillis, mostAside));
    }

    /** After the drop of a table with those hours, on which its merges go on. */
    public Standing dropped(double hours, int mostAside) {
        return with(allLines()
                .takingUp(Lines.NO_LINE, lapsedMillis, mostAside)
                .changingOwn(line -> new Line(line.id(), line.lapsedMillis(), hours)));
    }

    private Lines allLines() {
        return Objects.requireNonNullElse(lines, Lines.NONE);
    }

    Standing with(Lines next) {
        return new Standing(
                runs, lastMillis, lapsedMillis, endedMillis, lastOpening, next.equals(Lines.NONE) ? null : next);
    }

    public Standing endedThrough(long millis) {
        return new Standing(runs, lastMillis, lapsedMillis, Math.max(endedMillis, millis), lastOpening, lines);
    }

    /** With what stood at an earlier version, of which the merges up to {@code lapsed} have lapsed since. */
    public Standing restored(Standing earlier, long lapsed) {
        return new Standing(earlier.runs, lastMillis, lapsed, earlier.endedMillis, lastOpening, lines);
    }

    public Standing and(List<Run> newer) {
        return with(Stream.concat(runs.stream(), newer.stream())
                .filter(run -> !run.isEmpty())
                .toList());
    }

    public Standing with(List<Run> others) {
        return new Standing(others, lastMillis, lapsedMillis, endedMillis, lastOpening, lines);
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
        return new Standing(in.list(Run::decode), in.number(), in.number(), in.number(), in.number(), null);
    }
}
