package almanac.format.snapshot;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.rule.Trace;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What the merges and repeats of a {@link Tenure} have done, as a {@link Trace} for each key. It needs no rows: a key that a
 * merge has named has that merge's row in the last file. Copies never read it.
 *
 * @param runs oldest first. A key's traces in their insert files add up. Their delete files hold the pieces of long logs
 * @param merges how many the table has ever had
 * @param forgottenThrough the traces up to this version may be gone
 */
public record Trail(List<Run> runs, long merges, long forgottenThrough, Omissions omissions) {
    /** The first of a tenure, after so many merges. */
    static Trail empty(long merges) {
        return new Trail(List.of(), merges, 0, Omissions.NONE);
    }

    Trail with(Omissions next) {
        return new Trail(runs, merges, forgottenThrough, next);
    }

    /** The runs that have traces of later versions, without their pieces. So all their keys are the table's. */
    public List<Run> after(long version) {
        return withoutPieces(forget(version).runs);
    }

    public static List<Run> withoutPieces(List<Run> runs) {
        return runs.stream()
                .map(run -> new Run(run.inserts(), FileSet.EMPTY, run.newest()))
                .toList();
    }

    public static List<Layer> piecesOf(List<Run> runs) {
        return Run.layers(runs.stream()
                .map(run -> new Run(run.deletes(), FileSet.EMPTY, run.newest()))
                .toList());
    }

    /** Neither of the two has delete files. */
    public static Run join(Run traces, Run pieces) {
        return new Run(traces.inserts(), pieces.inserts(), traces.newest());
    }

    /** Their traces were written before that version was known, and take it from their run. */
    Trail and(List<Run> fresh, long version, int moreMerges) {
        Stream<Run> stamped =
                fresh.stream().filter(run -> !run.isEmpty()).map(run -> new Run(run.inserts(), run.deletes(), version));
        return new Trail(
                Stream.concat(runs.stream(), stamped).toList(), merges + moreMerges, forgottenThrough, omissions);
    }

    /** Unchanged unless all the inputs are still there. */
    Trail compact(List<Run> inputs, Run output, long needlessThrough) {
        List<Run> next = Run.substitute(runs, inputs, output);
        return next.equals(runs) ? this : new Trail(next, merges, forgottenThrough, omissions).forget(needlessThrough);
    }

    Trail forget(long through) {
        List<Run> later = runs.stream().filter(run -> run.newest() > through).toList();
        return new Trail(later, merges, Math.max(forgottenThrough, through), omissions.forget(through));
    }

    Trail map(UnaryOperator<FileRef> move) {
        return new Trail(runs.stream().map(run -> run.map(move)).toList(), merges, forgottenThrough, omissions);
    }

    /** Without its omissions, which are a field of the {@link Base}. */
    void encode(Encoder out) {
        out.list(runs, Run::encode).number(merges).number(forgottenThrough);
    }

    static Trail decode(Decoder in) {
        return new Trail(in.list(Run::decode), in.number(), in.number(), Omissions.NONE);
    }
}
